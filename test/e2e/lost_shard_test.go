package e2e

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestALostShardsBucketsAreServedOnceTheyAreSeized(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, nodes: 2, settings: fourBuckets})
	successor, lost := c.shards[0], c.shards[1]
	token, whole := c.tokenOf(lost.Primary(), 1, 1), pgtest.Value[string](t, lost.Primary(), "SELECT freshet.token()")
	c.remembers(1, origin.Tenure{Shard: 1, Epoch: 1})
	lost.Primary().Kill()
	c.withholds("trips:1", "")
	successor.exec("SELECT freshet.seize('{1,3}')")
	c.withholds("trips:1", "names the fix")
	successor.exec(c.remedy(0))
	c.follows("trips:1", tripRow(1, 0))

	c.isToldOnce(token, "trips:1", tripRow(1, 0))
	c.isToldOnce(whole, "trips:3", tripRow(3, 0))

	c.remembers(1, origin.Tenure{Shard: 0, Epoch: 3})
	c.restart(c.nodes[0])
	c.follows("trips:1", tripRow(1, 0))
	c.restartNodes()
	c.follows("trips:1", tripRow(1, 0))

	c.isToldOnce(token, "trips:1", tripRow(1, 0))
	c.isToldOnce(whole, "trips:3", tripRow(3, 0))
}

// The seizure is not undone by the release, which comes too late.
func TestAWriteThatASeizureLeftBehindIsReportedThoughItsShardThenReleasesTheBucket(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, nodes: 1, settings: fourBuckets})
	successor, seized := c.shards[0], c.shards[1]
	loser, kept := c.tokenOf(seized.Primary(), 1, 1), c.tokenOf(seized.Primary(), 3, 1)
	successor.exec("SELECT freshet.seize('{1}', 5)")
	seized.release("{1}")
	c.follows("trips:1", tripRow(1, 0))
	c.isToldOnce(loser, "trips:1", tripRow(1, 0))
	c.reads(c.resume(kept).Get, "trips:3", tripRow(3, 1))
	c.reads(c.resume(pgtest.Value[string](t, seized.Primary(), "SELECT freshet.token()")).Get, "trips:1", tripRow(1, 0))
}

func TestAMoveThatIsAbandonedLosesNothing(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, nodes: 1, settings: fourBuckets})
	s := c.shards[1]
	token := c.tokenOf(s.Primary(), 1, 1) + "," + pgtest.Value[string](t, c.shards[0].Primary(), "SELECT freshet.token()")
	s.release("{1}")
	s.exec("SELECT freshet.seize('{1}')")
	s.setRev(5, 1)
	c.follows("trips:5", tripRow(5, 1))
	c.reads(c.resume(token).Get, "trips:1", tripRow(1, 1))
}

func TestAFormerOwnerThatSeizesABucketWithOlderRowsReportsItsOwnWrites(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, nodes: 1, settings: fourBuckets})
	home, lost := c.shards[0], c.shards[1]
	loser, kept := c.tokenOf(home.Primary(), 4, 1), c.tokenOf(home.Primary(), 2, 1)
	lost.asMover("UPDATE trips SET rev = 1 WHERE id = 4")
	lost.exec(home.release("{0}"))
	c.remembers(0, origin.Tenure{Shard: 1, Epoch: 3})
	lost.Primary().Kill()
	home.asMover("UPDATE trips SET rev = 0 WHERE id = 4") // as from a backup
	home.exec("SELECT freshet.seize('{0}', 3), freshet.confirm()")
	c.follows("trips:4", tripRow(4, 0))
	c.isToldOnce(loser, "trips:4", tripRow(4, 0))
	c.reads(c.resume(kept).Get, "trips:2", tripRow(2, 1))
	c.reads(c.resume(c.tokenOf(home.Primary(), 4, 2)).Get, "trips:4", tripRow(4, 2))
}
