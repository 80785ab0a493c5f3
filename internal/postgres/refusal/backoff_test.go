package refusal

import (
	"io"
	"slices"
	"testing"
	"time"
)

func TestPausesDoubleUpToALimit(t *testing.T) {
	var b Backoff
	var attempts []int64
	for now := time.UnixMilli(0); len(attempts) < 10; now = now.Add(time.Millisecond) {
		if b.Try(now) == nil {
			attempts = append(attempts, now.UnixMilli())
			b.Fail(now, io.EOF)
		}
	}
	if want := []int64{0, 1, 51, 151, 351, 751, 1551, 3151, 5151, 7151}; !slices.Equal(attempts, want) {
		t.Errorf("attempts at %v ms, want %v", attempts, want)
	}
}
