package rollout

import (
	"testing"

	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestAWitnessCoversAFlushThatEndedAfterThePrimaryAnswered(t *testing.T) {
	p := newPrimaries([]Primary{nil}, bound).shards[0]
	answer := run{incarnation: token.IncarnationOf(1), snapshot: "7:7:", end: wal.Position{Timeline: 1, LSN: 200}, flushed: 96}
	p.lastFlush.Store(&flush{answer.incarnation, answer.snapshot, 200})
	if flushed, err := p.awaitFlush(t.Context(), answer); err != nil || flushed.witness().Position.LSN != 200 {
		t.Errorf("got %+v, %v", flushed.witness(), err)
	}
}
