package decode_test

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/freshet/freshet/internal/client/decode"
	"github.com/freshet/freshet/internal/lab/knownbug"
)

func TestNoValueIsCutOrRoundedSilently(t *testing.T) {
	for row, target := range map[string]any{
		`{"a":[1,2,3]}`:                 new(struct{ A [2]int }),
		`{"a":[1]}`:                     new(struct{ A [2]int }),
		`{"a":9007199254740993}`:        new(struct{ A float64 }),
		`{"a":16777217}`:                new(struct{ A float32 }),
		`{"a":"9007199254740993"}`:      new(struct{ A float64 }),
		`{"a":"-18446744073709551617"}`: new(struct{ A float64 }),
		`{"a":18446744073709551617}`:    new(struct{ A float64 }),
		`{"place_id":1}`:                new(struct{ *stop }),
	} {
		if err := decode.Row([]byte(row), target); err == nil {
			t.Errorf("%s gave %+v", row, target)
		}
	}
}

func TestArraysAndMapsFollowTheSameRules(t *testing.T) {
	type row struct {
		Array       [1]stop
		Map         map[int]*stop
		Exact, Fare float64
	}
	var got row
	err := decode.Row([]byte(`{"array":[{"place_id":1}],"map":{"7":{"place_id":2},"8":null},"exact":1152921504606846976,"fare":"9007199254740992.5"}`), &got)
	if want := (row{[1]stop{{PlaceID: 1}}, map[int]*stop{7: {PlaceID: 2}, 8: nil}, 1 << 60, 1 << 53}); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

// A copy of a row has lost the types that came with it.
func TestTextIsNotTakenForByteaInACopyOfARow(t *testing.T) {
	var got struct{ Status []byte }
	var broken error
	if err := decode.Row([]byte(`{"status":"done"}`), &got); err == nil && string(got.Status) != "done" {
		broken = fmt.Errorf("the text done gave %q", got.Status)
	}
	knownbug.Expect(t, "TB7", broken)
}
