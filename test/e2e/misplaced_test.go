package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/node/admin"
)

// In these tests, shard 0 owns the even ids and shard 1 the odd ones.
func twoEmptyShards(nodes int) layout {
	return layout{shards: 2, nodes: nodes, settings: "routing: {by: modulo}", schema: emptyTrips}
}

func onShardZero(key string) string { return fmt.Sprintf("shard 0 has %q", key) }

// surveyed waits until a read of a new absent key of bucket 1 costs shard 0 no fill.
func (c *tier) surveyed() {
	c.Helper()
	fills := func(status admin.Status) uint64 { return status.Shards[0].Fills }
	id := 9_000_001
	eventually(c.T, func() error {
		before := c.total(fills)
		id += 4
		c.reads(c.client.Get, tripKey(id), absent)
		return complain(c.total(fills) == before, "shard 0 is still asked for shard 1's absent keys")
	})
}

func TestALateCopyOfDeletedRowsHoldsUpOnlyTheirOwnKeys(t *testing.T) {
	variants(t, map[string]int{"one row": 1, "many rows": 39}, func(t *testing.T, last int) {
		c := deploy(t, twoEmptyShards(1))
		c.warm("trips:1", "trips:2")
		insert := fmt.Sprintf("INSERT INTO trips SELECT id, 0 FROM generate_series(1, %d, 2) id", last)
		c.shards[1].exec(insert)
		c.follows("trips:1", tripRow(1, 0))
		c.shards[1].exec("DELETE FROM trips")
		c.follows("trips:1", absent)

		c.shards[0].exec(insert)
		c.withholds("trips:1", `shard 0`)
		for id := 1; id <= last; id += 2 {
			c.neverServes(tripKey(id), onShardZero(tripKey(id)))
		}
		c.reads(c.client.Get, "trips:2", absent)
		c.reads(c.client.Get, "trips:41", absent)
		c.shards[0].exec("DELETE FROM trips")
		c.follows("trips:1", absent)
	})
}

func TestTheRefusalEndsThoughTheFeedDoesNotNameTheMisplacedRowsDeletion(t *testing.T) {
	t.Parallel()
	c := deploy(t, twoEmptyShards(1))
	c.warm("trips:1")
	c.shards[0].exec("INSERT INTO trips VALUES (1, 0), (3, 0)")
	c.withholds("trips:1", onShardZero("trips:1"))
	c.shards[0].exec("TRUNCATE trips")
	c.follows("trips:1", absent)
	c.surveyed()
}

func TestARowThatWasMisplacedWhileNoNodeRanIsNotCalledAbsent(t *testing.T) {
	variants(t, map[string]int{"without etcd": 1, "with etcd": 3}, func(t *testing.T, nodes int) {
		c := prepare(t, layout{shards: 2, settings: fourBuckets, schema: emptyTrips})
		// The scan takes several stretches, and the row is at neither end.
		c.shards[0].exec("INSERT INTO trips SELECT CASE id WHEN 102 THEN 103 ELSE id END, 0 FROM generate_series(2, 220, 2) id")
		c.start(nodes)
		c.neverServes("trips:103", onShardZero("trips:103"))
		c.surveyed()
		c.neverServes("trips:103", onShardZero("trips:103"))
		for _, n := range c.nodes {
			c.restart(n)
			c.neverServes("trips:103", onShardZero("trips:103"))
		}

		for _, n := range c.nodes {
			n.Kill()
		}
		c.shards[0].exec("DELETE FROM trips WHERE id = 103")
		c.launch()
		c.reads(c.client.Get, "trips:103", absent)
	})
}

