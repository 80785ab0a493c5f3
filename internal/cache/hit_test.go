package cache

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/lineage"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/list"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/striped"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// provenCache has a bucket for each of its shards, and a proof for all that it stores.
func provenCache(shards int) *Cache { return provenCacheOf(1<<20, shards) }

func provenCacheOf(bytes int64, shards int) *Cache {
	c := New(Options{Memory: memory.NewSeeded(bytes, 1)})
	c.Configure(1, Config{Map: placement.New(nil), Spec: config.Spec{Shards: make([]config.Shard, shards)}})
	c.knowledge.Change(func(l *fresh.Layout) {
		for id := range keyspace.Shard(shards) {
			claims := []origin.Claim{{Bucket: keyspace.Bucket(id), Epoch: 1, Owned: true}}
			l.Learn(id, protocol.Facts{Ownership: &origin.Ownership{Claims: claims}})
			l.Shards[id].Store(&fresh.View{Shard: id, Log: lineage.Log{History: wal.History{Timeline: 1}, Horizon: 1}})
		}
	})
	return c
}

func (c *Cache) holdOnly(keys ...string) {
	var set keyspace.SlotSet
	for _, key := range keys {
		set.Add(keyspace.SlotOf([]byte(key)))
	}
	c.knowledge.Change(func(l *fresh.Layout) { l.Hold(set) })
}

func (c *Cache) put(key, row string, bucket int) {
	meta := memory.Meta{Timeline: 1, Generation: c.knowledge.Layout().Generation, Bucket: keyspace.Bucket(bucket)}
	c.memory.Update(key, func(memory.Meta, bool) (memory.Meta, []byte, memory.Action) { return meta, []byte(row), memory.Write })
}

func TestAReturnedAnswerLeavesTheEntryAlone(t *testing.T) {
	c := provenCache(1)
	c.holdOnly("t:1", "t:2")
	c.put("t:1", "one", 0)
	var answer Answer
	read := func(key string, borrows bool, want string) {
		t.Helper()
		if !c.Try(&Read{Key: []byte(key), Borrows: borrows}, &answer) || string(answer.Row) != want {
			t.Fatalf("%s is %q, want %q", key, answer.Row, want)
		}
		answer.Return()
	}
	read("t:1", true, "one")
	c.put("t:2", "two", 0) // this needs the lock back
	read("t:2", false, "two")
	read("t:1", true, "one")
}

func TestAnEntryCountsOnlyWhileItsSlotHasBeenHeld(t *testing.T) {
	c := provenCache(1)
	try := func(key string) (Status, bool) {
		var answer Answer
		ok := c.Try(&Read{Key: []byte(key)}, &answer)
		return answer.Status, ok
	}
	c.holdOnly("t:1", "t:2")
	c.put("t:1", "one", 0)
	c.put("t:2", "two", 0)

	c.holdOnly("t:2")
	for _, key := range []string{"t:1", "t:3"} {
		if status, ok := try(key); !ok || status != Elsewhere {
			t.Errorf("%s, whose slot is not held: status %d, answered %v", key, status, ok)
		}
	}
	ref, _ := c.memory.Peek([]byte("t:1"))
	if ref.Heat() != 0 {
		t.Error("a read that was sent elsewhere keeps a useless entry warm")
	}
	ref.Release()

	c.holdOnly("t:1", "t:2")
	if _, ok := try("t:1"); ok {
		t.Error("an entry from before its slot was regained is served")
	}
	if status, ok := try("t:2"); !ok || status != Found {
		t.Error("an entry whose slot was held throughout is not served")
	}
}

// hitAlone makes a batch of one read, and copies its row to out.
func (c *Cache) hitAlone(h *Hits, key string, out []byte) bool {
	h.Read.Key = []byte(key)
	h.Batch.Expect([][]byte{h.Read.Key})
	if !c.Glimpse(h) {
		return false
	}
	copy(out, h.Row())
	return c.Confirm(h)
}

