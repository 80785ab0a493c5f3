package e2e

import (
	"testing"
)

func TestAWriteToAMovedBucketIsReportedThoughTwoMovesWereUndoneAndItHasMovedOn(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 3, settings: "routing: {by: modulo, buckets: 6}"})
	old, between, owner := c.shards[0], c.shards[1], c.shards[2]
	restore := old.snapshot(old.Primary())
	between.exec(old.release("{3}"))
	between.exec(old.release("{0}"))
	owner.exec(between.release("{0}"))
	restore()
	loser := c.tokenOf(old.Primary(), 6, 1)
	old.release("{0, 3}")
	c.start(1)
	c.follows("trips:6", tripRow(6, 0))
	c.isToldOnce(loser, "trips:6", tripRow(6, 0))
}
