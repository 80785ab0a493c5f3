package cache

import (
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
)

// copier is a lateFeed among four nodes with full copies, and a key of which it is not an owner.
func copier() (c *lateFeed, key string) {
	c = newLateFeed()
	var nodes []placement.Node
	for seat, id := range []placement.NodeID{"n", "a", "b", "c"} {
		nodes = append(nodes, placement.Node{ID: id, State: placement.Active, Seat: uint16(seat)})
	}
	m := placement.NewWithCopies(nodes, placement.All)
	c.Configure(c.now, Config{Map: m, Spec: config.Spec{Shards: []config.Shard{{Acks: config.AcksQuorum, Members: make([]config.Member, 3)}}}})
	for id := 3; key == "" || m.Owns("n", keyspace.SlotOf([]byte(key))); id++ {
		key = fmt.Sprint("t:", id)
	}
	c.hear(nil, nil)
	return c, key
}

func TestAnOwnersEntryAnswersOnlyWhatAStoredOneWould(t *testing.T) {
	invalidate := func(key string) origin.Commit {
		commit := changing(110, key)
		commit.Changes[0].Op = origin.Invalidate
		return commit
	}
	for name, test := range map[string]struct {
		meanwhile func(c *lateFeed, key string, reply *protocol.Message)
		answers   bool
	}{
		"with a timely feed":    {func(c *lateFeed, _ string, _ *protocol.Message) { c.feed(110) }, true},
		"overtaken by a change": {func(c *lateFeed, key string, _ *protocol.Message) { c.feed(110, invalidate(key)) }, false},
		"from before a drop": {func(c *lateFeed, _ string, reply *protocol.Message) {
			c.report.Drops = protocol.Drops{{Table: "t", Count: 1}}
			c.feed(100)
		}, false},
		"with a late feed":     {func(*lateFeed, string, *protocol.Message) {}, false},
		"with its own horizon": {func(c *lateFeed, _ string, reply *protocol.Message) { reply.HopReply.OwnHorizon = c.now }, true},
		"for an earlier process": {func(c *lateFeed, _ string, reply *protocol.Message) {
			reply.HopReply.OwnHorizon = c.now
			reply.Registration++
		}, false},
	} {
		c, key := copier()
		var h heard
		c.Await(c.now, &Read{Key: []byte(key), Arrived: c.now}, c.now.Add(time.Second), &h)
		if c.wanted.Key != "" {
			t.Fatal("the origin is asked before an owner")
		}
		entry := c.entry("{}", 100)
		entry.Key = key
		reply := protocol.Message{Registration: c.siblings.Life, HopReply: &protocol.HopReply{Key: key, Entry: &entry}}
		test.meanwhile(c, key, &reply)
		if c.Receive(c.now, "a", reply); len(h.answers) > 0 != test.answers {
			t.Errorf("%s: got %+v", name, h.answers)
		}
	}
}

// The owner's clock means nothing to the node that asks, and the reply may be long on its way.
func TestAnOwnerDatesItsEntrysHorizonFromTheHop(t *testing.T) {
	c := newLateFeed()
	c.overhear("{}", 200, 200)
	const sent = clock.Instant(7 * time.Second)
	var reply *protocol.HopReply
	c.siblings.Send = func(_ placement.NodeID, m protocol.Message) { reply = m.HopReply }
	c.Receive(c.now.Add(time.Second), "a", protocol.Message{Hop: &protocol.Hop{Sent: sent, Key: "t:1"}})
	if age := sent.Sub(reply.OwnHorizon); reply.Entry == nil || age < 1010*time.Millisecond || age > 1050*time.Millisecond {
		t.Errorf("a horizon of a second ago is dated %v before the hop", age)
	}
}

func TestAnOwnerThatIsBehindTheAskerAnswersOnceItHasCaughtUp(t *testing.T) {
	c := newLateFeed()
	c.feed(100)
	var replies []*protocol.HopReply
	c.siblings.Send = func(_ placement.NodeID, m protocol.Message) { replies = append(replies, m.HopReply) }
	ask := func(need wal.LSN) {
		c.Receive(c.now, "a", protocol.Message{Hop: &protocol.Hop{Key: "t:1", Need: need}})
	}
	ask(120)
	ask(999)
	c.feed(110)
	c.feed(120, changing(120, "t:1"))
	if len(replies) != 1 || replies[0].Entry.Lower != 120 {
		t.Fatalf("got %+v", replies)
	}
	if c.Tick(c.now.Add(PollInterval)); len(replies) != 2 {
		t.Error("a hop that needs what does not come is never answered")
	}
}

// A primary flushes a catalog change before it shows it:
//
//  1. A change that rewrites every row ends at 200. A probe of the primary finds that position, and the old catalog.
//  2. An owner is fed as far as 200, and knows that such a position does not answer a token for 200.
//  3. It passes its old row on, as of 200, to a node whose own feed comes from a replica.
func TestACopyAsOfAPositionFromAPrimaryDoesNotAnswerATokenForIt(t *testing.T) {
	owner := newLateFeed()
	owner.report.Source = &protocol.Source{Primary: true}
	owner.feed(200)
	ref, _ := owner.memory.Peek([]byte("t:1"))
	copied, _ := owner.knowledge.Export([]byte("t:1"), ref)
	ref.Release()

	c := newLateFeed()
	c.feed(110, origin.Commit{End: 110, Changes: []origin.Change{{Key: "t:1", Op: origin.Invalidate}}})
	c.takeFromSibling(copied)
	c.expect(t, "copied", "t:1", 199, true)
	c.expect(t, "copied", "t:1", 200, false)
	c.feed(150)
	c.expect(t, "with its own feed still short of that", "t:1", 200, false)
	c.feed(200)
	c.expect(t, "once a replica has shown the same catalog there", "t:1", 200, true)
}
