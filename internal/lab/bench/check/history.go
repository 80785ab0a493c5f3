package check

import (
	"slices"
	"sync"

	"github.com/freshet/freshet/internal/lab/bench/trips"
)

// stripe guards the histories of some rows. A row without one has not been written lately.
type stripe struct {
	mu        sync.Mutex
	histories map[trips.Key]*history
}

// history is the recent past of a row.
type history struct {
	// writes has consecutive revs, and the first was acknowledged.
	writes []write
	// strict holds the strict reads that await the linearizability check.
	strict []strictRead
	// lostThrough is the last rev that a failover has discarded. A deposed primary may yet acknowledge it.
	lostThrough trips.Rev
}

type write struct {
	trips.Version
	sent, acked Time
	// strictlySeen is when a strict read of each view first returned this version. Later ones must too, even
	// though the writer may still be waiting.
	strictlySeen [trips.Views]Time
}

var unseen = [trips.Views]Time(slices.Repeat([]Time{never}, int(trips.Views)))

func (c *Checker) withHistory(k trips.Key, use func(*history)) {
	s := &c.stripes[int(k)%len(c.stripes)]
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.histories[k]
	if h == nil {
		v, acked := c.rows[k].load()
		h = &history{writes: append(make([]write, 0, 2), write{Version: v, sent: longAgo, acked: acked, strictlySeen: unseen})}
		s.histories[k] = h
	}
	use(h)
}

// floors returns the oldest versions that the bound, and strictness if asked for, allow. It
// ignores floors up to the version returned, which spares a hot row's reads hundreds of steps.
func (h *history) floors(r Read, returned trips.Rev) (bound, strict trips.Rev) {
	for _, w := range slices.Backward(h.writes) {
		if w.Rev <= returned {
			break
		}
		if r.Strict && min(w.acked, w.strictlySeen[r.Key.View()]) < r.Start {
			strict = max(strict, w.Rev)
		}
		if w.acked+Bound <= r.Start {
			return w.Rev, strict
		}
	}
	return 0, strict
}

// reached returns when a version, or a later one, was first acknowledged.
func (h *history) reached(rev trips.Rev) Time {
	for _, w := range h.writes[max(0, int(rev)-int(h.writes[0].Rev)):] {
		if w.acked != never {
			return w.acked
		}
	}
	return never
}

func (h *history) find(rev trips.Rev) *write {
	if i := int(rev) - int(h.writes[0].Rev); i >= 0 && i < len(h.writes) {
		return &h.writes[i]
	}
	return nil
}

// matchRow reports whether a write produced the row. One from before the history cannot be
// compared, and is left for the floors to reject.
func (h *history) matchRow(content *trips.Content, row trips.Row, id trips.ID) bool {
	if w := h.find(row.Rev); w != nil {
		return content.Is(row, id, w.Version)
	}
	return row.ID == id && 0 < row.Rev && row.Rev < h.writes[0].Rev
}

// matchAbsent picks the version that an answer of "absent" stands for: the oldest that the floor
// allows, which commits the session to the least, or else the newest there is.
func (h *history) matchAbsent(floor trips.Rev, initial trips.Version) (rev trips.Rev, written bool) {
	// A forgotten write may have been a delete.
	written = h.writes[0].Rev > initial.Rev
	if written && floor < h.writes[0].Rev {
		return floor, true
	}
	for _, w := range h.writes {
		if !w.Present() {
			if rev, written = w.Rev, true; rev >= floor {
				break
			}
		}
	}
	return rev, written
}

// noteSeen binds later strict reads of a view to the rev that one has returned.
func (h *history) noteSeen(r Read, rev trips.Rev) {
	if w := h.find(rev); w != nil {
		seen := &w.strictlySeen[r.Key.View()]
		*seen = min(*seen, r.End)
	}
}

func (h *history) noteStrict(r Read, rev trips.Rev, absent, sampled bool) {
	h.noteSeen(r, rev)
	if sampled && r.Start > h.writes[0].acked {
		h.strict = append(h.strict, strictRead{start: r.Start, end: r.End, rev: rev, absent: absent})
	}
}

// Sweep checks the sampled strict reads, and forgets the writes that no read in flight may still
// return. Call it every few seconds, and once at the end.
func (c *Checker) Sweep(now Time) {
	c.settleSuspects(now)
	settled := now - Bound - c.Patience
	for i := range c.stripes {
		for k, h := range c.stripes[i].sweep(settled) {
			c.linearize(k, h)
		}
	}
}

// sweep returns copies of the histories that have strict reads to check.
func (s *stripe) sweep(settled Time) map[trips.Key]history {
	s.mu.Lock()
	defer s.mu.Unlock()
	unchecked := map[trips.Key]history{}
	for k, h := range s.histories {
		if len(h.strict) > 0 {
			unchecked[k], h.strict = history{writes: slices.Clone(h.writes), strict: h.strict}, nil
		}
		for i, w := range slices.Backward(h.writes) {
			if w.acked < settled {
				h.writes = slices.Delete(h.writes, 0, i)
				break
			}
		}
		if len(h.writes) == 1 {
			delete(s.histories, k)
		}
	}
	return unchecked
}
