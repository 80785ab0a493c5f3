package e2e

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/released"
	"github.com/freshet/freshet/internal/postgres/setup"
)

func TestSetUpFormat2IsUpgradedInTheMiddleOfAMove(t *testing.T) {
	t.Parallel()
	c := newTier(t)
	c.tables, c.settings, c.program = "trips", fourBuckets, released.Format3.Program(t)
	const schema = emptyTrips + "; CREATE ROLE mover; GRANT SELECT ON trips TO mover"
	from, to := c.addShard(solo.with(schema, "")), c.addShard(solo.with(schema, ""))
	from.exec(released.Format2.SetUp(t, 0) + "INSERT INTO trips VALUES (0, 0), (2, 0)")
	to.exec(released.Format2.SetUp(t, 1) + "INSERT INTO trips VALUES (1, 0)")
	from.exec("GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA freshet TO mover; GRANT INSERT, UPDATE ON ALL TABLES IN SCHEMA freshet TO mover")
	c.start(1)
	c.warm("trips:0", "trips:1", "trips:2")
	token := c.tokenOf(to.Primary(), 1, 1)
	c.reads(c.resume(token).Get, "trips:1", tripRow(1, 1))
	from.exec("SELECT freshet.release('{2}')")

	c.stopAllNodes()
	for _, s := range c.shards {
		c.setUp(s) // as a mover, since the first shard still has a row that it has released
	}
	c.startUpgradedNodes()
	c.reads(c.resume(token).Get, "trips:1", tripRow(1, 1))
	from.exec("SET ROLE mover; SELECT freshet.release('{2}'), freshet.seize('{0}'), freshet.confirm()")
	take := from.release("{2}")
	if err := to.Primary().Exec(t.Context(), take); !hasCode(err, "FR001") {
		t.Fatalf("with no copy, the take gave %v", err)
	}
	to.asMover("INSERT INTO trips VALUES (2, 0); SET freshet.copied_on = 1; SELECT freshet.timeline(); " + take)
	c.reads(c.resume(c.tokenOf(to.Primary(), 2, 1)).Get, "trips:2", tripRow(2, 1))
	c.follows("trips:0", tripRow(0, 0))
	if findings := c.command("doctor"); strings.Contains(findings, setup.OldProblem) {
		t.Errorf("after the upgrade:\n%s", findings)
	}
}
