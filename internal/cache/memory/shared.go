package memory

import (
	"fmt"
	"unsafe"
)

// Geometry is all that it takes to find an entry in a shared mapping. That starts with the
// partitions' controls, a cache line each, and has the partitions on boundaries of huge pages.
type Geometry struct {
	Limit   int64
	HashKey [2]uint64
}

// Bytes is the size of the mapping. Only the part that holds entries is ever resident.
func (g Geometry) Bytes() int {
	partitions := int((max(g.Limit, minPartitionBytes) + partitionBytes - 1) / partitionBytes)
	return controlBytes(partitions) + partitions*partitionBytes
}

func controlBytes(partitions int) int {
	return (partitions*cacheLine + hugePageBytes - 1) &^ (hugePageBytes - 1)
}

func (g Geometry) over(mapping []byte) *Memory {
	s := newPartitions(g.Limit, hasher{keyed: true, key: g.HashKey})
	for i, p := range s.partitions {
		p.control = (*control)(unsafe.Pointer(&mapping[i*cacheLine]))
		p.divide(mapping[controlBytes(len(s.partitions))+i*partitionBytes:][:s.partitionSize()])
	}
	return s
}

// NewShared is New in a mapping of zeroes, which Readers in other processes may have too.
func NewShared(g Geometry, mapping []byte) *Memory {
	keepPagesSmall(mapping)
	s := g.over(mapping)
	for _, p := range s.partitions {
		p.slotCount.Store(minSlots)
	}
	return s
}

// Reader looks entries up in another process's Memory, with no lock and no write.
//
// What it sees may be in mid-change, or anything at all, until Glimpse.Held has said otherwise. On
// such memory its methods may panic with an index out of range, but they stay inside the mapping, and end.
type Reader struct{ memory *Memory }

// NewReader returns the reader of a mapping.
func NewReader(g Geometry, mapping []byte) (*Reader, error) {
	if g.Limit > int64(len(mapping)) || g.Bytes() != len(mapping) {
		return nil, fmt.Errorf("a mapping of %d bytes is not that of %d bytes of entries", len(mapping), g.Limit)
	}
	return &Reader{g.over(mapping)}, nil
}

// Aim comes before Find, and starts to fetch what that reads first. Other work in between is free.
func (r *Reader) Aim(key []byte, g *Glimpse) {
	g.partition, g.hash = r.memory.locate(key)
	cells := g.partition.cells()
	slots := min(max(g.partition.slots(), 1), len(cells))
	hintRead((*byte)(unsafe.Pointer(&cells[len(cells)-slots+home(g.hash.position(), slots)])), 1)
}

// Find reports whether it found an entry. Either way, that counts only if into.Held.
func (r *Reader) Find(key []byte, into *Glimpse) bool {
	p, h := into.partition, into.hash
	if into.sequence = p.sequence.Load(); into.sequence%2 == 1 {
		return false
	}
	p.hintLikely(&guess{p, h, home(h.position(), p.slots())}) // all of the record's lines are then fetched together
	_, at, found := p.find(h, key)
	if found {
		record := p.record(at)
		record.readMeta(&into.Meta)
		into.Slot, into.Row, into.usage = record.slot(), record.answer(), record.usage()
	}
	return found
}

// GlimpseNext is Memory.GlimpseNext. Where it fails, Aim and Find may not.
func (r *Reader) GlimpseNext(b *Batch, key []byte, g *Glimpse) bool {
	return r.memory.GlimpseNext(b, key, g)
}
