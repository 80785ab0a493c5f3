package e2e

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/node/admin"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

var everyStep = flag.Bool("every-step", false, "lose either shard's primary after each step of a move")

const oldShard, newShard = 0, 1

// moveSteps are those of docs/resharding.md, for bucket 0.
var moveSteps = []struct {
	name string
	do   func(*company)
}{
	{"begin_copy", func(c *company) {
		c.sites[oldShard].run("SELECT freshet.begin_copy('{0}')")
		c.sites[newShard].run("SELECT freshet.begin_copy('{0}')")
	}},
	{"copy", (*company).copyBucket},
	{"close", func(c *company) { c.sites[oldShard].run("SELECT freshet.close('{0}')") }},
	{"drain", func(c *company) { c.sites[oldShard].run("SELECT freshet.drain()") }},
	{"last copy", (*company).copyBucket},
	// A receipt of NULL does not scan, so the call is repeated.
	{"release", func(c *company) { c.sites[oldShard].run("SELECT freshet.release('{0}')", &c.receipt) }},
	{"take", func(c *company) { c.sites[newShard].run(fmt.Sprintf("SELECT freshet.take('{0}', %d)", c.receipt)) }},
	{"redirect", func(c *company) { c.redirected.Store(true) }},
	{"delete", func(c *company) {
		c.awaitStatus(showsTheMove)
		c.sites[oldShard].run(emptyBucket)
	}},
}

// mishap says which shard loses its primary's machine, and after which step.
type mishap struct {
	shard int
	after string
}

func mishaps() map[string]mishap {
	// 1. The bucket is taken and written while the shard that released it has no primary.
	// 2. The take must survive, and the bucket's first writes meet a server that has just been promoted.
	usual := map[mishap]bool{{oldShard, "release"}: true, {newShard, "take"}: true}
	chosen := map[string]mishap{}
	for shard, name := range []string{"old", "new"} {
		for _, step := range moveSteps {
			m := mishap{shard, step.name}
			if usual[m] || *everyStep {
				chosen[name+" shard after "+step.name] = m
			}
		}
	}
	return chosen
}

// Everything at once: Patroni, PgBouncer, a move, a failover, look-ups, a reference table and a local reader.
func TestAFailoverInTheMiddleOfAMoveKeepsEveryPromise(t *testing.T) {
	variants(t, mishaps(), func(t *testing.T, m mishap) {
		c := startCompany(t, m.shard)
		c.flows()

		// Nobody waits for the failover: each step is repeated until it succeeds.
		for _, step := range moveSteps {
			t.Log(time.Now().Format(time.TimeOnly), step.name)
			step.do(c)
			if step.name == m.after {
				c.sites[m.shard].losePrimary()
			}
			c.awaitTries()
		}
		c.flows()

		for _, stop := range c.stops {
			stop()
		}
		for _, h := range c.chronicles {
			rev, values, err := h.inspect(t.Context(), pgtest.Connect(t, h.route()))
			check(t, err)
			check(t, h.continueFrom(rev, values))
			for key, want := range values {
				c.reads(c.client.GetStrict, key, want)
				c.follows(key, want)
				c.readsLocally(c.local, c.local.Get, key, want)
			}
		}
		for _, s := range c.sites {
			if !s.hasPooledFills() {
				t.Errorf("no fill of shard %d went through PgBouncer", s.shard.number)
			}
		}
		if wrong := c.total(func(status admin.Status) uint64 { return status.Mismatched }); wrong > 0 {
			t.Errorf("spot checks found %d wrong entries", wrong)
		}
	})
}

// These are the writers' pauses.
const often, seldom = 30 * time.Millisecond, bound + time.Second/2

// company has two shards, two nodes, and an application that writes and reads all the time.
type company struct {
	*tier
	sites      [2]*pooledShard
	local      *freshet.Client
	chronicles []*chronicle
	stops      []func()

	receipt int64
	// redirected says that bucket 0 is written on the new shard.
	redirected atomic.Bool
}

