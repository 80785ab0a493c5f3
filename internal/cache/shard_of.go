package cache

import (
	"fmt"
	"strconv"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/protocol"
)

// ShardOf answers with the number of the shard that owns a key, in decimal, in place of a row.
// The shard's claim must have held within the staleness bound, or a node that is cut off would miss a move.
func (c *Cache) ShardOf(now clock.Instant, key string) Answer {
	l := c.knowledge.Layout()
	if l.AwaitsTable(key) {
		return Answer{Status: Refused, Reason: newTable}
	} else if l.Tables == nil {
		return Answer{Status: Refused, Reason: noFacts}
	}
	bucket, err := l.Bucket(key)
	if err != nil {
		return Answer{Status: Invalid, Reason: err.Error()}
	}
	route := l.Route(bucket)
	if route == nil || l.Withholds(l.View(route.Shard)) {
		return Answer{Status: Refused, Reason: l.Unrouted(key, bucket)}
	}
	until := l.Shards[route.Shard].Heard().Add(protocol.Usable)
	switch {
	case c.knowledge.Layout() != l: // What was heard may be of newer claims.
		return c.ShardOf(now, key)
	case l.AwaitsDefinition(route.Shard, []byte(key)):
		return Answer{Status: Refused, Reason: redefined}
	case until <= now:
		return Answer{Status: Refused, Reason: fmt.Sprintf("this node has not heard lately from shard %d, which last owned the key", route.Shard)}
	}
	return Answer{Status: Found, Row: strconv.AppendUint(nil, uint64(route.Shard), 10), FreshUntil: until}
}
