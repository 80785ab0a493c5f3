package memory

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// rowsInAMiB is about how many of readEvenly's rows its memory holds.
const rowsInAMiB = 2100

const decaysAMinute = int(time.Minute / DecayInterval)

// readEvenly reads keys at random for three minutes.
func readEvenly(keys, readsAMinute int) *Memory {
	s, random, row := NewSeeded(1<<20, 1), rand.New(rand.NewPCG(1, 1)), make([]byte, 400)
	for range 3 * decaysAMinute {
		for range readsAMinute / decaysAMinute {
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

// need is what the reads so far call for, in some slots.
func need(s *Memory, slots keyspace.Slot) float64 {
	set := firstSlots(slots)
	return s.Need(&set, time.Minute).Read
}

func TestNeedFollowsTheRowsAndNotTheRateOfReads(t *testing.T) {
	for _, keys := range []int{rowsInAMiB / 2, rowsInAMiB * 5 / 4, rowsInAMiB * 3 / 2, rowsInAMiB * 2} {
		for _, readsOfEach := range []int{5, 15} {
			// A row takes about 450 bytes, and the store is sure to keep three quarters of its limit.
			got, want := need(readEvenly(keys, readsOfEach*keys), keyspace.Slots), float64(keys)*450/(0.75*(1<<20))
			if got < 0.85*want || got > 1.15*want {
				t.Errorf("%d keys, each read %d times a minute, need %.2f of the memory, not %.2f", keys, readsOfEach, want, got)
			}
		}
	}
}

// The sample of evicted keys stands for at least as much as the store is sure to keep. Package room falls again if that was too little.
func TestANeedBeyondTheSampleShowsAsOverTwiceTheMemory(t *testing.T) {
	for _, readsOfEach := range []int{5, 15} {
		const keys = 4 * rowsInAMiB
		if got := need(readEvenly(keys, readsOfEach*keys), keyspace.Slots); got < 2 {
			t.Errorf("rows for four times the memory, each read %d times a minute, need %.2f of it", readsOfEach, got)
		}
	}
}

func TestOnlyRowsThatAreMissedAfterTheirEvictionAreReturns(t *testing.T) {
	if returns := readEvenly(1<<30, 5*rowsInAMiB).TakeReturns(); returns.Reads > 0 {
		t.Errorf("a scan made %+v", returns)
	}
	const keys, readsAMinute = rowsInAMiB * 3 / 2, 15 * rowsInAMiB
	returns := readEvenly(keys, readsAMinute).TakeReturns()
	if share := float64(returns.Reads) / (3 * readsAMinute); share < 0.2 || share > 0.45 || returns.Within > time.Minute {
		t.Errorf("a quarter of the rows or more do not fit, and %.2f of the reads were returns: %+v", share, returns)
	}
}

func TestSlotsThatWereGivenUpNeedNoMemory(t *testing.T) {
	if got := need(readEvenly(2*rowsInAMiB, 10*rowsInAMiB), keyspace.Slots/3); got > 1 {
		t.Errorf("a third of the slots need %.2f of the memory, though their rows would fill two thirds of it", got)
	}
	if got := need(readEvenly(rowsInAMiB*3/2, 10*rowsInAMiB), keyspace.Slots/3); got > 0.8 {
		t.Errorf("a third of the slots need %.2f of the memory, though their rows would fill half of it", got)
	}
}

func TestTheStoreRemembersWhoElseMayHaveARow(t *testing.T) {
	s, row := NewSeeded(64<<10, 1), make([]byte, 400)
	expect := func(key string, want Past) {
		t.Helper()
		if got := s.Past([]byte(key)); got != want {
			t.Errorf("the past of %s is %+v, not %+v", key, got, want)
		}
	}
	expect("t:hinted", Past{})
	s.ExpectElsewhere([]byte("t:hinted"))
	expect("t:hinted", Past{Misses: 1, Hinted: true})
	read(s, "t:hinted", row)
	expect("t:hinted", Past{Misses: 2})

	read(s, "t:evicted", row)
	for i, found := 0, true; found; i++ {
		read(s, name(i), row)
		read(s, name(i), row)
		var ref Ref
		if ref, found = s.Peek([]byte("t:evicted")); found {
			ref.Release()
		}
	}
	if !s.Past([]byte("t:evicted")).Evicted {
		t.Error("the eviction was forgotten")
	}
}
