package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// Twins are two servers that were promoted with the same timeline and fork.

// failOverToTwins replaces a crashed primary, which is back after away and promotes itself again. Nobody stops it for d.
func (w *World) failOverToTwins(away, d time.Duration) {
	_, primary, successor, _ := w.firstShard()
	w.restartAsStandby(primary, away)
	w.pass(50 * ms)
	w.promote(successor, d)
}

func TestATwinDoesNotPassForAPrimaryThatHasLeftTheList(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"unlisted before its twin appears", watched, func(w *World) {
		w.pass(second)
		w.failOverToTwins(second, 8*second)
		w.pass(w.Between(300*ms, 900*ms))
		w.disown(w.store.Shards[0], 6*second)
	}}, 30)
}

func TestAWriteOnATwinIsLostToATokenThatNamesNoRun(t *testing.T) {
	t.Parallel()
	knownbug.Assumed(t, "TH8", brokenBy(t, Scenario{"no incarnation", func(l *virtual.Loop) Setup {
		setup := watched(l)
		setup.Unnamed = true
		return setup
	}, func(w *World) {
		_, primary, _, _ := w.firstShard()
		w.pass(second)
		w.hide(primary, 3*second)
		w.failOverToTwins(200*ms, 2*second)
		w.obedient = false
	}}, silentLoss))
}

// The keepers take a twin for the primary, while the replicas follow the other one.
var unfollowedTwin = Scenario{"four members", twoNodes(pgmodel.Quorum), func(w *World) {
	shard, _, successor, follower := w.firstShard()
	fourth := w.addReplica(shard, 0)
	w.pass(4 * second)
	w.quiet = true
	w.pass(200 * ms)
	w.hide(successor, 4*second)
	w.failOverToTwins(200*ms, 3*second)
	shard.Repoint(follower)
	shard.Repoint(fourth)
	w.pass(5 * second)
	w.rouseClients()
}}

func TestAQuorumRecoversOnceTheTwinThatNobodyFollowedIsGone(t *testing.T) {
	t.Parallel()
	expectBroken(t, "twin-followers", Scenario{unfollowedTwin.Name, unfollowedTwin.Setup, func(w *World) {
		w.noOperator = true
		unfollowedTwin.Play(w)
	}}, symptom{check.Recovery, "member s0m2: it has log that the primary has lost"})
}

func TestAQuorumRecoversFromATwinByTheStepThatItsRefusalNames(t *testing.T) {
	t.Parallel()
	keepsPromises(t, unfollowedTwin, 10)
}

func TestWritesOfALaterTimelineOutliveThePromotionOfATwinsFollower(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"two more failovers", unfollowedTwin.Setup, func(w *World) {
		unfollowedTwin.Play(w)
		members := w.store.Shards[0].Members
		w.crashMember(members[2], 100*ms)
		w.hide(members[3], 5*second)
		for _, successor := range members[2:] {
			w.pass(2 * second)
			w.quiet = true
			w.pass(500 * ms)
			w.promote(successor, 0)
			w.rouseClients()
		}
		w.pass(3 * second)
	}}, 20)
}

func TestAQuorumRecoversFromATwinOnceItsReplicasRestart(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{unfollowedTwin.Name, unfollowedTwin.Setup, func(w *World) {
		unfollowedTwin.Play(w)
		for _, m := range w.store.Shards[0].Members[2:] {
			w.crashMember(m, 100*ms)
		}
	}}, 10)
}

// COMMIT PREPARED is the one way for a primary to acknowledge a write before the record has its history.
func TestAPreparedCommitOutlastsATwinThatIsNamedFirst(t *testing.T) {
	t.Parallel()
	keepsPromises(t, preparedBesideATwin(false), 30)
}

func TestAPreparedCommitOutlastsAPromotionThatForksLaterAndIsNamedFirst(t *testing.T) {
	t.Parallel()
	keepsPromises(t, preparedBesideATwin(true), 40)
}

func preparedBesideATwin(lags bool) Scenario {
	return Scenario{"prepared", watched, func(w *World) {
		shard, _, successor, _ := w.firstShard()
		w.pass(second)
		w.stopEtcd(2 * second)
		w.prepare(shard, 300*ms)
		if lags {
			w.After(30*ms, func() { w.separateMember(successor, 100*ms) })
		}
		w.pass(100 * ms)
		w.failOverToTwins(second, 6*second)
		w.pass(1500 * ms)
		successor.Crash()
		w.last(100*ms, func() { successor.RestartAsStandby(3 * second) }, "%s crashes, and stays a standby for long", successor.Name)
	}}
}

func TestATwinDoesNotPassForANamedPrimaryThatRestartsAsAStandby(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"the twin writes meanwhile", func(l *virtual.Loop) Setup {
		setup := watched(l)
		setup.Unsealed = l.Chance(0.5)
		return setup
	}, func(w *World) {
		shard, _, successor, _ := w.firstShard()
		w.quiet = true
		w.pass(second)
		w.failOverToTwins(200*ms, 6*second)
		w.setUp(shard, 100*ms)
		w.rouseClients()
		w.obedient = true
		w.pass(second)
		successor.Crash()
		w.obedient = false
		w.last(600*ms, func() { successor.RestartAsStandby(second) }, "%s crashes, and stays a standby for a while", successor.Name)
		if w.pass(200 * ms); w.Chance(0.5) {
			w.order(successor)
		}
	}}, 30)
}

func TestAnOldTwinThatAllFollowIsAdmittedUnderADoubtedRecord(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"the named one has become its replica", watched, func(w *World) {
		shard, primary, _, _ := w.firstShard()
		w.quiet = true
		unlisted := w.addReplica(shard, 4*second)
		w.pass(second)
		w.restartAsStandby(primary, 200*ms)
		w.promote(unlisted, 5*second)
		w.pass(4500 * ms)
		w.killNodes(second)
		w.pass(800 * ms)
		w.doubt(shard, w.entries[0].record)
		w.rouseClients()
	}}, 20)
}

// The restored record names a promotion that was undone, and lists a replica of the true primary as a rival.
func TestARestoredRecordsRivalsEndWhenAllFollowOnePrimary(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"the named one is a replica again", watched, func(w *World) {
		shard, _, follower, undone := w.firstShard()
		w.pass(second)
		w.promote(undone, 0)
		w.pass(2 * second)
		restored := w.entries[0].record
		restored.History.Forks = slices.Clone(restored.History.Forks)
		restored.History.Forks[0].LSN -= 64 // an earlier promotion of the same member
		restored.Rivals = []string{follower.Name}
		w.promote(shard.Members[0], 0)
		w.pass(2 * second)
		w.killNodes(second) // They would put the later record back.
		w.pass(800 * ms)
		w.doubt(shard, restored)
	}}, 20)
}
