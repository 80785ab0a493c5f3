package dispatch

import (
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// handedOut lets Decode know a copy of a row, which has no label. Its columns' names would not do: another store's table can have them too.
var handedOut prints

// prints remembers the types of the last few hundred thousand rows, in 4 MB.
type prints [1 << setBits]printSet

// printSet fills one cache line. Each print is a row's hash, with its typeID in place of the bits that picked the set.
type printSet struct {
	mu sync.Mutex
	// newestFirst is atomic so that the readers of a hot row need no lock.
	newestFirst [7]atomic.Uint64
}

const (
	setBits, setMask = 16, 1<<setBits - 1
	// A print that is past the first youngPrints of its set is renewed, or it could be gone just after its read.
	youngPrints = 2
)

func (ps *prints) note(row []byte, id typeID) {
	if id == 0 || id > setMask {
		return
	}
	hash := xxhash.Sum64(row)
	set, own := &ps[hash&setMask], hash&^setMask|uint64(id)
	for i := range youngPrints {
		if set.newestFirst[i].Load() == own {
			return
		}
	}
	set.mu.Lock()
	defer set.mu.Unlock()
	for i, moved := 0, own; i < len(set.newestFirst); i++ {
		if moved = set.newestFirst[i].Swap(moved); moved == own || moved == 0 {
			return
		}
	}
}

func (ps *prints) find(row []byte) (ids []typeID) {
	hash := xxhash.Sum64(row)
	set := &ps[hash&setMask]
	set.mu.Lock()
	defer set.mu.Unlock()
	for i := range set.newestFirst {
		if found := set.newestFirst[i].Load(); found&^setMask == hash&^setMask {
			ids = append(ids, typeID(found&setMask))
		}
	}
	return ids
}
