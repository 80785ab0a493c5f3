package cache

import (
	"fmt"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// Explanation says what a read without a token would do. Its JSON is part of the HTTP interface.
type Explanation struct {
	// Routed says that Bucket and Shard are known: the key is valid and has an owner.
	Routed bool            `json:"routed"`
	Bucket keyspace.Bucket `json:"bucket"`
	Shard  keyspace.Shard  `json:"shard"`
	// Reference says that the key's table is whole on every shard, and so in no bucket.
	Reference bool `json:"reference,omitempty"`
	// Version is the entry's position in the log, or its bounds. It is empty if there is no entry.
	Version string `json:"version,omitempty"`
	// Served says that the read would be answered from memory now, and Reason why or why not.
	Served bool   `json:"served"`
	Reason string `json:"reason"`
}

// Explain describes a key without counting a use or reading the origin.
func (c *Cache) Explain(now clock.Instant, key string) Explanation {
	l, slot := c.knowledge.Layout(), keyspace.SlotOf([]byte(key))
	if l.Tables == nil {
		return Explanation{Reason: noFacts}
	}
	bucket, err := l.Bucket(key)
	if err != nil {
		return Explanation{Reason: err.Error()}
	}
	r := l.Route(bucket)
	if r == nil {
		return Explanation{Reason: l.Unrouted(key, bucket)}
	}
	x := Explanation{Routed: true, Bucket: bucket, Shard: r.Shard, Reason: "there is no entry, so a read would fill it"}
	if _, whole := l.ReferenceFrom(key); whole {
		x.Reference, x.Bucket = true, 0
	}
	if table := l.Facts[r.Shard].Table(key); table != nil && table.Problem != "" {
		x.Reason = table.Problem
		return x
	}
	if !l.Slots.Set.Has(slot) {
		x.Reason = elsewhere
		return x
	}
	ref, ok := c.memory.Peek([]byte(key))
	if !ok {
		return x
	}
	defer ref.Release()
	meta := ref.Meta()
	if x.Version = (wal.Position{Timeline: meta.Timeline, LSN: meta.Lower}).String(); meta.Upper != meta.Lower {
		x.Version += " to " + meta.Upper.String()
	}
	var answer Answer
	decided := c.judge(&meta, slot, &Read{Key: []byte(key), Arrived: now}, &answer) != nil
	x.Served = decided && answer.Status != Refused
	switch _, v := c.knowledge.Locate(slot, []byte(key), &meta); {
	case v == nil && l.Owner(slot, &meta) != nil && meta.Timeline != l.View(r.Shard).History.Timeline:
		x.Reason = "the entry may be from beyond a failover's fork, so a read would fill it"
	case v == nil:
		x.Reason = "the entry was dropped by a move, a restore, a change to its table, freshet drop, or a break in contact with the primary just after its fill, so a read would fill it"
	case x.Served:
		x.Reason = fmt.Sprintf("the entry reflects every write acknowledged over %v ago", now.Add(v.Usable()).Sub(answer.FreshUntil).Round(time.Millisecond))
	case decided:
		x.Reason = answer.Reason
	case l.AwaitsDefinition(v.Shard, []byte(key)):
		x.Reason = redefined
	case v.Disputed.Has(key):
		x.Reason = protocol.DisputedProblem
	case v.Bypass || l.Bypasses([]byte(key)):
		x.Reason = "bypass is on, so every read goes to the origin"
	case !v.Tracks([]byte(key), &meta):
		x.Reason = "the entry is from before changes that the stream did not name, so a read would fill it"
	default:
		x.Reason = "the shard has no recent proof of freshness, so a read would fill it or be refused"
	}
	return x
}
