package e2e

import (
	"testing"
)

func TestAWriteToAMovedBucketIsReportedThoughTheBucketHasMovedOn(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 3, settings: "routing: {by: modulo, buckets: 6}"})
	old, between, owner := c.shards[0], c.shards[1], c.shards[2]
	restore := old.snapshot(old.Primary())
	between.exec(old.release("{0}"))
	kept := c.tokenOf(between.Primary(), 12, 1)
	owner.asMover("UPDATE trips SET rev = 1 WHERE id = 12")
	owner.exec(between.release("{0}"))
	restore()
	loser := c.tokenOf(old.Primary(), 6, 1)
	old.release("{0}")
	c.start(1)
	c.follows("trips:6", tripRow(6, 0))
	c.isToldOnce(loser, "trips:6", tripRow(6, 0))
	c.reads(c.resume(kept).Get, "trips:12", tripRow(12, 1))
}

func TestASeizureIsReportedAfterItsVictimHasSeizedTheBucketBack(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 2, settings: fourBuckets})
	home, away := c.shards[0], c.shards[1]
	loser := c.tokenOf(home.Primary(), 4, 1)
	home.release("{0}")
	away.exec("SELECT freshet.seize('{0}', 2)")
	home.asMover("UPDATE trips SET rev = 0 WHERE id = 4")
	away.release("{0}")
	home.exec("SELECT freshet.seize('{0}', 4)")
	kept := c.tokenOf(home.Primary(), 8, 1)
	c.start(1)
	c.follows("trips:4", tripRow(4, 0))
	c.isToldOnce(loser, "trips:4", tripRow(4, 0))
	c.reads(c.resume(kept).Get, "trips:8", tripRow(8, 1))
}

func TestAWriteToAMovedBucketIsReportedThoughTheBucketHasReturned(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 2, settings: fourBuckets})
	home, away := c.shards[0], c.shards[1]
	restore := home.snapshot(home.Primary())
	away.exec(home.release("{0}"))
	restore()
	loser := c.tokenOf(home.Primary(), 4, 1)
	home.release("{0}")
	home.asMover("UPDATE trips SET rev = 0 WHERE id = 4")
	home.exec(away.release("{0}"))
	c.start(1)
	c.follows("trips:4", tripRow(4, 0))
	c.isToldOnce(loser, "trips:4", tripRow(4, 0))
}

func TestAWriteToAMovedBucketIsReportedThoughTheBucketHasBeenSplit(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 2, settings: fourBuckets})
	old, owner := c.shards[0], c.shards[1]
	restore := old.snapshot(old.Primary())
	owner.exec(old.release("{0}"))
	restore()
	loser := c.tokenOf(old.Primary(), 4, 1)
	old.release("{0}")
	c.settings = "routing: {by: modulo, buckets: 8, initial_shards: 2}"
	c.setUp(old)
	c.setUp(owner)
	c.start(1)
	c.follows("trips:4", tripRow(4, 0))
	c.isToldOnce(loser, "trips:4", tripRow(4, 0))
}
