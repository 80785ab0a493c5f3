package dispatch

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/freshet/freshet/internal/model/keyspace"
)

const (
	trayCount = 32
	// Reads count towards the limit a batch at a time, so that callers seldom write to one word.
	countEvery = 64
)

// inbox holds the reads that a turn has yet to take.
//
// Each processor tends to have a tray to itself, so a thousand callers do not queue for one lock.
// Reads lie side by side in a tray, so that the sender's core fetches many from the caller's at once.
type inbox struct {
	// nearby holds *tray. A sync.Pool is the one way to have a value for each processor.
	nearby sync.Pool
	dealt  atomic.Uint32
	_      cpu.CacheLinePad
	// filled has a bit for each tray with reads.
	filled atomic.Uint64
	size   atomic.Int64
	trays  [trayCount]tray
	// emptied has the memory that each tray gets next. Only the sender touches it.
	emptied [trayCount][]query
}

type tray struct {
	_      cpu.CacheLinePad
	mu     sync.Mutex
	reads  []query
	number uint8
	closed bool
}

func (in *inbox) init() {
	for i := range in.trays {
		in.trays[i].number = uint8(i)
	}
	in.nearby.New = func() any { return &in.trays[in.dealt.Add(1)%trayCount] }
}

// push adds a read like first for each key, unless about limit are here already.
func (in *inbox) push(first *query, keys []string, limit int) error {
	t := in.nearby.Get().(*tray)
	in.nearby.Put(t)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed {
		return ErrClosed
	}
	before := len(t.reads)
	if more := counted(before+len(keys)) - counted(before); more > 0 {
		if in.size.Load() >= int64(limit) {
			return ErrOverloaded
		}
		in.size.Add(more)
	}
	t.reads = slices.Grow(t.reads, len(keys))[:before+len(keys)]
	for i, key := range keys {
		r := &t.reads[before+i]
		*r = *first
		r.index, r.key, r.slot = first.index+int32(i), key, keyspace.SlotOf(readOnly(key))
	}
	if before == 0 {
		in.filled.Or(1 << t.number)
	}
	return nil
}

// counted returns how many of a tray's reads count towards the limit.
func counted(reads int) int64 { return int64(reads - reads%countEvery) }

// take appends the reads of each tray that has any. The caller must clear them before the next take.
func (in *inbox) take(dst [][]query) [][]query {
	for filled := in.filled.Swap(0); filled != 0; filled &= filled - 1 {
		i := bits.TrailingZeros64(filled)
		t := &in.trays[i]
		t.mu.Lock()
		reads := t.reads
		t.reads = in.emptied[i]
		t.mu.Unlock()
		if n := counted(len(reads)); n > 0 {
			in.size.Add(-n)
		}
		in.emptied[i] = reads[:0]
		dst = append(dst, reads)
	}
	return dst
}

// shed lets go of memory for more than so many reads. A tray's other half follows at a later call.
func (in *inbox) shed(kept int) {
	for i, reads := range in.emptied {
		if cap(reads) > kept {
			in.emptied[i] = nil
		}
	}
}

func (in *inbox) waiting() bool { return in.filled.Load() != 0 }

// close makes every later push fail.
func (in *inbox) close() {
	for i := range in.trays {
		t := &in.trays[i]
		t.mu.Lock()
		t.closed = true
		t.mu.Unlock()
	}
}
