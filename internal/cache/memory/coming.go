package memory

import (
	"unsafe"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// Coming is a write that is about to be made.
type Coming struct {
	Key      string
	RowBytes int
}

// PrefetchWrites is Prefetch for writes whose sizes are known. It fetches the place that each will go to, and no more.
//
//go:norace
func (s *Memory) PrefetchWrites(writes []Coming) {
	const partitionLines = int(unsafe.Sizeof(partition{})+cacheLine-1) / cacheLine
	var keys [PrefetchKeys][]byte
	var guesses [PrefetchKeys]guess
	var records [PrefetchKeys]offset
	for i := range writes {
		keys[i] = keyspace.View(writes[i].Key)
	}
	group := s.hintCells(keys[:len(writes)], guesses[:], partitionLines)
	for i := range group {
		g := &group[i]
		if records[i] = g.partition.likely(g); records[i] != 0 {
			g.partition.hintBytes(records[i], cacheLine)
		} else {
			hintRead((*byte)(unsafe.Pointer(g.partition.misses.set(g.hash))), 1)
		}
	}
	for i := range group {
		group[i].partition.hintPlace(records[i], headerBytes+len(writes[i].Key)+writes[i].RowBytes)
	}
}

// hintPlace asks for what a write of about this size will touch, given the key's record or zero.
//
//go:norace
func (p *partition) hintPlace(at offset, size int) {
	if at != 0 {
		header := *(*[longestHeader]byte)(p.memory[at:])
		old := record(header[:]).size()
		if size <= old {
			p.hintBytes(at, size+wordBytes)
			return
		}
		p.hintBytes(at+old, wordBytes) // It may be dead space.
	}
	p.hintBytes(p.main.head, size)
}
