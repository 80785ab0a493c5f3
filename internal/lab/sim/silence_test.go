package sim

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
)

// goBack fails over from a frozen primary, and returns to it while it is still out of reach for a time. It takes one write at once.
func goBack(hidden time.Duration, reinstate func(*World, *pgmodel.Member)) Scenario {
	return Scenario{"a failover is undone", watched, func(w *World) {
		shard, old, heir, _ := w.firstShard()
		w.pass(second)
		old.Pause()
		w.pass(50 * ms)
		shard.Promote(heir, false)
		w.pass(3 * second)
		w.quiet = true
		w.pass(200 * ms)
		w.hide(old, hidden)
		old.Resume()
		reinstate(w, old)
		key := w.store.Keys[0]
		w.write(key)
		for range 30 {
			w.pass(100 * ms)
			w.readOnce(w.pickNode(key), key, cache.Strict, func(*request, cache.Answer) {})
		}
		w.promoted(old, 0)
		w.rouseClients()
	}}
}

func TestAReinstatedPrimarysWritesCountFromItsFirstAnswer(t *testing.T) {
	t.Parallel()
	keepsPromises(t, goBack(200*ms, func(_ *World, old *pgmodel.Member) { old.Shard().ReinstateUnheard(old) }), 20)
}

func TestAReinstatedPrimarysWritesCountAtOnceIfItIsAnnounced(t *testing.T) {
	t.Parallel()
	keepsPromises(t, goBack(3*second, func(w *World, old *pgmodel.Member) {
		old.Shard().Reinstate(old)
		w.order(old)
	}), 20)
}

func TestAReinstatedPrimaryThatIsNeitherHeardNorAnnouncedPassesForDead(t *testing.T) {
	t.Parallel()
	unannounced := goBack(3*second, func(_ *World, old *pgmodel.Member) { old.Shard().Reinstate(old) })
	knownbug.Assumed(t, "silent-writer", brokenBy(t, unannounced,
		symptom{check.StrictReads, `\(shard 0, 2:[^)]*, lost\), though v\d+ \(shard 0, 1:[^)]*\) was acknowledged`},
		symptom{check.BoundedStaleness, `\(shard 0, 2:[^)]*, lost\), though a newer primary acknowledged a write`}))
}

// raiseHeldTwin has a promoted member crash before its first write, and promote itself again while the nodes have lost its heir.
// The first primary is by then a replica of the heir, or is down.
func raiseHeldTwin(followed bool) Scenario {
	return Scenario{"a twin holds its writes", watched, func(w *World) {
		shard, first, twin, heir := w.firstShard()
		w.pass(second)
		w.quiet, w.obedient = true, true
		w.pass(500 * ms)
		first.Crash()
		shard.Promote(twin, false)
		shard.Repoint(heir)
		w.pass(500 * ms)
		w.restartAsStandby(twin, 2*second)
		w.promote(heir, 9*second)
		if followed {
			shard.Rejoin(first)
		}
		w.rouseClients()
		w.pass(1500 * ms)
		if w.Chance(0.5) {
			w.hide(heir, 6*second)
		} else {
			w.disown(shard, 6*second)
		}
		w.pass(5500 * ms)
		if named := w.entries[0].record.Server; named != heir.Name {
			w.checker.Failf(check.Interlock, "%s is admitted, though %s is the primary", named, heir.Name)
		}
	}}
}

func TestATwinIsNotAdmittedWhileAReplicaFollowsTheSilentPrimary(t *testing.T) {
	t.Parallel()
	keepsPromises(t, raiseHeldTwin(true), 20)
}

func TestATwinIsNotAdmittedThoughNothingShowsThePrimary(t *testing.T) {
	t.Parallel()
	keepsPromises(t, raiseHeldTwin(false), 20)
}
