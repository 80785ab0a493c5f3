package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestALateCopyOfADeletedRowHoldsUpOnlyItsOwnKey(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: "routing: {by: modulo}", schema: emptyTrips})
	c.warm("trips:1", "trips:2")
	c.shards[1].exec("INSERT INTO trips VALUES (1, 0)")
	c.follows("trips:1", tripRow(1, 0))
	c.shards[1].exec("DELETE FROM trips")
	c.follows("trips:1", absent)

	c.shards[0].exec("INSERT INTO trips VALUES (1, 0)")
	c.withholds("trips:1", `"trips:1"`)
	c.reads(c.client.Get, "trips:2", absent)
	c.reads(c.client.Get, "trips:3", absent)
	if strings.Contains(c.nodes[0].LogTail(), "wrong shard") {
		t.Error("the copy was logged as a mistake")
	}
	c.shards[0].exec("DELETE FROM trips")
	c.follows("trips:1", absent)
}

func TestTheRefusalEndsThoughTheFeedDoesNotNameTheMisplacedRowsDeletion(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: "routing: {by: modulo}", schema: emptyTrips})
	c.warm("trips:2")
	c.shards[0].exec("INSERT INTO trips VALUES (1, 0), (3, 0)")
	c.withholds("trips:2", `shard 0 has "trips:`)
	c.shards[0].exec("TRUNCATE trips")
	c.follows("trips:2", absent)
}

func TestManyRowsThatLeaveTheirOwnerForAWrongShardDoNotReadAsAbsent(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: "routing: {by: modulo}", schema: emptyTrips})
	c.warm("trips:1", "trips:2")
	const insert = "INSERT INTO trips SELECT id, 0 FROM generate_series(1, 39, 2) id"
	c.shards[1].exec(insert)
	c.follows("trips:1", tripRow(1, 0))
	c.shards[1].exec("DELETE FROM trips")
	c.follows("trips:1", absent)

	c.shards[0].exec(insert)
	start := time.Now()
	c.withholds("trips:1", `shard 0 has "trips:`)
	if took := time.Since(start); took > 25*time.Second {
		t.Errorf("the first row read as absent for %v, until its deletion was forgotten", took)
	}
	c.shards[0].exec("DELETE FROM trips")
	c.follows("trips:1", absent)
}

func TestAVeryLateCopyOfADeletedRowHoldsUpOnlyItsOwnKey(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: "routing: {by: modulo}", schema: emptyTrips})
	c.warm("trips:1", "trips:2")
	c.shards[1].exec("INSERT INTO trips VALUES (1, 0)")
	c.follows("trips:1", tripRow(1, 0))
	c.shards[1].exec("DELETE FROM trips")
	c.follows("trips:1", absent)
	c.shards[0].exec("INSERT INTO trips VALUES (1, 0)")

	// A node remembers the deletion for 30 s.
	for end := time.Now().Add(45 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if _, err := c.client.Get(c.Context(), "trips:2"); err != nil && strings.Contains(err.Error(), `"trips:1"`) {
			t.Fatal(err)
		}
	}
	c.withholds("trips:1", `"trips:1"`)
	c.shards[0].exec("TRUNCATE trips")
	c.follows("trips:1", absent)
}

func TestALateCopyOfManyDeletedRowsHoldsUpOnlyTheirOwnKeys(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: "routing: {by: modulo}", schema: emptyTrips})
	c.warm("trips:1", "trips:2")
	const insert = "INSERT INTO trips SELECT id, 0 FROM generate_series(1, 39, 2) id"
	c.shards[1].exec(insert)
	c.follows("trips:1", tripRow(1, 0))
	c.shards[1].exec("DELETE FROM trips")
	c.follows("trips:1", absent)
	c.shards[0].exec(insert)
	for id := 1; id < 40; id += 2 {
		c.withholds(tripKey(id), `"trips:`)
	}
	_, err := c.client.Get(c.Context(), "trips:2")
	knownbug.Expect(t, "TH7", err)
}

