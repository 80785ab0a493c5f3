package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/node/admin"
)

const (
	// Each of these buckets has room for 16 writes.
	manyBuckets = "routing: {by: modulo, buckets: 4096}"
	stranded    = "during its bucket's release"
)

// awaitFeed waits until the nodes have applied what a shard has committed.
func (c *tier) awaitFeed(shard int) {
	c.Helper()
	end, err := wal.ParseLSN(pgtest.Value[string](c.T, c.shards[shard].Primary(), "SELECT pg_current_wal_flush_lsn()::text"))
	check(c.T, err)
	c.awaitStatus(func(status admin.Status) error {
		applied, _ := wal.ParseLSN(status.Shards[shard].Applied)
		return complain(applied >= end, "the feed is at %v, short of %v", applied, end)
	})
}

// moveDespite moves bucket 0 of manyBuckets, with 40 rows, and commits writes on the old shard while the release runs.
func (c *tier) moveDespite(writes ...string) {
	c.Helper()
	old, owner := c.shards[0], c.shards[1]
	const rows = "INSERT INTO trips SELECT n * 4096, 0 FROM generate_series(10, 49) n"
	old.exec(rows)
	c.follows("trips:40960", tripRow(40960, 0))
	owner.exec(rows)
	releasing := pgtest.Connect(c.T, old.Primary().DSN)
	_, err := releasing.Exec(c.Context(), "BEGIN; SELECT freshet.release('{0}')")
	check(c.T, err)
	for _, write := range writes {
		old.exec(write)
	}
	c.awaitFeed(0)
	_, err = releasing.Exec(c.Context(), "COMMIT")
	check(c.T, err)
	owner.exec(old.release("{0}"))
	owner.exec("INSERT INTO trips VALUES (8192, 0)")
	c.reads(c.client.GetStrict, "trips:8192", tripRow(8192, 0))
}

// keepsWithholding is like neverServes, and goes on while nodes ask the owner for a few rows, which nothing shows.
func (c *tier) keepsWithholding(key, reason string) {
	c.Helper()
	c.neverServes(key, reason)
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		c.neverServes(key, reason)
	}
}

func TestARowThatWasNotCopiedIsNoticedThoughTheNodeDoesNotKeepItsKey(t *testing.T) {
	const insert = "INSERT INTO trips VALUES (4096, 0)"
	variants(t, map[string][]string{
		"behind updates":  append([]string{insert}, slices.Repeat([]string{"UPDATE trips SET rev = rev + 1 WHERE id = 40960"}, 20)...),
		"among very many": {"INSERT INTO trips SELECT n * 4096, 0 FROM generate_series(50, 150000) n; " + insert},
	}, func(t *testing.T, writes []string) {
		c := deploy(t, layout{shards: 2, settings: manyBuckets, schema: emptyTrips})
		c.moveDespite(writes...)
		c.keepsWithholding("trips:4096", "shard 0 has")
		c.shards[0].exec("DELETE FROM trips WHERE id % 4096 = 0")
		c.reads(c.client.Get, "trips:4096", absent)
	})
}

func TestLaterNodesKnowOfWritesDuringAReleaseThoughTheOwnerHasTheirKeys(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, nodes: 2, settings: manyBuckets, schema: emptyTrips})
	c.moveDespite("INSERT INTO trips VALUES (4096, 0)", "UPDATE trips SET rev = 1 WHERE id > 4096")
	c.recordsDoubtOfTable()
	c.restartNodes()
	c.keepsWithholding("trips:4096", stranded)
	c.shards[0].exec("TRUNCATE trips")
	c.reads(c.client.Get, "trips:4096", absent)
}

func TestWritesBeforeAReleaseAndToOtherBucketsCauseNoRefusal(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: manyBuckets, schema: emptyTrips})
	c.moveDespite()
	c.follows("trips:4096", absent)
}

func TestARowThatWasNotCopiedIsNoticedBehindDeletions(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: manyBuckets, schema: emptyTrips})
	c.moveDespite("INSERT INTO trips VALUES (4096, 0)", "DELETE FROM trips WHERE id > 4096")
	var refused bool
	// The copy's rows, which their owner has deleted, can cause a brief refusal of their own.
	eventually(t, func() error {
		_, err := c.client.GetStrict(t.Context(), "trips:4096")
		refused = err != nil && strings.Contains(err.Error(), stranded)
		return complain(err == nil || refused, "got %v", err)
	})
	knownbug.Expect(t, "UM4", complain(refused, "a row that only the old shard has reads as absent"))
}

// moveUnheard is like moveDespite, but the node hears of the release before it hears of the writes.
func (c *tier) moveUnheard(writes ...string) {
	c.Helper()
	old, owner := c.shards[0], c.shards[1]
	const rows = "INSERT INTO trips SELECT n * 4096, 0 FROM generate_series(10, 49) n"
	owner.exec(rows)
	old.exec(rows)
	c.follows("trips:40960", tripRow(40960, 0))
	c.awaitFeed(0)
	c.awaitFeed(1)
	releasing := pgtest.Connect(c.T, old.Primary().DSN)
	_, err := releasing.Exec(c.Context(), "BEGIN; SELECT freshet.release('{0}')")
	check(c.T, err)
	c.nodes[0].Pause()
	for _, write := range writes {
		old.exec(write)
	}
	_, err = releasing.Exec(c.Context(), "COMMIT")
	check(c.T, err)
	owner.exec(old.release("{0}"))
	owner.exec("INSERT INTO trips VALUES (8192, 0)")
	c.nodes[0].Resume()
	c.reads(c.client.GetStrict, "trips:8192", tripRow(8192, 0))
	c.awaitFeed(0)
}

