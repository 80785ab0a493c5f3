package cache

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

// A primary flushes a catalog change before it shows it:
//
//  1. A change that rewrites every row ends at 200. A probe of the primary finds that position, and the old catalog.
//  2. A holder is fed as far as 200, and knows that such a position does not answer a token for 200.
//  3. It passes its old row on, as of 200, to a node whose own feed comes from a replica.
func TestACopyAsOfAPositionFromAPrimaryDoesNotAnswerATokenForIt(t *testing.T) {
	owner := newLateFeed()
	owner.report.Source = &protocol.Source{Primary: true}
	owner.feed(200)
	ref, _ := owner.memory.Peek([]byte("t:1"))
	copied, _ := owner.knowledge.Export([]byte("t:1"), ref)
	ref.Release()

	// Unless the feed is late, the copy is backdated, and waits for it.
	for _, late := range []bool{true, false} {
		c := newLateFeed()
		c.feed(110, origin.Commit{End: 110, Changes: []origin.Change{{Key: "t:1", Op: origin.Invalidate}}})
		if late {
			c.now = c.now.Add(600 * time.Millisecond)
		}
		c.takeFromSibling(copied)
		c.expect(t, "copied", "t:1", 199, late)
		c.expect(t, "copied", "t:1", 200, false)
		c.feed(150)
		c.expect(t, "with its own feed still short of that", "t:1", 200, false)
		c.feed(200)
		c.expect(t, "once a replica has shown the same catalog there", "t:1", 200, true)
	}
}

// Both keepers of a shard may be slow. If each node then went to the origin, a row would be read once for every node.
func TestAHintedRowIsCopiedForAsLongAsHitsAreServed(t *testing.T) {
	for age, copied := range map[time.Duration]bool{0: true, time.Second: true, protocol.Usable: false} {
		c := newLateFeed()
		c.hear(&protocol.Feed{From: 100, To: 100, Horizon: c.now}, nil)
		c.now = c.now.Add(age)
		wq := &queue{key: "t:3", waiters: []*waiter{{Read: Read{Key: []byte("t:3")}}}}
		if got := c.shard(0).fills.copyWouldServe(c.now, wq); got != copied {
			t.Errorf("with a horizon %v old, asking for a copy is %t", age, got)
		}
	}
}
