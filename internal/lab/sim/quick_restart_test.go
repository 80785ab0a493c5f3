package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
)

// The replicas' connections to the new run come and go between two probes, so its log looks like the old one's last.
func TestARestartWhoseReplicasConnectOnlyBrieflyLosesNothing(t *testing.T) {
	t.Parallel()
	s := ticketHistory("a quick restart", []pgmodel.Kind{pgmodel.Async}, func(w *World, c *client, a, _, _ *pgmodel.Key) {
		_, primary, _, _ := w.firstShard()
		w.pass(w.Between(0, 100*ms))
		w.crashMember(primary, 10*ms)
		w.pass(12 * ms)
		w.write(a)
		w.pass(5 * ms)
		w.separateMember(primary, 200*ms)
		for range 50 {
			c.read(c.aside(), cache.Session, a)
			w.pass(10 * ms)
		}
		w.pass(2 * second)
		c.readNow(a)
	})
	if failures, total := sweep(s, 1, 100, 100); len(failures) > 0 || total.Lost > 0 {
		t.Errorf("%d alarms, and %d failures", total.Lost, len(failures))
	}
}
