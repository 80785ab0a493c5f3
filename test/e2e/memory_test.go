package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/node/admin"
)

var joinRows = flag.Int("join-rows", 20_000, "the rows of 660 bytes that a joining node has to copy")

const bodySchema = `CREATE TABLE trips (id bigint PRIMARY KEY, body text)`

// stream inserts rows in transactions so small that the nodes store them, and waits until they have.
func (c *tier) stream(from, to int) {
	const batch, step = 200, 20_000
	for ; from < to; from += step {
		last := min(from+step, to) - 1
		c.shards[0].exec(fmt.Sprintf(`DO $$ BEGIN FOR low IN %d..%d BY %d LOOP
			INSERT INTO trips SELECT id, repeat('x', 600) FROM generate_series(low, least(low + %[3]d - 1, %[2]d)) id; COMMIT;
			END LOOP; END $$`, from, last, batch))
		through, err := wal.ParseLSN(pgtest.Value[string](c.T, c.shards[0].Primary(), "SELECT pg_current_wal_flush_lsn()::text"))
		check(c.T, err)
		c.awaitStatus(func(status admin.Status) error {
			applied, _ := wal.ParseLSN(status.Shards[0].Applied)
			return complain(applied >= through, "%s has applied %v of %v", status.Node, applied, through)
		})
	}
}

// readRange reads rows by a function, and returns the origin reads that this took.
func (c *tier) readRange(read reader, from, to, step int) int {
	before := c.shards[0].originReads()
	for id := from; id < to; id += step {
		if row, err := c.answer(read, tripKey(id)); err != nil || row == nil {
			c.Fatalf("%s is %q (%v)", tripKey(id), row, err)
		}
	}
	return c.shards[0].originReads() - before
}

func TestALostNodeCostsNoRefillWhileMemoryIsFullOfUnreadRows(t *testing.T) {
	t.Parallel()
	const unread, hot = 20_000, 3000 // two thirds of the hot rows take a third of a node's memory
	l := quorum.watch().with(bodySchema, "")
	l.nodes, l.memory, l.settings = 3, "4MB", "copies: 2"
	c := deploy(t, l)
	c.stream(hot, hot+unread)
	c.stream(0, hot)
	// Each node's monitor also reads a row a second, which adds up on a slow machine.
	refills := func() int {
		began := time.Now()
		return c.readRange(c.client.Get, 0, hot, 1) - l.nodes*int(time.Since(began).Seconds())
	}
	first := refills()
	// Nothing shows when the other owners have been told of these reads, which takes a fraction of this.
	time.Sleep(time.Second)
	c.stream(hot+unread, hot+2*unread)
	c.nodes[2].Kill()
	second := refills()
	t.Logf("%d rows took %d origin reads when they were new, and %d after a node was killed", hot, first, second)
	if max(first, second) > hot/25 {
		t.Error("rows that were read have been evicted")
	}
}

func TestANodeJoinsWithNoOriginRead(t *testing.T) {
	t.Parallel()
	rows := *joinRows
	l := quorum.watch().with(bodySchema, "")
	l.nodes, l.memory = 2, fmt.Sprint(16+rows/900, "MB")
	c := deploy(t, l)
	c.stream(0, rows)
	// A commit from before a slow keeper first saw the table only invalidates, so its rows may be on no node.
	for from := 0; c.total(func(s admin.Status) uint64 { return uint64(s.Entries) }) < uint64(l.nodes*rows); from++ {
		if from == 400 {
			t.Fatalf("the nodes lack more than the first %d of %d rows", from, rows)
		}
		c.warm(tripKey(from))
	}

	n := &node{name: "joiner", addr: c.freeAddr(), http: c.freeAddr(), peer: c.freeAddr()}
	c.configure(n)
	began, before := time.Now(), c.shards[0].originReads()
	n.Process = c.spawn(n.name, exec.Command(binary(t), "node", "--config", n.file))
	var status admin.Status
	var waits []time.Duration
	for !status.Ready {
		if time.Since(began) > 2*time.Minute {
			t.Fatalf("the node is not ready: %+v", status)
		}
		for range 20 {
			asked := time.Now()
			_, err := c.answer(c.client.Get, tripKey(rand.IntN(rows)))
			check(t, err)
			waits = append(waits, time.Since(asked))
			time.Sleep(time.Millisecond)
		}
		_ = n.fetch("/v1/status", &status) // it may not listen yet
	}
	took := time.Since(began)
	slices.Sort(waits)
	var members []placement.Node
	for _, member := range status.Nodes {
		members = append(members, member.Node)
	}
	slots, own := placement.Steady(placement.All).Place(members).Held(status.Node), 0
	for id := range rows {
		if !slots.Has(keyspace.SlotOf([]byte(tripKey(id)))) {
			continue
		}
		if own++; id%max(1, rows/1000) == 0 {
			eventually(t, func() error {
				values, err := call(n.addr, "GET", tripKey(id))
				return complain(err == nil && values[0] != absent, "the new node has %q for %s (%v)", values, tripKey(id), err)
			})
		}
	}
	fills := c.shards[0].originReads() - before
	t.Logf("%d MB in %d entries were copied in %v, with %d origin reads; the other nodes' p99 was %v",
		status.MemoryBytes/1e6, status.Entries, took.Round(10*time.Millisecond), fills, waits[len(waits)*99/100])
	// Each of the three monitors reads one row a second.
	if monitors := 3 * int(2+time.Since(began).Seconds()); own < rows/2 || status.Entries != int64(own) || fills > monitors {
		t.Errorf("want the %d entries of its slots, and at most %d origin reads", own, monitors)
	}
}
