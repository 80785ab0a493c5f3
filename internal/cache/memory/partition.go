package memory

import (
	"bytes"
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	minPartitionBytes = 1 << 10
	// bytesPerMissSet gives the miss table about two notes for each entry of a typical size.
	bytesPerMissSet = 1024
	cacheLine       = 64
	// partitionHotLines is how much of a partition's own fields a hit touches.
	partitionHotLines = 2
)

// partition is a store of its own, for a share of the keys.
type partition struct {
	// Every reader writes to mu, so it has a cache line to itself.
	mu sync.RWMutex
	_  [cacheLine - unsafe.Sizeof(sync.RWMutex{})]byte

	// The next line has all else that a hit reads.
	memory []byte
	// The index is the last slotCount of memory's first cellCount words.
	cellCount int
	*control
	// own is the control of a partition that is not shared.
	own control
	// changes is nil until sightings are allowed.
	changes atomic.Pointer[changeCounts]

	misses missTable
	hasher hasher
	merger *merger
	policy *policy

	probation, main arena
	// unwantedBytes is the size of the records in main that nobody has asked for.
	unwantedBytes        atomic.Int64
	entries              int
	evictions, oversized uint64
	// huge is how much of memory, from its start, has been given huge pages.
	huge   int
	closed bool
}

// newPartition returns one that starts on a cache line, as Go's small objects do whose size is a multiple of that.
func newPartition() *partition {
	padded := new(struct {
		partition
		_ [cacheLine - unsafe.Sizeof(partition{})%cacheLine]byte
	})
	return &padded.partition
}

// control is the part of a partition's state that a Reader in another process needs.
type control struct {
	// sequence is odd while the partition is being changed, and rises with each change.
	sequence  atomic.Uint64
	slotCount atomic.Int32
	// reach is how many bytes of a record are prefetched.
	reach atomic.Uint32
}

// readLock outwaits an ordinary write. RLock would put the goroutine to sleep at once, and all its clients' hits with it.
func (p *partition) readLock() {
	const tries = 2000 // a few microseconds
	for range tries {
		if p.mu.TryRLock() {
			return
		}
	}
	p.mu.RLock()
}

func (p *partition) lock() {
	p.mu.Lock()
	p.sequence.Add(1)
}

func (p *partition) unlock() {
	p.sequence.Add(1)
	p.mu.Unlock()
}

// divide views the partition's memory as several types, none of which holds a pointer. It writes nothing there.
func (p *partition) divide(memory []byte) {
	size := len(memory) &^ (missSetBytes - 1)
	p.memory = memory[:size:size]
	sets := size / bytesPerMissSet
	missesAt := len(p.memory) - sets*missSetBytes
	indexEnd := missesAt - wholeWords(size/10)
	p.misses = unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&p.memory[missesAt])), sets)
	p.cellCount = indexEnd / wordBytes
	// No record is at offset zero, which marks a free cell.
	p.main = newArena(wordBytes, indexEnd-minSlots*wordBytes)
	p.probation = newArena(indexEnd, missesAt)
}

func (p *partition) record(at offset) record { return p.memory[at:] }

func (p *partition) arenaOf(at offset) *arena {
	if at >= p.probation.start {
		return &p.probation
	}
	return &p.main
}

// countUses needs only the read lock. Of two uses at the same instant one may go uncounted, and
// a hot key's counters are at their maximum, so its readers do not write to the record at all.
func (p *partition) countUses(at offset, now tick, uses uint32) (hadNoCredit bool) {
	r := p.record(at)
	before := r.usage()
	after := before.decayed(now).used(uses)
	if after == before || !atomic.CompareAndSwapUint32(r.usageWord(), uint32(before), uint32(after)) {
		return false
	}
	if before.rank() == unwanted {
		p.account(at, before, -r.size())
	}
	return !before.hasCredit()
}

func (p *partition) amendNote(h hash, change func(note) note) note {
	p.readLock()
	defer p.mu.RUnlock()
	return p.misses.change(h, change)
}

func (p *partition) insert(h hash, key []byte, meta Meta, row []byte, now tick) {
	if p.closed {
		return
	}
	past := p.misses.change(h, func(n note) note { return n &^ (hintedBit | evictedBit) })
	u := firstUsage(past.misses(), now)
	a := p.arenaFor(u, recordSize(key, meta, row))
	p.policy.exiles.readmit(h)
	if p.indexFull() {
		p.growIndex()
	}
	p.append(a, h, key, meta, row, u)
}

// rewrite replaces a record where it is if it can, with the help of dead space behind it.
func (p *partition) rewrite(slot int, at offset, h hash, key []byte, meta Meta, row []byte) {
	r, a := p.record(at), p.arenaOf(at)
	r.setUsage(r.usage().decayed(p.policy.now()))
	u, old, size := r.usage(), r.size(), recordSize(key, meta, row)
	room := old
	for room < size && a.continuesAt(at, at+room) && p.record(at+room).dead() {
		room += p.record(at + room).size()
	}
	if room < size && a == &p.main && a.hasRoom(size) {
		p.relocate(slot, at, h, size).write(key, meta, row, u)
		return
	}
	if room < size {
		p.remove(slot, at)
		if a != &p.main {
			a = p.arenaFor(u, size)
		}
		p.append(a, h, key, meta, row, u)
		return
	}
	r.write(key, meta, row, u)
	if room > size {
		p.record(at + size).bury(room - size)
	}
	a.live += size - old
	p.account(at, u, size-old)
}

// relocate gives a record of the main arena a new size at its head, where there must be room, and returns that place.
// The entry keeps its cell. To free that would read the records of the cells behind it.
func (p *partition) relocate(slot int, at offset, h hash, size int) record {
	r, to := p.record(at), p.main.push(size)
	old := r.size()
	p.main.live -= old
	p.account(at, r.usage(), size-old)
	r.bury(old)
	p.index()[slot] = newCell(h, to)
	p.enlargePages()
	p.noteReach()
	return p.record(to)
}

// amend replaces a record's Meta.
func (p *partition) amend(slot int, at offset, h hash, key []byte, meta Meta) {
	r := p.record(at)
	if flagsFor(meta).atKey() == r.shape().atKey() {
		r.setMeta(meta, r.shape().length())
		return
	}
	p.rewrite(slot, at, h, key, meta, bytes.Clone(r.row())) // making room may overwrite the original
}

// append stores a key that has no entry. The index must have room.
func (p *partition) append(a *arena, h hash, key []byte, meta Meta, row []byte, u usage) {
	size := recordSize(key, meta, row)
	if size > a.capacity() || len(key) > maxKeyBytes {
		p.oversized++
		return
	}
	at := p.reserve(a, size)
	p.enlargePages()
	p.record(at).write(key, meta, row, u)
	p.link(h, at)
	p.entries++
	p.noteReach()
	p.account(at, u, size)
}

func (p *partition) remove(slot int, at offset) {
	r := p.record(at)
	size := r.size()
	p.endSightings(p.index()[slot].tag())
	p.unlink(slot)
	p.entries--
	p.arenaOf(at).live -= size
	p.account(at, r.usage(), -size)
	r.bury(size)
}

func (p *partition) close() {
	p.lock()
	defer p.unlock()
	for tag := range uint32(len(changeCounts{})) {
		p.endSightings(tag)
	}
	discard(p.memory)
	p.slotCount.Store(minSlots)
	clear(p.index())
	p.probation, p.main, p.entries, p.closed = arena{}, arena{}, 0, true
}