func TestATallyCountsEachShardsHits(t *testing.T) {
	const shards = 20
	c := provenCache(shards)
	c.holdOnly("{t}")
	h := &Hits{Batch: new(Batch)}
	for round := range shards {
		for id := range round + 1 {
			key := "{t}" + strconv.Itoa(id)
			c.put(key, "row", id)
			h.Stripe = striped.Stripe(round)
			c.hitAlone(h, key, nil)
		}
	}
	h.Flush()
	h.Flush()
	for id, s := range *c.shards.Load() {
		if hits := s.counts.hits.Load(); hits != uint64(shards-id) {
			t.Errorf("shard %d has %d hits, want %d", id, hits, shards-id)
		}
	}
}

func TestAHitWithoutALockIsNeverHalfWritten(t *testing.T) {
	c := provenCacheOf(256<<10, 1) // So small a memory is on the heap, where the race detector sees it.
	c.holdOnly("t:1")
	rows := []string{strings.Repeat("a", 2000), strings.Repeat("b", 2000)}
	c.put("t:1", rows[0], 0)
	var done atomic.Bool
	var writer sync.WaitGroup
	defer writer.Wait()
	defer done.Store(true)
	writer.Go(func() {
		for i := 0; !done.Load(); i++ {
			c.put("t:1", rows[i%2], 0)
			runtime.Gosched() // a reader that meets a writer at the outset takes the lock
		}
	})
	h, row := &Hits{Batch: new(Batch)}, make([]byte, len(rows[0]))
	for hits := 0; hits < 100_000; {
		if !c.hitAlone(h, "t:1", row) {
			runtime.Gosched()
		} else if hits++; !slices.Contains(rows, string(row)) {
			t.Fatalf("got %q", row)
		}
	}
}

// BenchmarkBatchOfHits has its rows in the processor's cache, and so times our own code.
func BenchmarkBatchOfHits(b *testing.B) {
	timeHits(b, bytes.Repeat([]byte("x"), 570), false, hitsInABatch)
}

// BenchmarkListsBesideRows gives each list, of rows of 100 bytes, and a row that is as long as its array.
func BenchmarkListsBesideRows(b *testing.B) {
	for _, count := range []int{0, 5, 20, 100} {
		rows := make([]list.Row, count)
		for i := range rows {
			rows[i] = list.Row{ID: fmt.Appendf(nil, "%5d", i), Rank: make([]byte, 13), JSON: bytes.Repeat([]byte("x"), 100)}
		}
		stored, _ := list.Build(rows)
		// The second number of entries is too many for the processor's cache.
		for _, entries := range []int{hitsInABatch, 256 << 20 / (len(stored) + 200) &^ (hitsInABatch - 1)} {
			name := fmt.Sprintf("%d-rows/%d-entries", count, entries)
			b.Run(name+"/row", func(b *testing.B) { timeHits(b, list.JSON(stored), false, entries) })
			b.Run(name+"/list", func(b *testing.B) { timeHits(b, stored, true, entries) })
		}
	}
}

const hitsInABatch = 64

func timeHits(b *testing.B, stored []byte, isList bool, entries int) {
	c := provenCache(4)
	c.memory = memory.New(int64(64<<20 + 2*entries*(len(stored)+200)))
	defer c.memory.Close()
	var names []string
	var keys [][]byte
	for i := range entries {
		names = append(names, fmt.Sprint("trips:", 1_000_000+i))
		keys = append(keys, []byte(names[i]))
	}
	c.holdOnly(names...)
	for i, name := range names {
		meta := memory.Meta{Timeline: 1, Generation: c.knowledge.Layout().Generation, Bucket: keyspace.Bucket(i % 4), List: isList}
		c.memory.Update(name, func(memory.Meta, bool) (memory.Meta, []byte, memory.Action) { return meta, stored, memory.Write })
	}
	h, read, answer, out := &Hits{Batch: new(Batch)}, &Read{Borrows: true}, new(Answer), make([]byte, len(stored))
	rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	for next := 0; b.Loop(); next = (next + hitsInABatch) % entries {
		batch := keys[next:][:hitsInABatch]
		h.Batch.Expect(batch)
		for _, h.Read.Key = range batch {
			if c.Glimpse(h) && copy(out, h.Row()) > 0 && c.Confirm(h) {
				continue
			}
			if read.Key = h.Read.Key; !c.Try(read, answer) {
				b.Fatal("a miss")
			}
			copy(out, answer.Row)
			answer.Return()
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*hitsInABatch), "ns/hit")
}
