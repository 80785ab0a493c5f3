package proof

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// The new keeper has seen the connection confirm log, and then hears from the last one that its receiver has gone.
func TestAConnectionThatAnotherKeeperSawLeftIsJudgedByWhatItConfirmsAfterwards(t *testing.T) {
	t.Parallel()
	for _, alive := range []bool{false, true} {
		s := newCensus(t, config.AcksPrimary, namedA, oldB)
		last, flushed := s.Ledger, wal.LSN(100)
		s.relist(s.shard.Members[b])
		next := s.Ledger
		confirm := func() {
			flushed++
			s.samples[p].Standbys = []origin.Standby{namedA, {PID: oldB.PID, Name: oldB.Name, Flushed: flushed}}
			s.probe(p, a, b)
		}
		for range 4 {
			confirm()
		}
		s.Ledger, s.samples[b].Receiver = last, 0
		s.probe(p, a, b)
		s.Ledger = next
		s.Inherit(last.Census())
		confirm() // This one was on its way.
		for range 30 {
			if s.Inherit(last.Census()); alive {
				confirm()
			} else {
				s.probe(p, a, b)
			}
		}
		s.connect(namedA)
		s.misses(alive)
	}
}
