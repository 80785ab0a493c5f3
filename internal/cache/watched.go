package cache

import (
	"time"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

// This file has what package watch needs besides ordinary reads.

// Listener hears of commits once reads reflect them, with the duties of a Caller. It must not keep them.
// It may hear of one twice, and does not hear of every change.
type Listener func([]origin.Commit)

// Listen sets the cache's one listener, or with nil removes it.
func (c *Cache) Listen(listener *Listener) { c.listener.Store(listener) }

// Edition tells an entry from its later ones.
type Edition = memory.Edition

// CountEditions makes hits have a known Edition from now on.
func (c *Cache) CountEditions() { c.memory.CountEditions() }

// Edition is that of the last Glimpse that succeeded. Ask for it before Confirm.
func (h *Hits) Edition() Edition { return h.entry.Edition() }

func (c *Cache) tellListener(commits []origin.Commit) {
	if listener := c.listener.Load(); listener != nil && len(commits) > 0 {
		(*listener)(commits)
	}
}

// A shard counts as watched for between half of watchedFor and all of it after a watch's hit. Watches are read twice a second.
const watchedFor = 3 * time.Second

// Watched implements follow.Readers.
func (s *shard) Watched(now clock.Instant) bool { return now < clock.Instant(s.watchedUntil.Load()) }

// Owner returns the shard whose queues a read of the key would join, if there is one.
func (c *Cache) Owner(key string) (id keyspace.Shard, known bool) {
	l := c.knowledge.Layout()
	bucket, err := l.Bucket(key)
	if route := l.Route(bucket); err == nil && route != nil {
		return route.Shard, true
	}
	return 0, false
}

// ConfirmUse is Confirm for a watch's repeated read. That keeps the entry from eviction, but is no client's hit.
func (c *Cache) ConfirmUse(h *Hits) bool {
	confirmed := c.Confirm(h)
	h.tallies[int(h.shardID)%len(h.tallies)].hits = 0
	if now := h.Read.Arrived; !h.shard.Watched(now.Add(watchedFor / 2)) {
		h.shard.watchedUntil.Store(int64(now.Add(watchedFor)))
	}
	return confirmed
}
