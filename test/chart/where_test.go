package chart

import (
	"errors"
	"maps"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
)

func TestANegationInTheValuesIsNotRenderedAsItsOpposite(t *testing.T) {
	const values = "config:\n  tables:\n  - name: live\n    key: [rider]\n    where:\n      status: "
	var broken error
	if maps.Equal(render(t, values+"!= cancelled").file.Data, render(t, values+"cancelled").file.Data) {
		broken = errors.New("the nodes get the same file for a value and for its negation")
	}
	knownbug.Expect(t, "F140", broken)
}
