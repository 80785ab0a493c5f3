package report

import (
	"cmp"
	"encoding/json"
	"errors"
	"math"
	"time"

	"github.com/freshet/freshet/internal/lab/workload"
)

const (
	// OnTime is the latency beyond which a read counts as lost traffic.
	OnTime = 10 * time.Millisecond
	// SendSlack is how late a generator may send a read and still count as keeping up.
	SendSlack = 100 * time.Millisecond
	// slotLength is the precision of every window.
	slotLength = 100 * time.Millisecond
)

// Counts is the fate of the reads and writes that were due in some window.
type Counts struct {
	Asked int64
	// Late counts the keys not answered within OnTime, so it includes Refused.
	Late    int64
	Refused int64
	Writes  int64
	// Unacknowledged counts the writes that failed or whose outcome is unknown.
	Unacknowledged int64
}

// MarshalJSON writes the fields as an array, since a large run has 100,000 of these.
func (c *Counts) MarshalJSON() ([]byte, error) { return json.Marshal(c.fields()) }

// UnmarshalJSON is the inverse of MarshalJSON.
func (c *Counts) UnmarshalJSON(text []byte) error { return json.Unmarshal(text, new(c.fields())) }

func (c *Counts) fields() [5]*int64 {
	return [...]*int64{&c.Asked, &c.Late, &c.Refused, &c.Writes, &c.Unacknowledged}
}

// Add adds the counts of other calls.
func (c *Counts) Add(other Counts) {
	c.Asked += other.Asked
	c.Late += other.Late
	c.Refused += other.Refused
	c.Writes += other.Writes
	c.Unacknowledged += other.Unacknowledged
}

// Class is a kind of call whose latency is reported.
type Class uint8

// The classes. Every single get counts under Single, and under one of the next four.
const (
	Single Class = iota
	Ordinary
	Hot
	OwnWrite
	Strict
	Multi
	Write
	// Sending is the delay from when a call was due until it began: the generator's own part.
	Sending
	// Chain is a whole handler, whose gets also count by themselves.
	Chain
	// Hit and Miss are the keys of all reads but OwnWrite, timed from the call. Only a run with a breakdown has them.
	Hit
	Miss
	classes
)

func (c Class) String() string {
	return [classes]string{"single", "ordinary", "hot", "own_write", "strict", "multi", "write", "sending", "chain", "hit", "miss"}[c]
}

// Tally counts outcomes by the time that they were due. One goroutine uses it at a time.
type Tally struct {
	// From is a whole second at or before the start of warm-up.
	From time.Duration `json:"from_ns"`
	// Slots is indexed by time, then by the shard that the key began on.
	Slots [][]Counts `json:"slots"`
	// Latencies and Windows leave out warm-up. There is a window for each expect.
	Latencies [classes]Histogram `json:"latencies"`
	Windows   []Window           `json:"windows"`
	// Periods follow each other from the end of warm-up on.
	Periods []Period `json:"periods"`
	// Calls counts all that were due, and Behind those sent over SendSlack late or not at all.
	Calls   int64      `json:"calls"`
	Behind  int64      `json:"behind"`
	Watches WatchTally `json:"watches,omitzero"`
	// Errors counts the reasons for refusals and failed writes after warm-up.
	Errors map[string]int64 `json:"errors,omitempty"`

	periodLength time.Duration
}

// Window holds the latencies that one expect covers.
type Window struct {
	Single Histogram `json:"single"`
	Multi  Histogram `json:"multi"`

	from, to time.Duration
	covers   []bool
}

// NewTally returns an empty tally for a workload.
func NewTally(w *workload.Workload, shards int) *Tally {
	t := &Tally{From: -time.Duration(math.Ceil(float64(w.Warmup))) * time.Second, Errors: map[string]int64{}}
	t.Slots = make([][]Counts, (w.Duration.Duration()-t.From)/slotLength+1)
	for i := range t.Slots {
		t.Slots[i] = make([]Counts, shards)
	}
	t.periodLength = periodLength(w)
	t.Periods = make([]Period, w.Duration.Duration()/t.periodLength+1)
	for _, e := range w.Expect {
		window := Window{from: e.From.Duration(), to: cmp.Or(e.To, w.Duration).Duration()}
		for shard := range shards {
			window.covers = append(window.covers, e.Covers(shard))
		}
		t.Windows = append(t.Windows, window)
	}
	return t
}

