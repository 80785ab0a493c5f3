package store

import "unsafe"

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
	record    *byte
	lines     int
}

func (b *Batch) Expect(keys [][]byte) { b.keys, b.targets, b.next = keys, b.targets[:0], 0 }

func (s *Store) PeekNext(b *Batch, key []byte) (Ref, bool) {
	if b == nil || b.next >= len(b.keys) || unsafe.SliceData(key) != unsafe.SliceData(b.keys[b.next]) {
		return s.Peek(key)
	}
	if b.next == 0 {
		s.twins[Knob.Twin].plan(b)
	}
	if ahead := b.next + Knob.Lead; ahead < len(b.targets) {
		hintRead(b.targets[ahead].record, b.targets[ahead].lines)
	}
	t := &b.targets[b.next]
	b.next++
	p := t.partition
	if Knob.Skip&1 == 0 {
		p.mu.RLock()
	}
	if Knob.Skip&4 != 0 && t.record != nil {
		at := int(uintptr(unsafe.Pointer(t.record)) - uintptr(unsafe.Pointer(&p.memory[0])))
		if string(p.record(at).key()) == string(key) {
			return Ref{p, at, s.now(), Knob.Skip&1 != 0}, true
		}
	}
	_, at, found := p.find(t.hash, key)
	if !found {
		if Knob.Skip&1 == 0 {
			p.mu.RUnlock()
		}
		return Ref{}, false
	}
	return Ref{p, at, s.now(), Knob.Skip&1 != 0}, true
}

//go:norace
func (s *Store) plan(b *Batch) {
	for _, key := range b.keys {
		p, h := s.locate(key)
		b.targets = append(b.targets, target{partition: p, hash: h})
		if Knob.Batch == 1 {
			hintRead((*byte)(unsafe.Pointer(p)), partitionHotLines)
		} else {
			index := p.index()
			hintRead((*byte)(unsafe.Pointer(&index[home(h.position(), len(index))])), 1)
		}
	}
	if Knob.Batch == 1 {
		for i := range b.targets {
			t := &b.targets[i]
			index := t.partition.index()
			hintRead((*byte)(unsafe.Pointer(&index[home(t.hash.position(), len(index))])), 1)
		}
	}
	for i := range b.targets {
		t := &b.targets[i]
		p, index := t.partition, t.partition.index()
		slot := home(t.hash.position(), len(index))
		for probe := range prefetchProbes {
			if c := index[(slot+probe)&(len(index)-1)]; c.matches(t.hash) {
				at := min(c.offset(), len(p.memory)-1) // a growing index holds anything at first
				t.record, t.lines = &p.memory[at], (at%cacheLine+int(p.reach.Load())+cacheLine-1)/cacheLine
				if Knob.Fixed > 1 {
					t.lines = Knob.Fixed
				} else if Knob.Fixed > 0 {
					t.lines = int(p.reach.Load())/cacheLine + 2
				}
				if i < Knob.Lead {
					hintRead(t.record, t.lines)
				} else if Knob.First > 0 {
					hintRead(t.record, Knob.First)
				}
				break
			}
		}
	}
}
