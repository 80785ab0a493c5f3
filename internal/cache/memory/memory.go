// Package memory keeps rows in memory, within a hard byte limit and out of the collector's sight.
//
// A lookup returns what was last written under the key, or nothing. It never returns an earlier
// write: when a row cannot be stored, the entry that it would have replaced goes too. Any entry
// may be evicted during any write, but none is while the entries fill under three quarters of
// their partition.
//
// Keys hash to partitions of up to 16 MB. Each has one lock and one block of memory, which holds
// everything that counts against the limit:
//
//	| main arena ->          <- index | probation arena | misses |
//
// A Memory is safe for concurrent use.
package memory

import (
	"bytes"
	"hash/maphash"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/dchest/siphash"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// partitionBytes is the greatest size of a partition, and as far as a cell can point. The least is
// half of that, unless the whole store is smaller, which has room for the largest row. Larger
// partitions have more of their rows in huge pages, but work on a whole one holds its lock for longer.
const partitionBytes = wordBytes << (32 - tagBits)

// Memory maps keys to a row and its Meta.
type Memory struct {
	partitions []*partition
	hasher     hasher
	limit      int64
	policy     policy
}

// New returns a store that never holds more than limitBytes, bookkeeping included. The
// operating system provides the memory as entries arrive.
func New(limitBytes int64) *Memory {
	return newStore(limitBytes, hasher{random: maphash.MakeSeed()})
}

// NewSeeded is New with evictions and scan order that depend only on the seed and the calls
// made. It is for simulations.
func NewSeeded(limitBytes int64, seed uint64) *Memory {
	return newStore(limitBytes, hasher{keyed: true, key: [2]uint64{seed}})
}

func newStore(limit int64, h hasher) *Memory {
	s := newPartitions(limit, h)
	for _, p := range s.partitions {
		p.control = &p.own
		p.divide(allocate(p, s.partitionSize()))
		p.slotCount.Store(minSlots)
	}
	return s
}

// newPartitions returns a Memory whose partitions have yet to be given memory and a control.
func newPartitions(limit int64, h hasher) *Memory {
	limit = max(limit, minPartitionBytes)
	s := &Memory{partitions: make([]*partition, (limit+partitionBytes-1)/partitionBytes), hasher: h, limit: limit}
	s.policy.exiles.init(limit)
	pages := new(merger)
	for i := range s.partitions {
		p := newPartition()
		s.partitions[i], p.hasher, p.merger, p.policy = p, h, pages, &s.policy
	}
	return s
}

func (s *Memory) partitionSize() int { return int(s.limit / int64(len(s.partitions))) }

// Ref is an entry whose lock is held. Release it soon, and before any other call on the store:
// a writer that queued in between would wait for the first call and block the second.
type Ref struct {
	partition *partition
	at        offset
	now       tick
}

func (r Ref) record() record { return r.partition.record(r.at) }

// Meta returns what was stored with the row.
func (r Ref) Meta() Meta { return r.record().meta() }

// ReadMeta is Meta without the copy of the result, on which a hit would stall.
func (r Ref) ReadMeta(into *Meta) { r.record().readMeta(into) }

// Slot is the key's. The entry remembers it, which spares a hit the checksum.
func (r Ref) Slot() keyspace.Slot { return r.record().slot() }

// Row returns the row, or a list's array. It is read-only and valid until Release.
func (r Ref) Row() []byte { return r.record().answer() }

// Stored is like Row, but returns the whole of a list, as it was written.
func (r Ref) Stored() []byte { return r.record().row() }

// Holds reports whether the entry has this row, or this absence.
func (r Ref) Holds(absent bool, row []byte) bool {
	return r.Meta().Absent == absent && bytes.Equal(r.Stored(), row)
}

// Wanted reports whether somebody has asked for the entry.
func (r Ref) Wanted() bool { return r.record().usage().wanted() }

// Hot reports whether the entry has been read since its first miss, and within the last five minutes.
func (r Ref) Hot() bool {
	u := r.record().usage()
	return u.hasCredit() && r.now-u.lastUsed() <= tick(5*time.Minute/DecayInterval)
}

// Heat is the bit length of the key's recent use count, which Decay halves.
func (r Ref) Heat() uint8 { return r.record().usage().decayed(r.now).heat() }

// CountUse notes that somebody wants the entry. It reports whether that is news to eviction, which
// it is at the first use and whenever the entry was about to go.
func (r Ref) CountUse() (news bool) { return r.CountUses(1) }

// CountUses is CountUse for several at once, which earn one credit between them.
func (r Ref) CountUses(uses uint32) (news bool) { return r.partition.countUses(r.at, r.now, uses) }

// Release gives up the lock.
func (r Ref) Release() { r.partition.mu.RUnlock() }

// Peek looks a key up, and counts nothing. If it has an entry, the caller must Release it.
func (s *Memory) Peek(key []byte) (Ref, bool) {
	p, h := s.locate(key)
	p.readLock()
	_, at, found := p.find(h, key)
	if !found {
		p.mu.RUnlock()
		return Ref{}, false
	}
	return Ref{p, at, s.now()}, true
}

// CountMiss notes that a reader of this node wants a key that has no entry. It returns how often that has lately
// happened, up to a few times, which stands in for an entry's Heat.
func (s *Memory) CountMiss(key []byte) (heat uint8) {
	p, h := s.locate(key)
	s.policy.exiles.missed(h, s.now())
	return uint8(p.amendNote(h, note.missed).misses())
}

// Expect is CountMiss for a miss that says nothing of this store's size, such as another node's.
func (s *Memory) Expect(key []byte) (heat uint8) {
	p, h := s.locate(key)
	return uint8(p.amendNote(h, note.missed).misses())
}

// ExpectElsewhere notes that another node's reader wants a key, whose row other nodes have been given.
func (s *Memory) ExpectElsewhere(key []byte) {
	p, h := s.locate(key)
	p.readLock()
	defer p.mu.RUnlock()
	if _, _, found := p.find(h, key); !found {
		p.misses.change(h, func(n note) note { return n.missed() | hintedBit })
	}
}

// Past is what the store remembers of a key that has no entry. It may have forgotten the key, or mistake it for another.
type Past struct {
	// Misses counts those of all nodes, up to a few.
	Misses int
	// Hinted says that other nodes were given the row, and Evicted that this one had it after somebody had asked for it.
	Hinted, Evicted bool
}

// Past looks a key's up.
func (s *Memory) Past(key []byte) Past {
	p, h := s.locate(key)
	n := p.amendNote(h, func(n note) note { return n })
	return Past{Misses: n.misses(), Hinted: n&hintedBit != 0, Evicted: n&evictedBit != 0}
}

// Action is what Update does with an entry.
type Action uint8

const (
	// Keep leaves things as they are.
	Keep Action = iota
	// Write stores the Meta and a copy of the row.
	Write
	// Remove drops the entry, if there is one.
	Remove
	// Amend replaces the Meta of an existing entry and keeps its row.
	Amend
)

// Update shows decide the key's entry and carries out its decision, as one atomic step. decide
// must not call the store. A rewritten entry keeps its heat. A new one for which no miss has
// been counted lately is among the first to be evicted, until it is read.
func (s *Memory) Update(key string, decide func(old Meta, found bool) (Meta, []byte, Action)) {
	k := unsafe.Slice(unsafe.StringData(key), len(key)) // Only read; a copy would allocate.
	p, h := s.locate(k)
	p.lock()
	defer p.unlock()
	slot, at, found := p.find(h, k)
	var old Meta
	if found {
		old = p.record(at).meta()
	}
	meta, row, action := decide(old, found)
	if found && action != Keep {
		p.endSightings(h.tag())
	}
	switch {
	case action == Write && found:
		p.rewrite(slot, at, h, k, meta, row)
	case action == Write:
		p.insert(h, k, meta, row, s.now())
	case action == Remove && found:
		p.remove(slot, at)
	case action == Amend && found:
		p.amend(slot, at, h, k, meta)
	}
}

// Decay halves every use count, without visiting them. Called every DecayInterval, it makes the Heat
// of a key about 1 at a read in ten seconds, 3 or 4 at one a second, and 6 or 7 at ten a second.
func (s *Memory) Decay() { s.policy.tick.Add(1) }

func (s *Memory) now() tick { return s.policy.now() }

// Stats describes a store's contents.
type Stats struct {
	Entries int64
	// Bytes is what the entries and the bookkeeping need, without space that awaits reuse.
	Bytes int64
	Limit int64
	// Evictions counts entries dropped to make room, and Oversized rows that could never fit.
	Evictions, Oversized uint64
}

// Stats visits the partitions one by one, so its result is not a snapshot.
func (s *Memory) Stats() Stats {
	stats := Stats{Limit: s.limit}
	for _, p := range s.partitions {
		p.mu.RLock()
		stats.Entries += int64(p.entries)
		stats.Bytes += int64(p.main.live + p.probation.live + len(p.misses)*missSetBytes + p.slots()*wordBytes)
		stats.Evictions += p.evictions
		stats.Oversized += p.oversized
		p.mu.RUnlock()
	}
	return stats
}

// Close gives the memory back. From then on the store is empty and ignores writes.
func (s *Memory) Close() {
	// To free gigabytes takes one processor most of a second, for which a restart would wait.
	var closing sync.WaitGroup
	for some := range slices.Chunk(s.partitions, len(s.partitions)/runtime.GOMAXPROCS(0)+1) {
		closing.Go(func() {
			for _, p := range some {
				p.close()
			}
		})
	}
	closing.Wait()
}

// locate picks the partition from the hash's middle bits, which the index does not use.
func (s *Memory) locate(key []byte) (*partition, hash) {
	h := s.hasher.hash(key)
	return s.partitions[uint64(h.low())>>tagBits*uint64(len(s.partitions))>>(32-tagBits)], h
}

// hash is a key's hash. From the top: 32 bits of index position, 22 of partition, 10 of tag.
type hash uint64

func (h hash) position() uint32 { return uint32(h >> 32) }
func (h hash) low() uint32      { return uint32(h & math.MaxUint32) }
func (h hash) tag() uint32      { return h.low() & tagMask }

// fingerprint is a note that has no facts.
func (h hash) fingerprint() note { return note(h.low() << 4) }

// hasher resists keys that were chosen to collide. Go's own hash is quicker, but only a keyed one
// is the same in another process.
type hasher struct {
	random maphash.Seed
	keyed  bool
	key    [2]uint64
}

func (h *hasher) hash(key []byte) hash {
	if h.keyed {
		return hash(siphash.Hash(h.key[0], h.key[1], key))
	}
	return hash(maphash.Bytes(h.random, key))
}
