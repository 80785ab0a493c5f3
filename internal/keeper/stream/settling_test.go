package stream

import (
	"testing"
	"time"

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
