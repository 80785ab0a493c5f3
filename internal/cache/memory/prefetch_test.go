package memory

import (
	"bytes"
	"math"
	"math/bits"
	"testing"
)

// An index that grows takes over memory that held rows, and prefetch may look before it is cleared.
func TestPrefetchSurvivesACellThatIsReallyPartOfARow(t *testing.T) {
	s := New(partitionBytes / 2)
	defer s.Close()
	key := []byte(name(1))
	p, h := s.locate(key)
	index := p.index()
	stray := cell(math.MaxUint32&^tagMask | h.tag())
	if !stray.matches(h) || stray.offset() < len(p.memory) {
		t.Fatalf("the cell must match the key, and point past the %d bytes of memory", len(p.memory))
	}
	index[home(h.position(), len(index))] = stray
	s.prefetch([][]byte{key}, make([]guess, prefetchGroup))
}

func TestABatchFindsOnlyWhatPeekDoesHoweverStaleItsGuesses(t *testing.T) {
	rewrite := func(s *Memory, from, to int, row string) {
		for i := from; i < to; i++ {
			put(s, name(i), Meta{}, []byte(row+name(i)))
		}
	}
	for what, disturb := range map[string]func(*Memory, *Batch){
		"nothing":           func(*Memory, *Batch) {},
		"rows move":         func(s *Memory, _ *Batch) { rewrite(s, 0, 200, "a longer row for ") },
		"the index grows":   func(s *Memory, _ *Batch) { rewrite(s, 150, 1000, "") },
		"rows are evicted":  func(s *Memory, _ *Batch) { rewrite(s, 1000, 20_000, "") },
		"a key is left out": func(s *Memory, b *Batch) { s.GlimpseNext(b, []byte("other"), new(Glimpse)) },
		"the store closes":  func(s *Memory, _ *Batch) { s.Close() },
		"rows go": func(s *Memory, _ *Batch) {
			for i := 0; i < 200; i += 2 {
				s.Update(name(i), func(Meta, bool) (Meta, []byte, Action) { return Meta{}, nil, Remove })
			}
		},
	} {
		s, keys := NewSeeded(128<<10, 1), make([][]byte, 200)
		rewrite(s, 0, 150, "")
		for i := range keys {
			keys[i] = []byte(name(i))
		}
		var batch Batch
		batch.Expect(keys)
		glimpsed := 0
		for i, key := range append(keys, keys[0]) {
			var got Glimpse
			found := s.GlimpseNext(&batch, key, &got)
			want, exists := s.Peek(key)
			if exists {
				want.Release()
			}
			if found && (!exists || got.at != want.at || !bytes.Equal(got.Row, want.Row())) {
				t.Fatalf("after %s, %s is at %d, %v; want %d, %v", what, key, got.at, found, want.at, exists)
			}
			if i == 0 {
				disturb(s, &batch)
			}
			if found {
				glimpsed++
			}
		}
		if what == "nothing" && glimpsed < 140 { // a few cells are too far from home
			t.Errorf("only %d of 150 entries were found without a lock", glimpsed)
		}
	}
}

func TestABatchCountsUsesToTheRightOrderOfMagnitude(t *testing.T) {
	s, key := NewSeeded(128<<10, 1), []byte(name(1))
	put(s, name(1), Meta{}, []byte("row"))
	var batch Batch
	var g Glimpse
	for uses := 1; uses <= maxCount; uses++ {
		if batch.Expect([][]byte{key}); !s.GlimpseNext(&batch, key, &g) {
			t.Fatal("the entry is gone")
		}
		if off := int(g.usage.heat()) - bits.Len(uint(uses-1)); off < -1 || off > 1 {
			t.Fatalf("%d uses count as %d", uses-1, g.usage.count())
		}
		if news := s.CountGlimpsed(&batch, &g); news != (uses == 1) {
			t.Fatalf("use %d is news: %v", uses, news)
		}
	}
}
