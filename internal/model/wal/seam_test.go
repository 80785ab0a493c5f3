package wal

import (
	"errors"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
)

// The server was restored to 1,000, and first seen when it had written as far as 100,000.
func TestARestoreThatIsSeenLateLacksAllThatWasFlushedPastIt(t *testing.T) {
	seam := Seam{Replayed: 1000, Resumed: 100_000}
	for flushed := seam.Replayed + 8; flushed < seam.Resumed; flushed += 8 {
		if flushed%8192 != 0 && !seam.Lacks(flushed) {
			t.Fatalf("%d is spared, though no flush within a record ends there", flushed)
		}
	}
	var broken error
	if !seam.Lacks(5 * 8192) {
		broken = errors.New("a commit that ends with its page is taken for a record that a crash tore")
	}
	knownbug.Expect(t, "UI1", broken)
}
