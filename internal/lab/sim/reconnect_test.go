package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
)

// The keepers see the replica's receiver before they can tie it, and next hear from it after its connection has broken and come back.
func TestAReplicaMayReconnectWhileTheKeepersDoNotHearIt(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"unheard reconnection", writing(pgmodel.Undeclared), func(w *World) {
		_, primary, replica, _ := w.firstShard()
		w.pass(second)
		w.crashMember(primary, 10*ms)
		w.pass(w.Between(50*ms, 400*ms))
		w.pauseMember(replica, 2*second)
		w.pass(500 * ms)
		w.separateMember(replica, 500*ms)
		w.pass(4 * second)
		w.crashMember(primary, 10*ms)
	}}, 100)
}
