package cache

// Tally holds back one goroutine's counts of hits, so that a batch writes once to each shard's
// counter, which all processors share. The zero value is empty.
type Tally struct {
	// A shard's place is its number modulo the length.
	places [8]tallied
}

type tallied struct {
	shard *shard
	hits  uint64
}

func (t *Tally) add(s *shard) {
	if t == nil {
		s.counts.hits.Add(1)
		return
	}
	place := &t.places[int(s.id)%len(t.places)]
	if place.shard != s {
		place.flush()
		place.shard = s
	}
	place.hits++
}

// Flush makes the hits so far show in the cache's status.
func (t *Tally) Flush() {
	for i := range t.places {
		t.places[i].flush()
	}
}

func (t *tallied) flush() {
	if t.shard != nil {
		t.shard.counts.hits.Add(t.hits)
		*t = tallied{}
	}
}
