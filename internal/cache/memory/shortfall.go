package memory

import (
	"maps"
	"sync"

	"github.com/freshet/freshet/internal/model/keyspace"
)

const (
	// lately is how many calls of Decay a read counts as recent for. A node makes that a minute.
	lately = 12
	// The sample of keys is as large as what this much memory would hold, but of at most maxExiles.
	sampleBytes = 512 << 10
	maxExiles   = 1 << 15
)

// exiles samples the keys that the main arena had no room for while they were being read, and that have not got back in.
// Rows that are read only once leave from probation, and finished ones long after their last read, so neither counts.
//
// A sum of evictions would not do: a key leaves again and again, so the sum grows with the rate of reads.
type exiles struct {
	// oneIn is how many keys each sampled one stands for.
	oneIn uint32

	mu     sync.Mutex
	sample map[hash]exile
}

type exile struct {
	size     int32
	slot     keyspace.Slot
	lastUsed tick
}

func (e *exiles) init(limit int64) {
	e.oneIn, e.sample = uint32(max(limit/sampleBytes, 1)), map[hash]exile{}
}

func (e *exiles) samples(h hash) bool { return h.position()%e.oneIn == 0 }

// noteEvicted makes an exile of a record that leaves the main arena. One that leaves probation only stays an exile.
func (p *partition) noteEvicted(at offset) {
	r, e := p.record(at), &p.policy.exiles
	u := r.usage()
	if !u.wanted() || p.policy.now()-u.lastUsed() >= lately {
		return
	}
	h := p.hasher.hash(r.key())
	if !e.samples(h) {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	_, known := e.sample[h]
	if known || p.arenaOf(at) == &p.main && len(e.sample) < maxExiles {
		e.sample[h] = exile{int32(r.size()), r.slot(), u.lastUsed()}
	}
}

// readmit notes that a key enters the main arena.
func (e *exiles) readmit(h hash) {
	if e.samples(h) {
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(e.sample, h)
	}
}

func (e *exiles) forgetIdle(now tick) {
	e.mu.Lock()
	defer e.mu.Unlock()
	maps.DeleteFunc(e.sample, func(_ hash, x exile) bool { return now-x.lastUsed >= lately })
}

func (e *exiles) bytes(slots *keyspace.SlotSet) (inSlots, all float64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, x := range e.sample {
		size := float64(x.size) * float64(e.oneIn)
		all += size
		if slots.Has(x.slot) {
			inSlots += size
		}
	}
	return inSlots, all
}

// CopiesThatFit estimates how many copies the cluster has room for, if the held slots are this node's share of the present ones.
// It never exceeds those, since memory that is not short fills up with idle rows all the same.
func (s *Memory) CopiesThatFit(copies int, held keyspace.SlotSet) int {
	shortfall, exiled := s.policy.exiles.bytes(&held)
	if shortfall == 0 {
		return copies
	}
	// Rows of slots that were lately given up are as common in memory as among the exiles, and will make way.
	need := shortfall/exiled + shortfall/float64(s.limit)
	if need <= 1.01 {
		return copies
	}
	return int(float64(copies) / need)
}
