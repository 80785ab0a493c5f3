package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

func TestMissesGoOnWhileNoReplicaReceivesTheLog(t *testing.T) {
	t.Parallel()
	for _, kind := range []pgmodel.Kind{pgmodel.Quorum, pgmodel.Undeclared} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			setup := func(l *virtual.Loop) Setup {
				setup := evicting(kind)(l)
				setup.OriginLimit, setup.SteadyScouts, setup.NoScouts = 1000, true, false
				return setup
			}
			var reads, served int
			for seed := range uint64(20) {
				result := Scenario{Setup: setup, Play: func(w *World) {
					shard, primary, a, b := w.firstShard()
					w.pass(2 * second)
					w.separateMember(a, 8*second)
					w.separateMember(b, 8*second)
					w.pass(20 * ms)
					w.quiet = true
					if w.pass(3 * second); w.Chance(0.5) {
						primary.CancelWaits()
					}
					w.bypass(0) // Every read is to be a miss.
					w.readAround(nil, cache.Bounded, 100*ms, 3*second, func(_ *request, answer cache.Answer) {
						if reads++; answer.Status != cache.Refused {
							served++
						}
					})
					w.pass(3 * second)
					w.bypass()
					w.rouseClients()
					if w.pass(second); w.Chance(0.5) {
						w.crashMember(primary, 3*second)
						w.pass(1200 * ms)
						for _, m := range []*pgmodel.Member{a, b} {
							if shard.Promote(m, true) {
								w.promoted(m, 0)
								break
							}
						}
					}
					w.pass(3 * second)
				}}.Run(seed, nil)
				if result.Violation != nil {
					t.Errorf("seed %d: %v", seed, result.Violation)
				}
			}
			// The rest are of keys that waiting commits have changed.
			if served < reads*3/4 {
				t.Errorf("%d of %d reads were served", served, reads)
			}
		})
	}
}
