package e2e

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/lab/released"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	sixBuckets = "routing: {by: modulo, buckets: 6, initial_shards: 3}"
	noChecks   = "SET freshet.check_rows = off; "
)

// releaseUnread is release for a move that compares no rows.
func (s *shard) releaseUnread(buckets string) (take string) {
	s.t.Helper()
	conn := pgtest.Connect(s.t, s.Primary().DSN)
	check(s.t, conn.PgConn().Exec(s.t.Context(), noChecks).Close())
	var receipt *int64
	for receipt == nil {
		check(s.t, conn.QueryRow(s.t.Context(), "SELECT freshet.release($1)", buckets).Scan(&receipt))
	}
	return fmt.Sprintf(noChecks+"SELECT freshet.take('%s', %d)", buckets, *receipt)
}

func TestNoMoveOfAHealthyStoreEndsAToken(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 3, settings: sixBuckets})
	owner := c.shards[0]
	var tokens []string
	for step, next := range []int{1, 2, 1, 0, 2, 0} {
		tokens = append(tokens, c.tokenOf(owner.Primary(), 6, step+1))
		c.shards[next].asMover(fmt.Sprintf("UPDATE trips SET rev = %d WHERE id = 6", step+1))
		if step == 0 { // This move is abandoned once.
			owner.release("{0}")
			owner.exec("SELECT freshet.seize('{0}')")
		}
		if step%2 == 0 {
			c.shards[next].exec(owner.release("{0}"))
		} else {
			c.shards[next].exec(owner.releaseUnread("{0}"))
		}
		owner = c.shards[next]
	}
	c.settings = "routing: {by: modulo, buckets: 12, initial_shards: 3}"
	for _, s := range c.shards {
		c.setUp(s)
	}
	c.start(1)
	for _, kept := range tokens {
		c.reads(c.resume(kept).Get, "trips:6", tripRow(6, 6))
	}
}

func TestOneReleaseMayBeTakenInParts(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 3, nodes: 1, settings: sixBuckets})
	old := c.shards[0]
	first, second := c.tokenOf(old.Primary(), 6, 1), c.tokenOf(old.Primary(), 3, 1)
	old.releaseUnread("{0,3}")
	c.shards[1].asMover("UPDATE trips SET rev = 1 WHERE id = 6")
	c.shards[1].exec(old.releaseUnread("{0}"))
	c.shards[2].asMover("UPDATE trips SET rev = 1 WHERE id = 3")
	c.shards[2].exec(old.releaseUnread("{3}"))
	c.reads(c.resume(first).Get, "trips:6", tripRow(6, 1))
	c.reads(c.resume(second).Get, "trips:3", tripRow(3, 1))
}

// The operator also repeats the take, which changes nothing.
func TestAWriteToAMovedBucketIsReportedThoughNeitherReleaseReadARow(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 2, settings: fourBuckets})
	old, owner := c.shards[0], c.shards[1]
	restore := old.snapshot(old.Primary())
	owner.exec(old.releaseUnread("{0}"))
	restore()
	loser := c.tokenOf(old.Primary(), 4, 1)
	owner.exec(old.releaseUnread("{0}"))
	c.start(1)
	c.follows("trips:4", tripRow(4, 0))
	c.isToldOnce(loser, "trips:4", tripRow(4, 0))
}

func TestARemovedShardsReceiptsStillCount(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 3, settings: sixBuckets})
	first, second, leaving := c.shards[0], c.shards[1], c.shards[2]
	passing := c.tokenOf(first.Primary(), 6, 1)
	leaving.asMover("UPDATE trips SET rev = 1 WHERE id = 6")
	leaving.exec(first.releaseUnread("{0}"))
	second.asMover("UPDATE trips SET rev = 1 WHERE id = 6")
	second.exec(leaving.releaseUnread("{0,5}"))
	restore := leaving.snapshot(leaving.Primary())
	second.exec(leaving.releaseUnread("{2}"))
	restore()
	loser := c.tokenOf(leaving.Primary(), 2, 1)
	leaving.releaseUnread("{2}")
	c.start(2)
	c.awaitAccount(func(account protocol.Remains) bool { return account.Shard == 2 && account.Emptied })
	c.removeLastShard()
	for range 2 {
		c.reads(c.resume(passing).Get, "trips:6", tripRow(6, 1))
		c.isToldOnce(loser, "trips:2", tripRow(2, 0))
		c.replaceNodes()
	}
}

