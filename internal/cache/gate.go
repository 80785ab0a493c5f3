package cache

import (
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/read"
)

// A read that waits costs about twenty hits, whether or not it is answered in the end. A node that took
// in more of them than its shards answer would spend on those the time that proofs, the feed and
// fills need, and would then answer nothing. So when a shard's backlog stands, and the node feels it, the
// shard gets a gate. That lets only so many reads wait, and Try refuses the rest for about the cost
// of a hit. The gate goes once it has nothing to refuse. See journal/overload.md.
const (
	reviewInterval = 100 * time.Millisecond
	// A backlog is what a shard has not answered within this many reviews, which is half of the usual timeout.
	backlogReviews = 5
	// A shorter backlog than leastBacklog gets no gate.
	leastBacklog = 64
	// The node feels it once heavyLoad reads wait, or once it is late and reads are being refused anyway.
	heavyLoad = 16 << 10
	// It is late if Tick, beyond the first tickPatience of each gap, was missing for a quarter of the time.
	tickPatience = 10 * time.Millisecond
	// However late it is, leastAllowance reads may wait behind its gates. Among many shards that is too few for misses
	// of 100 ms to use the origin limit, and only fills end a cold start. So each gate keeps usualRoom, or leastRoom if the node's feeds lag.
	leastAllowance, usualRoom, leastRoom = 2048, 256, 32
	// A feed lags if its proof is older than lagAge, which is twice the longest interval of its polls.
	lagAge = 400 * time.Millisecond
	// A gate goes after so many reviews in which it refused nothing.
	calmReviews = 3
	// A client with fewer waiting reads than this is modest, however few the others have.
	modestWaiting = 16
	// A key of fullHeat may use all of the room that is kept for hot keys.
	fullHeat = 12
)

// gate limits a shard's waiting reads. It is immutable.
type gate struct {
	// modestRoom is above the backlog that the gate found, which may take a second to go.
	room, modestRoom int64
	refusal
}

// refusal explains why a read is not answered.
type refusal struct {
	cause  read.Cause
	reason string
}

// modest reports whether a read's client has few waiting reads, beside all those of its shard.
func modest(r *Read, waiters int64) bool { return int64(r.Waiting) < max(modestWaiting, waiters/4) }

// admits reports whether one more read may wait. The last of the room is kept for the keys that are
// read most, whose fills save the most misses, and for clients that ask for little.
func (g *gate) admits(b *backlog, table *tableBacklog, r *Read, heat uint8) bool {
	if b.passes(table, g.room) {
		return true
	}
	waiters := b.Load()
	if modest(r, waiters) {
		// What other tables bring past the gate must not take the last of the room.
		return waiters < g.modestRoom || r.Waiting < modestWaiting && waiters-b.passing(g.room) < g.modestRoom
	}
	return waiters < g.room*int64(4+min(heat, fullHeat))/8
}

// pressure decides which shards have gates, and how wide. Only Tick touches it, but for gated.
type pressure struct {
	// gated says that some shard has a gate.
	gated atomic.Bool
	// busyAt is the last Tick if that asked for another soon, and missed the time that such were overdue.
	busyAt, reviewedAt clock.Instant
	missed             time.Duration
	// allowance is the room of all gates together. It halves while the node is late.
	allowance int64
}

// traffic is a shard's part of pressure.
type traffic struct {
	// waited is that count at each of the last reviews, oldest first. The others are as of the last.
	waited        [backlogReviews]uint64
	refused, shed uint64
	waiters       int64
	calm          int
	// room is what the shard would answer in time. It is zero if the shard needs no gate.
	room int64
}

