package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
)

func TestMisplacedRowsThatTheirOwnerDeletesLaterDoNotReadAsAbsent(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: "routing: {by: modulo, buckets: 1024}", schema: emptyTrips})
	c.warm("trips:1", "trips:2")
	c.shards[1].exec("INSERT INTO trips SELECT id, 0 FROM generate_series(1, 199, 2) id")
	c.follows("trips:199", tripRow(199, 0))
	for id := 1; id < 200; id += 2 {
		c.shards[0].exec(fmt.Sprintf("INSERT INTO trips VALUES (%d, 1)", id))
	}
	time.Sleep(4 * time.Second) // Nothing shows that the node has taken the rows for copies.
	c.shards[1].exec("DELETE FROM trips")
	for id := 1; id < 200; id += 2 {
		c.withholds(tripKey(id), `shard 0 has "trips:`)
	}
}

func TestARestartedNodeKnowsOfManyRowsThatLeftTheirOwnerForAWrongShard(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, nodes: 3, settings: "routing: {by: modulo}", schema: emptyTrips})
	c.warm("trips:1", "trips:2")
	const insert = "INSERT INTO trips SELECT id, 0 FROM generate_series(1, 399, 2) id"
	c.shards[1].exec(insert)
	c.follows("trips:399", tripRow(399, 0))
	c.shards[1].exec("DELETE FROM trips")
	c.follows("trips:399", absent)
	c.shards[0].exec(insert)

	// Whichever node restarts, it has only this record to go by.
	c.recordsDoubtOfTable()
	c.restartNodes()
	for id := 1; id < 400; id += 2 {
		c.neverServes(tripKey(id), `shard 0 has "trips:`)
	}
}

func TestAMisplacedRowIsNoticedAmongManyLateCopies(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: "routing: {by: modulo}", schema: emptyTrips})
	c.warm("trips:1", "trips:2")
	const insert = "INSERT INTO trips SELECT id, 0 FROM generate_series(3, 999, 2) id"
	c.shards[1].exec(insert)
	c.follows("trips:3", tripRow(3, 0))
	c.shards[1].exec("DELETE FROM trips")
	c.follows("trips:3", absent)
	c.shards[0].exec("INSERT INTO trips VALUES (1, 0); " + insert)
	c.withholds("trips:1", "no row of trips is known to be absent")
}

func TestMoreRowsThanANodeHoldsLeaveTheirOwnerForAWrongShardAndDoNotReadAsAbsent(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: "routing: {by: modulo}", schema: emptyTrips})
	c.warm("trips:1", "trips:2")
	const insert = "INSERT INTO trips SELECT id, 0 FROM generate_series(1, 39999, 2) id"
	c.shards[1].exec(insert)
	c.follows("trips:1", tripRow(1, 0))
	c.shards[1].exec("DELETE FROM trips")
	c.follows("trips:1", absent)
	c.shards[0].exec(insert)
	c.withholds("trips:1", "no row of trips is known to be absent")
}

// recordsDoubtOfTable waits until etcd names a row that puts all of its table's absences in doubt.
func (c *tier) recordsDoubtOfTable() {
	c.Helper()
	file, err := config.Load(c.nodes[0].file)
	check(c.T, err)
	eventually(c.T, func() error {
		owners, err := cluster.InspectOwners(c.Context(), file.Etcd)
		rows := owners.Misplaced
		return complain(len(rows) > 0 && rows[0].Key != "" && !rows[0].Lingers, "etcd has %v, %v", rows, err)
	})
}
