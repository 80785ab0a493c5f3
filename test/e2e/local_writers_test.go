package e2e

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// Its writers come by loopback, so the server cannot tell its restart from its snapshot's start.
func TestUnderASetUpThatMayReadNoFileANodeAdmitsARestart(t *testing.T) {
	variants(t, map[string]int{"lone": 0, "with a replica": 1}, func(t *testing.T, replicas int) {
		c := prepare(t, layout{store: pgtest.Options{Replicas: replicas, Async: true}})
		c.shards[0].exec("DROP SCHEMA freshet CASCADE; DROP PUBLICATION freshet")
		c.shards[0].exec(asOwner + c.setupSQL(0))
		primary := c.sealed(1).Primary()
		restart := func() {
			check(t, primary.Stop(t.Context()))
			check(t, primary.Start(t.Context()))
		}
		restart()
		c.writeOnceAdmitted(primary.DSN, 1)
		c.neverStale("trips:1", tripRow(1, 1))

		c.killNodes()
		restart()
		c.takesNoWrite(primary.DSN)
		c.launch()
		c.writeOnceAdmitted(primary.DSN, 2)
		c.neverStale("trips:1", tripRow(1, 2))
	})
}
