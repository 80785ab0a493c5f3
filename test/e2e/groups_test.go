package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/node/admin"
)

func (c *tier) awaitCopies(want int) {
	c.Helper()
	eventually(c.T, func() error {
		sum := c.total(func(s admin.Status) uint64 { return uint64(s.Copies) })
		return complain(sum == uint64(want*len(c.nodes)), "the copies of %d nodes add up to %d", len(c.nodes), sum)
	})
}

func TestAReloadChangesTheCopiesWithNoRefill(t *testing.T) {
	t.Parallel()
	const rows = 2000
	l := quorum.watch().with(bodySchema, "")
	l.nodes = 4
	c := deploy(t, l)
	c.awaitCopies(4)
	c.stream(0, rows)
	c.readRange(c.client.Get, 0, rows, 1)
	for _, step := range []struct {
		setting string
		copies  int
	}{{"copies: 2", 2}, {"copies: 3", 3}, {"", 4}} {
		c.settings = step.setting
		c.reload()
		c.awaitCopies(step.copies)
		fills := func() uint64 { return c.total(func(s admin.Status) uint64 { return s.Shards[0].Fills }) }
		before, began := fills(), time.Now()
		// Each node's monitor also reads a row a second, and one that it asked for earlier may come now.
		others := c.readRange(c.connect().Get, 0, rows, 1) - l.nodes*int(2+time.Since(began).Seconds())
		refills, entries := fills()-before, c.total(func(s admin.Status) uint64 { return uint64(s.Entries) })
		if refills > 0 || others > 0 || entries < uint64(step.copies*rows) {
			t.Errorf("with %d copies, %d rows took %d refills and %d unexplained reads, and have %d entries", step.copies, rows, refills, max(others, 0), entries)
		}
	}
}

// readMany reads rows a hundred at a time, and returns the origin reads that this took beyond those of the nodes' monitors.
func (c *tier) readMany(from, to int) int {
	began, before := time.Now(), c.shards[0].originReads()
	for ; from < to; from += 100 {
		var keys []string
		for id := from; id < min(from+100, to); id++ {
			keys = append(keys, tripKey(id))
		}
		eventually(c.T, func() error {
			for _, result := range c.client.GetMany(c.Context(), keys) {
				if result.Err != nil || result.Row == nil {
					return fmt.Errorf("got %q (%w)", result.Row, result.Err)
				}
			}
			return nil
		})
	}
	return c.shards[0].originReads() - before - len(c.nodes)*int(1+time.Since(began).Seconds())
}

func TestRowsThatDoNotFitAreReportedAndAutoMakesRoomForThem(t *testing.T) {
	t.Parallel()
	const rows = 6500 // They take a little more than one node's memory.
	l := quorum.watch().with(bodySchema, "")
	l.nodes, l.memory, l.settings = 4, "4MB", "origin_limit: 50000\ncopies: all"
	c := deploy(t, l)
	says := func(text string) bool { return strings.Contains(c.command("status"), text) }
	c.stream(rows, 3*rows)
	if says("short of memory") {
		t.Fatal("rows that nobody reads count as a shortage")
	}
	c.stream(0, rows)
	readUntil := func(text string) {
		t.Helper()
		for pass := 0; !says(text); pass++ {
			if c.readMany(0, rows); pass == 100 {
				t.Fatalf("the status is:\n%s", c.command("status"))
			}
		}
	}
	readUntil("short of memory, and evicts rows that are being read. Raise memory, or set copies: auto")

	c.settings = "origin_limit: 50000\ncopies: auto"
	c.reload()
	const chosen = "Each key is on 2 of 4 nodes, as copies: auto has chosen."
	readUntil(chosen)
	eventually(t, func() error {
		refills := c.readMany(0, rows)
		return complain(refills <= 0, "%d rows took %d refills", rows, refills)
	})
	// The node holds half of these keys, and its client knows nothing of MOVED.
	if refills := c.readRange(overRESP(c.nodes[0].addr), 0, rows, 50); refills > 20 {
		t.Errorf("a client that is not in cluster mode caused %d refills", refills)
	}
	var gets [][]string
	for id := range 40 {
		gets = append(gets, []string{"GET", tripKey(id)})
	}
	for id, reply := range pipelined(c.nodes[0].addr, gets) {
		if reply.err != nil || !strings.Contains(reply.values[0], fmt.Sprintf(`"id":%d,`, id)) {
			t.Errorf("%s is %+v", tripKey(id), reply)
		}
	}
	moved := func(r respReply) bool { return isReply(r.err, "MOVED") }
	if replies := pipelined(c.nodes[0].addr, append([][]string{{"CLUSTER", "NODES"}}, gets...)); !slices.ContainsFunc(replies, moved) {
		t.Errorf("a client in cluster mode was never redirected: %.40v", replies)
	}
	if !says(chosen) || says("short of memory") {
		t.Errorf("the status is:\n%s", c.command("status"))
	}
}

func TestARowThatSomeNodeHoldsIsNotReadAgain(t *testing.T) {
	t.Parallel()
	// While permits are short, fills go to every holder. They are for a moment after a keeper has stalled, so other rows are then tried.
	const rows, tries = 300, 4
	l := quorum.watch().with(bodySchema+fmt.Sprintf("; INSERT INTO trips SELECT id, 'x' FROM generate_series(0, %d) id;", tries*rows), "")
	l.nodes, l.settings = 6, "origin_limit: 50000"
	c := deploy(t, l)
	c.awaitCopies(l.nodes)
	entries := func() int { return int(c.total(func(s admin.Status) uint64 { return uint64(s.Entries) })) }
	// A busy machine may make a link look congested, or a home look dead, for a few of the rows.
	const slack = rows / 10
	from := 0
	for ; ; from += rows {
		before := entries()
		first := c.readRange(overRESP(c.nodes[0].addr), from, from+rows, 1)
		stored := entries() - before
		t.Logf("%d rows took %d origin reads, and have %d entries on six nodes", rows, first, stored)
		if first < rows {
			t.Fatal("some rows were not read from the origin")
		} else if stored <= 3*rows+slack {
			break
		} else if from+rows == tries*rows {
			t.Fatal("first fills go to more nodes than their asker and their homes")
		}
	}
	began, again := time.Now(), 0
	for _, n := range c.nodes[1:] {
		again += c.readRange(overRESP(n.addr), from, from+rows, 1)
	}
	copied := c.total(func(s admin.Status) uint64 { return s.Shards[0].Copied })
	if again -= l.nodes * int(1+time.Since(began).Seconds()); again > slack || copied == 0 {
		t.Errorf("the other nodes then made %d origin reads, and %d copies", again, copied)
	}
}
