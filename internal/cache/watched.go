package cache

import (
	"time"

	"github.com/freshet/freshet/internal/cache/fresh"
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

func (c *Cache) tellListener(commits []origin.Commit) {
	if listener := c.listener.Load(); listener != nil && len(commits) > 0 {
		(*listener)(commits)
	}
}

// A shard counts as watched for between half of watchedFor and all of it after a watch's hit. Watches are read twice a second.
const watchedFor = 3 * time.Second

// Watched implements follow.Readers.
func (s *shard) Watched(now clock.Instant) bool { return now < clock.Instant(s.watchedUntil.Load()) }

func (s *shard) noteWatched(now clock.Instant) {
	if !s.Watched(now.Add(watchedFor / 2)) {
		s.watchedUntil.Store(int64(now.Add(watchedFor)))
	}
}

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
	h.shard.noteWatched(h.Read.Arrived)
	return confirmed
}

// Sighting is what a watch keeps of an entry.
type Sighting = memory.Sighting

// AllowSightings makes them hold from now on.
func (c *Cache) AllowSightings() { c.memory.AllowSightings() }

// Sighting is that of the last Glimpse that succeeded. Take it before ConfirmUse, and keep it only if that succeeds too.
func (h *Hits) Sighting() Sighting { return h.entry.Sighting() }

// HitAgain is Glimpse and Confirm without the look-up, for the key of a sighting. The answer has the row that was sighted, and counts as no use of it.
func (c *Cache) HitAgain(h *Hits, s *Sighting) bool {
	if len(h.Read.Token) > fresh.LongToken {
		return false
	}
	h.Pass.Scratch = &h.scratch
	id, passed := c.knowledge.Hit(s.Slot, &s.Meta, &h.Read, &h.Pass)
	shard := c.shard(id)
	if answered := passed && (h.Pass.Status == Found || h.Pass.Status == Absent); !answered || shard == nil {
		return false
	}
	shard.noteWatched(h.Read.Arrived)
	return s.Holds() // As in Confirm, the entry is checked after the shard's view.
}
