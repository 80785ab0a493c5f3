package cache

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

func TestARowThatArrivesAfterItsTableWasWithheldIsNotServed(t *testing.T) {
	for name, arrive := range map[string]func(*lateFeed){
		"a fill": func(c *lateFeed) { c.overhear("{}", 110, 110) },
		"a copy": func(c *lateFeed) { c.takeFromSibling(c.entry("{}", 110)) },
	} {
		c := newLateFeed()
		table := &c.report.Facts.Catalog.Tables[0]
		table.Plan, table.Relations = "some", []origin.Relation{{OID: 20000}}
		c.report.Doubts = []origin.Doubt{{Relation: 20000, Problem: "a member is away"}}
		c.feed(110)
		arrive(c)
		c.feed(110)
		c.serves(t, "after "+name)

		// The keeper is replaced by one with an older record, which gives no proof. The last proof of the first is about to run out.
		c.report.Doubts = nil
		c.now = c.now.Add(protocol.Usable - 10*time.Millisecond)
		c.hear(nil, nil)
		arrive(c)
		c.hear(nil, nil)
		c.serves(t, "under the doubter's proof, after "+name)

		c.now = c.now.Add(protocol.Bound - protocol.Usable + 10*time.Millisecond)
		c.feed(110)
		arrive(c)
		c.feed(110)
		c.serves(t, "with no doubt, after "+name, "t:1")
	}
}
