package cache

import (
	"strconv"
	"testing"

	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/store"
)

// provenCache has a bucket for each of its shards, and a proof for all that it stores.
func provenCache(shards int) *Cache {
	c := New(Options{Store: store.NewSeeded(1<<20, 1)})
	l := c.changeLayout(func(l *layout) {
		l.resize(c, shards)
		for id := range keyspace.Shard(shards) {
			l.routes = append(l.routes, route{claim: claim{id, 1, true}})
		}
	})
	for _, s := range l.shards {
		s.next.history.Timeline, s.next.horizon = 1, 1
		s.publish()
	}
	return c
}

func (c *Cache) holdOnly(keys ...string) {
	var set keyspace.SlotSet
	for _, key := range keys {
		set.Add(keyspace.SlotOf([]byte(key)))
	}
	c.changeLayout(func(l *layout) { l.hold(set) })
}

func (c *Cache) put(key, row string, bucket int) {
	meta := store.Meta{Timeline: 1, Stamp: c.layout.Load().stamp, Bucket: keyspace.Bucket(bucket)}
	c.store.Update(key, func(store.Meta, bool) (store.Meta, []byte, store.Action) { return meta, []byte(row), store.Write })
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
	ref, _ := c.store.Peek([]byte("t:1"))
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

func TestATallyCountsEachShardsHits(t *testing.T) {
	const shards = 20
	c := provenCache(shards)
	c.holdOnly("{t}")
	var tally Tally
	for round := range shards {
		for id := range round + 1 {
			key := "{t}" + strconv.Itoa(id)
			c.put(key, "row", id)
			c.Try(&Read{Key: []byte(key), Tally: &tally}, new(Answer))
		}
	}
	tally.Flush()
	tally.Flush()
	for id, s := range c.layout.Load().shards {
		if hits := s.counts.hits.Load(); hits != uint64(shards-id) {
			t.Errorf("shard %d has %d hits, want %d", id, hits, shards-id)
		}
	}
}
