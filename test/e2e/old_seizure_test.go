package e2e

import "testing"

func TestASeizureIsReportedAfterItsBucketHasMovedOn(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 2, settings: fourBuckets})
	home, away := c.shards[0], c.shards[1]
	loser := c.tokenOf(home.Primary(), 4, 1)
	home.release("{0}")
	away.exec("SELECT freshet.seize('{0}', 2)")
	home.asMover("UPDATE trips SET rev = 0 WHERE id = 4")
	home.exec(away.release("{0}"))
	kept := c.tokenOf(home.Primary(), 8, 1)
	c.start(1)
	c.follows("trips:4", tripRow(4, 0))
	c.isToldOnce(loser, "trips:4", tripRow(4, 0))
	c.reads(c.resume(kept).Get, "trips:8", tripRow(8, 1))
}
