package store

import (
	"math/bits"
	"unsafe"
)

var Knob struct{ Batch, Lead, First, Fixed, Twin, Skip int }

// Batch is keys that are about to be looked up, in order. The zero value is empty.
type Batch struct {
	keys    [][]byte
	targets []target
	next    int
}

type target struct {
	partition *partition
	hash      hash
	slot      int
}

func (b *Batch) Expect(keys [][]byte) { b.keys, b.targets, b.next = keys, b.targets[:0], 0 }

func (s *Store) PeekNext(b *Batch, key []byte) (Ref, bool) {
	if b == nil || b.next >= len(b.keys) {
		return s.Peek(key)
	}
	if b.next == 0 {
		s.twins[Knob.Twin].plan(b)
	}
	t := &b.targets[b.next]
	b.next++
	p := t.partition
	p.mu.RLock()
	if c := p.index()[t.slot]; c != 0 && string(p.record(c.offset()).key()) == string(key) {
		return Ref{p, c.offset(), s.now(), false}, true
	}
	p.mu.RUnlock()
	return s.twins[Knob.Twin].Peek(key)
}

//go:norace
func (s *Store) plan(b *Batch) {
	for _, key := range b.keys {
		p, h := s.locate(key)
		b.targets = append(b.targets, target{partition: p, hash: h})
		hintRead((*byte)(unsafe.Pointer(p)), partitionHotLines)
	}
	for i := range b.targets {
		t := &b.targets[i]
		index := t.partition.index()
		t.slot = home(t.hash.position(), len(index))
		hintRead((*byte)(unsafe.Pointer(&index[t.slot])), 1)
	}
	for i := range b.targets {
		t := &b.targets[i]
		p, index := t.partition, t.partition.index()
		mask := len(index) - 1
		if Knob.Lead == 1 {
			m := uint(0)
			tag := t.hash.tag()
			for probe := range 4 {
				m |= uint((uint32(index[(t.slot+probe)&mask])&tagMask^tag)-1) >> 31 << probe
			}
			t.slot = (t.slot + bits.TrailingZeros(m|16)) & mask
		}
		for probe := 0; probe < prefetchProbes && !index[t.slot].matches(t.hash); probe++ {
			t.slot = (t.slot + 1) & mask
		}
		at := min(index[t.slot].offset(), len(p.memory)-1)
		switch Knob.First {
		case 0:
			hintRead(&p.memory[at], (at%cacheLine+int(p.reach.Load())+cacheLine-1)/cacheLine)
		case 1:
			hintRead(&p.memory[at], 1)
		}
	}
	if Knob.First > 0 {
		for i := range b.targets {
			t := &b.targets[i]
			p := t.partition
			at := min(p.index()[t.slot].offset(), len(p.memory)-1)
			hintRead(&p.memory[at], (at%cacheLine+int(p.reach.Load())+cacheLine-1)/cacheLine)
		}
	}
}
