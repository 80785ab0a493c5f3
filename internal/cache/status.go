package cache

import (
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/cache/follow"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// ShardStatus describes one shard as this node sees it.
type ShardStatus struct {
	// Horizon is zero until the first proof.
	Horizon clock.Instant
	// Fresh says that the horizon lets the node serve.
	Fresh   bool
	Applied wal.Position
	// Lag is how much durable log has not been applied.
	Lag   wal.LSN
	Guard placement.NodeID
	// Buckets are those that the shard says it owns.
	Buckets keyspace.Buckets
	// Unproven says that no read can be answered, from memory or from the origin.
	Unproven bool

	// Reads were answered at once, answered after a wait, or refused.
	Hits, Waited, Refused uint64
	// Fills came from the origin, and Copies from other nodes in their place.
	Fills, Copies uint64
	// Drops counts the losses of entries, and Distrusted the tables whose streamed rows are not stored.
	Drops      uint64
	Distrusted int
	Problems   []string
}

// Status describes every shard, by number.
func (c *Cache) Status(now clock.Instant) []ShardStatus {
	shards := *c.shards.Load()
	status := make([]ShardStatus, len(shards))
	for i, s := range shards {
		status[i] = s.status(now)
	}
	return status
}

func (s *shard) status(now clock.Instant) ShardStatus {
	s.mu.Lock()
	defer s.mu.Unlock()
	v := s.feed.View()
	status := ShardStatus{
		Horizon: v.Horizon, Fresh: now.Sub(v.Horizon) < v.Usable(), Applied: wal.Position{Timeline: v.History.Timeline, LSN: v.Applied},
		Hits: s.counts.hits.Load(), Waited: s.counts.waited.Load(), Refused: s.counts.refused.Load() + s.counts.shed.Load(),
		Fills: s.counts.fills.Load(), Copies: s.counts.copies.Load(), Drops: s.feed.Losses, Lag: s.feed.Lag(), Unproven: s.keepers.Proofs() == protocol.Expired,
	}
	if s.keepers.Guard != nil {
		status.Guard = s.keepers.Guard.ID
	}
	if problem := s.keepers.Problem(now); problem != "" {
		status.Problems = append(status.Problems, problem)
	}
	for _, drop := range s.feed.Drops() {
		if drop.Cause == protocol.Distrusted {
			status.Distrusted++
			status.Problems = append(status.Problems, fmt.Sprintf("table %s: %v; once the cause is gone, run freshet drop --table %[1]s", drop.Table, drop.Cause))
		}
	}
	l := s.cache.knowledge.Layout()
	status.Buckets, status.Problems = s.feed.Facts.Ownership.Owned(), append(status.Problems, l.Disputes(s.id)...)
	status.Problems = append(status.Problems, l.Unconfined(s.id)...)
	if s.feed.Facts.Catalog != nil {
		for _, table := range s.feed.Facts.Catalog.Tables {
			if table.Problem != "" {
				status.Problems = append(status.Problems, table.Problem)
			}
		}
	}
	return status
}

// OldestHorizon returns the horizon of the stalest shard. It takes no lock.
func (c *Cache) OldestHorizon() clock.Instant {
	oldest, l := clock.Never, c.knowledge.Layout()
	for id := range keyspace.Shard(len(l.Shards)) {
		oldest = min(oldest, l.View(id).Horizon)
	}
	return oldest
}

// Serving reports whether every shard can be served from memory and has a guard for its misses.
func (c *Cache) Serving(now clock.Instant) bool {
	for _, status := range c.Status(now) {
		if !status.Fresh || status.Guard == "" {
			return false
		}
	}
	return true
}

// AnyProven reports whether some shard can be served, from memory or from the origin.
func (c *Cache) AnyProven(now clock.Instant) bool {
	return slices.ContainsFunc(*c.shards.Load(), func(s *shard) bool {
		status := s.status(now)
		fillsWork := status.Guard != "" && !status.Unproven
		return status.Fresh || fillsWork
	})
}

// Ownership returns what each shard last said of its buckets, or nil for one that has said nothing.
func (c *Cache) Ownership() []*origin.Ownership {
	facts := c.knowledge.Layout().Facts
	ownership := make([]*origin.Ownership, len(facts))
	for i := range facts {
		ownership[i] = facts[i].Ownership
	}
	return ownership
}

// Keepers returns what the node has heard from a shard's keepers.
func (c *Cache) Keepers(now clock.Instant, id keyspace.Shard) (news follow.News) {
	c.withShard(id, func(s *shard) { news = s.keepers.News(now) })
	return news
}