func TestAMisplacedRowIsNoticedAmongOtherWrites(t *testing.T) {
	const copies = "INSERT INTO trips SELECT id, 0 FROM generate_series(%d, 240001, 2) id"
	variants(t, map[string]struct{ owner, other string }{
		"with DDL":                {other: "INSERT INTO trips VALUES (1, 0); ALTER TABLE trips ALTER rev SET DEFAULT 0"},
		"among very many":         {other: "INSERT INTO trips SELECT CASE id WHEN 220000 THEN 1 ELSE id END, 0 FROM generate_series(2, 240000, 2) id"},
		"among a few copies":      {fmt.Sprintf(copies, 239901), "INSERT INTO trips VALUES (1, 0); " + fmt.Sprintf(copies, 239901)},
		"among very many copies":  {fmt.Sprintf(copies, 3), fmt.Sprintf(copies, 3) + "; INSERT INTO trips VALUES (1, 0)"},
		"by a rewrite of the key": {other: "INSERT INTO trips VALUES (0, 0); ALTER TABLE trips ALTER id TYPE bigint USING id + 1"},
	}, func(t *testing.T, writes struct{ owner, other string }) {
		c := deploy(t, twoEmptyShards(1))
		if writes.owner != "" {
			c.shards[1].exec(writes.owner)
		}
		c.warm("trips:1", "trips:2")
		c.shards[0].exec(writes.other)
		c.shards[0].exec("INSERT INTO trips VALUES (-2, 0)")
		c.follows("trips:-2", tripRow(-2, 0))
		c.staysWithheld("trips:1")
		c.shards[0].exec("DELETE FROM trips WHERE id = 1")
		c.follows("trips:1", absent)
	})
}

// staysWithheld reads a key for longer than a node keeps any one answer of shard 0 that has the row.
func (c *tier) staysWithheld(key string) {
	c.Helper()
	c.withholds(key, "shard 0")
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		c.neverServes(key, onShardZero(key))
	}
}

func TestAMisplacedRowDoesNotHideBehindOneThatIsPutRight(t *testing.T) {
	t.Parallel()
	c := deploy(t, twoEmptyShards(2))
	c.warm("trips:1", "trips:3")
	c.shards[0].exec("INSERT INTO trips VALUES (1, 0), (3, 0)")
	c.withholds("trips:3", "shard 0")
	c.shards[1].exec("INSERT INTO trips VALUES (3, 0)")
	c.follows("trips:3", tripRow(3, 0))
	c.staysWithheld("trips:1")
	c.restartNodes()
	c.staysWithheld("trips:1")

	c.shards[0].exec("DELETE FROM trips")
	c.follows("trips:1", absent)
	c.surveyed()
}

func TestWhatAMoveLeftBehindIsToldFromWhatWasWrittenSince(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 2, settings: fourBuckets, schema: emptyTrips})
	old, owner := c.shards[0], c.shards[1]
	const rows = "INSERT INTO trips VALUES (2, 0), (4, 0)"
	old.exec(rows)
	owner.exec(rows)
	owner.exec(old.release("{0,2}"))
	owner.exec("DELETE FROM trips")
	old.exec("INSERT INTO trips VALUES (6, 0)")
	c.start(1)
	c.neverServes("trips:6", onShardZero("trips:6"))
	c.reads(c.client.Get, "trips:4", absent)
	c.surveyed()
	c.reads(c.client.Get, "trips:4", absent)
	c.staysWithheld("trips:6")
}

func TestAWriteThatOutlastsTheReleaseIsNotTakenForARowLeftBehind(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: fourBuckets, schema: emptyTrips})
	old, owner := c.shards[0], c.shards[1]
	old.exec("INSERT INTO trips VALUES (8, 0)")
	owner.exec("INSERT INTO trips VALUES (8, 0)")
	c.warm("trips:4")
	late := pgtest.Connect(t, old.Primary().DSN)
	_, err := late.Exec(t.Context(), "BEGIN; INSERT INTO trips VALUES (4, 0)")
	check(t, err)
	owner.exec(old.release("{0}"))
	owner.exec("DELETE FROM trips")
	c.follows("trips:8", absent)
	_, err = late.Exec(t.Context(), "COMMIT")
	check(t, err)
	c.staysWithheld("trips:4")
	c.reads(c.client.Get, "trips:8", absent)
}

