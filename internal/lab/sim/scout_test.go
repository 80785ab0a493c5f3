package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// scouting is Random while every shard's decoding is so late that only scouts keep hits going.
var scouting = Scenario{Name: "scouting", Setup: randomSetup, Play: func(w *World) {
	for _, shard := range w.store.Shards {
		w.delay("decoding", &shard.StreamDelay, w.Between(1500*ms, 4*time.Second), 7*time.Second)
	}
	w.pass(w.Between(0, 2*time.Second))
	kinds := slices.Clone(faultKinds)
	w.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	w.playFaults(kinds[:virtual.Pick(w.Loop, 1, 3, 8)], virtual.Pick(w.Loop, time.Second, 3*time.Second), 5*time.Second)
}}

func TestRandomFaultsWhileScouting(t *testing.T) {
	t.Parallel()
	keepsPromises(t, scouting, 1000)
}

func expectNoScout(t *testing.T, w *World) {
	t.Helper()
	for _, n := range w.nodes {
		if slices.ContainsFunc(n.process.runners, func(r *runner) bool { return r.scout != 0 }) {
			t.Errorf("at %v, %s has a scout while its stream is on time", w.Now(), n.id)
		}
	}
}

func TestUnchangedKeysStayHitsWhileDecodingIsLate(t *testing.T) {
	t.Parallel()
	const seeds, reads = 20, 10
	var hits int
	for seed := range uint64(seeds) {
		result := Scenario{Setup: func(l *virtual.Loop) Setup {
			setup := busy(pgmodel.Quorum)(l)
			setup.Clients = 0
			return setup
		}, Play: func(w *World) {
			shard, primary, _, _ := w.firstShard()
			quiet, written := w.store.Keys[0], w.store.Keys[1]
			w.readOnce(w.pickNode(quiet), quiet, cache.Bounded, func(*request, cache.Answer) {})
			w.pass(500 * ms)
			expectNoScout(t, w)
			w.delay("decoding", &shard.StreamDelay, 4*time.Second, 6*time.Second)
			for i := range 40 + reads {
				primary.Write([]*pgmodel.Key{written}, func(pgmodel.Receipt) {})
				w.pass(100 * ms)
				if n := w.pickNode(quiet); i >= 40 && n.process.cache.Try(&cache.Read{Key: []byte(quiet.Name), Arrived: n.process.now()}, new(cache.Answer)) {
					hits++
				}
			}
			w.pass(8 * time.Second)
			expectNoScout(t, w)
		}}.Run(seed, nil)
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
	// Without a scout there would be none. One in four is too slow to keep up all the time.
	if hits < seeds*reads/2 {
		t.Errorf("%d of %d reads were hits", hits, seeds*reads)
	}
}

func TestUnchangedKeysOutliveTheLossOfBothStreams(t *testing.T) {
	t.Parallel()
	const seeds = 40
	var kept int
	for seed := range uint64(seeds) {
		result := Scenario{Setup: func(l *virtual.Loop) Setup {
			setup := busy(virtual.Pick(l, pgmodel.Quorum, pgmodel.Async, pgmodel.Solo))(l)
			setup.Clients = 0
			return setup
		}, Play: func(w *World) {
			shard, quiet, written := w.store.Shards[0], w.store.Keys[0], w.store.Keys[1]
			w.readOnce(w.pickNode(quiet), quiet, cache.Bounded, func(*request, cache.Answer) {})
			w.pass(second)
			w.breakStreams(shard.Members...)
			shard.Primary.Write([]*pgmodel.Key{written}, func(pgmodel.Receipt) {})
			w.pass(4 * second)
			if n := w.pickNode(quiet); n.process.cache.Try(&cache.Read{Key: []byte(quiet.Name), Arrived: n.process.now()}, new(cache.Answer)) {
				kept++
			}
		}}.Run(seed, nil)
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
	// Without a scout none would be. A few of the model's scouts are refused, or too slow.
	if t.Logf("kept in %d of %d", kept, seeds); kept < seeds*3/4 {
		t.Fail()
	}
}

// A lost zone can take one keeper, and the member that the other streams from.
func TestUnchangedKeysOutliveAZoneThatTakesBothStreams(t *testing.T) {
	t.Parallel()
	for scoutDelay, mostMissed := range map[time.Duration]time.Duration{400 * ms: 0, 4 * second: 4 * second} {
		for seed := range uint64(20) {
			var missed time.Duration
			result := Scenario{Setup: func(l *virtual.Loop) Setup {
				setup := busy(pgmodel.Quorum)(l)
				setup.Clients, setup.Copies, setup.SteadyScouts, setup.ScoutDelay = 0, 3, true, scoutDelay
				return setup
			}, Play: func(w *World) {
				quiet, written := w.store.Keys[0], w.store.Keys[1]
				w.pass(2 * second)
				reader := w.keeper(0).process
				for range 5 { // The model loses a few fills.
					w.readOnce(w.keeper(0), quiet, cache.Bounded, ignore)
					w.pass(200 * ms)
				}
				streamed, _ := w.streamedReplica()
				w.pauseNode(w.keeper(1), 15*second)
				w.pauseMember(streamed, 15*second)
				for range 100 {
					w.store.Shards[0].Primary.Write([]*pgmodel.Key{written}, func(pgmodel.Receipt) {})
					w.pass(100 * ms)
					if !reader.cache.Try(&cache.Read{Key: []byte(quiet.Name), Arrived: reader.now()}, new(cache.Answer)) {
						missed += 100 * ms
					}
				}
			}}.Run(seed, nil)
			if result.Violation != nil || missed > mostMissed {
				t.Errorf("seed %d, with scouts that take %v to start: no hit for %v; violation: %v", seed, scoutDelay, missed, result.Violation)
			}
		}
	}
}
