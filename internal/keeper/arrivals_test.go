package keeper

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/prober"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// The keeper's machine is paused just after a round of probes, and its clock does not count that. A write is
// acknowledged meanwhile, and a strict read arrives at a node on another machine.
func TestAStrictReadAfterAHiddenPauseWaitsForANewProbe(t *testing.T) {
	for _, pause := range []time.Duration{time.Millisecond, 40 * time.Millisecond, time.Minute} {
		s := newScript(config.AcksQuorum, "p", "a", "b")
		s.pass(2 * time.Second)
		answer := func() {
			s.now = s.now.Add(100 * time.Microsecond)
			for i := range s.probed {
				if s.probed[i] {
					s.probed[i] = false
					s.Probed(s.now, i, s.samples[i])
				}
			}
			s.Step(s.now)
		}
		s.Step(s.now)
		answer()

		arrived := s.now.Add(pause / 2)
		poll := &protocol.Poll{Sent: s.now.Add(pause), Slots: new(keyspace.SlotSet), Follow: 1, Applied: s.stream.Log().Checked}
		s.Receive(s.now, "node", protocol.Message{Poll: poll})
		if s.Step(s.now); s.horizon >= arrived {
			t.Errorf("after a pause of %s, a proof from before it answers the read", pause)
		}
		poll.Need = wal.Never
		s.Receive(s.now, "node", protocol.Message{Poll: poll})
		s.now = s.now.Add(prober.UrgentGap)
		s.Step(s.now)
		if answer(); s.horizon < arrived {
			t.Errorf("after a pause of %s, a new proof does not answer the read", pause)
		}
	}
}