func (t *Tally) slot(due time.Duration, shard int) *Counts {
	return &t.Slots[min(int((due-t.From)/slotLength), len(t.Slots)-1)][shard]
}

// Sent counts a call that began after a delay.
func (t *Tally) Sent(due, delay time.Duration) {
	if due < 0 {
		return
	}
	t.Calls++
	if delay > SendSlack {
		t.Behind++
	}
	t.Latencies[Sending].Add(delay)
}

// Key counts one key of any read.
func (t *Tally) Key(due time.Duration, shard int, latency time.Duration) {
	c := t.slot(due, shard)
	c.Asked++
	if latency > OnTime {
		c.Late++
	}
	if latency == Unanswered {
		c.Refused++
	}
}

// Get counts a single get and its key.
func (t *Tally) Get(class Class, due time.Duration, shard int, latency time.Duration) {
	t.Key(due, shard, latency)
	if due < 0 {
		return
	}
	t.Latencies[Single].Add(latency)
	t.Latencies[class].Add(latency)
	t.period(due).Single.Add(latency)
	for i := range t.Windows {
		if w := &t.Windows[i]; w.from <= due && due < w.to && w.covers[shard] {
			w.Single.Add(latency)
		}
	}
}

// MultiGet counts a whole call, but not its keys.
func (t *Tally) MultiGet(due, latency time.Duration) {
	if due < 0 {
		return
	}
	t.Latencies[Multi].Add(latency)
	for i := range t.Windows {
		if w := &t.Windows[i]; w.from <= due && due < w.to {
			w.Multi.Add(latency)
		}
	}
}

// Chain counts a whole handler, but not its gets.
func (t *Tally) Chain(due, latency time.Duration) {
	if due >= 0 {
		t.Latencies[Chain].Add(latency)
	}
}

// Include counts latencies that were gathered elsewhere.
func (t *Tally) Include(class Class, latencies *Histogram) { t.Latencies[class].merge(latencies) }

// Write counts a write.
func (t *Tally) Write(due time.Duration, shard int, latency time.Duration) {
	c := t.slot(due, shard)
	c.Writes++
	if latency == Unanswered {
		c.Unacknowledged++
	}
	if due >= 0 {
		t.Latencies[Write].Add(latency)
	}
}

// Error counts a reason for a failure. Only the first few reasons are told apart.
func (t *Tally) Error(reason string, count int64) {
	if _, known := t.Errors[reason]; !known && len(t.Errors) >= 40 {
		reason = "other"
	}
	t.Errors[reason] += count
}

// Sum adds up some shards over a window.
func (t *Tally) Sum(covers func(shard int) bool, from, to time.Duration) Counts {
	var sum Counts
	first, end := (from-t.From).Round(slotLength)/slotLength, (to-t.From).Round(slotLength)/slotLength
	for i := max(0, int(first)); i < min(int(end), len(t.Slots)); i++ {
		for shard, c := range t.Slots[i] {
			if covers(shard) {
				sum.Add(c)
			}
		}
	}
	return sum
}

// AllShards covers every shard.
func AllShards(int) bool { return true }

// Merge adds another tally of the same workload.
func (t *Tally) Merge(other *Tally) error {
	if other == nil {
		return nil
	}
	misfit := errors.New("its counts do not fit its workload")
	if len(other.Slots) != len(t.Slots) || len(other.Windows) != len(t.Windows) || len(other.Periods) != len(t.Periods) {
		return misfit
	}
	for i, slot := range other.Slots {
		if len(slot) != len(t.Slots[i]) {
			return misfit
		}
		for shard, c := range slot {
			t.Slots[i][shard].Add(c)
		}
	}
	for class := range classes {
		t.Latencies[class].merge(&other.Latencies[class])
	}
	for i := range other.Windows {
		t.Windows[i].Single.merge(&other.Windows[i].Single)
		t.Windows[i].Multi.merge(&other.Windows[i].Multi)
	}
	for i := range other.Periods {
		t.Periods[i].merge(&other.Periods[i])
	}
	if other.Watches.Watchers > 0 {
		t.Watches.merge(&other.Watches)
	}
	t.Calls += other.Calls
	t.Behind += other.Behind
	for reason, count := range other.Errors {
		t.Error(reason, count)
	}
	return nil
}
