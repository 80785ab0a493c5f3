package e2e

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

const ofReceipts = " WHERE bucket <= -131073"

// A job garbles the restored shard's receipts, and the bucket goes on moving with no set-up in between.
func TestGarbledReceiptsHideNoLoss(t *testing.T) {
	variants(t, map[string]string{
		"deleted": "DELETE FROM freshet.released" + ofReceipts,
		"emptied": "UPDATE freshet.released SET digest = NULL" + ofReceipts,
		"zeroed":  "UPDATE freshet.released SET digest = 0" + ofReceipts,
		"raised":  "UPDATE freshet.released SET digest = 9223372036854775807" + ofReceipts,
	}, func(t *testing.T, garble string) {
		c := prepare(t, layout{shards: 2, settings: fourBuckets})
		home, away := c.shards[0], c.shards[1]
		restore := home.snapshot(home.Primary())
		away.exec(home.releaseUnread("{0}"))
		restore()
		loser := c.tokenOf(home.Primary(), 4, 1)
		home.releaseUnread("{0}")
		home.asMover("UPDATE trips SET rev = 0 WHERE id = 4")
		home.exec(garble)
		home.exec(away.releaseUnread("{0}"))
		home.exec(garble)
		away.exec(home.releaseUnread("{0}"))
		c.start(1)
		c.follows("trips:4", tripRow(4, 0))
		c.isToldOnce(loser, "trips:4", tripRow(4, 0))
		c.reads(c.resume(c.tokenOf(away.Primary(), 4, 2)).Get, "trips:4", tripRow(4, 2))
	})
}

func TestASetUpMendsGarbledReceipts(t *testing.T) {
	variants(t, map[string]string{
		"the first is deleted": "DELETE FROM freshet.released WHERE bucket = freshet.receipt_place(0, 0)",
		"all are deleted":      "DELETE FROM freshet.released" + ofReceipts,
		"all are raised":       "UPDATE freshet.released SET digest = 9223372036854775807" + ofReceipts,
		"one is of no bucket":  "INSERT INTO freshet.released VALUES (freshet.receipt_place(4, 0), -1)",
		"all are far off":      "UPDATE freshet.released SET bucket = bucket - 2000000000" + ofReceipts,
	}, func(t *testing.T, garble string) {
		c := prepare(t, layout{shards: 2, settings: fourBuckets})
		home, away := c.shards[0], c.shards[1]
		goesAndReturns := func() {
			away.exec(home.release("{0}"))
			home.exec(away.release("{0}"))
		}
		goesAndReturns()
		doubted := c.tokenOf(home.Primary(), 2, 1)
		home.exec(garble)
		c.settings = "routing: {by: modulo, buckets: 8, initial_shards: 2}"
		c.setUp(home)
		c.setUp(away)
		kept := c.tokenOf(home.Primary(), 8, 0)
		goesAndReturns()
		goesAndReturns()
		c.setUp(home)
		c.start(1)
		c.reads(c.resume(kept).Get, "trips:8", tripRow(8, 0))
		c.isToldOnce(doubted, "trips:2", tripRow(2, 1))
	})
}

func TestAMoveKeepsItsReceiptsThoughAnOldOneIsGone(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 2, settings: fourBuckets})
	home, away := c.shards[0], c.shards[1]
	away.exec(home.releaseUnread("{0}"))
	home.exec(away.releaseUnread("{0}"))
	home.exec("DELETE FROM freshet.released WHERE bucket = freshet.receipt_place(0, 0)")
	away.exec(home.releaseUnread("{0}"))
	home.exec(away.releaseUnread("{0}"))
	if got := pgtest.Value[string](t, home.Primary(), "SELECT array_agg(epoch ORDER BY epoch)::text FROM freshet.receipts()"); got != "{5,6,9}" {
		t.Errorf("the shard has receipts of the epochs %s", got)
	}
}

func TestNoSetUpTakesASoundShardForGarbled(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 2, settings: fourBuckets})
	home, away := c.shards[0], c.shards[1]
	after := func(history string) {
		t.Helper()
		const state = "SELECT concat_ws(' ', freshet.last_restore(), freshet.notes_make_sense())"
		for _, s := range c.shards {
			want := pgtest.Value[string](t, s.Primary(), "SELECT freshet.last_restore() || ' t'")
			c.setUp(s)
			if got := pgtest.Value[string](t, s.Primary(), state); got != want {
				t.Errorf("after %s, a set-up leaves %q, want %q", history, got, want)
			}
		}
	}
	restore := home.snapshot(home.Primary())
	take := home.release("{0,2}")
	after("a release")
	away.exec(take)
	after("a take")
	restore()
	after("a restore to before the move")
	home.release("{2}")
	home.release("{0}")
	away.releaseUnread("{1,3}")
	home.exec(away.releaseUnread("{1}"))
	away.exec("SELECT freshet.seize('{3}')")
	after("a release that is taken in part")
	for range 10 {
		home.exec(away.release("{0}"))
		away.exec(home.release("{0}"))
	}
	after("twenty moves")
	for _, buckets := range []int{8, 24} {
		c.settings = fmt.Sprintf("routing: {by: modulo, buckets: %d, initial_shards: 2}", buckets)
		after("a split")
	}
	home.exec(away.release("{4}"))
	after("a move of a part")
	for _, s := range c.shards {
		s.exec("UPDATE freshet.shard SET format = 5")
	}
	after("a return to the last format")
	away.dump()()
	c.setUp(away)
	away.restart(away.Primary())
	after("a dump's restore")
}
