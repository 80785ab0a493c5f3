package traffic

import (
	"errors"
	"testing"
)

func TestErrorsThatDifferOnlyInNumbersShareAReadableReason(t *testing.T) {
	const want = `get "trips:N": shard N is behind`
	for _, text := range []string{`get "trips:7": shard 12 is behind`, `get "trips:4096": shard 0 is behind`} {
		if got := reason(errors.New(text)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
