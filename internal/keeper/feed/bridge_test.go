package feed

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

func TestAProofFromBeforeAHiddenPauseDoesNotPassForNew(t *testing.T) {
	// The messages that queued up during the pause come all at once, however dense they are.
	for _, gap := range []time.Duration{time.Millisecond, 100 * time.Millisecond} {
		var b clockBridge
		ours, theirs := clock.Instant(time.Hour), clock.Instant(5*time.Hour)
		b.note(theirs, ours)
		proven, provenThere := ours, theirs
		for range 10 * time.Second / gap {
			ours, theirs = ours.Add(time.Microsecond), theirs.Add(gap)
			b.note(theirs, ours)
			if gained := b.before(proven).Sub(provenThere); gained > hiddenPause+gap {
				t.Fatalf("with messages every %s, the proof became %s newer", gap, gained)
			}
		}
		if got := b.before(ours); got != theirs {
			t.Errorf("a proof from after the pause counts as of %d, want %d", got, theirs)
		}
	}
}

func TestDriftAndLateMessagesAreNotTakenForAPause(t *testing.T) {
	var b clockBridge
	for i := range 10_000 {
		sent, late := time.Duration(i)*100*time.Millisecond, time.Duration(i%5)*10*time.Millisecond
		b.note(clock.Instant(time.Hour+sent+sent/100), clock.Instant(time.Hour+sent+late))
	}
	if b.leapt != 0 {
		t.Errorf("took the time at %s for a pause", time.Duration(b.leapt))
	}
}