// shed refuses a read that has to wait, if its shard's gate has no room. It takes no shard's lock and allocates nothing.
func (c *Cache) shed(r *Read, heat uint8, answer *Answer) bool {
	if !c.pressure.gated.Load() {
		return false
	}
	l, key := c.knowledge.Layout(), unsafe.String(unsafe.SliceData(r.Key), len(r.Key))
	bucket, err := l.Bucket(key)
	route := l.Route(bucket)
	if err != nil || route == nil {
		return false
	}
	s := c.shard(route.Shard)
	if s == nil {
		return false
	}
	g, table := s.gate.Load(), s.waiters.countFor(key)
	if g == nil || g.admits(&s.waiters, table, r, heat) {
		return false
	}
	// Another node has the row of a hinted key, so it will not wait for a permit as the others do.
	if c.memory.Past(r.Key).Hinted && g.admits(&s.waiters, table, r, fullHeat) {
		return false
	}
	table.shed.Store(true)
	s.counts.shed.Add(1)
	answer.setRefusal(Refused, g.refusal)
	return true
}

// reviewPressure follows each Tick, which found reads waiting or not.
func (c *Cache) reviewPressure(now clock.Instant, waiting bool) {
	p := &c.pressure
	if p.busyAt != 0 {
		p.missed += max(now.Sub(p.busyAt)-tickPatience, 0)
	}
	if p.busyAt = 0; waiting {
		p.busyAt = now
	}
	if now < p.reviewedAt.Next(reviewInterval) {
		return
	}
	late := p.missed > now.Sub(p.reviewedAt)/4
	p.reviewedAt, p.missed = now, 0

	shards := *c.shards.Load()
	var waiters, gates, rooms int64
	for _, s := range shards {
		waiters += s.waiters.Load()
	}
	for _, s := range shards {
		if s.reviewTraffic(late, waiters >= heavyLoad); s.traffic.room > 0 {
			gates, rooms = gates+1, rooms+s.traffic.room
		}
	}
	switch {
	case !p.gated.Load():
		p.allowance = rooms
	case late:
		p.allowance /= 2
	default:
		p.allowance += p.allowance / 4
	}
	p.allowance = max(min(p.allowance, rooms, heavyLoad/2), leastAllowance)
	lagging := late && feedsLag(now, shards)
	for _, s := range shards {
		if s.traffic.room == 0 {
			s.gate.Store(nil)
		} else {
			s.setGate(now, min(s.traffic.room, p.share(gates, lagging)), late)
		}
	}
	p.gated.Store(gates > 0)
}

// share is the most room that each of so many gates may have.
func (p *pressure) share(gates int64, lagging bool) int64 {
	if lagging {
		return max(p.allowance/gates, leastRoom)
	}
	return max(p.allowance/gates, min(usualRoom, heavyLoad/gates), leastRoom)
}

// feedsLag reports whether most shards' do. A node that is late may only be on a machine that stalls. But one whose
// feeds lag too has a queue of other nodes' messages, and soon gets no fill that it has not asked for.
func feedsLag(now clock.Instant, shards []*shard) bool {
	lagging := 0
	for _, s := range shards {
		if now.Sub(s.feed.Published.Load().Horizon) > lagAge {
			lagging++
		}
	}
	return 2*lagging > len(shards)
}

// reviewTraffic works out the room that the shard's own answers justify.
func (s *shard) reviewTraffic(late, heavy bool) {
	t := &s.traffic
	waiters, waited, refused, shed := s.waiters.Load(), s.counts.waited.Load(), s.counts.refused.Load(), s.counts.shed.Load()
	room := leastBacklog + int64(waited-t.waited[0])
	strained := heavy || late && refused != t.refused
	s.waiters.review(room, strained)
	if t.calm++; shed != t.shed || strained && min(waiters, t.waiters) > room {
		t.calm, t.room = 0, room
	} else if t.calm >= calmReviews {
		t.room = 0
	}
	copy(t.waited[:], t.waited[1:])
	t.waited[backlogReviews-1], t.waiters, t.refused, t.shed = waited, waiters, refused, shed
}

func (s *shard) setGate(now clock.Instant, room int64, late bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	why := refusal{read.OriginLimit, limitUsedUp}
	switch guard := s.keepers.Guard; {
	case guard != nil && guard.Busy():
	case late:
		why = refusal{read.Overload, "this node has too little CPU time for its misses"}
	case guard != nil:
		why = refusal{read.OriginSlow, "too many reads are waiting for slow fills"}
	}
	s.gate.Store(&gate{room, max(3*room, s.waiters.Load()+leastRoom), s.waiting.explain(now, why)})
}
