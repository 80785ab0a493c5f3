package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
)

// Under * a keeper leaves the primary's stream after a few seconds, if it has a replica to go to.
func TestAKeeperDoesNotLeaveThePrimaryForAReplicaThatItCannotVerify(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"nameless, long after a failover", writing(pgmodel.Wildcard), func(w *World) {
		for _, m := range w.store.Shards[0].Members {
			m.Nameless = true
		}
		w.pass(second)
		defer w.losePrimary()()
		w.pass(20 * second)
		w.awaitCalm()
		w.await(recoveryTime, w.unhealthy)
		w.resumes(recoveryTime)
	}}, 10)
}
