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
