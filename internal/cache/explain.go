package cache

import (
	"fmt"
	"time"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/wal"
)

// Explanation says what a read without a token would do.
type Explanation struct {
	// Routed says that Bucket and Shard are known.
	Routed bool
	Bucket keyspace.Bucket
	Shard  keyspace.Shard
	// Version is empty if there is no entry.
	Version string
	Served  bool
	Reason  string
}

// Explain describes a key without counting a use or reading the origin.
func (c *Cache) Explain(now clock.Instant, key string) Explanation {
	l, slot := c.layout.Load(), keyspace.SlotOf([]byte(key))
	if l.tables == nil {
		return Explanation{Reason: noFacts}
	}
	bucket, err := l.bucket(key)
	if err != nil {
		return Explanation{Reason: err.Error()}
	}
	r := l.route(bucket)
	if r == nil {
		return Explanation{Reason: noOwner}
	}
	x := Explanation{Routed: true, Bucket: bucket, Shard: r.shard, Reason: "there is no entry, so a read would fill it"}
	if table, ok := l.facts[r.shard].Table(key); ok && table.Problem != "" {
		x.Reason = table.Problem
		return x
	}
	if !l.slots.set.Has(slot) {
		x.Reason = elsewhere
		return x
	}
	ref, ok := c.store.Peek([]byte(key))
	if !ok {
		return x
	}
	defer ref.Release()
	meta := ref.Meta()
	if x.Version = (wal.Position{Timeline: meta.Timeline, LSN: meta.Lower}).String(); meta.Upper != meta.Lower {
		x.Version += " to " + meta.Upper.String()
	}
	var answer Answer
	x.Served = c.serve(ref, slot, &Read{Key: []byte(key), Arrived: now}, &answer) != nil
	switch _, s, v := c.locate(slot, &meta); {
	case s == nil && l.owner(slot, &meta) != nil:
		x.Reason = "the entry may be from beyond a failover's fork, so a read would fill it"
	case s == nil:
		x.Reason = "the entry was dropped by a move, a restore or a catalog change, so a read would fill it"
	case x.Served:
		x.Reason = fmt.Sprintf("the entry reflects every write acknowledged over %v ago", now.Add(protocol.Usable).Sub(answer.FreshUntil).Round(time.Millisecond))
	case v.bypass || l.bypasses([]byte(key)):
		x.Reason = "bypass is on, so every read goes to the origin"
	case meta.Lower < v.floor:
		x.Reason = "the entry is from before a gap in the stream, so a read would fill it"
	default:
		x.Reason = "the shard has no recent proof of freshness, so a read would fill it or be refused"
	}
	return x
}
