package e2e

import (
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
		// Each node's monitor also reads a row a second.
		began := time.Now()
		refills := c.readRange(c.connect().Get, 0, rows, 1) - l.nodes*int(1+time.Since(began).Seconds())
		entries := c.total(func(s admin.Status) uint64 { return uint64(s.Entries) })
		if refills > 0 || entries < uint64(step.copies*rows) {
			t.Errorf("with %d copies, %d rows took %d refills and have %d entries", step.copies, rows, refills, entries)
		}
	}
}

func TestStatusSaysWhenRowsThatAreReadDoNotFit(t *testing.T) {
	t.Parallel()
	const rows, step = 9000, 300
	l := quorum.watch().with(bodySchema, "")
	l.nodes, l.memory = 3, "4MB"
	c := deploy(t, l)
	short := func() bool { return strings.Contains(c.command("status"), "short of memory") }
	c.stream(rows, 3*rows)
	if short() {
		t.Fatal("rows that nobody reads count as a shortage")
	}
	for from := 0; from < rows; from += step {
		c.stream(from, from+step)
		c.readRange(c.client.Get, from, from+step, 1)
		c.readRange(c.client.Get, from, from+step, 1)
	}
	if !short() {
		t.Errorf("the status is:\n%s", c.command("status"))
	}
}
