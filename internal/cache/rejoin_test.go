package cache

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
)

func TestANodeThatIsRemovedAndJoinsAgainKeepsWhatTheFeedLeavesIt(t *testing.T) {
	spec := config.Spec{Shards: []config.Shard{{Acks: config.AcksQuorum, Members: make([]config.Member, 3)}}}
	// The test's one keeper stays on either map.
	only := func(id placement.NodeID) *placement.Map {
		return placement.New([]placement.Node{{ID: id, State: placement.Active}}).WithStandIns(map[keyspace.Shard][]placement.NodeID{0: {"n"}})
	}
	c := newLateFeed()
	c.Configure(c.now, Config{Map: only("other"), Spec: spec})
	c.Configure(c.now, Config{Map: only("n"), Spec: spec})
	c.expect(t, "with no new proof", "t:1", 100, false)
	c.feed(110, origin.Commit{End: 110, Changes: []origin.Change{{Key: "t:2", Op: origin.Invalidate}}})
	c.expect(t, "fed again", "t:1", 110, true)
	c.expect(t, "fed again", "t:2", 100, false)

	c.Configure(c.now, Config{Map: only("other"), Spec: spec, Leaving: true})
	var answer Answer
	if c.Try(&Read{Key: []byte("t:1"), Arrived: c.now}, &answer); answer.Status != Elsewhere {
		t.Errorf("once it has left, it answers %+v", answer)
	}
}
