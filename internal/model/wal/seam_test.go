package wal

import "testing"

// The server was restored to 1,000, and first seen when it had written as far as 100,000.
func TestARestoreThatIsSeenLateLacksAllThatWasFlushedPastIt(t *testing.T) {
	seam := Seam{Replayed: 1000, Resumed: 100_000}
	for flushed := seam.Replayed + 8; flushed < seam.Resumed; flushed += 8 {
		if flushed%8192 != 0 && !seam.Lacks(flushed) {
			t.Fatalf("%d is spared, though no flush within a record ends there", flushed)
		}
	}
	if seam.Lacks(5 * 8192) {
		t.Error("a record that a crash may have torn is taken for a loss")
	}
	if !seam.Exact().Lacks(5 * 8192) {
		t.Error("a commit that ends with its page is spared by a known restore")
	}
}
