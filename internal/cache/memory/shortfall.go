package memory

import (
	"slices"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// DecayInterval is how often a node calls Decay.
const DecayInterval = 5 * time.Second

const (
	// The sample of evicted keys is as large as what this much memory would hold.
	sampleBytes = 8 << 20
	// mostExiles bounds each half of the sample, for rows that are very small.
	mostExiles = 1 << 15
	// mostAbsences bounds the returns whose length is remembered.
	mostAbsences = 1024
	// residentSample is how many entries Need looks at, in about a millisecond.
	residentSample = 4096
)

// exiles samples the keys that were evicted after somebody had asked for them, as many as would fill the memory once more.
// A read that misses one of them is a return: twice the memory would have made it a hit.
//
// A sum of evictions would not do. Scans and finished rows cause evictions too, and nobody misses those.
type exiles struct {
	// oneIn is how many keys each sampled one stands for, and halfBytes how much each half of the sample may stand for.
	oneIn     uint32
	halfBytes int64

	mu sync.Mutex
	// When newer is full it takes the place of older.
	newer, older map[hash]exile
	newerBytes   int64
	// era counts the calls of ForgetReturns.
	era uint16
	// returns counts those since TakeReturns. For the first of them, absences has how long the key had gone unread.
	returns  int
	absences []tick
}

type exile struct {
	size     int32
	slot     keyspace.Slot
	era      uint16
	lastUsed tick
}

func (e *exiles) init(limit int64) {
	e.oneIn, e.halfBytes = uint32(max(limit/sampleBytes, 1)), limit*3/4
	e.newer, e.older = map[hash]exile{}, map[hash]exile{}
}

func (e *exiles) samples(h hash) bool { return h.position()%e.oneIn == 0 }

// noteEvicted remembers a record that somebody had asked for. The other holders of its slot may still have it.
func (p *partition) noteEvicted(at offset) {
	r := p.record(at)
	if u := r.usage(); u.wanted() {
		h := p.hasher.hash(r.key())
		p.misses.change(h, func(n note) note { return n | evictedBit })
		p.policy.exiles.add(h, exile{size: int32(r.size()), slot: r.slot(), lastUsed: u.lastUsed()})
	}
}

func (e *exiles) add(h hash, x exile) {
	if !e.samples(h) {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.newerBytes >= e.halfBytes || len(e.newer) >= mostExiles {
		clear(e.older)
		e.newer, e.older, e.newerBytes = e.older, e.newer, 0
	}
	x.era = e.era
	e.newer[h] = x
	e.newerBytes += e.standsFor(x)
}

func (e *exiles) standsFor(x exile) int64 { return int64(x.size) * int64(e.oneIn) }

// readmit notes that a key has an entry again.
func (e *exiles) readmit(h hash) {
	if !e.samples(h) {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.newerBytes -= e.standsFor(e.newer[h])
	delete(e.newer, h)
	delete(e.older, h)
}

// missed counts a read's miss as a return, if its key is in the sample.
func (e *exiles) missed(h hash, now tick) {
	if !e.samples(h) {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, half := range [...]map[hash]exile{e.newer, e.older} {
		x, found := half[h]
		if !found {
			continue
		}
		if x.era == e.era {
			e.returns++
			if len(e.absences) < mostAbsences {
				e.absences = append(e.absences, now-x.lastUsed)
			}
		}
		x.lastUsed = now
		half[h] = x
	}
}

// Returns are the reads that missed a row which had lately been evicted.
type Returns struct {
	// Reads is estimated from so many that were Sampled.
	Reads, Sampled int
	// Within is how soon after the key's last read nine in ten of them came.
	Within time.Duration
}

// SampledReturns is the Sampled that TakeReturns would give.
func (s *Memory) SampledReturns() int {
	e := &s.policy.exiles
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.returns
}

// TakeReturns sums up those since its last call.
func (s *Memory) TakeReturns() Returns {
	e := &s.policy.exiles
	e.mu.Lock()
	defer e.mu.Unlock()
	returns := Returns{Reads: e.returns * int(e.oneIn), Sampled: e.returns}
	if slices.Sort(e.absences); len(e.absences) > 0 {
		returns.Within = time.Duration(e.absences[len(e.absences)*9/10]+1) * DecayInterval
	}
	e.returns, e.absences = 0, e.absences[:0]
	return returns
}

// ForgetReturns discards those so far. From now on, only a row that has been evicted since this call can make a return.
func (s *Memory) ForgetReturns() {
	e := &s.policy.exiles
	e.mu.Lock()
	defer e.mu.Unlock()
	e.returns, e.absences = 0, e.absences[:0]
	e.era++
}

// Need is the memory that some rows take, where 1 is as much as the store is sure to keep.
type Need struct {
	// Read counts every row that was read, evicted or not.
	Read float64
	// Reread counts only those that are in memory, and were read again after their fill. So a scan adds nothing to it.
	Reread float64
}

// Need estimates that of the rows in some slots which have been read within a time.
func (s *Memory) Need(slots *keyspace.SlotSet, within time.Duration) Need {
	now := s.now()
	counts := func(slot keyspace.Slot, lastUsed tick) bool {
		return slots.Has(slot) && time.Duration(now-lastUsed)*DecayInterval <= within
	}
	// A scan goes in the order of the keys' hashes, so its beginning is a fair sample.
	var seen, read, reread int
	for cursor, done := Cursor(0), false; !done && seen < residentSample; {
		cursor, done = s.Scan(cursor, func(_ []byte, entry Ref) {
			r := entry.record()
			seen++
			if u := r.usage(); u.wanted() && counts(r.slot(), u.lastUsed()) {
				read += r.size()
				if u.hasCredit() {
					reread += r.size()
				}
			}
		})
	}
	scale, sure := float64(s.Stats().Entries)/float64(max(seen, 1)), float64(s.limit)*3/4
	exiled := float64(s.policy.exiles.bytes(counts))
	return Need{Read: (float64(read)*scale + exiled) / sure, Reread: float64(reread) * scale / sure}
}

func (e *exiles) bytes(counts func(keyspace.Slot, tick) bool) (sum int64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, half := range [...]map[hash]exile{e.newer, e.older} {
		for _, x := range half {
			if counts(x.slot, x.lastUsed) {
				sum += e.standsFor(x)
			}
		}
	}
	return sum
}
