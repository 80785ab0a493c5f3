package memory

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// own makes a memory the owner of one slot in ten, and returns keys that it owns and keys that it does not.
func own(s *Memory, count int) (mine, others []string) {
	owned := new(keyspace.SlotSet)
	for slot := keyspace.Slot(0); slot < keyspace.Slots; slot += 10 {
		owned.Add(slot)
	}
	s.SetOwned(owned)
	for i := 0; len(mine) < count; i++ {
		if owned.Has(keyspace.SlotOf([]byte(name(i)))) {
			mine = append(mine, name(i))
		} else {
			others = append(others, name(i))
		}
	}
	return mine, others
}

func count(s *Memory, keys []string) int {
	return len(slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !has(s, key) }))
}

func TestNewlyWrittenRowsOutlastOldUnreadOnes(t *testing.T) {
	s, row := NewSeeded(1<<20, 1), make([]byte, 400)
	for i := range 10_000 {
		put(s, name(i), Meta{}, row)
	}
	if old, recent := present(s, 0, 5000), present(s, 8600, 10_000); old > 0 || recent != 1400 {
		t.Errorf("%d old rows are left, and %d of the last 1400", old, recent)
	}
}

func TestCopiesNeverTakeAnOwnedRowsPlace(t *testing.T) {
	s, row := NewSeeded(1<<20, 1), make([]byte, 400)
	mine, others := own(s, 1960)
	for i, key := range mine {
		put(s, key, Meta{}, row)
		for j := range 24 {
			read(s, others[(8*i+j/3)%len(others)], row)
		}
	}
	if n := count(s, mine); n != len(mine) || !s.Short() {
		t.Errorf("%d of %d owned rows are left, though none was read; short: %t", n, len(mine), s.Short())
	}
}

func TestCopiesThatAreReadStayWhileThereIsRoomForThem(t *testing.T) {
	s, row := NewSeeded(1<<20, 1), make([]byte, 400)
	mine, others := own(s, 800)
	for i, key := range others[500:] {
		put(s, mine[i%len(mine)], Meta{}, row)
		put(s, key, Meta{}, row)
		read(s, others[i%500], row)
	}
	if n := count(s, others[:500]); n < 490 || s.Short() {
		t.Errorf("%d of 500 copies that are read are left; short: %t", n, s.Short())
	}
}

func TestIdleOwnedRowsMakeWayForCopies(t *testing.T) {
	s, row := NewSeeded(1<<20, 1), make([]byte, 400)
	mine, others := own(s, 2000)
	for _, key := range slices.Concat(mine, mine) {
		read(s, key, row)
	}
	for range idleTicks + reviewTicks + 1 {
		s.Decay()
		for _, key := range mine[:300] {
			read(s, key, row)
		}
	}
	for _, key := range others[:1000] {
		read(s, key, row)
	}
	if busy, copies := count(s, mine[:300]), count(s, others[:1000]); busy != 300 || copies < 990 {
		t.Errorf("%d of 300 owned rows that are read are left, and %d of 1000 copies got in", busy, copies)
	}
}
