package memory

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func sight(s *Memory, key string) (sighting Sighting, row []byte) {
	var batch Batch
	var g Glimpse
	batch.Expect([][]byte{[]byte(key)})
	if !s.GlimpseNext(&batch, []byte(key), &g) {
		return Sighting{}, nil
	}
	s.CountGlimpsed(&batch, &g)
	return g.Sighting(), bytes.Clone(g.Row)
}

func TestASightingHoldsOnlyWhileALookUpWouldFindTheSameEntry(t *testing.T) {
	const keys, sighted = 3000, 100
	s, rng := NewSeeded(64<<10, 1), rand.New(rand.NewPCG(1, 2))
	s.AllowSightings()
	var sightings [sighted]Sighting
	var rows [sighted][]byte
	held := 0
	check := func() {
		for i := range sightings {
			if !sightings[i].Holds() {
				sightings[i], rows[i] = sight(s, name(i))
				continue
			}
			held++
			ref, found := s.Peek([]byte(name(i)))
			if !found {
				t.Fatalf("the sighting of %s has outlasted its entry", name(i))
			}
			if ref.Meta() != sightings[i].Meta || !bytes.Equal(ref.Row(), rows[i]) {
				t.Fatalf("the sighting of %s has outlasted a change", name(i))
			}
			ref.Release()
		}
	}
	for range 20_000 {
		key := name(rng.IntN([]int{sighted, keys, keys}[rng.IntN(3)]))
		meta, row := Meta{Generation: Generation(rng.IntN(2))}, bytes.Repeat([]byte{byte(rng.IntN(2))}, 50+50*rng.IntN(3))
		action := []Action{Write, Write, Write, Amend, Remove, Keep}[rng.IntN(6)]
		s.Update(key, func(Meta, bool) (Meta, []byte, Action) { return meta, row, action })
		check()
	}
	if evictions := s.Stats().Evictions; held < 100_000 || evictions < 1000 {
		t.Errorf("sightings held only %d times, over %d evictions", held, evictions)
	}
	s.Close()
	check()
}

func TestASightingEndsInTimeForAUseToPreventEviction(t *testing.T) {
	s := NewSeeded(64<<10, 1)
	s.AllowSightings()
	row := bytes.Repeat([]byte("x"), 1000)
	use := func(key string) {
		ref, found := s.Peek([]byte(key))
		if !found {
			t.Fatalf("%s has been evicted", key)
		}
		ref.CountUse()
		ref.Release()
	}
	put(s, "watched", Meta{}, row)
	defer use("watched")
	var sighting Sighting
	for i := range 2000 {
		if !sighting.Holds() {
			sighting, _ = sight(s, "watched")
		}
		put(s, name(i), Meta{}, row)
		use(name(i))
	}
	if evictions := s.Stats().Evictions; evictions < 1000 {
		t.Errorf("only %d entries were evicted", evictions)
	}
}

func TestASightingEndsWithItsEntryWhateverEvictionsPolicy(t *testing.T) {
	s := NewSeeded(64<<10, 1)
	s.AllowSightings()
	put(s, "watched", Meta{}, []byte("row"))
	var sighting Sighting
	for range creditMask + 1 {
		sighting, _ = sight(s, "watched")
	}
	ref, _ := s.Peek([]byte("watched"))
	ref.Release()
	before := sighting.Holds()
	if ref.partition.evict(ref.at); !before || sighting.Holds() {
		t.Errorf("it held before: %v, and after: %v", before, sighting.Holds())
	}
}
