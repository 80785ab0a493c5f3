package dispatch

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"
)

// handedOut lets Decode know a copy of a row, which has no label. Its columns' names would not do: another store's table can have them too.
var handedOut prints

var printSeed = maphash.MakeSeed()

// prints remembers the types of the last few hundred thousand rows, in 4 MB.
//
// A set is seldom in the processor's cache, and waiting for it took a fifth of a local read. So prints first gather
// in a batch, whose sets are then fetched together.
type prints struct {
	sets [1 << setBits]printSet
	// nearby holds *printBatch, so that each processor tends to have one to itself.
	nearby  sync.Pool
	dealt   atomic.Uint32
	batches [32]printBatch
}

// printSet fills one cache line. Each print is a row's hash, with its typeID in place of the bits that picked the set.
type printSet struct {
	mu sync.Mutex
	// newestFirst is atomic so that the readers of a hot row need no lock.
	newestFirst [7]atomic.Uint64
}

// printBatch holds the rows that have been handed out, and are not in their sets yet.
type printBatch struct {
	_  cpu.CacheLinePad
	mu sync.Mutex
	// waiting is set from the first row's arrival until all are in their sets.
	waiting atomic.Bool
	count   int
	rows    [64]struct {
		hash uint64
		id   typeID
	}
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
	hash := maphash.Bytes(printSeed, row)
	b, ok := ps.nearby.Get().(*printBatch)
	if !ok {
		b = &ps.batches[ps.dealt.Add(1)%uint32(len(ps.batches))]
	}
	ps.nearby.Put(b)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.rows[b.count].hash, b.rows[b.count].id = hash, id
	switch b.count++; b.count {
	case 1:
		b.waiting.Store(true)
	case len(b.rows):
		ps.file(b)
	}
}

// file empties a locked batch into the sets.
func (ps *prints) file(b *printBatch) {
	rows := b.rows[:b.count]
	for _, row := range rows {
		ps.sets[row.hash&setMask].newestFirst[0].Load() // These loads wait for memory side by side.
	}
	for _, row := range rows {
		ps.sets[row.hash&setMask].add(row.hash&^setMask | uint64(row.id))
	}
	b.count = 0
	b.waiting.Store(false)
}

func (set *printSet) add(own uint64) {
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
	for i := range ps.batches {
		if b := &ps.batches[i]; b.waiting.Load() {
			b.mu.Lock()
			ps.file(b)
			b.mu.Unlock()
		}
	}
	hash := maphash.Bytes(printSeed, row)
	set := &ps.sets[hash&setMask]
	set.mu.Lock()
	defer set.mu.Unlock()
	for i := range set.newestFirst {
		if found := set.newestFirst[i].Load(); found&^setMask == hash&^setMask {
			ids = append(ids, typeID(found&setMask))
		}
	}
	return ids
}