func TestEveryNodeAndEveryLaterOneKnowsOfAMisplacedRow(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, nodes: 3, settings: "routing: {by: modulo}", schema: emptyTrips})
	c.warm("trips:1", "trips:2")
	c.shards[0].exec("INSERT INTO trips VALUES (1, 0)")
	for id := range 20 {
		c.withholds(tripKey(id), `shard 0 has "trips:1"`)
	}
	file, err := config.Load(c.nodes[0].file)
	check(t, err)
	eventually(t, func() error {
		owners, err := cluster.InspectOwners(c.Context(), file.Etcd)
		return complain(len(owners.Misplaced) > 0, "etcd has %v, %v", owners, err)
	})

	c.restartNodes()
	c.neverServes("trips:1", `shard 0 has "trips:1"`)
	for _, n := range c.nodes {
		n.Kill()
	}
	c.shards[0].exec("DELETE FROM trips")
	c.launch()
	for id := range 20 {
		c.reads(c.client.Get, tripKey(id), absent)
	}
}

func TestAMisplacedRowIsNoticedThoughTheFeedDoesNotCarryIt(t *testing.T) {
	variants(t, map[string]string{
		"with DDL":        "INSERT INTO trips VALUES (1, 0); ALTER TABLE trips ALTER rev SET DEFAULT 0",
		"among very many": "INSERT INTO trips SELECT CASE id WHEN 220000 THEN 1 ELSE id END, 0 FROM generate_series(2, 240000, 2) id",
	}, func(t *testing.T, write string) {
		c := deploy(t, layout{shards: 2, settings: "routing: {by: modulo}", schema: emptyTrips})
		c.warm("trips:1", "trips:2")
		c.shards[0].exec(write)
		c.withholds("trips:1", `shard 0 has "trips:1"`)
		c.shards[0].exec("DELETE FROM trips WHERE id = 1")
		c.follows("trips:1", absent)
	})
}

// recordsMisplaced waits until etcd names a row.
func (c *tier) recordsMisplaced(key string) {
	c.Helper()
	file, err := config.Load(c.nodes[0].file)
	check(c.T, err)
	eventually(c.T, func() error {
		owners, err := cluster.InspectOwners(c.Context(), file.Etcd)
		return complain(len(owners.Misplaced) > 0 && owners.Misplaced[0].Key == key, "etcd has %v, %v", owners.Misplaced, err)
	})
}

// deployWithALateCopy leaves trips:1 on shard 0, just after its owner has deleted it.
func deployWithALateCopy(t *testing.T) *tier {
	c := deploy(t, layout{shards: 2, nodes: 2, settings: "routing: {by: modulo}", schema: emptyTrips})
	c.warm("trips:1", "trips:2")
	c.shards[1].exec("INSERT INTO trips VALUES (1, 0)")
	c.follows("trips:1", tripRow(1, 0))
	c.shards[1].exec("DELETE FROM trips")
	c.follows("trips:1", absent)
	c.shards[0].exec("INSERT INTO trips VALUES (1, 0)")
	c.withholds("trips:1", `"trips:1"`)
	return c
}

func TestLaterNodesKnowOfARowThatLeftItsOwnerForAWrongShard(t *testing.T) {
	t.Parallel()
	c := deployWithALateCopy(t)
	c.recordsMisplaced("trips:1")
	c.restartNodes()
	c.neverServes("trips:1", `"trips:1"`)
	c.shards[0].exec("DELETE FROM trips")
	c.follows("trips:1", absent)
}

func TestAnOldLateCopyDoesNotProlongTheRefusalForAnotherRow(t *testing.T) {
	t.Parallel()
	c := deployWithALateCopy(t)
	time.Sleep(31 * time.Second) // A node remembers the deletion for 30 s, and nothing shows when it forgets.
	c.shards[0].exec("INSERT INTO trips VALUES (3, 0)")
	c.withholds("trips:2", `"trips:3"`)
	c.shards[0].exec("DELETE FROM trips WHERE id = 3")
	c.follows("trips:2", absent)
	c.withholds("trips:1", `"trips:1"`)
}

func TestAMisplacedRowIsRememberedWhileItsTableIsUnfit(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, nodes: 2, settings: "routing: {by: modulo}", schema: emptyTrips})
	c.warm("trips:1", "trips:2")
	c.shards[0].exec("INSERT INTO trips VALUES (1, 0)")
	c.recordsMisplaced("trips:1")
	for _, s := range c.shards {
		s.exec("ALTER TABLE trips DROP CONSTRAINT trips_pkey")
	}
	c.restartNodes()
	c.neverServes("trips:1", "primary key")
	time.Sleep(time.Second) // Nothing shows that the nodes have left the record alone.
	for _, s := range c.shards {
		s.exec("ALTER TABLE trips ADD PRIMARY KEY (id)")
	}
	c.neverServes("trips:1", `shard 0 has "trips:1"`)
}

