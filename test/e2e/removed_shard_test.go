package e2e

import (
	"errors"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/node/admin"
	"github.com/freshet/freshet/internal/protocol"
)

// removeLastShard takes it out of the file, under running nodes.
func (c *tier) removeLastShard() {
	c.Helper()
	c.shards = c.shards[:len(c.shards)-1]
	c.reload()
	c.awaitStatus(func(status admin.Status) error {
		return complain(len(status.Shards) == len(c.shards), "it has %d shards", len(status.Shards))
	})
}

// awaitEmptied waits until etcd's account of shard 1 says whether it has been emptied.
func (c *tier) awaitEmptied(emptied bool) {
	c.Helper()
	c.awaitAccount(func(account protocol.Remains) bool { return account.Shard == 1 && account.Emptied == emptied })
}

// loseAndEmpty has shard 1 keep a write to trip 3, lose one to trip 1, and give its buckets to shard 0.
func (c *tier) loseAndEmpty(nodes int) (survivor, loser string) {
	c.Helper()
	successor, sick := c.shards[0], c.shards[1]
	survivor = c.tokenOf(sick.Primary(), 3, 1)
	restore := sick.snapshot(sick.Primary())
	c.start(nodes)
	sick.exec(padding)
	loser = c.tokenOf(sick.Primary(), 1, 1)
	c.follows("trips:1", tripRow(1, 1))
	restore()
	c.follows("trips:1", tripRow(1, 0))
	successor.asMover("UPDATE trips SET rev = 1 WHERE id = 3")
	successor.exec(sick.release("{1,3}"))
	successor.setRev(5, 1)
	c.follows("trips:5", tripRow(5, 1))
	return survivor, loser
}

func TestNodesThatStartAfterAShardsRemovalReportWhatItHadLost(t *testing.T) {
	variants(t, map[string]bool{"under running nodes": true, "with all nodes stopped": false}, func(t *testing.T, running bool) {
		l := layout{shards: 2, settings: fourBuckets}
		c := prepare(t, l)
		survivor, loser := c.loseAndEmpty(2)
		c.awaitEmptied(true)
		if running {
			c.removeLastShard()
		} else {
			c.shards = c.shards[:1]
		}
		judge := func() {
			c.replaceNodes()
			c.isToldOnce(loser, "trips:1", tripRow(1, 0))
			c.reads(c.resume(survivor).Get, "trips:3", tripRow(3, 1))
		}
		judge()

		// Another shard takes its number.
		added := c.addShard(l)
		c.setUp(added)
		added.asMover("UPDATE trips SET rev = 1 WHERE id IN (3, 5)")
		added.exec(c.shards[0].release("{1,3}"))
		later := c.tokenOf(added.Primary(), 7, 1)
		judge()
		c.reads(c.resume(later).Get, "trips:7", tripRow(7, 1))
	})
}

// handOver is a tier whose shard 1 has lost a write to trip 1 and kept one to trip 3, and is to be emptied and rebuilt.
type handOver struct {
	*tier
	survivor, loser string
	wipe            func()
}

func prepareHandOver(t *testing.T, nodes int) *handOver {
	t.Helper()
	c := &handOver{tier: prepare(t, layout{shards: 2, settings: fourBuckets})}
	emptied := c.shards[1]
	emptied.exec("DELETE FROM freshet.badge")
	c.wipe = emptied.setAside()
	c.setUp(emptied)
	restore := emptied.snapshot(emptied.Primary())
	c.start(nodes)
	emptied.exec(padding)
	c.loser = c.tokenOf(emptied.Primary(), 1, 1)
	c.follows("trips:1", tripRow(1, 1))
	restore()
	c.survivor = c.tokenOf(emptied.Primary(), 3, 1)
	c.follows("trips:3", tripRow(3, 1))
	return c
}

// settle waits until the surviving write is so old that no read waits for its shard.
func (c *handOver) settle() {
	c.Helper()
	twin := c.resume(c.survivor)
	eventually(c.T, func() error {
		c.reads(twin.Get, "trips:3", tripRow(3, 1))
		return complain(twin.Token() == "", "the token is still %q", twin.Token())
	})
}

func (c *handOver) move() {
	c.Helper()
	c.shards[0].asMover("UPDATE trips SET rev = 1 WHERE id = 3")
	c.shards[0].exec(c.shards[1].release("{1,3}"))
	c.shards[0].setRev(5, 1)
	c.follows("trips:5", tripRow(5, 1))
	c.reads(c.resume(c.survivor).Get, "trips:3", tripRow(3, 1))
}

