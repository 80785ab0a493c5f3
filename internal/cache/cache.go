// Package cache answers reads from a node's memory, and only with proof that they are fresh.
//
// A hit is Glimpse or Try, which ask package fresh. Any other read goes to Await, waits in its key's queue for
// the feed (package follow), another holder's copy (package sibling) or a fill, and is refused at its deadline. Losing messages, keepers
// or entries therefore costs time, never a right answer.
//
// A Cache does no I/O and reads no clock. It is safe for concurrent use: hits take at most
// the entry's lock, and everything else locks at most one shard. A shard's lock comes before all
// others, and under an entry's only the lock of the list of uses is taken.
package cache

import (
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/cache/board"
	"github.com/freshet/freshet/internal/cache/follow"
	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/cache/monitor"
	"github.com/freshet/freshet/internal/cache/room"
	"github.com/freshet/freshet/internal/cache/sibling"
	"github.com/freshet/freshet/internal/cache/warm"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// Options are what a cache is made from.
type Options struct {
	Self   placement.NodeID
	Memory *memory.Memory
	// Board, if set, is one that other processes can map.
	Board *board.Board
	// Audit is as in fresh.Knowledge.
	Audit func(dissent error)
	// Seed must differ between runs of a node, so that one cannot take another's messages.
	Seed uint64
	// Send must not block or call the cache.
	Send func(to placement.NodeID, message protocol.Message)
	// Lose, if set, is told whenever entries are dropped. It must not call the cache.
	Lose func(Loss)
	// Relay, if set, keeps Await from waiting for a shard's lock. It must have another goroutine call AwaitRelayed soon.
	Relay func()
}

// Loss says which entries were dropped, and why.
type Loss = follow.Loss

// Config is the cluster as this node last heard of it.
type Config struct {
	Map  *placement.Map
	Spec config.Spec
	// Leaving says that the node is stopping. Any other that the Map lacks is about to join again.
	Leaving bool
	// Reads of these tables and shards are answered by fills alone. That rules out a wrong entry, and
	// is off by default because all reads past the origin limit are then refused. Turn it on while
	// you look into wrong answers that a drop has not ended. journal/drops.md weighs it.
	BypassTables []string
	BypassShards []keyspace.Shard
}

// rejoins reports whether a node was removed for being silent. It keeps its slots until it is given others, since
// its entries need only the feed to be good again, and the other nodes carry its reads for as long as it copies.
func (cfg Config) rejoins(id placement.NodeID) bool {
	_, listed := cfg.Map.Index(id)
	return !listed && !cfg.Leaving
}

// PollInterval is how often a shard's keepers are polled, unless the store is large.
const PollInterval = follow.PollInterval

// Cache is one node's cache.
type Cache struct {
	// Monitor compares entries with the store.
	*monitor.Monitor

	memory *memory.Memory
	seed   uint64
	send   func(to placement.NodeID, message protocol.Message)
	lose   func(Loss)

	knowledge fresh.Knowledge
	shards    atomic.Pointer[[]*shard]
	sweep     sweep
	limbo     limbo
	relay     relay
	pressure  pressure
	absence   absence
	effort    follow.Effort
	unknown   fresh.UnknownParts
	warmer    *warm.Warmer
	siblings  *sibling.Siblings
	room      room.Gauge
	listener  atomic.Pointer[Listener]
}

var _ Reader = (*Cache)(nil)

// New returns a cache that holds no slot until it is configured.
func New(options Options) *Cache {
	c := &Cache{memory: options.Memory, seed: options.Seed, send: options.Send, lose: options.Lose}
	if c.lose == nil {
		c.lose = func(Loss) {}
	}
	c.relay.ask = options.Relay
	c.shards.Store(new([]*shard))
	c.knowledge.Board, c.knowledge.Audit = options.Board, options.Audit
	c.knowledge.Change(func(*fresh.Layout) {})
	c.warmer = &warm.Warmer{Self: options.Self, Seed: c.seed, Knowledge: &c.knowledge, Memory: c.memory, Send: c.send, Take: c.takeCopies, Patch: c.patch}
	c.siblings = &sibling.Siblings{Self: options.Self, Memory: c.memory, Send: c.send}
	c.room = room.Gauge{Self: options.Self, Memory: c.memory}
	c.Monitor = &monitor.Monitor{Knowledge: &c.knowledge, Memory: c.memory, Want: c.wantSample, Drop: c.dropMismatched}
	return c
}

// shard returns nil if there is no such shard.
func (c *Cache) shard(id keyspace.Shard) *shard {
	if shards := *c.shards.Load(); int(id) < len(shards) {
		return shards[id]
	}
	return nil
}

// Configure takes the placement and the list of shards. Calls must not overlap.
func (c *Cache) Configure(now clock.Instant, cfg Config) {
	c.siblings.Configure(cfg.Map)
	old := *c.shards.Load()
	shards, published := make([]*shard, len(cfg.Spec.Shards)), make([]*fresh.Shard, len(cfg.Spec.Shards))
	kept := copy(shards, old)
	for id := range shards {
		if id >= kept {
			shards[id] = newShard(c, keyspace.Shard(id))
		}
		published[id] = &shards[id].feed.Published
	}
	before := c.knowledge.Layout().Slots
	after := c.knowledge.Change(func(l *fresh.Layout) {
		if !cfg.rejoins(c.warmer.Self) {
			l.Hold(cfg.Map.Held(c.warmer.Self))
		}
		l.AwaitAccounts(now, len(published))
		l.Resize(published)
		l.Expect(cfg.Spec.Tables)
		l.BypassTables = cfg.BypassTables
	})
	c.shards.Store(&shards)
	for i, word := range before.Set {
		if word&^after.Slots.Set[i] != 0 {
			c.sweep.slotsLost.Store(true)
		}
	}
	for _, s := range shards {
		s.configure(now, cfg, after.Slots)
	}
	for _, s := range old[kept:] {
		s.retire()
	}
	c.noteAbsence(now, cfg.Map, before, after.Slots)
	c.warmer.Start(now, cfg.Map)
}

// Warm reports whether the node has copied enough to take traffic for the slots it holds.
func (c *Cache) Warm() bool { return c.warmer.Done() }

// Receive takes a message from a keeper or from another holder.
func (c *Cache) Receive(now clock.Instant, from placement.NodeID, message protocol.Message) {
	switch {
	case message.WarmAsk != nil:
		c.warmer.Asked(from, message)
	case message.WarmReply != nil:
		c.warmer.Replied(now, from, message)
	case message.Uses != nil:
		c.siblings.TakeUses(message.Uses)
	case message.Hints != nil:
		c.siblings.TakeHints(message.Hints, &c.knowledge.Layout().Slots.Set)
	case message.CopyAsk != nil:
		c.giveCopy(from, message)
	case message.Copy != nil:
		c.siblings.Heard(now, from, message.Copy)
		c.withShard(message.Shard, func(s *shard) { s.fills.copied(now, from, message.Copy) })
	default:
		if s := c.shard(message.Shard); s != nil {
			s.receive(now, from, message)
		}
	}
}

// TickInterval is how often Tick has work even while no read waits.
func (c *Cache) TickInterval() time.Duration { return follow.PollStep(len(*c.shards.Load())) }

// Tick does what is due. It should be called every few milliseconds while it reports that reads
// are waiting, and otherwise every TickInterval. Calls must not overlap.
func (c *Cache) Tick(now clock.Instant) (waiting bool) {
	for _, s := range *c.shards.Load() {
		if s.waiters.Load() > 0 || s.keepers.PollDue(now) {
			waiting = s.tick(now) || waiting
		}
	}
	c.reviewAbsence(now)
	c.warmer.Tick(now)
	waiting = c.stepSweep() || waiting
	c.siblings.Tick(now)
	c.knowledge.Review()
	waiting = c.retryLimbo(now) || waiting
	c.reviewPressure(now, waiting)
	return waiting
}