func TestPuttingAMisplacedRowInItsPlaceEndsTheRefusalThoughItsShardIsLost(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, nodes: 2, settings: "routing: {by: modulo}", schema: emptyTrips})
	c.warm("trips:1", "trips:2")
	c.shards[0].exec("INSERT INTO trips VALUES (1, 0)")
	c.recordsMisplaced("trips:1")
	c.shards[0].Primary().Kill()
	c.restartNodes()
	c.neverServes("trips:3", `shard 0 has "trips:1"`)
	c.shards[1].exec("INSERT INTO trips VALUES (1, 0)")
	c.follows("trips:3", absent)
}

func TestAWriteThatCommitsJustAfterItsBucketsReleaseIsNotCalledAbsent(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: fourBuckets, schema: emptyTrips})
	old, owner := c.shards[0], c.shards[1]
	c.warm("trips:4")
	late := pgtest.Connect(t, old.Primary().DSN)
	_, err := late.Exec(t.Context(), "BEGIN; INSERT INTO trips VALUES (4, 0)")
	check(t, err)
	c.nodes[0].Pause() // so that no probe falls between the release and the commit
	take := old.release("{0}")
	_, err = late.Exec(t.Context(), "COMMIT")
	check(t, err)
	owner.exec(take)
	owner.exec("INSERT INTO trips VALUES (8, 0)")
	c.nodes[0].Resume()
	c.reads(c.client.GetStrict, "trips:8", tripRow(8, 0))
	c.withholds("trips:4", `shard 0 has "trips:4"`)
}

func TestAWriteThatCommitsWhileItsBucketsReleaseRunsIsNotCalledAbsent(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: fourBuckets, schema: emptyTrips})
	old, owner := c.shards[0], c.shards[1]
	releasing := pgtest.Connect(t, old.Primary().DSN)
	_, err := releasing.Exec(t.Context(), "BEGIN; SELECT freshet.release('{0}')")
	check(t, err)
	old.exec("INSERT INTO trips VALUES (4, 0)")
	c.follows("trips:4", tripRow(4, 0))
	_, err = releasing.Exec(t.Context(), "COMMIT")
	check(t, err)
	owner.exec(old.release("{0}"))
	owner.exec("INSERT INTO trips VALUES (8, 0)")
	c.reads(c.client.GetStrict, "trips:8", tripRow(8, 0))
	_, err = c.client.GetStrict(t.Context(), "trips:4")
	check(t, complain(err != nil, "a row that only the old shard has reads as absent"))
}

func TestOtherWritesDuringAReleaseDoNotHideARowThatWasNotCopied(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: fourBuckets, schema: emptyTrips})
	old, owner := c.shards[0], c.shards[1]
	const rows = "INSERT INTO trips SELECT id, 0 FROM generate_series(100, 400, 4) id"
	old.exec(rows)
	c.follows("trips:100", tripRow(100, 0))
	owner.exec(rows)
	releasing := pgtest.Connect(t, old.Primary().DSN)
	_, err := releasing.Exec(t.Context(), "BEGIN; SELECT freshet.release('{0}')")
	check(t, err)
	old.exec("INSERT INTO trips VALUES (4, 0), (12, 0); UPDATE trips SET rev = 1")
	old.exec("DELETE FROM trips WHERE id = 12; INSERT INTO trips SELECT id, 0 FROM generate_series(2, 80002, 4) id")
	c.follows("trips:80002", tripRow(80002, 0))
	c.awaitFeed(0)
	_, err = releasing.Exec(t.Context(), "COMMIT")
	check(t, err)
	owner.exec(old.release("{0}"))
	owner.exec("INSERT INTO trips VALUES (8, 0)")
	c.reads(c.client.GetStrict, "trips:8", tripRow(8, 0))
	c.keepsWithholding("trips:4", stranded)
	old.exec("DELETE FROM trips WHERE id % 4 = 0")
	c.follows("trips:4", absent)
	c.follows("trips:12", absent)
}