// startCompany has the reference table read from one shard. The other's copy is never written, so an answer from there is stale.
func startCompany(t *testing.T, citiesFrom int) *company {
	patroni, pgbouncer := optional(t, "patroni"), optional(t, "pgbouncer")
	c, socket := &company{tier: newTier(t)}, socketPath(t)
	c.acks, c.settings = "quorum", fourBuckets
	c.tables = fmt.Sprintf("%s, {name: cities, reference: {from: %d}}", ridesTables, citiesFrom)
	c.plan(2)
	c.nodes[0].settings = fmt.Sprintf("local: %s\n", socket)
	for i := range c.sites {
		c.sites[i] = startPooledShard(c.tier, patroni, pgbouncer)
	}
	for _, s := range c.sites {
		s.awaitLeader(nil, 2)
		s.run(ridesSchema + "; CREATE TABLE cities (id bigint PRIMARY KEY, rev bigint); INSERT INTO cities VALUES (1, 0)")
	}
	for i, s := range c.sites {
		_, err := pgtest.Connect(t, s.primary().dsn).Exec(t.Context(), c.setupSQL(i))
		check(t, err)
	}

	// Riders 0, 8 and 16 move, and 1 and 2 stay. Rider 16 is written so seldom that at times only one answer is right.
	subjects := []subject{{table: "cities", id: 1, pause: often, route: c.sites[citiesFrom].appURL}}
	for rider, pause := range map[int]time.Duration{0: often, 8: often, 16: seldom, 1: often, 2: often} {
		c.siteOf(rider).run(fmt.Sprintf("INSERT INTO riders VALUES (%d, 0)", rider))
		subjects = append(subjects, subject{table: "riders", id: rider, pause: pause, route: func() string { return c.siteOf(rider).appURL() }})
	}

	c.launch()
	c.awaitFresh()
	c.local = c.connectLocally(socket)
	for _, s := range subjects {
		client := c.client
		if s.id == 8 { // This session reads locally too, but its hits are not counted.
			client = c.connectLocally(socket)
		}
		h, stop := c.startChronicle(s, client.NewSession(), c.local)
		c.chronicles, c.stops = append(c.chronicles, h), append(c.stops, stop)
	}
	return c
}

func (c *company) siteOf(rider int) *pooledShard {
	if rider%4 == 0 && c.redirected.Load() {
		return c.sites[newShard]
	}
	return c.sites[rider%2]
}

// flows waits until everything has been written and read, with local hits, for longer than the bound.
func (c *company) flows() {
	c.Helper()
	for _, pause := range []time.Duration{0, bound} {
		then, hits := time.Now().Add(pause), c.local.Stats().Local
		c.await(func() error {
			stuck := complain(c.local.Stats().Local > hits, "the local reader has no hits")
			for _, h := range c.chronicles {
				stuck = errors.Join(stuck, h.flowsSince(then))
			}
			return stuck
		})
	}
}

// awaitTries waits until each busy writer has begun a write and seen it succeed or fail.
func (c *company) awaitTries() {
	c.Helper()
	for _, h := range c.chronicles {
		goal := h.tries.Load() + 2
		c.await(func() error {
			return complain(h.pause == seldom || h.tries.Load() >= goal, "the writer of %s hangs", h.key())
		})
	}
}

// await is like eventually, but gives up once a wrong answer has stopped the load.
func (c *company) await(attempt func() error) {
	c.Helper()
	eventually(c.T, func() error {
		if c.Failed() {
			c.FailNow()
		}
		return attempt()
	})
}

const emptyBucket = "SET LOCAL freshet.mover = on; DELETE FROM riders WHERE id % 4 = 0; DELETE FROM trips WHERE rider % 4 = 0;"

func (c *company) copyBucket() {
	var riders, trips string
	c.sites[oldShard].run(`SELECT (SELECT json_agg(riders)::text FROM riders WHERE id % 4 = 0),
		(SELECT coalesce(json_agg(trips), '[]')::text FROM trips WHERE rider % 4 = 0)`, &riders, &trips)
	const insert = "INSERT INTO %s SELECT * FROM json_populate_recordset(NULL::%[1]s, %s);"
	c.sites[newShard].run(emptyBucket + fmt.Sprintf(insert, "riders", sqltext.Literal(riders)) + fmt.Sprintf(insert, "trips", sqltext.Literal(trips)))
}

func showsTheMove(status admin.Status) error {
	from, to := status.Shards[oldShard], status.Shards[newShard]
	problems := fmt.Sprint(from.Problems, to.Problems)
	return complain(slices.Contains(to.Buckets, 0) && !strings.Contains(problems, "bucket"), "the new shard has buckets %s: %s", to.Buckets, problems)
}