// awaitSeen waits until the hand-over is on record, or a lone node has seen both its steps and then heard from the emptied shard.
func (c *handOver) awaitSeen() {
	c.Helper()
	if len(c.nodes) > 1 {
		c.awaitAccount(func(account protocol.Remains) bool { return account.Handed })
		return
	}
	c.logs(`given up buckets" shard=1 buckets=1,3 epoch=2`)
	c.logs(`taken buckets" shard=0 buckets=1,3 epoch=3`)
	// A loss is reported only once its shard has answered since the read came.
	c.isToldOnce(c.loser, "trips:1", tripRow(1, 0))
}

func (c *handOver) rebuild() {
	c.Helper()
	emptied := c.shards[1]
	c.wipe()
	c.setUp(emptied)
	emptied.release("{1,3}") // The set-up gave them to it.
	emptied.exec(c.shards[0].release("{2}"))
	emptied.setRev(2, 1)
	c.follows("trips:2", tripRow(2, 1))
}

func TestRebuildingAnEmptiedShardChangesNoReportOfALoss(t *testing.T) {
	type history struct {
		nodes   int
		settled bool
	}
	variants(t, map[string]history{
		"with etcd":                       {nodes: 2},
		"a lone node":                     {nodes: 1},
		"a lone node and a settled write": {nodes: 1, settled: true},
	}, func(t *testing.T, h history) {
		c := prepareHandOver(t, h.nodes)
		if h.settled {
			c.settle()
		}
		c.move()
		c.awaitSeen()
		c.rebuild()
		judge := func() {
			c.isToldOnce(c.loser, "trips:1", tripRow(1, 0))
			c.reads(c.resume(c.survivor).Get, "trips:3", tripRow(3, 1))
		}
		if judge(); h.nodes > 1 {
			c.replaceNodes()
			judge()
		}
	})
}

func TestAMovedWriteIsNotReportedIfItsShardIsRebuiltAtOnce(t *testing.T) {
	t.Parallel()
	c := prepareHandOver(t, 1)
	c.settle()
	c.move()
	c.rebuild()
	c.isToldOnce(c.loser, "trips:1", tripRow(1, 0))
	c.reads(c.resume(c.survivor).Get, "trips:3", tripRow(3, 1))
}

func TestAMovedWriteIsNotReportedThoughNoNodeSawItsRelease(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "UN4", knownbug.Provoke(t, func(t *testing.T) error {
		c := prepareHandOver(t, 1)
		c.nodes[0].Pause()
		c.shards[0].asMover("UPDATE trips SET rev = 1 WHERE id = 3")
		c.shards[0].exec(c.shards[1].release("{1,3}"))
		wipe := c.wipe
		c.wipe = func() { wipe(); c.nodes[0].Resume() }
		c.rebuild()
		row, err := c.answer(c.resume(c.survivor).Get, "trips:3")
		if !errors.Is(err, freshet.ErrWriteLost) && (err != nil || string(row) != tripRow(3, 1)) {
			t.Fatalf("got %s (%v), want the moved row", row, err)
		}
		return err
	}))
}

// A take proves that the rows of some release came along, but not that it was the release which the nodes saw.
func TestAWriteThatIsLostBetweenTwoReleasesOfItsBucketIsReported(t *testing.T) {
	type history struct {
		nodes   int
		rebuilt bool
	}
	variants(t, map[string]history{
		"restored, under a lone node": {nodes: 1},
		"rebuilt, with etcd":          {nodes: 2, rebuilt: true},
	}, func(t *testing.T, h history) {
		c := prepare(t, layout{shards: 2, settings: fourBuckets})
		emptied := c.shards[1]
		if h.rebuilt {
			emptied.exec("DELETE FROM freshet.badge")
		}
		restore := emptied.setAside()
		c.setUp(emptied)
		c.start(h.nodes)
		emptied.exec(padding)
		loser := c.tokenOf(emptied.Primary(), 1, 1)
		c.follows("trips:1", tripRow(1, 1))
		emptied.release("{1,3}")
		c.withholds("trips:1", "")
		if h.nodes > 1 {
			c.awaitEmptied(true)
		}

		restore()
		c.setUp(emptied)
		c.shards[0].exec(emptied.release("{1,3}"))
		c.follows("trips:1", tripRow(1, 0))
		c.isToldOnce(loser, "trips:1", tripRow(1, 0))
		c.removeLastShard()
		c.isToldOnce(loser, "trips:1", tripRow(1, 0))
	})
}

