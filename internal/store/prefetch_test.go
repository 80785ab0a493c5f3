package store

import (
	"math"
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
	s.prefetch([][]byte{key}, new([prefetchGroup]guess))
}

func TestABatchFindsWhatPeekDoesHoweverStaleItsGuesses(t *testing.T) {
	rewrite := func(s *Store, from, to int, row string) {
		for i := from; i < to; i++ {
			put(s, name(i), Meta{}, []byte(row+name(i)))
		}
	}
	for what, disturb := range map[string]func(*Store, *Batch){
		"nothing":           func(*Store, *Batch) {},
		"rows move":         func(s *Store, _ *Batch) { rewrite(s, 0, 200, "a longer row for ") },
		"the index grows":   func(s *Store, _ *Batch) { rewrite(s, 150, 1000, "") },
		"rows are evicted":  func(s *Store, _ *Batch) { rewrite(s, 1000, 20_000, "") },
		"a key is left out": func(s *Store, b *Batch) { s.PeekNext(b, []byte("other")) },
		"the store closes":  func(s *Store, _ *Batch) { s.Close() },
		"rows go": func(s *Store, _ *Batch) {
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
		for i, key := range append(keys, keys[0]) {
			got, found := s.PeekNext(&batch, key)
			if found {
				got.Release()
			}
			want, exists := s.Peek(key)
			if exists {
				want.Release()
			}
			if got != want || found != exists {
				t.Fatalf("after %s, %s is at %d, %v; want %d, %v", what, key, got.at, found, want.at, exists)
			}
			if i == 0 {
				disturb(s, &batch)
			}
		}
	}
}
