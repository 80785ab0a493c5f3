package stream

import (
	"errors"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

func TestEachLookSettlesItsOwnPositionOnceItIsOldEnough(t *testing.T) {
	first := clock.Instant(time.Hour)
	second := first.Add(settleInterval)
	s := settling{young: []look{{first, 100}, {second, 200}}}
	for _, step := range []struct {
		after clock.Instant
		want  wal.LSN
	}{{first, 100}, {second, 200}} {
		now := step.after.Add(protocol.Bound + time.Millisecond)
		if s.observe(now, now, &origin.Sample{}); s.through != step.want {
			t.Errorf("positions up to %v have settled, want %v", s.through, step.want)
		}
	}
}

// A part that stays in a token can get a needless alarm from any later restart.
func TestAnAbandonedSlotKeepsNoPositionInTokensForEver(t *testing.T) {
	s, now := settling{asked: true}, clock.Instant(time.Hour)
	primary := origin.Sample{Held: 200, NoDDL: true, IdleSlot: 100, IdleSlotName: "abandoned"}
	for range 365 {
		now = now.Add(24 * time.Hour)
		s.observe(now, now, &primary)
	}
	var broken error
	if s.through < primary.Held {
		broken = errors.New("a write is still in tokens after a year")
		if s.through != primary.IdleSlot || s.idleSlot != primary.IdleSlotName {
			t.Fatalf("positions up to %v have settled, and the slot to blame is %q", s.through, s.idleSlot)
		}
	}
	knownbug.Expect(t, "T903", broken)
}
