// Package check judges every answer of a cache against the promises.
//
// It knows only what an application knows: what it wrote, when that was acknowledged, and what it
// read. It shares no code with the cache and never looks at a token or a log position.
//
// It assumes that writes to one row do not overlap, so that their revs are their commit order, and
// that all times come from one clock. It never reports a history that keeps the promises: where an
// answer could be one of several versions, as "absent" can, it takes the most favourable.
//
// Memory is 16 bytes a row, plus the writes of the last few seconds. All methods may be called
// concurrently.
package check

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/lab/bench/stops"
	"github.com/freshet/freshet/internal/lab/bench/trips"
)

// Bound is how long after a write's acknowledgement a read may still miss it.
const Bound = 2 * time.Second

// Time is a reading of the generator's clock.
type Time = time.Duration

const (
	never   Time = math.MaxInt64 / 2
	longAgo Time = -never
)

// Read is one key of an answered call.
type Read struct {
	Key     trips.Key
	Session Session
	Strict  bool
	// Start is no later than the call began, and End no earlier than it returned.
	Start, End Time
}

// Options describes a run.
type Options struct {
	Share   trips.Share
	Content *trips.Content
	// Stops is nil in a run with no look-ups.
	Stops *stops.Script
	// Keys and Sessions are one more than the highest number that will be used.
	Keys, Sessions int
	// Patience is the longest that a read can take. Older writes are forgotten.
	Patience time.Duration
	// SampleEvery gives one in so many rows a linearizability check of its strict reads.
	SampleEvery int
	// Lossy says that a failover may discard acknowledged writes. FailedOver must then name them.
	Lossy bool
}

// Checker holds the recent writes and the verdict so far.
type Checker struct {
	Options
	rows []newest
	// sightings has, by ID, a version of each other generator's row and when a read had returned it.
	sightings []newest
	stripes   [256]stripe
	sessions  []session
	columns   []column
	losses    losses
	lookups   [trips.Views]atomic.Int64

	mu       sync.Mutex
	findings Findings
}

// newest is a row's last write. An answer that equals it keeps every promise, so nearly all reads
// are judged from these two words without a lock.
type newest struct {
	version atomic.Uint64
	acked   atomic.Int64
}

func (n *newest) load() (trips.Version, Time) {
	packed := n.version.Load()
	return trips.Version{Rev: trips.Rev(packed >> 32), Body: trips.Rev(packed)}, Time(n.acked.Load())
}

// store sets the time first, so that a racing load never pairs a new version with an old time.
func (n *newest) store(v trips.Version, acked Time) {
	n.acked.Store(int64(acked))
	n.version.Store(uint64(v.Rev)<<32 | uint64(v.Body))
}

// New returns a checker for a freshly loaded store.
func New(o Options) *Checker {
	c := &Checker{Options: o, rows: make([]newest, o.Keys), sessions: make([]session, o.Sessions), columns: newColumns(o.Share.Shards)}
	c.losses.rows, c.losses.told = map[trips.Key][]datedLoss{}, map[Session][]Read{}
	if o.Share.Generators > 1 {
		c.sightings = make([]newest, (o.Keys+o.Share.Shards)*o.Share.Generators)
	}
	for k := range c.rows {
		c.rows[k].store(o.Share.Initial(trips.Key(k)), longAgo)
	}
	for i := range c.stripes {
		c.stripes[i].histories = map[trips.Key]*history{}
	}
	return c
}

// Newest returns a row's last write, and whether the store is known to hold it.
func (c *Checker) Newest(k trips.Key) (v trips.Version, certain bool) {
	v, acked := c.rows[k].load()
	return v, acked != never
}

// Committing notes that COMMIT is about to be sent for the next version of a row. From now on it
// may be seen. Unless Acknowledged follows, it never has to be.
func (c *Checker) Committing(k trips.Key, v trips.Version, now Time) {
	c.withHistory(k, func(h *history) {
		h.writes = append(h.writes, write{Version: v, sent: now, acked: never, strictlySeen: unseen})
		c.rows[k].store(v, never)
	})
}

// Acknowledged notes that a row's last write has committed, and that the session holds its token.
func (c *Checker) Acknowledged(k trips.Key, s Session, now Time) {
	var v trips.Version
	c.withHistory(k, func(h *history) {
		last := &h.writes[len(h.writes)-1]
		last.acked, v = now, last.Version
		if v.Rev > h.lostThrough {
			c.rows[k].store(v, now)
		}
	})
	c.remember(s, knowledge{key: k, rev: v.Rev, since: now, own: true})
}

