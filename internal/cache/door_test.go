package cache

import (
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// besideAnotherShard gives the node a second shard, which it has heard as lately as the first.
func besideAnotherShard() *lateFeed {
	c := newLateFeed()
	shard := config.Shard{Acks: config.AcksQuorum, Members: make([]config.Member, 3)}
	c.Configure(c.now, Config{Map: placement.New([]placement.Node{{ID: "n", State: placement.Active}}),
		Spec: config.Spec{Tables: []config.Table{{Name: "t"}}, Shards: []config.Shard{shard, shard}}})
	c.alter(100, func(catalog *origin.Catalog) { catalog.Tables[0].Confined = true })
	c.feed(110, deleting(110, "t:3"), changing(110, "t:1"))
	c.shard(1).feed.Published.SeeFacts(c.now)
	c.hearOfOtherShard(true)
	return c
}

func (c *lateFeed) hearOfOtherShard(confined bool) {
	table := c.report.Facts.Catalog.Tables[0]
	table.Confined = confined
	c.knowledge.Change(func(l *fresh.Layout) {
		l.Learn(1, protocol.Facts{Catalog: &origin.Catalog{Tables: []origin.Table{table}}, Ownership: &origin.Ownership{Shard: 1, Epoch: 1}})
	})
}

func TestEveryWayToAnAbsenceIsRefusedOnceAShardStopsConfiningItsTable(t *testing.T) {
	// Each begins a read, and returns what ends it.
	type way func(c *lateFeed) (end func() Answer)
	try := func(inBatch bool) way {
		return func(c *lateFeed) func() Answer {
			return func() (answer Answer) {
				h := &Hits{Read: fresh.Read{Key: []byte("t:3"), Arrived: c.now}, Batch: new(Batch)}
				h.Batch.Expect([][]byte{h.Read.Key})
				if inBatch && c.Glimpse(h) && c.Confirm(h) {
					return Answer{Status: h.Pass.Status}
				}
				if !c.Try(&Read{Key: []byte("t:3"), Arrived: c.now}, &answer) {
					t.Error("memory had no answer")
				}
				return answer
			}
		}
	}
	wait := func(key string, then func(c *lateFeed)) way {
		return func(c *lateFeed) func() Answer {
			caller := lastAnswer{Answer{Status: Elsewhere}}
			c.now = c.now.Add(time.Millisecond)
			c.Await(c.now, &Read{Key: []byte(key), Mode: Strict, Arrived: c.now}, c.now.Add(time.Second), &caller)
			if caller.got.Status != Elsewhere {
				t.Errorf("the read did not wait: %+v", caller.got)
			}
			return func() Answer {
				then(c)
				return caller.got
			}
		}
	}
	for name, begin := range map[string]way{
		"a hit":             try(false),
		"a hit in a batch":  try(true),
		"waiting for proof": wait("t:3", func(c *lateFeed) { c.report.Certain = 120; c.feed(120) }),
		"waiting for a fill": wait("t:4", func(c *lateFeed) {
			entry := c.entry("", 110)
			entry.Key, entry.Absent = "t:4", true
			c.Receive(c.now, "n", protocol.Message{Registration: c.shard(0).keepers.Registration,
				Result: &protocol.Result{Outcome: origin.Absent, OwnHorizon: c.now, Certain: true, Entry: entry}})
		}),
	} {
		if got := begin(besideAnotherShard())(); got.Status != Absent {
			t.Errorf("%s, while both shards confine the table: %+v", name, got)
		}
		c := besideAnotherShard()
		end := begin(c)
		c.hearOfOtherShard(false)
		if got := end(); got.Status != Refused || !strings.Contains(got.Reason, "freshet setup --shard 1") {
			t.Errorf("%s: %+v", name, got)
		}
		var row Answer
		if !c.Try(&Read{Key: []byte("t:1"), Arrived: c.now}, &row) || row.Status != Found {
			t.Errorf("%s: a row that exists gets %+v", name, row)
		}
	}
}
