package cache

import (
	"testing"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// Configure runs beside the loop that ticks. Here the tick comes while the first shard polls, and the second waits its turn.
func TestATickMayComeWhileAShardIsBeingAdded(t *testing.T) {
	const now = clock.Instant(1e12)
	var c *Cache
	polled := map[int]bool{}
	c = New(Options{Self: "a", Memory: memory.NewSeeded(1<<20, 1), Send: func(_ placement.NodeID, message protocol.Message) {
		if polled[int(message.Shard)] = true; message.Shard == 0 {
			c.Tick(now)
		}
	}})
	nodes := placement.New([]placement.Node{{ID: "a", State: placement.Active}})
	c.Configure(now, Config{Map: nodes, Spec: config.Spec{Shards: make([]config.Shard, 2)}})
	if len(polled) != 2 {
		t.Errorf("the shards that polled are %v", polled)
	}
}
