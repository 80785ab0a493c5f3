package e2e

import "testing"

func TestWritesAreKeptOnceASeizureOfTheirBucketIsUndone(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 2, settings: fourBuckets})
	home, away := c.shards[0], c.shards[1]
	restore := away.snapshot(away.Primary())
	c.start(1)
	c.follows("trips:4", tripRow(4, 0))
	away.exec("SELECT freshet.seize('{0}', 1)")
	loser := c.tokenOf(away.Primary(), 4, 9)
	c.withholds("trips:4", "two shards say that they own the key")
	restore()
	session := c.resume(c.tokenOf(home.Primary(), 4, 1))
	c.follows("trips:4", tripRow(4, 1))
	eventually(t, func() error {
		c.reads(session.Get, "trips:4", tripRow(4, 1))
		return complain(session.Token() == "", "the token is still %q", session.Token())
	})
	c.isToldOnce(loser, "trips:4", tripRow(4, 1))
}

// Both seizures have epoch 3.
func TestASeizureThatWasUndoneHidesNoLaterOne(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 2, settings: fourBuckets})
	home, away := c.shards[0], c.shards[1]
	restore := home.snapshot(home.Primary())
	home.release("{0}")
	home.exec("SELECT freshet.seize('{0}')")
	c.start(1)
	c.follows("trips:4", tripRow(4, 0))
	restore()
	loser := c.tokenOf(home.Primary(), 4, 1)
	c.follows("trips:4", tripRow(4, 1))
	home.release("{0}")
	away.exec("SELECT freshet.seize('{0}', 2)")
	c.follows("trips:4", tripRow(4, 0))
	c.isToldOnce(loser, "trips:4", tripRow(4, 0))
}
