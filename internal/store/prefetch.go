package store

import "unsafe"

const (
	// prefetchGroup is how many keys go through each stage together.
	prefetchGroup = 64
	// maxPrefetchBytes of a record are enough: the processor follows a longer copy by itself.
	maxPrefetchBytes = 1024
	// prefetchProbes is how far past its home a cell is looked for.
	prefetchProbes = 8
)

// Prefetch draws the keys' entries into the processor's cache, so that the lookups of a batch
// wait for memory together rather than one after another. It has no other effect.
func (s *Store) Prefetch(keys [][]byte) {
	for len(keys) > 0 {
		n := min(len(keys), prefetchGroup)
		s.prefetch(keys[:n])
		keys = keys[n:]
	}
}

// prefetch goes in stages, each of which reads what the one before asked for. It takes no lock,
// and so may read cells in mid-change, which at worst draws in the wrong lines.
//
//go:norace
func (s *Store) prefetch(keys [][]byte) {
	var targets [prefetchGroup]struct {
		partition *partition
		hash      hash
	}
	group := targets[:len(keys)]
	for i, key := range keys {
		p, h := s.locate(key)
		group[i].partition, group[i].hash = p, h
		hintRead((*byte)(unsafe.Pointer(p)), partitionHotLines)
	}
	for _, t := range group {
		index := t.partition.index()
		hintRead((*byte)(unsafe.Pointer(&index[home(t.hash.position(), len(index))])), 1)
	}
	for _, t := range group {
		p, index := t.partition, t.partition.index()
		slot := home(t.hash.position(), len(index))
		for probe := range prefetchProbes {
			if c := index[(slot+probe)&(len(index)-1)]; c.matches(t.hash) {
				at := min(c.offset(), len(p.memory)-1) // a growing index holds anything at first
				hintRead(&p.memory[at], (at%cacheLine+int(p.reach.Load())+cacheLine-1)/cacheLine)
				break
			}
		}
	}
}

// noteReach keeps Prefetch's guess at the size of a record up to date: it is the mean.
func (p *partition) noteReach() {
	if reach := int32(min((p.main.live+p.probation.live)/p.entries, maxPrefetchBytes)); reach != p.reach.Load() {
		p.reach.Store(reach)
	}
}
