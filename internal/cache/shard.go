package cache

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/flaw"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/placement"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/wal"
)

// shard is this node's dealings with one shard. Shards share no lock, so a sick one delays no other.
type shard struct {
	cache *Cache
	id    keyspace.Shard

	view atomic.Pointer[view]
	// These are read without the lock.
	nextPoll, waiters atomic.Int64
	counts            counts

	mu sync.Mutex
	// next is the view in the making.
	next  view
	facts protocol.Facts
	fence fence
	// run is the latest run of the history's primary. The two were adopted at runAt and historyAt.
	run              protocol.Run
	runAt, historyAt clock.Instant
	// Whatever still comes from the run that booted at undone is ignored. outrun is the last that a
	// keeper reported when the node already knew a later one.
	undone, outrun origin.ServerTime
	// durable remembers when positions were first known to be durable, until they are settled.
	durable []sighting

	// slots is the set that the registration names.
	slots        *slots
	registration protocol.Registration
	pollInterval time.Duration
	keepers      []*keeperLink
	// source is the keeper being followed, and the guards are those that grant fills. Any may be nil.
	source, guard, otherGuard *keeperLink
	follow                    protocol.Follow
	// heardAt is the last report, and primaryAt the last feed that came from a primary.
	heardAt, primaryAt clock.Instant
	// gaplessAt is when no keeper was last seen to be worth a gap.
	gaplessAt clock.Instant

	waiting waiting
	leases  map[origin.LeaseID]heldLease
}

type sighting struct {
	at  clock.Instant
	lsn wal.LSN
}

type counts struct {
	hits, waited, refused, fills, drops atomic.Uint64
}

func newShard(c *Cache, id keyspace.Shard) *shard {
	s := &shard{cache: c, id: id, slots: new(slots), pollInterval: PollInterval,
		waiting: waiting{lines: map[string]*line{}}, leases: map[origin.LeaseID]heldLease{}}
	s.view.Store(new(view))
	return s
}

func (s *shard) publish() {
	v := s.next
	s.view.Store(&v)
}

func (s *shard) configure(now clock.Instant, cfg Config, held *slots) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.next.quorum = cfg.Spec.Shards[s.id].Acks == config.AcksQuorum
	s.next.solo = len(cfg.Spec.Shards[s.id].Members) == 1
	s.next.bypass = slices.Contains(cfg.BypassShards, s.id)
	s.publish()
	// Upkeep grows with the number of shards, so a large store is polled less often.
	if s.pollInterval = PollInterval; len(cfg.Spec.Shards) > 128 {
		s.pollInterval *= 2
	}
	if held != s.slots {
		// The feed so far said nothing of the new slots, so the fence knows nothing of them.
		s.slots, s.registration = held, protocol.Registration(s.cache.seed+uint64(held.stamp))
		if !flaw.On(flaw.Registration) {
			s.fence.forget(s.next.applied)
			s.dropScouted()
		}
		s.follow++
		for _, k := range s.keepers {
			k.registered = false
		}
		s.forgetWants()
	}
	s.setKeepers(now, cfg.Map.Keepers(s.id))
	if s.heardAt == 0 {
		s.heardAt = now
	}
	s.poll(now)
	s.moveWants(now)
}

// retire hands the waiting reads of a shard that left the configuration back to be routed anew.
func (s *shard) retire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keepers, s.source, s.guard, s.otherGuard = nil, nil, nil, nil
	s.waiting.retired = true
	for _, ln := range s.waiting.all {
		s.reroute(ln)
	}
}

func (s *shard) receive(now clock.Instant, from placement.NodeID, message protocol.Message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	k := s.keeper(from)
	if k == nil || message.Registration != s.registration {
		return
	}
	k.pulse.hear(now)
	switch {
	case message.Report != nil:
		s.reported(now, k, message.Report)
	case message.Grant != nil:
		s.granted(now, k, message.Grant)
	case message.Result != nil:
		s.resulted(now, message.Result)
	}
}

func (s *shard) tick(now clock.Instant) (waiting bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.checkPulses(now)
	if now >= clock.Instant(s.nextPoll.Load()) {
		s.chooseKeepers(now)
		s.poll(now)
		s.settle(now)
		s.forgetLeases(now)
	}
	s.tickWaiting(now)
	return s.waiters.Load() > 0
}

// settle lets tokens drop positions that this node knew to be durable a whole bound ago. The
// time that counts is when it heard so: a probe can be sent long before it is answered.
func (s *shard) settle(now clock.Instant) {
	n := 0
	for ; n < len(s.durable) && (now.Sub(s.durable[n].at) > protocol.Bound || flaw.On(flaw.Prune)); n++ {
		s.next.settled = s.durable[n].lsn
	}
	if n > 0 {
		s.durable = slices.Delete(s.durable, 0, n)
		s.publish()
	}
}

func (s *shard) noteDurable(now clock.Instant, lsn wal.LSN) {
	last := sighting{lsn: s.next.settled}
	if len(s.durable) > 0 {
		last = s.durable[len(s.durable)-1]
	}
	if lsn > last.lsn && now.Sub(last.at) >= PollInterval/2 {
		s.durable = append(s.durable, sighting{now, lsn})
	}
}

func (s *shard) send(to *keeperLink, message protocol.Message) {
	message.Shard, message.Registration = s.id, s.registration
	s.cache.send(to.id, message)
}
