package e2e

import (
	"testing"

	"github.com/freshet/freshet/internal/model/origin"
)

// The write is made while its bucket is on the last shard, which is then removed.
func TestARestoreToBeforeABucketLeftAndCameBackIsNoticed(t *testing.T) {
	variants(t, map[string]int{"with one shard left": 1, "with two": 2}, func(t *testing.T, left int) {
		c := prepare(t, layout{shards: left + 1, settings: "routing: {by: modulo, buckets: 6}"})
		home, away := c.shards[0], c.shards[left]
		restore := home.snapshot(home.Primary())
		c.start(2)
		away.exec(home.release("{0}"))
		loser := c.tokenOf(away.Primary(), 6, 1)
		c.follows("trips:6", tripRow(6, 1))
		home.asMover("UPDATE trips SET rev = 1 WHERE id = 6")
		home.exec(away.release(map[int]string{1: "{0,1,3,5}", 2: "{0,2,5}"}[left]))
		home.setRev(12, 1)
		c.follows("trips:12", tripRow(12, 1))
		c.removeLastShard()
		c.reads(c.resume(loser).Get, "trips:6", tripRow(6, 1))

		restore()
		if left > 1 {
			c.withholds("trips:6", "it may have been restored")
			return
		}
		c.follows("trips:6", tripRow(6, 0))
		c.isToldOnce(loser, "trips:6", tripRow(6, 0))
	})
}

func TestAWriteToAMovedBucketOnARestoredShardIsReported(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 2, settings: fourBuckets})
	old, owner := c.shards[0], c.shards[1]
	restore := old.snapshot(old.Primary())
	c.start(2)
	owner.exec(old.release("{0}"))
	kept := c.tokenOf(owner.Primary(), 8, 1)
	c.follows("trips:8", tripRow(8, 1))

	restore()
	loser := c.tokenOf(old.Primary(), 4, 1)
	c.awaitOwner(0, func(seen origin.Owner) bool { return seen.Rivalled.Epoch != 0 })
	old.release("{0}")
	c.follows("trips:4", tripRow(4, 0))
	c.isToldOnce(loser, "trips:4", tripRow(4, 0))
	c.reads(c.resume(kept).Get, "trips:8", tripRow(8, 1))
}

func TestAWriteToAMovedBucketIsReportedThoughNoNodeSawTheRestore(t *testing.T) {
	variants(t, map[string]bool{"no node yet": false, "a frozen node": true}, func(t *testing.T, frozen bool) {
		c := prepare(t, layout{shards: 2, settings: fourBuckets})
		old, owner := c.shards[0], c.shards[1]
		restore := old.snapshot(old.Primary())
		owner.exec(old.release("{0}"))
		kept := c.tokenOf(owner.Primary(), 8, 1)
		resume := func() { c.start(1) }
		if frozen {
			c.start(1)
			c.nodes[0].Pause()
			resume = c.nodes[0].Resume
		}
		restore()
		loser, elsewhere := c.tokenOf(old.Primary(), 4, 1), c.tokenOf(old.Primary(), 2, 1)
		old.release("{0}")
		resume()
		c.follows("trips:2", tripRow(2, 1))
		c.isToldOnce(loser, "trips:4", tripRow(4, 0))
		c.reads(c.resume(kept).Get, "trips:8", tripRow(8, 1))
		c.reads(c.resume(elsewhere).Get, "trips:2", tripRow(2, 1))
	})
}

func TestAWriteToAMovedBucketIsReportedThoughAnUnseenRestoreUndidTwoMoves(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 2, settings: fourBuckets})
	old, owner := c.shards[0], c.shards[1]
	restore := old.snapshot(old.Primary())
	owner.exec(old.release("{2}"))
	owner.exec(old.release("{0}"))
	restore()
	loser := c.tokenOf(old.Primary(), 4, 1)
	old.release("{0, 2}")
	c.start(1)
	c.follows("trips:4", tripRow(4, 0))
	c.isToldOnce(loser, "trips:4", tripRow(4, 0))
}

func TestAWriteToAMovedBucketIsReportedThoughTheTakeComparedNoRows(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 2, settings: fourBuckets})
	old, owner := c.shards[0], c.shards[1]
	restore := old.snapshot(old.Primary())
	owner.exec("SET freshet.check_rows = off;" + old.release("{0}"))
	restore()
	loser := c.tokenOf(old.Primary(), 4, 1)
	old.release("{0}")
	c.start(1)
	c.follows("trips:4", tripRow(4, 0))
	c.isToldOnce(loser, "trips:4", tripRow(4, 0))
}
