package e2e

import (
	"errors"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// withCities has a reference table whose key the store's routing does not fit. It is read from shard 1.
var withCities = handover.with(emptyTrips+"; CREATE TABLE cities (name text PRIMARY KEY, rev int); INSERT INTO cities VALUES ('oslo', 0), ('rome', 0)",
	"trips, {name: cities, reference: {from: 1}}")

func TestAReferenceTableIsReadFromOneShardAlone(t *testing.T) {
	variants(t, map[string]int{"one node": 1, "three nodes": 3}, func(t *testing.T, nodes int) {
		l := withCities
		l.nodes = nodes
		c := deploy(t, l)
		other, from := c.shards[0], c.shards[1]
		c.warm("cities:oslo", "cities:lima")
		other.exec("UPDATE cities SET rev = 9; INSERT INTO cities VALUES ('lima', 9)")
		c.awaitFeed(0)
		c.follows("cities:oslo", `{"name":"oslo","rev":0}`)
		c.reads(c.client.GetStrict, "cities:rome", `{"name":"rome","rev":0}`)
		c.follows("cities:lima", absent)

		session := c.client.NewSession()
		from.write(session, "UPDATE cities SET rev = 1 WHERE name = 'oslo'", "cities:oslo")
		c.reads(session.Get, "cities:oslo", `{"name":"oslo","rev":1}`)
		c.follows("cities:oslo", `{"name":"oslo","rev":1}`)
		err := commit(t.Context(), pgtest.Connect(t, other.Primary().DSN), session, "UPDATE cities SET rev = 8", "cities:oslo")
		if !errors.Is(err, freshet.ErrWrongShard) {
			t.Errorf("a token from another shard gave %v", err)
		}
		c.prints("1 (reference table)", c.nodes[0], "explain", "cities:oslo")
		c.prints("0 faults", c.nodes[0], "doctor")

		// The copies differ, and that shard gives up all its buckets.
		other.exec(from.release("{1,3}"))
		other.exec("INSERT INTO trips VALUES (1, 0)")
		c.follows("trips:1", tripRow(1, 0))
		c.kept("cities:oslo")
		from.write(session, "DELETE FROM cities WHERE name = 'rome'", "cities:rome")
		c.reads(session.Get, "cities:rome", absent)

		from.Primary().Kill()
		c.neverStale("cities:lima", absent)
		c.restartNodes()
		c.neverServes("cities:oslo", "read from shard 1")
	})
}

func TestAReferenceTableSurvivesItsShardsFailover(t *testing.T) {
	t.Parallel()
	l := withCities
	l.store, l.acks = quorum.store, quorum.acks
	c := deploy(t, l)
	from, session := c.shards[1], c.client.NewSession()
	c.warm("cities:rome")
	from.write(session, "UPDATE cities SET rev = 1 WHERE name = 'oslo'", "cities:oslo")
	from.failOver()
	c.reads(session.Get, "cities:oslo", `{"name":"oslo","rev":1}`)
	c.kept("cities:rome")
	from.exec("UPDATE cities SET rev = 2")
	c.follows("cities:rome", `{"name":"rome","rev":2}`)
}
