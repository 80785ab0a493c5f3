package cache

import (
	"github.com/freshet/freshet/internal/cache/board"
	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/striped"
)

// Batch is the keys of the reads that one goroutine is about to make.
type Batch = memory.Batch

// Hits is one goroutine's way to usual hits, which take no lock and are copied only once. For each read of a batch:
//
//  1. The caller fills in Read, and calls Glimpse.
//  2. It writes its reply from Pass and Row, which may be changing meanwhile.
//  3. It calls Confirm, and takes the reply back if that fails.
//
// A read that fails at either call goes to Try. The zero value is ready once it has a Batch.
type Hits struct {
	Read  board.Read
	Pass  board.Pass
	Batch *Batch
	// Stripe is where the hits are counted.
	Stripe striped.Stripe

	entry   memory.Glimpse
	shard   *shard
	shardID keyspace.Shard
	scratch board.Scratch
	// copied is used only under the race detector.
	copied []byte //nolint:unused
	// A shard's tally is at its number modulo the length.
	tallies [8]tally
}

// tally holds back a count of hits, so that a batch adds once to each shard's counter.
type tally struct {
	shard *shard
	hits  uint64
}

// Row is that of the last Glimpse that succeeded. It is part of the memory.
func (h *Hits) Row() []byte { return h.entry.Row }

// Glimpse reports whether the batch's next read looks Found or Absent.
func (c *Cache) Glimpse(h *Hits) bool {
	h.Batch.ByBucket = c.knowledge.Board.Routes()
	if !c.memory.GlimpseNext(h.Batch, h.Read.Key, &h.entry) || len(h.Read.Token) > fresh.LongToken {
		return false
	}
	h.entry.Row, h.Pass.Scratch = h.unseen(h.entry.Row), &h.scratch
	id, passed := c.knowledge.Hit(h.entry.Slot, &h.entry.Meta, &h.Read, &h.Pass)
	h.shard, h.shardID = c.shard(id), id
	return passed && h.shard != nil && (h.Pass.Status == Found || h.Pass.Status == Absent)
}

// Confirm reports whether the reply may be sent, and counts the hit if so. The shard's view was read after the
// entry, and may cover a change to it, unless the entry still holds.
func (c *Cache) Confirm(h *Hits) bool {
	if !h.entry.Held() {
		return false
	}
	if c.memory.CountGlimpsed(h.Batch, &h.entry) {
		c.siblings.Used(h.Read.Key)
	}
	t := &h.tallies[int(h.shardID)%len(h.tallies)]
	if t.shard != h.shard {
		t.flush(h.Stripe)
		t.shard = h.shard
	}
	t.hits++
	return true
}

// Flush makes the hits so far show in the cache's status.
func (h *Hits) Flush() {
	for i := range h.tallies {
		h.tallies[i].flush(h.Stripe)
	}
}

func (t *tally) flush(stripe striped.Stripe) {
	if t.hits > 0 {
		t.shard.counts.hits.Add(stripe, t.hits)
		t.hits = 0
	}
}
