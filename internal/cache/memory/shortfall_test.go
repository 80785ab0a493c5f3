package memory

import (
	"math/rand/v2"
	"testing"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// rowsInAMiB is about how many of readEvenly's rows its memory holds.
const rowsInAMiB = 2100

// readEvenly reads keys at random for three minutes.
func readEvenly(keys, readsAMinute int) *Memory {
	s, random, row := NewSeeded(1<<20, 1), rand.New(rand.NewPCG(1, 1)), make([]byte, 400)
	for range 3 * lately {
		for range readsAMinute / lately {
			read(s, name(random.IntN(keys)), row)
		}
		s.Decay()
	}
	return s
}

func firstSlots(count keyspace.Slot) (set keyspace.SlotSet) {
	for slot := range count {
		set.Add(slot)
	}
	return set
}

func TestCopiesThatFitFollowTheRowsAndNotTheRateOfReads(t *testing.T) {
	for _, c := range []struct{ keys, least, most int }{
		{rowsInAMiB * 3 / 4, 24, 24}, {rowsInAMiB * 3 / 2, 14, 17}, {rowsInAMiB * 2, 10, 13}, {rowsInAMiB * 4, 5, 7},
	} {
		for _, readsOfEach := range []int{5, 15} {
			got := readEvenly(c.keys, readsOfEach*c.keys).CopiesThatFit(24, firstSlots(keyspace.Slots))
			t.Logf("%d keys, each read %d times a minute: %d copies", c.keys, readsOfEach, got)
			if got < c.least || got > c.most {
				t.Errorf("want %d to %d", c.least, c.most)
			}
		}
	}
}

func TestAScanIsNoShortageOfMemory(t *testing.T) {
	if got := readEvenly(1<<30, 5*rowsInAMiB).CopiesThatFit(24, firstSlots(keyspace.Slots)); got != 24 {
		t.Errorf("%d of 24 copies fit", got)
	}
}

func TestSlotsThatWereGivenUpNeedNoMemory(t *testing.T) {
	if got := readEvenly(2*rowsInAMiB, 10*rowsInAMiB).CopiesThatFit(2, firstSlots(keyspace.Slots/3)); got != 2 {
		t.Errorf("%d of 2 copies fit, though the rows that are still held fill two thirds of the memory", got)
	}
}