func TestAWriteIsReportedThoughItsShardHasSinceRunOutOfPlacesForReceipts(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 2, settings: fourBuckets})
	home, away := c.shards[0], c.shards[1]
	restore := home.snapshot(home.Primary())
	away.exec(home.release("{0}"))
	restore()
	loser := c.tokenOf(home.Primary(), 4, 1)
	home.release("{0}")
	home.asMover("UPDATE trips SET rev = 0 WHERE id = 4")
	var kept string
	for range origin.MaxHandovers/2 + 1 {
		kept = c.tokenOf(away.Primary(), 8, 0)
		home.exec(away.release("{0}"))
		away.exec(home.release("{0}"))
	}
	if places := pgtest.Value[int](t, home.Primary(), "SELECT count(*) FROM freshet.receipts()"); places != origin.MaxHandovers {
		t.Errorf("the shard has %d places for receipts", places)
	}
	c.start(1)
	c.follows("trips:4", tripRow(4, 0))
	c.isToldOnce(loser, "trips:4", tripRow(4, 0))
	c.reads(c.resume(kept).Get, "trips:8", tripRow(8, 0))
}

// withLastSetUp returns two shards that have the last release's set-up.
func withLastSetUp(t *testing.T) (c *tier, first, second *shard) {
	c = newTier(t)
	c.settings = fourBuckets
	for number := range 2 {
		c.addShard(layout{}).exec("SET freshet.mover = on; " + released.Format5.SetUp(t, number))
	}
	return c, c.shards[0], c.shards[1]
}

func TestMovesDuringAnUpgradeOfTheSetUpEndNoToken(t *testing.T) {
	t.Parallel()
	c, early, late := withLastSetUp(t)
	c.start(1)
	move := func(id int, from, to *shard, release func(*shard, string) string) (kept string) {
		kept = c.tokenOf(from.Primary(), id, 1)
		to.asMover(fmt.Sprint("UPDATE trips SET rev = 1 WHERE id = ", id))
		to.exec(release(from, fmt.Sprintf("{%d}", id%4)))
		c.reads(c.resume(kept).Get, tripKey(id), tripRow(id, 1))
		return kept
	}
	tokens := map[int]string{4: move(4, early, late, (*shard).release)}
	move(3, late, early, (*shard).releaseUnread)
	c.setUp(early)
	tokens[2], tokens[1] = move(2, early, late, (*shard).release), move(1, late, early, (*shard).release)
	c.setUp(late)
	c.replaceNodes()
	for id, kept := range tokens {
		c.reads(c.resume(kept).Get, tripKey(id), tripRow(id, 1))
	}
}

func TestAWriteThatAMoveUnderTheLastSetUpLeftBehindIsReported(t *testing.T) {
	type history struct{ unread, returns, upgrades bool }
	variants(t, map[string]history{
		"before the upgrade":            {},
		"after it":                      {upgrades: true},
		"though no row was compared":    {unread: true, upgrades: true},
		"though the bucket is now back": {returns: true, upgrades: true},
	}, func(t *testing.T, h history) {
		c, home, away := withLastSetUp(t)
		restore := home.snapshot(home.Primary())
		if take := home.release("{0}"); h.unread {
			away.exec(noChecks + take)
		} else {
			away.exec(take)
		}
		restore()
		loser := c.tokenOf(home.Primary(), 4, 1)
		home.release("{0}")
		if h.returns {
			home.asMover("UPDATE trips SET rev = 0 WHERE id = 4")
			home.exec(away.release("{0}"))
		}
		if h.upgrades {
			c.setUp(home)
			c.setUp(away)
		}
		c.start(1)
		c.follows("trips:4", tripRow(4, 0))
		c.isToldOnce(loser, "trips:4", tripRow(4, 0))
	})
}

