package e2e

import (
	_ "embed"
	"strings"
	"testing"
)

// format2 is what the last release printed for the first of two shards that cache trips in four buckets.
//
//go:embed testdata/setup-format2.sql
var format2 string

func TestSetUpFormat2IsServedAndUpgradedInTheMiddleOfAMove(t *testing.T) {
	t.Parallel()
	c := newTier(t)
	const routing = "routing: {by: modulo, buckets: 4}"
	c.settings = routing + "\ninterlock: off"
	const schema = emptyTrips + "; CREATE ROLE mover; GRANT SELECT ON trips TO mover"
	from, to := c.addShard(solo.with(schema, "")), c.addShard(solo.with(schema, ""))
	from.exec(format2 + "INSERT INTO trips VALUES (0, 0), (2, 0)")
	to.exec(strings.Replace(format2, `"shard": 0`, `"shard": 1`, 1) + "INSERT INTO trips VALUES (1, 0)")
	from.exec("GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA freshet TO mover; GRANT INSERT, UPDATE ON ALL TABLES IN SCHEMA freshet TO mover")
	c.start(1)
	c.warm("trips:0", "trips:1", "trips:2")
	const warning = "set-up is from an older release"
	c.prints(warning, c.nodes[0], "doctor")
	token := c.tokenOf(to.Primary(), 1, 1)
	c.reads(c.resume(token).Get, "trips:1", tripRow(1, 1))
	from.exec("SELECT freshet.release('{2}')")

	c.settings = routing
	for _, s := range c.shards {
		c.setUp(s) // as a mover, since the first shard still has a row that it has released
	}
	c.configure(c.nodes[0])
	c.command("reload")
	c.reads(c.resume(token).Get, "trips:1", tripRow(1, 1))
	from.exec("SET ROLE mover; SELECT freshet.release('{2}'), freshet.seize('{0}'), freshet.confirm()")
	take := from.release("{2}")
	if err := to.Primary().Exec(t.Context(), take); !hasCode(err, "FR001") {
		t.Fatalf("with no copy, the take gave %v", err)
	}
	to.asMover("INSERT INTO trips VALUES (2, 0); SET freshet.copied_on = 1; SELECT freshet.timeline(); " + take)
	c.reads(c.resume(c.tokenOf(to.Primary(), 2, 1)).Get, "trips:2", tripRow(2, 1))
	c.follows("trips:0", tripRow(0, 0))
	if findings := c.command("doctor"); strings.Contains(findings, warning) {
		t.Errorf("after the upgrade:\n%s", findings)
	}
}