func TestAnotherShardsAnswerIsKeptUntilItsRowChanges(t *testing.T) {
	t.Parallel()
	c := prepare(t, twoEmptyShards(1))
	c.shards[0].exec("INSERT INTO trips SELECT id, 0 FROM generate_series(2, 200000, 2) id") // too many to be scanned soon
	c.start(1)
	c.awaitFresh()
	fills := func(status admin.Status) uint64 { return status.Shards[0].Fills }
	eventually(t, func() error {
		c.reads(c.client.Get, "trips:1", absent)
		before := c.total(fills)
		time.Sleep(bound) // An answer that the feed does not keep is over by then.
		c.reads(c.client.Get, "trips:1", absent)
		return complain(before > 0 && c.total(fills) == before, "shard 0 was asked %d times, and then %d", before, c.total(fills))
	})
	c.shards[0].exec("INSERT INTO trips VALUES (1, 0)")
	c.staysWithheld("trips:1")
}

func TestAMisplacedRowIsRememberedWhileItsTableIsUnfit(t *testing.T) {
	t.Parallel()
	c := deploy(t, twoEmptyShards(2))
	c.warm("trips:1", "trips:2")
	c.shards[0].exec("INSERT INTO trips VALUES (1, 0)")
	for _, s := range c.shards {
		s.exec("ALTER TABLE trips DROP CONSTRAINT trips_pkey")
	}
	c.restartNodes()
	c.neverServes("trips:1", "primary key")
	for _, s := range c.shards {
		s.exec("ALTER TABLE trips ADD PRIMARY KEY (id)")
	}
	c.neverServes("trips:1", onShardZero("trips:1"))
}

func TestAShardThatWasSurveyedHoldsUpNoOthersAbsencesWhenItIsLost(t *testing.T) {
	t.Parallel()
	// With one node, its answer shows what the only keeper knows. A second would learn that a poll later.
	c := deploy(t, twoEmptyShards(1))
	c.surveyed()
	c.shards[0].Primary().Kill()
	c.withholds("trips:2", "")
	c.reads(c.client.Get, "trips:3", absent)
}

func TestTheRefusalForALostShardsRowsEndsWhenItsBucketsAreSeized(t *testing.T) {
	t.Parallel()
	c := deploy(t, twoEmptyShards(2))
	c.warm("trips:1", "trips:2")
	c.shards[0].exec("INSERT INTO trips VALUES (1, 0)")
	c.withholds("trips:1", onShardZero("trips:1"))
	c.shards[0].Primary().Kill()
	c.restartNodes()
	c.neverServes("trips:1", "shard 0 may have it")
	c.shards[1].exec("INSERT INTO trips VALUES (1, 0)")
	c.follows("trips:1", tripRow(1, 0))
	c.shards[1].exec("SELECT freshet.seize('{0}', 5); SELECT freshet.confirm()")
	c.follows("trips:3", absent)
}

// An application that reads absent keys faster than the origin limit allows on every shard must still be served.
func TestAMisplacedRowIsNotCalledAbsentInAFloodOfAbsentKeys(t *testing.T) {
	t.Parallel()
	l := twoEmptyShards(1)
	l.settings += "\norigin_limit: 100"
	c := prepare(t, l)
	c.shards[0].exec("INSERT INTO trips SELECT id, 0 FROM generate_series(2, 200000, 2) id UNION ALL SELECT 199999, 0")
	c.start(1)
	c.neverServes("trips:199999", onShardZero("trips:199999"))
	id, answered := 1_000_001, false
	for end := time.Now().Add(20 * time.Second); !answered && time.Now().Before(end); {
		var keys []string
		for ; len(keys) < 20; id += 2 {
			keys = append(keys, tripKey(id))
		}
		c.client.GetMany(c.Context(), keys) // only the load matters
		_, err := c.client.Get(c.Context(), "trips:199999")
		answered = err == nil
	}
	knownbug.Expect(t, "K5", complain(!answered, "the row reads as absent"))
}

func TestARowThatIsMisplacedWhileItsShardHasNoStreamIsNotCalledAbsent(t *testing.T) {
	t.Parallel()
	c := deploy(t, twoEmptyShards(1))
	c.surveyed()
	allow := c.shards[0].loseStreams()
	c.shards[0].exec("INSERT INTO trips VALUES (1, 0)")
	time.Sleep(bound)
	_, meanwhile := c.client.Get(c.Context(), "trips:1")
	allow()
	c.staysWithheld("trips:1")
	knownbug.Expect(t, "K5", complain(meanwhile != nil, "the row read as absent until the stream was back"))
}
