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

// missTable remembers keys that were asked for and not there. It tells a fill from a row that
// nobody asked for, and a key that keeps coming back from one that a scan touched. Each set is a
// queue of four 16-bit notes: a fingerprint, and a count of up to maxMisses.
type missTable []atomic.Uint64

const (
	maxMisses    = 3
	noteBits     = 16
	missSetBytes = 8
)

// find returns the hash's set and its contents, and the count and place of its note, if any.
func (t missTable) find(h hash) (set *atomic.Uint64, notes uint64, count, shift int) {
	set = &t[home(h.position(), len(t))]
	notes = set.Load()
	for ; shift < 64; shift += noteBits {
		if note := uint16(notes >> shift); note&^maxMisses == h.fingerprint() {
			return set, notes, int(note & maxMisses), shift
		}
	}
	return set, notes, 0, 0
}

func (t missTable) count(h hash) int {
	_, _, count, _ := t.find(h)
	return count
}

// add needs only the read lock. Of two misses at the same instant one may go unnoted. It returns the new count.
func (t missTable) add(h hash) int {
	set, notes, count, shift := t.find(h)
	switch {
	case count == 0:
		set.Store(notes<<noteBits | uint64(h.fingerprint()) | 1)
	case count < maxMisses:
		set.Store(notes + 1<<shift)
	}
	return min(count+1, maxMisses)
}
