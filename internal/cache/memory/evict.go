package memory

import (
	"math"
	"sync/atomic"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// Eviction follows the idea of S3-FIFO. Once the main arena is crowded, a new entry starts on
// probation, in a tenth of the memory, and is dropped from there unless it is read. So a scan
// replaces only that tenth. In the main arena each read earns a credit, up to three, and each lap
// costs one.
//
// Entries also have a rank, and those of a low rank go first while there are plenty of them. A spare
// copy, of a slot that the node does not own, can be had again from another node. It never takes an
// owned entry's place, or any room on probation.

// rank orders entries by what it costs to lose them.
type rank uint8

const (
	// spare entries are the copies of other nodes' slots, and beside those any entry that is idle.
	spare rank = iota
	// unwanted entries came with the feed, and nobody has asked for them yet.
	unwanted
	wanted
)

const (
	// After idleTicks without a read or a write, which is half an hour, an owned entry is worth no more than a copy.
	idleTicks = 360
	// Every entry's rank is reviewed once in reviewTicks.
	reviewTicks = 64
)

// policy is what the partitions of one memory share.
type policy struct {
	tick atomic.Uint32
	// owned is nil if the node holds no other slots than it owns.
	owned atomic.Pointer[keyspace.SlotSet]
	// declinedUntil is the second tick after a copy last found no room.
	declinedUntil atomic.Uint32
}

func (y *policy) now() tick { return tick(y.tick.Load() & math.MaxUint16) }

// reviewed returns a usage whose rank is up to date.
func (y *policy) reviewed(u usage, slot keyspace.Slot) usage {
	switch owned := y.owned.Load(); {
	case owned == nil:
	case y.now()-u.lastUsed() > idleTicks:
		return u&^(wantedBit|creditMask) | spareBit
	case !owned.Has(slot):
		return u | spareBit
	}
	return u &^ spareBit
}

// SetOwned says which slots the node owns. The entries of all others are spare copies. Nil means all.
func (s *Memory) SetOwned(owned *keyspace.SlotSet) { s.policy.owned.Store(owned) }

// Short reports whether a spare copy has lately found no room.
func (s *Memory) Short() bool { return s.policy.tick.Load() < s.policy.declinedUntil.Load() }

// review brings a live record's rank up to date, and returns its usage.
func (p *partition) review(at offset) usage {
	r := p.record(at)
	before := r.usage()
	after := p.policy.reviewed(before, r.slot())
	if after != before {
		r.setUsage(after)
		p.account(at, before, -r.size())
		p.account(at, after, r.size())
	}
	return after
}

// reviewSome finds the entries that have fallen idle or changed owners, a few at each tick.
func (p *partition) reviewSome(now tick) {
	p.mu.Lock() // Only usage changes, which local readers do not go by.
	defer p.mu.Unlock()
	index, turn := p.index(), int(now%reviewTicks)
	for _, c := range index[len(index)*turn/reviewTicks : len(index)*(turn+1)/reviewTicks] {
		if c != 0 {
			p.review(c.offset())
		}
	}
}

// account keeps the sizes of the main arena's low ranks.
func (p *partition) account(at offset, u usage, size int) {
	if r := u.rank(); r < wanted && p.arenaOf(at) == &p.main {
		p.ranked[r].Add(int64(size))
	}
}

// fill reports whether the entries up to a rank fill more than one part in so many of the main arena.
func (p *partition) fill(upTo rank, parts int) bool {
	size := p.ranked[spare].Load()
	if upTo == unwanted {
		size += p.ranked[unwanted].Load()
	}
	return size > int64(p.main.capacity()/parts)
}

// expendable is the lowest rank that has enough entries to make all the room from. The threshold
// bounds how far a sweep goes, on average, to find the next one.
func (p *partition) expendable() rank {
	for _, r := range []rank{spare, unwanted} {
		if p.fill(r, 32) {
			return r
		}
	}
	return wanted
}

// arenaFor picks where an entry starts. It returns nil for a spare one that has no place.
func (p *partition) arenaFor(u usage, size int) *arena {
	switch {
	case p.deservesMain(u, size) || u.rank() != spare && size > p.probation.capacity():
		return &p.main
	case u.rank() == spare:
		p.policy.declinedUntil.Store(p.policy.tick.Load() + 2)
		return nil
	}
	return &p.probation
}

func (p *partition) deservesMain(u usage, size int) bool {
	switch {
	case !p.main.crowded(size):
		return true
	case u.rank() == spare:
		return p.fill(spare, 16)
	case u.rank() == unwanted:
		// What was just written is more likely to be read than what has long waited for that.
		return p.fill(spare, 32) || p.fill(unwanted, 8)
	}
	return u.hasCredit() || p.expendable() < wanted
}

// reserve makes room for a live record, which must not be larger than the arena.
func (p *partition) reserve(a *arena, size int) offset {
	for !a.hasRoom(size) {
		if a == &p.main {
			p.sweepMain(size)
		} else {
			p.sweepProbation()
		}
	}
	return a.push(size)
}

// sweepMain deals with the oldest record, on the way to finding room for need bytes. While the
// arena is not crowded it only squeezes out dead space.
func (p *partition) sweepMain(need int) {
	a := &p.main
	at := a.oldest()
	r := p.record(at)
	size := r.size()
	a.tail += size
	if r.dead() {
		return
	}
	if u := p.review(at); a.crowded(need) && u.rank() <= p.expendable() {
		// Laps to wear out the credit of a few copies would move many other entries.
		if !u.hasCredit() || u.rank() == spare && !p.fill(spare, 8) {
			p.evict(at)
			return
		}
		r.setUsage(u.charged())
	}
	a.live -= size
	p.move(at, a.push(size), size)
}

// sweepProbation promotes or drops the oldest record on probation.
func (p *partition) sweepProbation() {
	a := &p.probation
	at := a.oldest()
	r := p.record(at)
	size := r.size()
	a.tail += size
	switch {
	case r.dead():
	case p.deservesMain(p.review(at), size):
		to := p.reserve(&p.main, size)
		p.account(to, r.usage(), size)
		p.move(at, to, size)
		a.live -= size
	default:
		p.evict(at)
	}
}

func (p *partition) evict(at offset) {
	p.remove(p.slotOf(at), at)
	p.evictions++
}
