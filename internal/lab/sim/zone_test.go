package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// With no scouts, a shard that lost both streams would lose its entries.
func TestOneStreamOutlivesAnyZone(t *testing.T) {
	t.Parallel()
	const zones = 3
	for seed := range 4 * zones * zones {
		firstZone, lost, afterFailover := seed%zones, seed/zones%zones, seed >= zones*zones
		missed := 0
		result := Scenario{Setup: func(l *virtual.Loop) Setup {
			setup := busy(pgmodel.Quorum)(l)
			setup.Clients, setup.Nodes, setup.Copies, setup.NoScouts = 0, zones, zones, true
			setup.Zones, setup.FirstZone = zones, firstZone
			return setup
		}, Play: func(w *World) {
			shard, quiet, written := w.store.Shards[0], w.store.Keys[0], w.store.Keys[1]
			write := func() {
				shard.Primary.Write([]*pgmodel.Key{written}, func(pgmodel.Receipt) {})
				w.pass(100 * ms)
			}
			if afterFailover {
				w.failOver(shard, true, second, 3*second)
				w.pass(5 * second)
			}
			for range 200 {
				write()
			}
			reader := w.nodes[(lost+1)%zones]
			for range 5 { // The model loses a few fills.
				w.readOnce(reader, quiet, cache.Bounded, ignore)
				w.pass(200 * ms)
			}
			w.pauseNode(w.nodes[lost], 10*second)
			w.pauseMember(shard.Members[(lost-firstZone+zones)%zones], 10*second)
			for range 80 {
				write()
				if !reader.process.cache.Try(&cache.Read{Key: []byte(quiet.Name), Arrived: reader.process.now()}, new(cache.Answer)) {
					missed++
				}
			}
		}}.Run(uint64(seed), nil)
		if result.Violation != nil || missed > 0 {
			t.Errorf("seed %d: %d reads of 80 missed; violation: %v", seed, missed, result.Violation)
		}
	}
}

func TestMissesGoOnWhileAMemberIsLostAndEtcdElectsALeader(t *testing.T) {
	t.Parallel()
	var broken error
	election := Scenario{Setup: func(l *virtual.Loop) Setup {
		setup := bypassed(1000)(l)
		setup.Shards = []pgmodel.Kind{pgmodel.Undeclared}
		return setup
	}, Play: func(w *World) {
		w.bypass(0)
		w.pass(2 * second)
		_, spare := w.streamedReplica()
		w.readAround(nil, cache.Bounded, 20*ms, 2*second, w.within(900*ms))
		w.crashMember(spare, 3*second)
		for _, n := range w.nodes {
			w.cutFromEtcd(n, 1500*ms)
		}
		w.pass(4 * second)
		w.bypass()
	}}
	if violation := election.Run(1, nil).Violation; violation != nil && violation.Promise != check.Recovery {
		t.Fatal(violation)
	} else if violation != nil {
		broken = violation
	}
	knownbug.Expect(t, "etcd-election", broken)
}
