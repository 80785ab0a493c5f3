// Package meter counts a node's reads as its clients see them: by table, by how long they took,
// and by why they were refused.
//
// A hit costs a comparison with the last hit's table. The shared counters are touched once for a
// batch, and the clock less often still.
package meter

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/striped"
)

// Bounds are the upper ends of a Histogram's buckets. One more bucket takes what is slower.
var Bounds = [...]time.Duration{
	50 * time.Microsecond, 100 * time.Microsecond, 250 * time.Microsecond, 500 * time.Microsecond,
	time.Millisecond, 2500 * time.Microsecond, 5 * time.Millisecond, 10 * time.Millisecond, 25 * time.Millisecond,
	50 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond, time.Second, 2500 * time.Millisecond,
}

// Path is how a read was answered.
type Path uint8

const (
	// Hit is at once, from memory.
	Hit Path = iota
	// Waited is after a fill, or once the feed had come far enough.
	Waited
	// Strict is any strict read that had to wait, as nearly all do.
	Strict
	// Refused is not at all.
	Refused
	paths
)

func (p Path) String() string { return [paths]string{"hit", "waited", "strict", "refused"}[p] }

// Meter is safe for concurrent use. The zero value counts no table.
type Meter struct {
	tables    atomic.Pointer[map[string]*table]
	latencies [paths]histogram
	refusals  [read.Causes]atomic.Uint64
}

type table struct {
	// prefix is the name and a colon.
	prefix string
	reads  [paths]striped.Counter
}

type histogram struct {
	buckets [len(Bounds) + 1]striped.Counter
	sum     striped.Counter
}

func (h *histogram) add(stripe striped.Stripe, took time.Duration, reads uint64) {
	bucket, _ := slices.BinarySearch(Bounds[:], took)
	h.buckets[bucket].Add(stripe, reads)
	h.sum.Add(stripe, uint64(took/time.Microsecond)*reads)
}

// SetTables names the tables to count. A client cannot add one, and so cannot grow the metrics.
// Calls must not overlap.
func (m *Meter) SetTables(names []string) {
	tables := map[string]*table{}
	for _, name := range names {
		if tables[name] = m.table([]byte(name + ":")); tables[name] == nil {
			tables[name] = &table{prefix: name + ":"}
		}
	}
	m.tables.Store(&tables)
}

func (m *Meter) table(key []byte) *table {
	tables, end := m.tables.Load(), slices.Index(key, ':')
	if tables == nil || end < 0 {
		return nil
	}
	return (*tables)[string(key[:end])]
}

// Batch holds back one goroutine's counts of hits. The zero value is empty.
type Batch struct {
	Stripe striped.Stripe

	hits uint64
	// The hits from the number since on were all of table.
	table *table
	since uint64
	// took is how long the last batch that was timed took, which arrived at timedAt.
	took    time.Duration
	timedAt clock.Instant
}

// timeEvery spaces the readings of the clock, each of which costs as much as a hit. The batches in
// between count as taking as long as the last, which is as likely to be slower as faster.
const timeEvery = 500 * time.Microsecond

// Hit counts a read that was answered at once.
func (m *Meter) Hit(b *Batch, key []byte) {
	if t := b.table; t == nil || len(key) < len(t.prefix) || string(key[:len(t.prefix)]) != t.prefix {
		b.turnTo(m.table(key))
	}
	b.hits++
}

// HitLocally counts reads of a key's table that clients answered from the node's memory. They have no latency here.
// They are reported later, when the table may have been removed.
func (m *Meter) HitLocally(key []byte, hits uint64) {
	if t := m.table(key); t != nil {
		t.reads[Hit].Add(0, hits)
	}
}

func (b *Batch) turnTo(t *table) {
	if b.table != nil {
		b.table.reads[Hit].Add(b.Stripe, b.hits-b.since)
	}
	b.table, b.since = t, b.hits
}

// Flush makes a batch's hits show, now that their answers are ready to be sent.
func (m *Meter) Flush(b *Batch, arrived clock.Instant) {
	if b.hits > 0 {
		b.turnTo(nil)
		if arrived.Sub(b.timedAt) >= timeEvery {
			b.took, b.timedAt = clock.Now().Sub(arrived), arrived
		}
		m.latencies[Hit].add(b.Stripe, b.took, b.hits)
		b.hits, b.since = 0, 0
	}
}

// Pending is a read that was not a hit. The zero value is one that is not counted.
type Pending struct {
	table   *table
	arrived clock.Instant
	strict  bool
}

// Begin notes a read that was not a hit.
func (m *Meter) Begin(key []byte, mode read.Mode, arrived clock.Instant) Pending {
	return Pending{m.table(key), arrived, mode == read.Strict}
}

// End counts how such a read ended. Mistakes and redirections are no reads.
func (m *Meter) End(p Pending, status read.Status, cause read.Cause) {
	path := Waited
	switch {
	case p.arrived == 0, status == read.Elsewhere, status == read.Invalid:
		return
	case status == read.Refused:
		path = Refused
		m.refusals[cause].Add(1)
	case p.strict:
		path = Strict
	}
	m.latencies[path].add(0, clock.Now().Sub(p.arrived), 1)
	if p.table != nil {
		p.table.reads[path].Add(0, 1)
	}
}

// Shed counts reads that a client refused by itself, because the node was overloaded.
func (m *Meter) Shed(reads uint64) {
	m.refusals[read.Overload].Add(reads)
	m.latencies[Refused].add(0, 0, reads)
}

// Counts is a meter's figures since its start. The maps' keys are names of tables, paths and causes.
type Counts struct {
	Tables    map[string]map[string]uint64 `json:"tables"`
	Latencies map[string]Histogram         `json:"latencies"`
	Refusals  map[string]uint64            `json:"refusals"`
}

// Histogram counts reads by the first of Bounds that they were within.
type Histogram struct {
	Buckets      [len(Bounds) + 1]uint64 `json:"buckets"`
	Microseconds int64                   `json:"microseconds"`
}

// Reads is the number of reads in the histogram.
func (h Histogram) Reads() (reads uint64) {
	for _, count := range h.Buckets {
		reads += count
	}
	return reads
}

// Counts returns the present figures.
func (m *Meter) Counts() Counts {
	c := Counts{map[string]map[string]uint64{}, map[string]Histogram{}, map[string]uint64{}}
	for path := range paths {
		h := Histogram{Microseconds: int64(m.latencies[path].sum.Load())}
		for i := range h.Buckets {
			h.Buckets[i] = m.latencies[path].buckets[i].Load()
		}
		c.Latencies[path.String()] = h
	}
	for cause := range read.Causes {
		c.Refusals[cause.String()] = m.refusals[cause].Load()
	}
	if tables := m.tables.Load(); tables != nil {
		for _, t := range *tables {
			reads := map[string]uint64{}
			for path := range paths {
				reads[path.String()] = t.reads[path].Load()
			}
			c.Tables[strings.TrimSuffix(t.prefix, ":")] = reads
		}
	}
	return c
}
