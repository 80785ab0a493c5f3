package e2e

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/node/admin"
)

func TestTablesAndColumnsChangeWithoutARestart(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l.with(tripsSchema+"CREATE TABLE riders (name text PRIMARY KEY, card text); INSERT INTO riders VALUES ('ada', 'a')", ""))
		s := c.shards[0]
		c.startLoad(c.toPrimary)
		change := func(tables string) {
			c.tables = tables
			c.setUp(s)
			c.reload()
		}
		c.rejects("riders:ada", "riders")

		change("trips, riders")
		c.follows("riders:ada", `{"name":"ada","card":"a"}`)
		c.warm("riders:ada")
		s.exec("UPDATE riders SET card = 'b'")
		c.follows("riders:ada", `{"name":"ada","card":"b"}`)

		change("{name: riders, columns: [name]}, trips")
		c.follows("riders:ada", `{"name":"ada"}`)
		change("trips")
		c.rejects("riders:ada", "riders")
		s.exec("UPDATE riders SET card = 'c'")
		change("trips, riders")
		c.follows("riders:ada", `{"name":"ada","card":"c"}`)
	})
}

func TestMembersChangeWithoutARestart(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s := c.shards[0]
	all := s.listed
	s.listed = all[:1]
	c.start(2)
	traffic := c.startLoad(c.toPrimary)
	list := func(members ...listing) {
		s.listed = members
		c.reload()
		c.awaitStatus(func(status admin.Status) error {
			return complain(len(status.Shards[0].Members) == len(members), "members: %v", status.Shards[0].Members)
		})
		traffic.flows()
	}
	list(all[0], all[1])
	s.streamed(s.Members[1:2])
	list(all...)
	s.Members[1].Kill()
	list(all[0], all[2])
	c.awaitFresh()
	s.streamed(s.Members[2:])
}

func TestShardIsAddedFilledAndRemovedAsDocumented(t *testing.T) {
	t.Parallel()
	l := layout{nodes: 2, shards: 2, store: pgtest.Options{Replicas: 1}, settings: "routing: {by: modulo, buckets: 4}"}
	c := deploy(t, l)
	var owners [4]atomic.Pointer[shard]
	for bucket := range owners {
		owners[bucket].Store(c.shards[bucket%2])
	}
	traffic := c.startLoad(func(id int) string { return owners[id%4].Load().Primary().DSN })

	c.settings = "routing: {by: modulo, buckets: 4, initial_shards: 2}"
	added := c.addShard(l.with("CREATE TABLE trips (id bigint PRIMARY KEY, rev bigint)", ""))
	c.setUp(c.shards[0])
	c.setUp(added)
	c.reload()
	c.awaitFresh()

	// Trip 101 is in bucket 1, which moves. Trip 103 is on the same shard, and stays.
	move := func(from, to *shard, rev int) {
		c.warm("trips:101", "trips:103")
		resume := traffic.holdWrites()
		rows := pgtest.Value[string](t, from.Primary(), "SELECT json_agg(trips)::text FROM trips WHERE id % 4 = 1")
		to.asMover("INSERT INTO trips SELECT * FROM json_populate_recordset(NULL::trips, '" + rows + "')")
		take := from.release("{1}")
		c.reads(c.client.GetStrict, "trips:103", tripRow(103, 0))
		to.exec(take)
		owners[1].Store(to)
		resume()

		session := c.client.NewSession()
		to.write(session, fmt.Sprintf("UPDATE trips SET rev = %d WHERE id = 101", rev), "trips:101")
		from.asMover("DELETE FROM trips WHERE id % 4 = 1")
		c.reads(session.Get, "trips:101", tripRow(101, rev))
		traffic.flows()
		for _, read := range c.readers() {
			c.reads(read, "trips:101", tripRow(101, rev))
		}
		c.kept("trips:103")
	}
	move(c.shards[1], added, 1)
	move(added, c.shards[1], 2)

	c.shards = c.shards[:2]
	c.reload()
	c.awaitStatus(func(status admin.Status) error {
		return complain(len(status.Shards) == 2, "%d shards", len(status.Shards))
	})
	added.await(added.Primary(), "SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE application_name ~ '^freshet:.*:(probe|stream)')")
	traffic.flows()
	c.follows("trips:101", tripRow(101, 2))
}

func TestALoneShardIsSplitAndGrowsWhileItsNodesRun(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{nodes: 2})
	first := c.shards[0]
	// The load's trips lie below the bound, and stay. Trip 600 moves.
	traffic := c.startLoad(func(int) string { return first.Primary().DSN })
	awaitBuckets := func(counts ...int) {
		c.awaitStatus(func(status admin.Status) error {
			has := func(shard admin.ShardStatus, count int) bool { return len(shard.Buckets) == count }
			return complain(slices.EqualFunc(status.Shards, counts, has), "shards: %+v", status.Shards)
		})
	}

	c.settings = "routing: {by: range, bounds: [500], initial_shards: 1}"
	c.configure(c.nodes[0])
	c.command("reload")
	c.prints("has yet to be split", c.nodes[0], "doctor")
	traffic.flows()
	c.warm("trips:600")
	first.exec("SET freshet.nodes_ready = on; " + c.setupSQL(0))
	awaitBuckets(2)
	c.warm("trips:600")

	added := c.addShard(layout{schema: emptyTrips})
	first.exec(c.setupSQL(0))
	c.setUp(added)
	c.reload()
	awaitBuckets(2, 0)
	added.asMover("INSERT INTO trips SELECT id, 0 FROM generate_series(500, 999) id")
	added.exec(first.release("{1}"))
	added.setRev(600, 1)
	c.follows("trips:600", tripRow(600, 1))
	traffic.flows()
}

func TestAbandonedMoveServesTheBucketAgain(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: "routing: {by: modulo}"})
	s := c.shards[1]
	c.warm("trips:1")
	s.release("{1}")
	time.Sleep(bound)
	if row, err := c.client.Get(t.Context(), "trips:1"); err == nil {
		t.Fatalf("a bucket that nobody owns gave %s", row)
	}
	s.exec("SELECT freshet.seize('{1}')")
	s.setRev(1, 1)
	c.follows("trips:1", tripRow(1, 1))
	c.warm("trips:1")
}

func TestATablesFormerSettingsAreGoneWhenItsReloadEnds(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		const rides = "CREATE TABLE rides (id bigint PRIMARY KEY, rev bigint); INSERT INTO rides VALUES (1, 7), (2, 7)"
		c := deployAfar(t, l.with(tripsSchema+rides, "trips, rides"), 40*time.Millisecond)
		for _, step := range []struct{ tables, row string }{
			{"{name: trips, columns: [id]}, rides", `{"id":%d}`},
			{"{name: trips, relation: rides}", `{"id":%d,"rev":7}`},
		} {
			c.warm("trips:1")
			c.tables = step.tables
			c.configure(c.nodes[0])
			c.command("reload")
			for _, id := range []int{1, 2} {
				for _, read := range c.readers() {
					c.reads(read, tripKey(id), fmt.Sprintf(step.row, id))
				}
			}
		}
	})
}
