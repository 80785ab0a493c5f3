package memory

import (
	"math/bits"
	"sync/atomic"
)

// tick counts calls of Decay. It wraps, which at worst makes an idle entry look warm for a while.
type tick uint16

// usage is what the store remembers about an entry's readers, in one word. From the top:
//
//	16 bits  the tick at which count was last brought up to date
//	12 bits  count: uses, halved at every tick
//	 1 bit   unused
//	 1 bit   wanted: somebody has asked for the key
//	 2 bits  credit: how many more times eviction will pass the entry by
type usage uint32

const (
	creditMask usage = 3
	wantedBit  usage = 4

	countShift       = 4
	maxCount         = 1<<12 - 1
	countMask  usage = maxCount << countShift
	tickShift        = 16
)

func (u usage) count() uint32   { return uint32(u&countMask) >> countShift }
func (u usage) heat() uint8     { return uint8(bits.Len32(u.count())) }
func (u usage) wanted() bool    { return u&wantedBit != 0 }
func (u usage) lastUsed() tick  { return tick(u >> tickShift) }
func (u usage) hasCredit() bool { return u&creditMask != 0 }

func (u usage) hasAllCredit() bool { return u&creditMask == creditMask }

func (u usage) rank() rank {
	if u.wanted() {
		return wanted
	}
	return unwanted
}

func (u usage) decayed(now tick) usage {
	count := u.count() >> (now - u.lastUsed())
	return usage(now)<<tickShift | usage(count)<<countShift | u&(wantedBit|creditMask)
}

// stride is how many uses may be counted at once, a power of two. It is 1 unless only the count would change.
func (u usage) stride(now tick) uint32 {
	if u.lastUsed() != now || u&(wantedBit|creditMask) != wantedBit|creditMask {
		return 1
	}
	return 1 << max(int(u.heat())-3, 0)
}

func (u usage) used(times uint32) usage {
	u += usage(min(times, maxCount-u.count())) << countShift
	if u&creditMask < creditMask {
		u++
	}
	return u | wantedBit
}

// charged takes one credit, of which there must be some.
func (u usage) charged() usage { return u - 1 }

// firstUsage is that of a new entry whose key has missed so often. The first miss earns no
// credit, because a scan causes one for every key.
func firstUsage(misses int, now tick) usage {
	u := usage(0).decayed(now)
	if misses == 0 {
		return u
	}
	for range misses {
		u = u.used(1)
	}
	return u.charged()
}

// missTable remembers keys that have no entry here, and that somebody has asked for. It tells a fill from a row that
// nobody asked for, a key that keeps coming back from one that a scan touched, and a row that another node may hold
// from one that only the origin has. Each set is a queue of four notes.
type missTable []atomic.Uint64

// note is what a missTable knows of one key. From the top:
//
//	12 bits  the key's fingerprint
//	 1 bit   evicted: this node has had the row
//	 1 bit   hinted: other nodes were given it
//	 2 bits  misses, up to maxMisses
type note uint16

const (
	maxMisses       = 3
	hintedBit  note = 4
	evictedBit note = 8
	noteFacts       = evictedBit | hintedBit | maxMisses

	noteBits     = 16
	missSetBytes = 8
)

func (n note) misses() int { return int(n & maxMisses) }

func (n note) missed() note {
	if n.misses() < maxMisses {
		n++
	}
	return n
}

// find returns the key's note, and its place in a set. A key that has none gets a blank one, and the place -1.
func find(set uint64, h hash) (n note, shift int) {
	for ; shift < 64; shift += noteBits {
		if n = note(set >> shift); n&^noteFacts == h.fingerprint() && n&noteFacts != 0 {
			return n, shift
		}
	}
	return h.fingerprint(), -1
}

func (t missTable) set(h hash) *atomic.Uint64 { return &t[home(h.position(), len(t))] }

// change needs only the read lock. Of two changes to a set at the same instant, one may be lost. It returns the new note.
func (t missTable) change(h hash, change func(note) note) note {
	set := t.set(h)
	notes := set.Load()
	old, shift := find(notes, h)
	next := change(old)
	switch {
	case next == old:
	case shift < 0:
		set.Store(notes<<noteBits | uint64(next))
	default:
		set.Store(notes ^ uint64(old^next)<<shift)
	}
	return next
}
