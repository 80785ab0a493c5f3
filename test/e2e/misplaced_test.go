package e2e

import (
	"strings"
	"testing"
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
