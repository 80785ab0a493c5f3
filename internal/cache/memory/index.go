package memory

import (
	"bytes"
	"slices"
	"unsafe"
)

// The index is a table of one-word cells with linear probing, at the top of the main arena's
// memory. A cell holds a record's offset in words and a tag from its key's hash, or zero. So a
// hit reads one line of index and then the record, and only one probe in 1,024 reads a wrong one.
const (
	tagBits  = 10
	tagMask  = 1<<tagBits - 1
	minSlots = 16
)

type cell uint32

func newCell(h hash, at offset) cell { return cell(uint32(at/wordBytes)<<tagBits | h.tag()) }
func (c cell) offset() offset        { return offset(c>>tagBits) * wordBytes }
func (c cell) tag() uint32           { return uint32(c) & tagMask }
func (c cell) matches(h hash) bool   { return c.tag() == h.tag() }

// home is where the search for a position starts. It keeps positions in order whatever the
// table's size, which lets a Scan carry on after the index has grown.
func home(position uint32, slots int) int { return int(uint64(position) * uint64(slots) >> 32) }

func (p *partition) slots() int { return int(p.slotCount.Load()) }

func (p *partition) cells() []cell {
	return unsafe.Slice((*cell)(unsafe.Pointer(unsafe.SliceData(p.memory))), p.cellCount)
}

func (p *partition) index() []cell { return p.cells()[p.cellCount-p.slots():] }

// find returns the key's slot and record, or else the free slot where it would go.
func (p *partition) find(h hash, key []byte) (slot int, at offset, found bool) {
	index := p.index()
	slot = home(h.position(), len(index))
	for range index { // only a Reader can find no free cell, in an index that is being rebuilt
		c := index[slot]
		if c == 0 {
			break
		}
		if c.matches(h) && bytes.Equal(p.record(c.offset()).key(), key) {
			return slot, c.offset(), true
		}
		slot = (slot + 1) & (len(index) - 1)
	}
	return slot, 0, false
}

func (p *partition) hashAt(at offset) hash { return p.hasher.hash(p.record(at).key()) }

// seek returns the first slot from the hash's home that holds want.
func (p *partition) seek(h hash, want cell) int {
	index := p.index()
	slot := home(h.position(), len(index))
	for index[slot] != want {
		slot = (slot + 1) & (len(index) - 1)
	}
	return slot
}

// slotOf returns the slot that points at a live record.
func (p *partition) slotOf(at offset) int {
	h := p.hashAt(at)
	return p.seek(h, newCell(h, at))
}

func (p *partition) link(h hash, at offset) { p.index()[p.seek(h, 0)] = newCell(h, at) }

// unlink frees a slot, and moves later cells back so that no search stops short at the hole.
func (p *partition) unlink(hole int) {
	index := p.index()
	mask := len(index) - 1
	for slot := (hole + 1) & mask; index[slot] != 0; slot = (slot + 1) & mask {
		start := home(p.hashAt(index[slot].offset()).position(), len(index))
		if (slot-start)&mask >= (slot-hole)&mask {
			index[hole], hole = index[slot], slot
		}
	}
	index[hole] = 0
}

// move copies a live record to another place, which may overlap it.
func (p *partition) move(from, to offset, size int) {
	if from == to {
		return
	}
	h := p.hashAt(from)
	p.index()[p.seek(h, newCell(h, from))] = newCell(h, to)
	copy(p.memory[to:to+size], p.memory[from:from+size])
}

func (p *partition) indexFull() bool { return (p.entries+1)*3 > p.slots()*2 }

// growIndex doubles the index at the main arena's expense. The old cells are set aside meanwhile. They
// let many keys be waited for together, where a walk of the records would wait for each to find the next.
func (p *partition) growIndex() {
	p.main.limit -= p.slots() * wordBytes
	for p.main.head > p.main.limit || !p.main.lapDone() && p.main.end > p.main.limit {
		p.sweepMain(0)
	}
	old := slices.DeleteFunc(slices.Clone(p.index()), func(c cell) bool { return c == 0 })
	p.slotCount.Store(2 * p.slotCount.Load())
	clear(p.index())
	for i, c := range old {
		p.hintRecord(old[min(i+PrefetchKeys, len(old)-1)].offset(), cacheLine)
		p.link(p.hashAt(c.offset()), c.offset())
	}
}