// Answered judges an answer, which is nil for an absent row.
func (c *Checker) Answered(r Read, answer []byte) {
	switch isRow := r.Key.View() == trips.TripRow; {
	case r.Key.IsForeign() && isRow:
		c.judgeForeign(r, answer)
	case r.Key.IsForeign():
		c.judgeForeignLookup(r, 0, answer)
	case isRow:
		c.judgeRow(r, answer)
	default:
		c.judgeLookup(r, answer)
	}
}

// judgeRow judges a row that this generator writes.
func (c *Checker) judgeRow(r Read, answer []byte) {
	v, acked := c.rows[r.Key].load()
	var row *trips.Row
	isNewest := v.Rev == 0
	if answer != nil {
		parsed, err := trips.Parse(answer)
		if err != nil {
			c.reportRead(NeverWritten, r, fmt.Sprintf("%.60q, which is not a row: %v", answer, err))
			return
		}
		row, isNewest = &parsed, c.Content.Is(parsed, c.Share.ID(r.Key), v)
		c.judgeColumn(r, row.Wide)
	}
	switch {
	case !isNewest || r.Strict, c.Lossy && acked == never:
		c.judge(r, row)
	case acked+Bound > r.End:
		c.remember(r.Session, knowledge{key: r.Key, rev: v.Rev, since: r.End})
	}
}

// judge compares an answer with the row's recent writes and with what its session knows.
func (c *Checker) judge(r Read, row *trips.Row) {
	var floors floors
	floors.own, floors.seen = c.recall(r)
	var rev trips.Rev
	if row != nil {
		rev = row.Rev
	}
	var written bool
	c.withHistory(r.Key, func(h *history) {
		floors.bound, floors.strict = h.floors(r, rev)
		if row == nil {
			rev, written = h.matchAbsent(floors.highest(), c.Share.Initial(r.Key))
		} else {
			written = h.matchRow(c.Content, *row, c.Share.ID(r.Key))
		}
		if written && r.Strict {
			h.noteStrict(r, rev, row == nil, c.sampled(r.Key))
		}
	})
	if !written {
		c.reportRead(NeverWritten, r, describe(row)+", which no write produced")
		return
	}
	c.judgeAge(r, rev, c.returnedRow(r.Key, row), floors, func() string { return describe(row) })
	c.remember(r.Session, knowledge{key: r.Key, rev: rev, since: r.End})
}

// judgeAge holds an answer that stands for rev to its floors.
func (c *Checker) judgeAge(r Read, rev trips.Rev, got returned, floors floors, describe func() string) {
	for _, rule := range floors.rules() {
		if rev < rule.floor {
			c.fellShort(rule.broken, r, got, rule.floor, fmt.Sprintf("%s, but %s rev %d", describe(), rule.reason, rule.floor))
		}
	}
	if c.Lossy {
		c.judgeDiscarded(r, got)
	}
}

// floors holds the oldest version that each promise allows a read to return.
type floors struct{ own, seen, bound, strict trips.Rev }

func (f floors) highest() trips.Rev { return max(f.own, f.seen, f.bound, f.strict) }

// rule is a floor, with the promise that sets it.
type rule struct {
	broken Promise
	floor  trips.Rev
	reason string
}

func (f floors) rules() [4]rule {
	return [...]rule{
		{ReadYourWrites, f.own, "its session had written"},
		{MonotonicReads, f.seen, "its session had read"},
		{BoundedStaleness, f.bound, "over 2 s earlier the store had acknowledged"},
		{StrictRead, f.strict, "it was strict and began after"},
	}
}

func describe(row *trips.Row) string {
	if row == nil {
		return "no row"
	}
	return fmt.Sprintf("rev %d (id %d, %d bytes)", row.Rev, row.ID, len(row.Body))
}

func (c *Checker) reportRead(broken Promise, r Read, answer string) {
	c.Report(broken, c.describeRead(r, answer))
}

func (c *Checker) describeRead(r Read, answer string) string {
	return fmt.Sprintf("a read of %s from %.4f s to %.4f s returned %s", r.Key.View().CacheKey(c.Share.ID(r.Key)), r.Start.Seconds(), r.End.Seconds(), answer)
}

// Report records a violation, which may be one that the caller found by other means.
func (c *Checker) Report(broken Promise, example string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.findings.Add(broken, example)
}

// Findings returns what has been found so far.
func (c *Checker) Findings() Findings {
	c.losses.mu.RLock()
	defer c.losses.mu.RUnlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	snapshot := c.losses.findings()
	snapshot.Merge(c.findings)
	for view := trips.NextStop; view < trips.Views && c.Stops != nil; view++ {
		snapshot.addLookups(view.Table(), c.lookups[view].Load())
	}
	return snapshot
}
