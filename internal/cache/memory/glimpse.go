package memory

import (
	"runtime"
	"sync/atomic"
	"unsafe"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// maxGlimpsedRow is the longest row that GlimpseNext finds. The copy of a longer one would too often meet a change.
const maxGlimpsedRow = 16 << 10

// Glimpse is an entry that was found without its lock. Even a read lock is a write, to a cache line
// for which all processors then compete.
type Glimpse struct {
	Meta Meta
	Slot keyspace.Slot
	// Row is part of the store, and may change at any moment.
	Row []byte

	partition *partition
	hash      hash
	sequence  uint64
	at        offset
	usage     usage
	tag       uint32
}

// Held reports whether the entry's partition has been unchanged since the entry was found. If so, all that
// was read since then is as good as if it had been read under the entry's lock.
func (g *Glimpse) Held() bool {
	if runtime.GOARCH != "amd64" {
		// Other processors let a plain read wait until after a later atomic one, but not after a store.
		var fence atomic.Uint32
		fence.Store(0)
	}
	return g.sequence%2 == 0 && g.partition.sequence.Load() == g.sequence
}

// AtRisk says that eviction would not pass the entry by, unless somebody counts a use.
func (g *Glimpse) AtRisk() bool { return !g.usage.hasCredit() }

// GlimpseNext looks where the batch expects its next key to be, and reports whether this key's entry
// was there. Its Meta and Slot are then true of some moment. If not, Peek may still find it.
//
//go:norace
func (s *Memory) GlimpseNext(b *Batch, key []byte, g *Glimpse) bool {
	if b.next >= len(b.keys) {
		return false
	}
	place := b.next % prefetchGroup
	if place == 0 {
		group := s.prefetch(b.keys[b.next:], b.guesses[:])
		for i := 0; i < len(group) && b.ByBucket != nil; i++ {
			group[i].hintBucket(b.ByBucket)
		}
	}
	p, slot := b.guesses[place].partition, b.guesses[place].slot
	b.next++

	g.partition, g.sequence = p, p.sequence.Load()
	index := p.index()
	c := index[slot&(len(index)-1)]
	// A cell or a record in mid-change may hold anything, so each length is checked before it is used.
	if g.at = c.offset(); c == 0 || g.at+longestHeader > len(p.memory) {
		return false
	}
	copied := *(*[longestHeader]byte)(p.memory[g.at:])
	header := record(copied[:])
	shape := header.shape()
	atKey := g.at + shape.atKey()
	atRow := atKey + len(key)
	if header.keyLength() != len(key) || atRow+shape.length() > len(p.memory) || view(p.memory[atKey:atRow]) != view(key) {
		return false
	}
	header.readMeta(&g.Meta)
	g.tag = c.tag()
	g.Slot, g.Row, g.usage = header.slot(), shape.answer(p.memory[atRow:][:shape.length()]), usage(order.Uint32(header[atUsage:]))
	// While nothing changes, every cell is free or names a live record, so the key alone proves the guess.
	return len(g.Row) <= maxGlimpsedRow && g.Held()
}

// view is a conversion that the race detector does not take for a read.
func view(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// CountGlimpsed is Ref.CountUse for an entry of a batch. Only the order of magnitude of a count matters,
// so a busy entry is counted now and then, by as much more, and its other readers write nothing.
func (s *Memory) CountGlimpsed(b *Batch, g *Glimpse) (news bool) {
	now := s.now()
	uses := g.usage.stride(now)
	if b.dice = b.dice*1664525 + 1013904223; b.dice>>16&(uses-1) != 0 {
		return false
	}
	// A use that meets a writer goes uncounted, since the entry would not have held anyway.
	if g.partition.mu.TryRLock() {
		news = g.Held() && g.partition.countUses(g.at, now, uses)
		g.partition.mu.RUnlock()
	}
	return news
}