func TestAShardThatTakesTheNumberOfOneThatWasEmptiedUnseenIsNoRestoreOfIt(t *testing.T) {
	t.Parallel()
	l := layout{shards: 2, nodes: 2, settings: fourBuckets}
	c := deploy(t, l)
	successor, old := c.shards[0], c.shards[1]
	survivor := c.tokenOf(old.Primary(), 3, 1)
	c.awaitEmptied(false)
	c.killNodes()
	successor.asMover("UPDATE trips SET rev = 1 WHERE id = 3")
	successor.exec(old.release("{1,3}"))
	c.shards = c.shards[:1]
	c.replaceNodes()
	c.reads(c.resume(survivor).Get, "trips:3", tripRow(3, 1))

	added := c.addShard(l)
	c.setUp(added)
	added.asMover("UPDATE trips SET rev = 1 WHERE id = 3")
	added.exec(successor.release("{1,3}"))
	c.replaceNodes()
	c.awaitAccount(func(account protocol.Remains) bool { return account.Shard == 1 && account.Epoch > origin.FirstEpoch })
	c.reads(c.resume(survivor).Get, "trips:3", tripRow(3, 1))
}

func TestAnEmptiedShardThatTakesBucketsAgainIsRecordedSo(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, nodes: 2, settings: fourBuckets})
	c.shards[0].exec(c.shards[1].release("{1,3}"))
	c.awaitEmptied(true)
	c.shards[1].exec(c.shards[0].release("{1}"))
	c.awaitEmptied(false)
}

func TestALoneNodeThatStartsAfterAShardsRemovalReportsWhatItHadLost(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 2, settings: fourBuckets})
	_, loser := c.loseAndEmpty(1)
	c.removeLastShard()
	c.replaceNodes()
	knownbug.Assumed(t, "K4", c.untold(c.resume(loser), "trips:1"))
}

func TestAWriteOnASeizedShardIsNotPassedOverOnceThatIsRemoved(t *testing.T) {
	type history struct{ settled, heard bool }
	variants(t, map[string]history{
		"by nodes that heard it":  {settled: true, heard: true},
		"if it had not settled":   {heard: true},
		"by nodes that never did": {settled: true},
	}, func(t *testing.T, h history) {
		c := deploy(t, layout{shards: 2, nodes: 2, settings: fourBuckets})
		successor, lost := c.shards[0], c.shards[1]
		c.remembers(1, origin.Tenure{Shard: 1, Epoch: 1})
		var loser string
		if h.settled {
			loser = c.settledToken(lost)
		} else {
			loser = c.lastToken(lost)
		}
		c.withholds("trips:1", "")
		successor.exec("SELECT freshet.seize('{1,3}')")
		c.withholds("trips:1", "names the fix")
		successor.exec(c.remedy(0))
		c.follows("trips:1", tripRow(1, 0))
		c.remembers(1, origin.Tenure{Shard: 0, Epoch: 3})

		// A read of another key must not take the write out of the token.
		isReported := func() {
			c.follows("trips:1", tripRow(1, 0))
			session := c.resume(loser)
			c.reads(session.Get, "trips:2", tripRow(2, 0))
			c.isToldOnce(session.Token(), "trips:1", tripRow(1, 0))
		}
		isReported()
		if !h.heard {
			c.restartNodes()
		}
		c.removeLastShard()
		isReported()
		c.replaceNodes()
		isReported()
	})
}

func TestAWriteOnASeizedShardThatAnswersUntilItsRemovalIsNotPassedOver(t *testing.T) {
	variants(t, map[string]int{"with etcd": 2, "a lone node": 1}, func(t *testing.T, nodes int) {
		c := deploy(t, layout{shards: 2, nodes: nodes, settings: fourBuckets})
		successor, seized := c.shards[0], c.shards[1]
		loser, whole := c.tokenOf(seized.Primary(), 1, 1), pgtest.Value[string](t, seized.Primary(), "SELECT freshet.token()")
		c.follows("trips:1", tripRow(1, 1))
		successor.exec("SELECT freshet.seize('{1,3}', 5)")
		c.withholds("trips:1", "two shards say that they own")
		c.removeLastShard()
		isReported := func() {
			c.follows("trips:1", tripRow(1, 0))
			c.isToldOnce(loser, "trips:1", tripRow(1, 0))
			c.isToldOnce(whole, "trips:1", tripRow(1, 0))
		}
		isReported()
		if nodes > 1 {
			c.awaitEmptied(false)
		}
		c.replaceNodes()
		isReported()
	})
}

// settledToken writes trip 1, and kills the shard once the nodes take the write for settled.
func (c *tier) settledToken(s *shard) string {
	c.Helper()
	defer s.Primary().Kill()
	token := c.tokenOf(s.Primary(), 1, 1)
	twin := c.resume(token)
	eventually(c.T, func() error {
		c.reads(twin.Get, "trips:1", tripRow(1, 1))
		return complain(twin.Token() == "", "the token is still %q", twin.Token())
	})
	return token
}

// lastToken writes trip 1 and kills the shard. The nodes are paused meanwhile, so that they cannot take the write for settled.
func (c *tier) lastToken(s *shard) string {
	c.Helper()
	for _, n := range c.nodes {
		n.Pause()
		defer n.Resume()
	}
	defer s.Primary().Kill()
	return c.tokenOf(s.Primary(), 1, 1)
}
