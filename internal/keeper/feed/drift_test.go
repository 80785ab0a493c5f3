package feed

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

// The node's clock counts more time since the proof than the keeper's does, so the keeper's
// count alone would date the proof too late.
func TestAProofIsNoNewerOnAClockThatRunsFast(t *testing.T) {
	var b clockBridge
	ours, theirs := clock.Instant(time.Hour), clock.Instant(5*time.Hour)
	proven, provenThere := ours, theirs
	for range 19 {
		ours, theirs = ours.Add(100*time.Millisecond), theirs.Add(101*time.Millisecond)
		b.note(theirs, ours)
		if got := b.before(proven); got == 0 || got > provenThere {
			t.Fatalf("after %s the proof counts as of %d, and was made at %d", ours.Sub(proven), got, provenThere)
		}
	}
}