// The return compares no rows, so under the last set-up only the other shard's earlier take shows that it happened.
func TestAWriteIsReportedThoughItsBucketReturnedUncheckedAndLeftAgain(t *testing.T) {
	steps := map[string]int{"before the first move": 0, "before the return": 1, "before the last move": 2, "after all moves": 3}
	variants(t, steps, func(t *testing.T, upgradeAt int) {
		c, home, away := withLastSetUp(t)
		reach := func(step int) {
			if step == upgradeAt {
				c.setUp(home)
				c.setUp(away)
			}
		}
		reach(0)
		restore := home.snapshot(home.Primary())
		away.exec(home.release("{0}"))
		restore()
		loser := c.tokenOf(home.Primary(), 4, 1)
		home.release("{0}")
		reach(1)
		home.asMover("UPDATE trips SET rev = 0 WHERE id = 4")
		home.exec(away.releaseUnread("{0}"))
		reach(2)
		last := c.tokenOf(home.Primary(), 8, 0)
		away.exec(home.release("{0}"))
		reach(3)
		c.start(1)
		c.follows("trips:4", tripRow(4, 0))
		c.isToldOnce(loser, "trips:4", tripRow(4, 0))
		c.reads(c.resume(last).Get, "trips:8", tripRow(8, 0))
	})
}

// The shard that leaves never gets the split, so its account has fewer buckets than the store.
func TestARemovedShardsReceiptsCountForThePartsOfItsBuckets(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 3, settings: sixBuckets})
	first, second, leaving := c.shards[0], c.shards[1], c.shards[2]
	passing, own := c.tokenOf(first.Primary(), 6, 0), c.tokenOf(leaving.Primary(), 11, 0)
	leaving.exec(first.releaseUnread("{0}"))
	second.exec(leaving.releaseUnread("{0,5}"))
	restore := leaving.snapshot(leaving.Primary())
	second.exec(leaving.releaseUnread("{2}"))
	restore()
	loser := c.tokenOf(leaving.Primary(), 8, 1)
	leaving.releaseUnread("{2}")
	c.start(2)
	c.awaitAccount(func(account protocol.Remains) bool { return account.Shard == 2 && account.Emptied })
	c.removeLastShard()
	c.stopAllNodes()
	c.settings = "routing: {by: modulo, buckets: 12, initial_shards: 3}"
	eventually(t, func() error { return first.Primary().Exec(t.Context(), "SET freshet.mover = on; "+c.setupSQL(0)) })
	eventually(t, func() error { return second.Primary().Exec(t.Context(), "SET freshet.mover = on; "+c.setupSQL(1)) })
	c.startUpgradedNodes()
	first.exec(second.release("{6,8}"))
	c.follows("trips:8", tripRow(8, 0))
	c.reads(c.resume(passing).Get, "trips:6", tripRow(6, 0))
	c.reads(c.resume(own).Get, "trips:11", tripRow(11, 0))
	c.isToldOnce(loser, "trips:8", tripRow(8, 0))
}

// Those moves and the split overwrite the digests, which were all that the last set-up kept.
func TestAMoveUnderTheLastSetUpEndsNoTokenWhateverFollowsTheUpgrade(t *testing.T) {
	t.Parallel()
	c, home, away := withLastSetUp(t)
	movedOn, split := c.tokenOf(home.Primary(), 4, 1), c.tokenOf(away.Primary(), 3, 1)
	away.asMover("UPDATE trips SET rev = 1 WHERE id = 4")
	away.exec(home.release("{0}"))
	home.asMover("UPDATE trips SET rev = 1 WHERE id = 3")
	home.exec(away.release("{3}"))
	c.setUp(home)
	c.setUp(away)
	home.exec(away.release("{0}"))
	away.exec(home.release("{0}"))
	c.settings = "routing: {by: modulo, buckets: 8, initial_shards: 2}"
	c.setUp(home)
	c.setUp(away)
	c.start(1)
	c.reads(c.resume(movedOn).Get, "trips:4", tripRow(4, 1))
	c.reads(c.resume(split).Get, "trips:3", tripRow(3, 1))
}

func TestAnUpgradeOfTheSetUpBetweenAReleaseAndItsTakeEndsNoToken(t *testing.T) {
	t.Parallel()
	c, home, away := withLastSetUp(t)
	c.start(1)
	kept := c.tokenOf(home.Primary(), 4, 1)
	away.asMover("UPDATE trips SET rev = 1 WHERE id = 4")
	take := home.release("{0}")
	c.setUp(home)
	c.setUp(away)
	away.exec(take)
	c.reads(c.resume(kept).Get, "trips:4", tripRow(4, 1))
}
