package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// The keepers see the replica's receiver before they can tie it, and next hear from it after its connection has broken and come back.
func TestAReplicaMayReconnectWhileTheKeepersDoNotHearIt(t *testing.T) {
	t.Parallel()
	keepsPromises(t, unheardCut((*World).separateMember), 100)
}

func TestAReplicasConnectionMayOutliveACutWhileTheKeepersDoNotHearIt(t *testing.T) {
	t.Parallel()
	keepsPromises(t, unheardCut((*World).stallMember), 100)
}

func unheardCut(cut func(*World, *pgmodel.Member, time.Duration)) Scenario {
	return Scenario{"unheard cut", writing(pgmodel.Undeclared), func(w *World) {
		_, primary, replica, _ := w.firstShard()
		w.pass(second)
		w.crashMember(primary, 10*ms)
		w.pass(w.Between(50*ms, 400*ms))
		w.pauseMember(replica, 2*second)
		w.pass(500 * ms)
		cut(w, replica, 500*ms)
		w.pass(4 * second)
		w.crashMember(primary, 10*ms)
	}}
}

func TestCutsThatConnectionsOutliveAmongRandomFaults(t *testing.T) {
	t.Parallel()
	stalls := []faultKind{
		func(w *World, t target) { w.stallMember(t.member, t.d) },
		func(w *World, t target) {
			w.stallMember(t.shard.Primary, t.d)
			w.failOver(t.shard, w.Chance(0.5), w.Between(0, t.d/2), w.span())
		},
		func(w *World, t target) {
			m := t.shard.Primary
			w.stallMember(m, t.d)
			w.last(t.d/3, virtual.Pick(w.Loop, m.CancelWaits, func() { w.crashMember(m, 10*ms) }), "%s is about to stop waiting", m.Name)
		},
	}
	keepsPromises(t, Scenario{"stalls", randomSetup, func(w *World) {
		kinds := slices.Clone(faultKinds)
		w.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
		w.playFaults(slices.Concat(stalls, kinds[:virtual.Pick(w.Loop, 0, 3, 8, len(kinds))]), virtual.Pick(w.Loop, 300*ms, second), 5*second)
	}}, 300)
}

// In this history a new keeper loses the primary, and then hears from another keeper that a replica has left it.
func TestAReplicaMayLeaveJustAfterANewKeeperHasLostThePrimary(t *testing.T) {
	t.Parallel()
	if violation := dropping.Run(760003720, nil).Violation; violation != nil {
		t.Fatal(violation)
	}
}
