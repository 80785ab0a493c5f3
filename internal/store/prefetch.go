package store

import (
	"bytes"
	"unsafe"
)

const (
	// prefetchGroup is how many keys go through each stage together.
	prefetchGroup = 64
	// maxPrefetchBytes of a record are enough: the processor follows a longer copy by itself.
	maxPrefetchBytes = 1024
	// prefetchProbes is how far past its home a cell is looked for.
	prefetchProbes = 8
)

// guess is where a key's cell was when it was prefetched.
type guess struct {
	partition *partition
	hash      hash
	slot      int
}

// Batch is keys that one goroutine expects to look up in one store, in order. Their lookups wait for
// memory together rather than one after another, and need no search. The zero value expects nothing.
type Batch struct {
	keys [][]byte
	// ahead is the part of guesses that belongs to the first of keys.
	ahead   []guess
	guesses [prefetchGroup]guess
}

// Expect starts the batch afresh. The keys must not change until its last PeekNext.
func (b *Batch) Expect(keys [][]byte) { b.keys, b.ahead = keys, nil }

// PeekNext is Peek, and is faster if the key is the next of the batch, which may be nil.
func (s *Store) PeekNext(b *Batch, key []byte) (Ref, bool) {
	if b == nil || len(b.keys) == 0 {
		return s.Peek(key)
	}
	if len(b.ahead) == 0 {
		b.ahead = s.prefetch(b.keys, &b.guesses)
	}
	p, slot := b.ahead[0].partition, b.ahead[0].slot
	b.keys, b.ahead = b.keys[1:], b.ahead[1:]

	// Under the lock every cell is free or names a live record, so the key alone proves the guess.
	p.mu.RLock()
	index := p.index()
	if c := index[slot&(len(index)-1)]; c != 0 && bytes.Equal(p.record(c.offset()).key(), key) {
		return Ref{p, c.offset(), s.now()}, true
	}
	p.mu.RUnlock()
	return s.Peek(key)
}

// prefetch takes one group of keys through stages, each of which reads what the one before asked
// for. It takes no lock, and so may read cells in mid-change, which at worst makes a wrong guess.
//
//go:norace
func (s *Store) prefetch(keys [][]byte, into *[prefetchGroup]guess) []guess {
	group := into[:min(len(keys), prefetchGroup)]
	for i := range group {
		g := &group[i]
		g.partition, g.hash = s.locate(keys[i])
		hintRead((*byte)(unsafe.Pointer(g.partition)), partitionHotLines)
	}
	for i := range group {
		g := &group[i]
		index := g.partition.index()
		g.slot = home(g.hash.position(), len(index))
		hintRead((*byte)(unsafe.Pointer(&index[g.slot])), 1)
	}
	for i := range group {
		g := &group[i]
		p, index := g.partition, g.partition.index()
		for range prefetchProbes {
			if c := index[g.slot&(len(index)-1)]; c.matches(g.hash) {
				at := min(c.offset(), len(p.memory)-1) // a growing index holds anything at first
				hintRead(&p.memory[at], (at%cacheLine+int(p.reach.Load())+cacheLine-1)/cacheLine)
				break
			}
			g.slot++
		}
	}
	return group
}

// noteReach keeps prefetch's guess at the size of a record up to date: it is the mean.
func (p *partition) noteReach() {
	if reach := int32(min((p.main.live+p.probation.live)/p.entries, maxPrefetchBytes)); reach != p.reach.Load() {
		p.reach.Store(reach)
	}
}
