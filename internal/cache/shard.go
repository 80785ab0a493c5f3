package cache

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/freshet/freshet/internal/cache/follow"
	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/cache/monitor"
	"github.com/freshet/freshet/internal/cache/warm"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/striped"
	"github.com/freshet/freshet/internal/protocol"
)

// shard puts one lock around the parts that deal with a shard. Shards share none, so a sick one delays no other.
type shard struct {
	cache *Cache
	id    keyspace.Shard
	// These are read without the lock.
	waiters backlog
	counts  counts
	gate    atomic.Pointer[gate]
	// watchedUntil is an Instant.
	watchedUntil atomic.Int64
	// lostEntries tells Tick to set lostAt. That and traffic belong to Tick.
	lostEntries atomic.Bool
	lostAt      clock.Instant
	traffic     traffic

	mu      sync.Mutex
	feed    *follow.Shard
	keepers *follow.Keepers
	waiting waiting
	fills   fills
}

type counts struct {
	hits striped.Counter
	// Reads that the gate turned away are shed, and not among the refused.
	waited, refused, shed, fills, copies atomic.Uint64
}

func newShard(c *Cache, id keyspace.Shard) *shard {
	s := &shard{cache: c, id: id}
	s.feed = follow.NewShard(id, &c.knowledge, c.memory, &c.effort, func(loss Loss) {
		if !loss.OnlyAbsences {
			s.lostEntries.Store(true)
		}
		c.lose(loss)
	})
	s.waiting, s.fills = waiting{shard: s, queues: map[string]*queue{}}, fills{s}
	s.keepers = follow.NewKeepers(s.feed, &s.waiting, c.send)
	return s
}

func (s *shard) configure(now clock.Instant, cfg Config, held *fresh.Slots) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.feed.Configure(cfg.Spec.Shards[s.id], slices.Contains(cfg.BypassShards, s.id), held) {
		s.keepers.Register(protocol.Registration(s.cache.seed + uint64(held.Generation)))
		s.fills.forgetWants()
	}
	s.keepers.Configure(now, cfg.Map.Keepers(s.id), cfg.Map.Relieved(s.id), len(cfg.Spec.Shards))
	s.waiting.GuardsChanged(now)
}

// retire hands the waiting reads of a shard that left the configuration back to be routed anew.
func (s *shard) retire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting.retired = true
	for _, wq := range slices.Clone(s.waiting.all.Heap) {
		s.waiting.reroute(wq)
	}
	s.keepers.Configure(0, nil, nil, 0)
}

func (s *shard) receive(now clock.Instant, from placement.NodeID, message protocol.Message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch k := s.keepers.Hear(from, message.Registration); {
	case k == nil:
	case message.Report != nil:
		s.keepers.Reported(now, k, message.Report)
	case message.Result != nil:
		k.Heard = message.Result.Published
		s.fills.resulted(now, message.Result)
	}
}

func (s *shard) tick(now clock.Instant) (waiting bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keepers.Tick(now, s.waiters.Load() > 0)
	s.waiting.tick(now, tickReads)
	return s.waiters.Load() > 0
}

// withShard calls do under a shard's lock, if there is such a shard.
func (c *Cache) withShard(id keyspace.Shard, do func(*shard)) {
	if s := c.shard(id); s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		do(s)
	}
}

func (c *Cache) patch(key string, bucket keyspace.Bucket) {
	if r := c.knowledge.Layout().Route(bucket); r != nil {
		c.withShard(r.Shard, func(s *shard) { s.feed.Patch(key, keyspace.SlotOf([]byte(key))) })
	}
}

// takeCopies stores entries from another holder.
func (c *Cache) takeCopies(now clock.Instant, entries []protocol.Entry) (taken warm.Taken) {
	for group := range slices.Chunk(entries, memory.PrefetchKeys) {
		var keys [memory.PrefetchKeys]string
		for i := range group {
			keys[i] = group[i].Key
		}
		c.memory.PrefetchMissing(keys[:len(group)])
		for i := range group {
			c.withShard(group[i].Shard, func(s *shard) {
				// The other nodes have no more than a hint of such a row either, unless they are its homes.
				hinted := c.memory.Past(keyspace.View(group[i].Key)).Hinted && s.keepers.Fresh(now)
				if s.feed.InsertCopy(now, &group[i]) || hinted {
					taken.Had++
				} else if s.feed.Predates(&group[i]) {
					taken.Behind = true
				}
			})
		}
	}
	return taken
}

// wantSample asks for the monitor's fill.
func (c *Cache) wantSample(now clock.Instant, entry *protocol.Entry, besides protocol.Member) {
	c.withShard(entry.Shard, func(s *shard) {
		if guard := s.keepers.Guard; guard != nil && s.waiting.queues[entry.Key] == nil && !s.keepers.Behind(now) {
			s.keepers.Send(guard, protocol.Message{Want: &protocol.Want{Sent: now, Key: entry.Key, Wait: monitor.Wait, Besides: besides}})
		}
	})
}
