package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/knownbug"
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
	var broken error
	for end := time.Now().Add(45 * time.Second); broken == nil && time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if _, err := c.client.Get(c.Context(), "trips:2"); err != nil && strings.Contains(err.Error(), `shard 0 has "trips:1"`) {
			broken = err
		}
	}
	knownbug.Expect(t, "TH7", broken)
}
