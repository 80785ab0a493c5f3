package check

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/lab/bench/trips"
)

// A failover of an asynchronous shard can discard acknowledged writes. The cache may learn of that before the
// application does, so in a Lossy run an answer that seems too old is only a suspect, until the store has been asked.

// surveyPatience is how long a suspect waits for news of a failover.
const surveyPatience = 10 * time.Second

// Loss says that a new primary has Kept of a row, and none of its later writes, of which Through was the last.
type Loss struct {
	Key     trips.Key
	Kept    trips.Version
	Through trips.Rev
}

// Failover is a promotion that took place in a shard between two times.
type Failover struct {
	Shard         int
	After, Before Time
}

type datedLoss struct {
	Loss
	Failover
}

// losses is what the store has been shown to have lost, and who has been told.
type losses struct {
	mu        sync.RWMutex
	failovers []Failover
	rows      map[trips.Key][]datedLoss
	told      map[Session][]Read
	suspects  []suspect
}

// suspect is a violation, unless a loss excuses it. excused is called with losses.mu held.
type suspect struct {
	broken  Promise
	example string
	at      Time
	excused func() bool
}

// FailedOver notes what a new primary lacks. No write of those rows may have been sent to it yet.
func (c *Checker) FailedOver(f Failover, lost []Loss) {
	ls := &c.losses
	ls.mu.Lock()
	ls.failovers = append(ls.failovers, f)
	for _, l := range lost {
		ls.rows[l.Key] = append(ls.rows[l.Key], datedLoss{l, f})
	}
	ls.mu.Unlock()
	for _, l := range lost {
		c.withHistory(l.Key, func(h *history) {
			h.lostThrough = l.Through
			c.rows[l.Key].store(h.writes[len(h.writes)-1].Version, never)
		})
	}
}

// ToldLost notes that a read was answered with LOST. A token may point past its write, so any failover of its shard explains that.
func (c *Checker) ToldLost(r Read) {
	if !c.Lossy {
		return
	}
	ls := &c.losses
	ls.mu.Lock()
	ls.told[r.Session] = append(ls.told[r.Session], r)
	ls.mu.Unlock()
	c.suspect(suspect{FalseLoss, c.describeRead(r, "LOST, before any failover of its shard"), r.End, func() bool {
		return slices.ContainsFunc(ls.failovers, func(f Failover) bool { return f.Shard == c.Share.Shard(r.Key) && f.After <= r.End })
	}})
}

// returned says which versions a read's answer may be of.
type returned struct {
	newest trips.Rev
	is     func(trips.Version) bool
}

// returnedRow describes a row, or the absence of one, which may be that of any later write.
func (c *Checker) returnedRow(k trips.Key, row *trips.Row) returned {
	if row == nil {
		newest, _ := c.Newest(k)
		return returned{newest.Rev, func(v trips.Version) bool { return !v.Present() }}
	}
	rev := row.Rev
	return returned{rev, func(v trips.Version) bool { return v.Rev == rev }}
}

// mayBeKept reports whether an answer may be of a version to which a failover took a trip back.
func (ls *losses) mayBeKept(trip trips.Key, got returned) bool {
	ls.mu.RLock()
	defer ls.mu.RUnlock()
	return slices.ContainsFunc(ls.rows[trip], func(l datedLoss) bool { return got.is(l.Kept) })
}

// fellShort takes a read that returned an older version than a promise allows.
func (c *Checker) fellShort(broken Promise, r Read, got returned, floor trips.Rev, answer string) {
	c.suspect(suspect{broken, c.describeRead(r, answer), r.End, func() bool { return c.losses.excuse(broken, r, got, floor) }})
}

// excuse reports whether a read fell short of a floor only because the store had lost that version.
func (ls *losses) excuse(broken Promise, r Read, got returned, floor trips.Rev) bool {
	ofSession := broken == ReadYourWrites || broken == MonotonicReads
	for _, l := range ls.rows[r.Key.Trip()] {
		explains := got.is(l.Kept) && floor <= l.Through && l.After <= r.End
		warning := func(told Read) bool { return l.After <= told.End && told.Start < r.Start }
		if explains && (!ofSession || slices.ContainsFunc(ls.told[r.Session], warning)) {
			return true
		}
	}
	return false
}

// judgeDiscarded holds the cache to the bound for a loss, as for a write.
func (c *Checker) judgeDiscarded(r Read, got returned) {
	c.losses.mu.RLock()
	defer c.losses.mu.RUnlock()
	for _, l := range c.losses.rows[r.Key.Trip()] {
		if got.newest <= l.Through && !got.is(l.Kept) && l.Before+Bound <= r.Start {
			c.reportRead(BoundedStaleness, r, fmt.Sprintf("rev %d, but over 2 s earlier a failover had left rev %d", got.newest, l.Kept.Rev))
		}
	}
}

func (c *Checker) suspect(s suspect) {
	if !c.Lossy {
		c.Report(s.broken, s.example)
		return
	}
	c.losses.mu.Lock()
	defer c.losses.mu.Unlock()
	if !s.excused() {
		c.losses.suspects = append(c.losses.suspects, s)
	}
}

// settleSuspects reports those that have waited in vain.
func (c *Checker) settleSuspects(now Time) {
	c.losses.mu.Lock()
	defer c.losses.mu.Unlock()
	c.losses.suspects = slices.DeleteFunc(c.losses.suspects, func(s suspect) bool {
		due := s.at+surveyPatience < now
		if due && !s.excused() {
			c.Report(s.broken, s.example)
		}
		return due
	})
}

// findings counts the suspects as they stand. The caller holds mu.
func (ls *losses) findings() Findings {
	f := Findings{LostRows: len(ls.rows), ToldLost: len(ls.told)}
	for _, s := range ls.suspects {
		if !s.excused() {
			f.Add(s.broken, s.example)
		}
	}
	return f
}
