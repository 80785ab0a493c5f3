package sim

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
)

func (w *World) killNodes(d time.Duration) {
	for _, n := range w.nodes {
		w.killNode(n, d)
	}
}

// splitOff promotes a replica that conceal keeps from the keepers. It comes into their sight while the primary restarts.
func (w *World) splitOff(conceal func(*pgmodel.Member, time.Duration), atRestart func()) {
	_, primary, side, _ := w.firstShard()
	w.pass(second)
	conceal(side, 6*second+w.Between(-300*ms, 1500*ms))
	w.pass(100 * ms)
	w.promoteBeside(side, 11*second)
	w.pass(5900 * ms)
	w.crashMember(primary, 3*second)
	atRestart()
}

func TestAnOldPromotionDoesNotReplaceARestartingPrimary(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(*World){
		"the keepers saw the primary go on": func(w *World) { w.splitOff(w.hide, func() {}) },
		"only the record knows of that":     func(w *World) { w.splitOff(w.hide, func() { w.killNodes(100 * ms) }) },
		"only the keepers know of that": func(w *World) {
			w.splitOff(func(m *pgmodel.Member, d time.Duration) {
				w.hide(m, d)
				w.stopEtcd(7500 * ms)
			}, func() {})
		},
		"it was not listed meanwhile": func(w *World) {
			w.splitOff(func(m *pgmodel.Member, d time.Duration) { w.unlist(m, d) }, func() { w.killNodes(100 * ms) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, Scenario{name, watched, play}, 20)
		})
	}
}

func TestAPromotionIsTakenForAFailoverIfNoKeeperSawThePrimaryAfterIt(t *testing.T) {
	t.Parallel()
	knownbug.Assumed(t, "old-promotion", brokenBy(t, Scenario{"no node runs", watched, func(w *World) {
		w.splitOff(func(*pgmodel.Member, time.Duration) { w.killNodes(6500 * ms) }, func() {})
	}}, falseLoss, symptom{check.Interlock, "^s0m1 acknowledged a write, though no keeper may admit it"}))
}

func TestAFailoverToALaggingReplicaIsAdmittedHoweverLateItIsSeen(t *testing.T) {
	t.Parallel()
	for name, unseen := range map[string]func(*World, *pgmodel.Member) time.Duration{
		"at once":            func(*World, *pgmodel.Member) time.Duration { return 0 },
		"while no node runs": func(w *World, _ *pgmodel.Member) time.Duration { w.killNodes(5 * second); return 5 * second },
		"out of reach":       func(w *World, m *pgmodel.Member) time.Duration { w.hide(m, 5*second); return 6 * second },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, Scenario{name, watched, func(w *World) {
				_, primary, successor, _ := w.firstShard()
				w.pass(second)
				w.separateMember(successor, 5*second)
				w.pass(4 * second)
				w.crashMember(primary, 8*second)
				away := unseen(w, successor)
				w.promote(successor, 8*second)
				if w.pass(away + 300*ms); !successor.TakesWrites() {
					w.checker.Failf(check.Recovery, "%s has not been admitted", successor.Name)
				}
			}}, 20)
		})
	}
}

// The keeper that still lists the promoted replica cannot change the record, since its settings are old.
func TestAPromotionThatTakesNoWritesIsNoLossUnderADoubtedRecord(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"doubted", watched, func(w *World) {
		shard, primary, side, other := w.firstShard()
		w.pass(second)
		restore := w.snapshotEtcd(shard)
		w.order(primary)
		w.pass(second)
		w.hide(other, 2*second) // So the doubt lasts.
		if !restore() {
			w.checker.Failf(check.Recovery, "the record has not changed, or some node has not heard of that")
		}
		w.pass(300 * ms)
		late := w.keeper(w.IntN(2))
		late.etcd.Shut()
		w.last(6*second, late.etcd.Open, "%s is cut off from etcd", late.id)
		w.unlist(side, 7*second)
		w.promoteBeside(side, 5*second)
	}}, 20)
}

func TestAFailoverIsAdmittedWhoseReplicasWereHeardLast(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"the primary answers first, and dies", watched, func(w *World) {
		shard, primary, a, b := w.firstShard()
		w.pass(second)
		w.hide(primary, 2500*ms)
		w.cutFromMembers(w.nodes, shard.Members[1:], 8*second)
		w.pass(4 * second)
		w.quiet = true
		w.pass(100 * ms)
		defer w.loseForGood(primary)()
		shard.Promote(a, false)
		shard.Repoint(b)
		w.rouseClients()
		w.awaitCalm()
		w.await(recoveryTime, w.unhealthy)
	}}, 40)
}
