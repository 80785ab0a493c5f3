// Package board holds what a usual hit needs to know, as flat words with no pointer, and the one function that judges by them.
// So a node's own hits, and those of a process that maps its memory, take the same path.
//
// Hit never refuses a read. It gives the very answer that package fresh would, or leaves the read to that package.
// It takes no lock and writes nothing. Whatever the words hold, it stays within the board, and ends.
//
// The layout has one writer at a time, and so has each record. Any number may read.
package board

import (
	"sync/atomic"
	"unsafe"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// MaxShards is how many records a board has room for.
const MaxShards = 4096

// Board is a Layout, and a Record for each shard.
type Board struct {
	*Layout
	records [MaxShards]atomic.Pointer[Record]
}

// mapped is a board as it lies in shared memory.
type mapped struct {
	layout  Layout
	records [MaxShards]Record
}

// Bytes is the size of a shared board. Only the part that is in use is ever resident.
const Bytes = int(unsafe.Sizeof(mapped{}))

// New returns a board in the process's own memory.
func New() *Board { return &Board{Layout: new(Layout)} }

// In returns the board that a mapping of Bytes holds. One of zeroes proves nothing.
func In(mapping []byte) *Board {
	m := (*mapped)(unsafe.Pointer(&mapping[:Bytes][0]))
	b := &Board{Layout: &m.layout}
	for id := range b.records {
		b.records[id].Store(&m.records[id])
	}
	return b
}

// Record returns a shard's record, for the layout's writer.
func (b *Board) Record(id keyspace.Shard) *Record {
	if b.records[id].Load() == nil {
		b.records[id].Store(new(Record))
	}
	return b.records[id].Load()
}

// listed returns nil unless the layout has the shard.
func (b *Board) listed(id keyspace.Shard) *Record {
	if int(id) >= b.shards.upTo(MaxShards) {
		return nil
	}
	return b.records[id].Load()
}

// Layout says which slots the node holds, and which shard owns each bucket. Its setters belong between Begin and End.
type Layout struct {
	sequence
	edition atomic.Uint64
	shards  count
	// No slot has been gained since slotsChanged.
	slotsChanged word[memory.Generation]
	// barred drops the entries that only package fresh may judge.
	barred    tables
	held      [keyspace.Slots / 64]word[uint64]
	heldSince [keyspace.Slots]word[memory.Generation]
	routes    [keyspace.MaxBuckets]word[route]
}

// Edition counts the changes in what another process must be told before it may read: the types of rows, and whose secret counts.
type Edition uint64

// Edition returns the present one.
func (l *Layout) Edition() Edition { return Edition(l.edition.Load()) }

// NextEdition may be called at any time.
func (l *Layout) NextEdition() { l.edition.Add(1) }

// SetShards says how many records count.
func (l *Layout) SetShards(n int) { l.shards.set(n) }

// SetBarred replaces the cutoffs that hold on every shard.
func (l *Layout) SetBarred(barred []Table) { l.barred.set(barred) }

// SetSlots takes the slots that are held, the generation since which each has been, and the highest of those.
func (l *Layout) SetSlots(held *keyspace.SlotSet, since *[keyspace.Slots]memory.Generation, changed memory.Generation) {
	l.slotsChanged.set(changed)
	for i, bits := range held {
		l.held[i].set(bits)
	}
	for slot, generation := range since {
		l.heldSince[slot].set(generation)
	}
}

// holds reports whether a slot has been held without a break since a generation. The table is too
// large to stay in the processor's cache, and an entry that is newer than all of it needs no look.
func (l *Layout) holds(slot keyspace.Slot, since memory.Generation) bool {
	slot %= keyspace.Slots
	return l.held[slot/64].get()>>(slot%64)&1 == 1 && (since >= l.slotsChanged.get() || since >= l.heldSince[slot].get())
}

// route has a bucket's shard plus one, or zero if it has none, above the oldest generation that counts.
type route uint64

func (r route) shard() keyspace.Shard    { return keyspace.Shard(r>>32) - 1 }
func (r route) since() memory.Generation { return memory.Generation(r) }

// Routes returns the table in which Hit looks an entry's bucket up, for a batch to fetch ahead.
func (l *Layout) Routes() *memory.BucketTable {
	return (*memory.BucketTable)(unsafe.Pointer(&l.routes))
}

// SetRoute says that a shard has owned a bucket since a generation.
func (l *Layout) SetRoute(bucket keyspace.Bucket, owner keyspace.Shard, since memory.Generation) {
	l.routes[bucket].set(route(owner+1)<<32 | route(since))
}

// ClearRoute says that a bucket is not served.
func (l *Layout) ClearRoute(bucket keyspace.Bucket) { l.routes[bucket].set(0) }
