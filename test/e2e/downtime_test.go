package e2e

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestASessionThatMissedWhileItsPrimaryWasDownLosesNothing(t *testing.T) {
	variants(t, map[string]bool{"stopped": false, "crashed": true}, func(t *testing.T, crashed bool) {
		c := prepare(t, layout{store: pgtest.Options{Replicas: 2}, acks: "quorum"})
		c.start(1)
		c.awaitFresh()
		primary, session := c.shards[0].Primary(), c.client.NewSession()
		c.reads(c.resume(c.tokenOf(primary, 1, 1)).Get, "trips:1", tripRow(1, 1))
		c.reads(c.client.GetStrict, "trips:1", tripRow(1, 1))
		if crashed {
			primary.Kill()
		} else {
			check(t, primary.Stop(t.Context()))
		}
		c.reads(session.Get, "trips:2", tripRow(2, 0))
		check(t, primary.Start(t.Context()))
		c.reads(c.resume(c.tokenOf(primary, 1, 2)).Get, "trips:1", tripRow(1, 2))
		c.reads(session.Get, "trips:2", tripRow(2, 0))
	})
}
