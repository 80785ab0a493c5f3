package memory

import (
	"math"
	"sync/atomic"
)

// Eviction follows the idea of S3-FIFO. Once the main arena is crowded, a new entry starts on
// probation, in a tenth of the memory, and is dropped from there unless it is read. So a scan
// replaces only that tenth. In the main arena each read earns a credit, up to three, and each lap
// costs one.
//
// Entries that nobody has asked for go first, while there are plenty of them.

// rank orders entries by what it costs to lose them.
type rank uint8

const (
	// unwanted entries came with the feed, and nobody has asked for them yet.
	unwanted rank = iota
	wanted
)

// policy is what the partitions of one memory share.
type policy struct {
	tick   atomic.Uint32
	exiles exiles
}

func (y *policy) now() tick { return tick(y.tick.Load() & math.MaxUint16) }

// account keeps the size of the main arena's unwanted entries.
func (p *partition) account(at offset, u usage, size int) {
	if u.rank() == unwanted && p.arenaOf(at) == &p.main {
		p.unwantedBytes.Add(int64(size))
	}
}

// unwantedFill reports whether unwanted entries fill more than one part in so many of the main arena.
func (p *partition) unwantedFill(parts int) bool {
	return p.unwantedBytes.Load() > int64(p.main.capacity()/parts)
}

// expendable is the lowest rank that has enough entries to make all the room from. The threshold
// bounds how far a sweep goes, on average, to find the next one.
func (p *partition) expendable() rank {
	if p.unwantedFill(32) {
		return unwanted
	}
	return wanted
}

// arenaFor picks where an entry starts.
func (p *partition) arenaFor(u usage, size int) *arena {
	if p.deservesMain(u, size) || size > p.probation.capacity() {
		return &p.main
	}
	return &p.probation
}

func (p *partition) deservesMain(u usage, size int) bool {
	switch {
	case !p.main.crowded(size):
		return true
	case u.rank() == unwanted:
		// What was just written is more likely to be read than what has long waited for that.
		return p.unwantedFill(8)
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
	if u := r.usage(); a.crowded(need) && u.rank() <= p.expendable() {
		if !u.hasCredit() {
			p.evict(at)
			return
		}
		r.setUsage(u.charged())
		p.askForUse(at)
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
	case p.deservesMain(r.usage(), size):
		to := p.reserve(&p.main, size)
		p.account(to, r.usage(), size)
		p.move(at, to, size)
		a.live -= size
	default:
		p.evict(at)
	}
}

func (p *partition) evict(at offset) {
	p.noteEvicted(at)
	p.remove(p.slotOf(at), at)
	p.evictions++
}
