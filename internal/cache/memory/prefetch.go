package memory

import (
	"unsafe"

	"github.com/freshet/freshet/internal/model/keyspace"
)

const (
	// prefetchGroup is how many keys go through each stage together.
	prefetchGroup = 64
	// maxPrefetchBytes of a record are enough: the processor follows a longer copy by itself.
	maxPrefetchBytes = 1024
	// prefetchProbes is how far past its home a cell is looked for.
	prefetchProbes = 32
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
	// next is a place in keys, and guesses are those of its group.
	next    int
	guesses [prefetchGroup]guess
	// ByBucket, if set, is a table in which the caller looks each entry's bucket up. Those words are fetched together too.
	ByBucket *BucketTable
	// dice is the state of a random generator.
	dice uint32
}

// BucketTable has a word for each bucket.
type BucketTable [keyspace.MaxBuckets]uint64

// Expect starts the batch afresh. The keys must not change until its last GlimpseNext.
func (b *Batch) Expect(keys [][]byte) { b.keys, b.next = keys, 0 }

// PrefetchKeys is how many keys Prefetch takes. Their records should fit in the processor's nearest cache.
const PrefetchKeys = 16

// Prefetch makes the next Update of each key faster, by waiting for all their entries together.
func (s *Memory) Prefetch(keys []string) { s.prefetchStrings(keys, new([PrefetchKeys]guess)) }

// PrefetchMissing is Prefetch for keys that probably have no entry, and whose notes will be changed.
func (s *Memory) PrefetchMissing(keys []string) {
	for _, g := range s.prefetchStrings(keys, new([PrefetchKeys]guess)) {
		hintRead((*byte)(unsafe.Pointer(g.partition.misses.set(g.hash))), 1)
	}
}

func (s *Memory) prefetchStrings(keys []string, guesses *[PrefetchKeys]guess) []guess {
	var group [PrefetchKeys][]byte
	for i, key := range keys {
		group[i] = unsafe.Slice(unsafe.StringData(key), len(key)) // only read
	}
	return s.prefetch(group[:len(keys)], guesses[:])
}

// prefetch takes one group of keys through stages, each of which reads what the one before asked
// for. It takes no lock, and so may read cells in mid-change, which at worst makes a wrong guess.
//
//go:norace
func (s *Memory) prefetch(keys [][]byte, into []guess) []guess {
	group := into[:min(len(keys), len(into))]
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
		group[i].partition.hintLikely(&group[i])
	}
	return group
}

// hintLikely moves a guess on to the first cell that may be its key's, and asks for that record.
//
//go:norace
func (p *partition) hintLikely(g *guess) {
	index := p.index()
	for range prefetchProbes {
		if c := index[g.slot&(len(index)-1)]; c == 0 {
			return
		} else if c.matches(g.hash) {
			p.hintRecord(c.offset(), int(min(p.reach.Load(), maxPrefetchBytes)))
			return
		}
		g.slot++
	}
}

// hintRecord asks for a record's first bytes.
func (p *partition) hintRecord(at offset, bytes int) {
	at = min(at, len(p.memory)-1) // a growing index holds anything at first
	hintRead(&p.memory[at], (at%cacheLine+bytes+cacheLine-1)/cacheLine)
}

// hintBucket asks for the word of a guessed record's bucket. Only the record names that, so it would be a wait of its own.
//
//go:norace
func (g *guess) hintBucket(table *BucketTable) {
	p := g.partition
	index := p.index()
	if at := index[g.slot&(len(index)-1)].offset(); at+headerBytes <= len(p.memory) {
		bucket := int(p.memory[at+atBucket]) | int(p.memory[at+atBucket+1])<<8
		hintRead((*byte)(unsafe.Pointer(&table[bucket])), 1)
	}
}

// noteReach keeps prefetch's guess at the size of a record up to date: it is the mean.
func (p *partition) noteReach() {
	if reach := uint32(min((p.main.live+p.probation.live)/p.entries, maxPrefetchBytes)); reach != p.reach.Load() {
		p.reach.Store(reach)
	}
}