// refusesInTime reports whether a key is refused for a row on shard 0 at the end of a wait, which
// lets the node make its inquiries. Nothing shows that it has made them all.
func (c *tier) refusesInTime(key string, wait time.Duration) bool {
	time.Sleep(wait)
	_, err := c.client.GetStrict(c.Context(), key)
	return err != nil && strings.Contains(err.Error(), "shard 0 has")
}

func TestAnUpdateDoesNotHideARowThatIsHeardOfAfterItsRelease(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: manyBuckets, schema: emptyTrips})
	c.moveUnheard("INSERT INTO trips VALUES (4096, 0)", "UPDATE trips SET rev = 1 WHERE id = 40960")
	c.withholds("trips:4096", "shard 0 has")
	c.keepsWithholding("trips:4096", "shard 0 has")
	c.shards[0].exec("DELETE FROM trips")
	c.reads(c.client.Get, "trips:4096", absent)
}

func TestManyUpdatesDoNotHideARowThatIsHeardOfAfterItsRelease(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: manyBuckets, schema: emptyTrips})
	c.moveUnheard("INSERT INTO trips VALUES (4096, 0)", "UPDATE trips SET rev = 1 WHERE id > 4096")
	knownbug.Expect(t, "UR1", complain(c.refusesInTime("trips:4096", 5*time.Second), "a row that only the old shard has reads as absent"))
}

// copyBackUnheard moves a bucket and copies its rows back, before the node hears of either.
func (c *tier) copyBackUnheard() {
	c.Helper()
	old, owner := c.shards[0], c.shards[1]
	c.warm("trips:4096")
	c.nodes[0].Pause()
	owner.exec(old.release("{0}"))
	const rows = "INSERT INTO trips SELECT n * 4096, 0 FROM generate_series(10, 49) n"
	owner.exec(rows)
	old.exec(rows)
	c.nodes[0].Resume()
	c.reads(c.client.GetStrict, "trips:40960", tripRow(40960, 0))
	c.awaitFeed(0)
}

func TestACopyBackThatIsHeardOfWithTheReleaseCausesNoRefusal(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: manyBuckets, schema: emptyTrips})
	c.copyBackUnheard()
	check(t, complain(!c.refusesInTime("trips:4096", 3*time.Second), "a copy was taken for a misplaced row"))
}

func TestACopyBackThatIsHeardOfWithTheReleaseMayLagBehindADeletion(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: manyBuckets, schema: emptyTrips})
	c.copyBackUnheard()
	early := c.refusesInTime("trips:4096", 3*time.Second)
	c.shards[1].exec("DELETE FROM trips WHERE id / 4096 % 4 = 2")
	knownbug.Expect(t, "UT2", complain(!early && !c.refusesInTime("trips:4096", 8*time.Second), "a late copy was taken for a misplaced row"))
}

// releaseTwoDespiteWrites moves buckets 0 and 2 of fourBuckets. Meanwhile 20 rows are written in the first, and trips:2 in the other.
func (c *tier) releaseTwoDespiteWrites() {
	c.Helper()
	old, owner := c.shards[0], c.shards[1]
	c.warm("trips:2")
	releasing := pgtest.Connect(c.T, old.Primary().DSN)
	_, err := releasing.Exec(c.Context(), "BEGIN; SELECT freshet.release('{0,2}')")
	check(c.T, err)
	old.exec("INSERT INTO trips SELECT n * 4, 0 FROM generate_series(1, 20) n; INSERT INTO trips VALUES (2, 0)")
	c.awaitFeed(0)
	_, err = releasing.Exec(c.Context(), "COMMIT")
	check(c.T, err)
	owner.exec(old.release("{0,2}"))
	owner.exec("INSERT INTO trips VALUES (6, 0)")
	c.reads(c.client.GetStrict, "trips:6", tripRow(6, 0))
}

func TestClearingOneReleasedBucketDoesNotExcuseAnother(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: fourBuckets, schema: emptyTrips})
	c.releaseTwoDespiteWrites()
	c.shards[0].exec("DELETE FROM trips WHERE id % 4 = 0")
	c.awaitFeed(0)
	c.keepsWithholding("trips:2", stranded)
	c.shards[0].exec("DELETE FROM trips")
	c.reads(c.client.Get, "trips:2", absent)
}

func TestClearingOneReleasedBucketDoesNotExcuseAnotherAfterARestart(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, nodes: 2, settings: fourBuckets, schema: emptyTrips})
	c.releaseTwoDespiteWrites()
	c.recordsDoubtOfTable()
	c.restartNodes()
	c.neverServes("trips:2", stranded)
	_, err := c.client.GetStrict(t.Context(), "trips:2")
	cleared, left := "0", "trips:2"
	if err != nil && strings.Contains(err.Error(), `has "trips:2"`) {
		cleared, left = "2", "trips:4"
	}
	c.shards[0].exec("DELETE FROM trips WHERE id % 4 = " + cleared)
	knownbug.Expect(t, "UR2", complain(c.refusesInTime(left, 15*time.Second), "a row that only the old shard has reads as absent"))
}
