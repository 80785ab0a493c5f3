package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// Most reads here wait for a write of a moment ago, and so hurry a keeper while more is under way.
// If each such poll brought all that again, delay would feed on itself.
func slowNetwork(t *testing.T, name string, slow bool) Scenario {
	setup := func(l *virtual.Loop) Setup {
		setup := busy(pgmodel.Quorum)(l)
		setup.Nodes, setup.Registered, setup.StoreBytes = 4, true, 256<<10
		setup.Keys, setup.Clients, setup.Think, setup.Writes, setup.Strict, setup.OriginLimit = 100, 100, 20*ms, 0.3, 0, 2000
		return setup
	}
	type delivery struct {
		from, to placement.NodeID
		commit   wal.LSN
	}
	return Scenario{name, setup, func(w *World) {
		w.network.latency, w.network.ordered = virtual.Pick(w.Loop, 4*ms, 12*ms), true
		for _, m := range w.store.Shards[0].Members {
			if slow {
				w.network.slow[path{from: w.keeper(0), member: m}] = 80 * ms
			}
		}
		w.pass(4 * second)
		sent, deliveries, needed, wants := 0, map[delivery]bool{}, map[delivery]bool{}, 0
		w.network.watch = func(from, to placement.NodeID, message protocol.Message) {
			if message.Want != nil && message.Want.Wait > 0 {
				wants++
			}
			if message.Report != nil && message.Report.Feed != nil {
				for _, commit := range message.Report.Feed.Commits {
					sent, deliveries[delivery{from, to, commit.End}], needed[delivery{"", to, commit.End}] = sent+1, true, true
				}
			}
		}
		w.pass(2 * second)
		w.network.watch = nil
		clear(w.network.slow)
		t.Logf("latency %v: %d commits sent, %d distinct by keeper, %d needed; %d wants", w.network.latency, sent, len(deliveries), len(needed), wants)
		// Each keeper may be asked for a commit, but only once, and the second seldom while the first is well.
		if len(needed) < 1000 || sent > len(deliveries) || !slow && sent > len(needed)*5/4 {
			w.checker.Failf(check.Recovery, "%d commits were sent where %d were needed", sent, len(needed))
		}
	}}
}

func TestASlowNetworkIsNotSentAFeedTwice(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]bool{"healthy": false, "one keeper is slow": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, slowNetwork(t, name, slow), 4)
		})
	}
}

func TestAChangeOfStreamsAsksForNoPieceAgain(t *testing.T) {
	t.Parallel()
	rarity{first: 11, seeds: 8, limit: 1}.check(t, "repeated-piece", slowNetwork(t, "healthy", false), symptom{check.Recovery, "commits were sent where"})
}
