package e2e

import (
	"context"
	"fmt"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/node/admin"
)

func TestAddedColumnsCostNoFill(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l)
		s := c.shards[0]
		for id := range 400 {
			c.warm(tripKey(id))
		}
		s.exec("ALTER TABLE trips ADD fare int DEFAULT 7; ALTER TABLE trips ALTER fare SET DEFAULT 8")
		c.follows("trips:999", `{"id":999,"rev":0,"fare":7}`)
		c.reads(c.client.Get, "trips:0", `{"id":0,"rev":0,"fare":7}`)
		s.exec("UPDATE trips SET fare = 9 WHERE id >= 100") // too many to be stored unasked
		s.exec("ALTER TABLE trips ADD note text")
		c.follows("trips:999", `{"id":999,"rev":0,"fare":9,"note":null}`)
		time.Sleep(bound)

		fills := func(s admin.Status) uint64 { return s.Shards[0].Fills }
		before := c.total(fills)
		for id := range 100 {
			c.reads(c.client.Get, tripKey(id), fmt.Sprintf(`{"id":%d,"rev":0,"fare":7,"note":null}`, id))
		}
		if took := c.total(fills) - before; took > 0 {
			t.Errorf("100 unchanged rows took %d fills", took)
		}
		for id := 100; id < 400; id++ {
			c.reads(c.client.Get, tripKey(id), fmt.Sprintf(`{"id":%d,"rev":0,"fare":9,"note":null}`, id))
		}
	})
}

func TestAWiderKeyAndAColumnUnderAWhereCostNoFill(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo.with(`CREATE TABLE trips (id varchar(5) PRIMARY KEY, rider int NOT NULL UNIQUE, status text); ALTER TABLE trips REPLICA IDENTITY FULL;
		INSERT INTO trips SELECT n, n, 'live' FROM generate_series(1, 3) n`, "trips, {name: current, relation: trips, key: [rider], where: {status: live}}"))
	s := c.shards[0]
	for _, key := range []string{"trips:1", "current:1", "current:2"} {
		c.warm(key)
	}
	s.exec("ALTER TABLE trips ALTER id TYPE varchar(9), ADD note text")
	c.follows("trips:3", `{"id":"3","rider":3,"status":"live","note":null}`)
	s.exec("UPDATE trips SET status = 'done' WHERE id = '2'")
	time.Sleep(bound)

	fills := func(s admin.Status) uint64 { return s.Shards[0].Fills }
	before := c.total(fills)
	for _, key := range []string{"trips:1", "current:1"} {
		c.reads(c.client.Get, key, `{"id":"1","rider":1,"status":"live","note":null}`)
	}
	if took := c.total(fills) - before; took > 0 {
		t.Errorf("2 unchanged rows took %d fills", took)
	}
	c.reads(c.client.Get, "current:2", "")
	s.exec("UPDATE trips SET status = 'done' WHERE id = '1'")
	c.follows("current:1", "")
}

func TestANewCachedTableCostsTheOthersNothing(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l.with(tripsSchema+"CREATE TABLE riders (id int PRIMARY KEY); INSERT INTO riders VALUES (1)", ""))
		s := c.shards[0]
		c.warm("trips:1")
		// A new stream would wait for this.
		check(t, pgtest.Connect(t, s.Primary().DSN).PgConn().Exec(t.Context(), "BEGIN; UPDATE trips SET rev = 1 WHERE id = 999").Close())
		c.tables = "trips, riders"
		c.reload()
		c.setUp(s)
		eventually(t, func() error {
			_, err := c.client.Get(t.Context(), "riders:1")
			return err
		})
		time.Sleep(2 * bound)
		c.warm("riders:1")
		c.kept("trips:1")
	})
}

func TestALockOnOneTableCostsTheMissesOfAnotherNothing(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l.with(tripsSchema+"CREATE TABLE riders (id int PRIMARY KEY)", "trips, riders"))
		s := c.shards[0]
		migration := pgtest.Connect(t, s.Primary().DSN).PgConn()
		check(t, migration.Exec(t.Context(), "BEGIN; LOCK riders").Close())
		s.setRev(999, 1) // which takes the lock to the replicas
		check(t, s.CatchUp(t.Context()))

		// If each of these were tried again and again, they would use up the origin limit.
		ctx, stop := context.WithCancel(t.Context())
		var readers sync.WaitGroup
		for id := range 300 {
			readers.Go(func() {
				for ctx.Err() == nil {
					_, _ = c.client.Get(ctx, fmt.Sprint("riders:", id))
				}
			})
		}
		time.Sleep(bound)
		for id := range 200 {
			if row, err := c.client.Get(t.Context(), tripKey(id)); err != nil || string(row) != tripRow(id, 0) {
				t.Errorf("got %s (%v)", row, err)
				break
			}
		}
		stop()
		readers.Wait()
		check(t, migration.Exec(t.Context(), "COMMIT").Close())
		c.reads(c.client.Get, "riders:1", absent)
	})
}

func TestNewKeepersTrustATableThatALongWriterHasOpen(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum)
	c.warm("trips:1")
	check(t, pgtest.Connect(t, c.shards[0].Primary().DSN).PgConn().Exec(t.Context(), "BEGIN; UPDATE trips SET rev = 1 WHERE id = 999").Close())
	first := c.nodes[0]
	for _, n := range c.nodes {
		n.Kill()
		n.Process = c.spawn(n.name+"-again", exec.Command(binary(t), "node", "--config", n.file))
		c.awaitFresh()
		c.awaitStatus(func(s admin.Status) error { return complain(len(s.Nodes) == 2, "%s is alone", first.name) })
		c.kept("trips:1")
	}
	c.shards[0].setRev(2, 1)
	time.Sleep(2 * bound)
	c.kept("trips:1")
}
