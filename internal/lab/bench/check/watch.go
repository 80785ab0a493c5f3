package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/lab/bench/stall"
	"github.com/freshet/freshet/internal/lab/bench/trips"
)

// The promises of a watch.
const (
	SilentWatch   Promise = "silent_watch"
	WatchWentBack Promise = "watch_went_back"
)

// Watch is what one watcher of a row of this generator's has been told. Only its own goroutine may pass it to the checker.
//
// From a row until its next news, a watcher believes that row. So the row is judged twice: as a read that begins
// when the row comes, and as one that begins when the belief ends.
type Watch struct {
	Key trips.Key
	// Stalls, if set, returns those of the watcher's process so far.
	Stalls func() []stall.Stall
	// rev is that of its last row. For an absence it is the oldest delete that may be meant.
	rev                     trips.Rev
	absent, valued, current bool
}

// Told judges a watcher's row, which is nil for an absence. For each write that it newly reflects, woke is given the time since its acknowledgement.
func (c *Checker) Told(w *Watch, now Time, answer []byte, woke func(acked Time, took time.Duration)) {
	c.Doubts(w, now)
	r := Read{Key: w.Key, Session: NoSession, Start: now, End: now}
	c.judgeRow(r, answer)
	rev := w.rev
	if answer != nil {
		row, _ := trips.Parse(answer) // judgeRow has reported any error.
		rev = row.Rev
	}
	if newest, _ := c.Newest(w.Key); w.valued && (newest.Rev > w.rev || answer == nil) {
		c.withHistory(w.Key, func(h *history) {
			if answer == nil {
				rev, _ = h.matchAbsent(w.rev, c.Share.Initial(w.Key))
			}
			for _, written := range h.writes {
				if w.rev < written.Rev && written.Rev <= rev && !w.absent { // An absence may have been of a later delete.
					acked := min(written.acked, now) // A watcher may hear of a write before its writer does.
					woke(acked, now-acked)
				}
			}
		})
	}
	if rev < w.rev {
		c.Report(WatchWentBack, fmt.Sprintf("at %.4f s a watch of %s went from rev %d to %d", now.Seconds(), c.Share.ID(w.Key).CacheKey(), w.rev, rev))
	}
	w.rev, w.absent, w.valued, w.current = rev, answer == nil, true, true
}

// Doubts notes that a watcher no longer believes its row: it has been told an error, or has stopped.
func (c *Checker) Doubts(w *Watch, now Time) {
	believed := w.current
	w.current = false
	if newest, _ := c.Newest(w.Key); !believed || (newest.Rev == w.rev && !c.Lossy) {
		return
	}
	r := Read{Key: w.Key, Session: NoSession, Start: now, End: now}
	rev, floor := c.belief(w, r)
	var stalled, stopped time.Duration
	if w.Stalls != nil && (rev < floor || c.Lossy) {
		stalled, stopped = stallsWithinBound(w.Stalls(), now)
		r.Start -= stopped
		rev, floor = c.belief(w, r)
	}
	got := c.returnedRow(w.Key, &trips.Row{Rev: rev})
	if w.absent {
		got = c.returnedRow(w.Key, nil)
	}
	if rev < floor {
		c.fellShort(SilentWatch, r, got, floor, fmt.Sprintf(
			"rev %d by a watch's silence, but over 2 s earlier the store had acknowledged rev %d (the process stalled for %.2f s, and ran no thread for %.2f)",
			rev, floor, stalled.Seconds(), stopped.Seconds()))
	} else if c.Lossy {
		c.judgeDiscarded(r, got)
	}
}

// belief returns the rev that a watcher's last row stands for, and the oldest that a read allows.
func (c *Checker) belief(w *Watch, r Read) (rev, floor trips.Rev) {
	rev = w.rev
	c.withHistory(w.Key, func(h *history) {
		if floor, _ = h.floors(r, rev); w.absent {
			rev, _ = h.matchAbsent(floor, c.Share.Initial(w.Key))
		}
	})
	return rev, floor
}

// stallsWithinBound sums up the stalls of the last Bound for which the process ran. Nobody can tell a watcher while no thread runs,
// so that time does not count against the bound. The rest of a stall does, since the client may have caused it.
func stallsWithinBound(stalls []stall.Stall, now Time) (stalled, stopped time.Duration) {
	for _, s := range slices.Backward(stalls) {
		if s.To <= now-stopped-Bound {
			break
		}
		if s.From < now {
			stalled += s.To - s.From
			stopped += max(0, s.Stopped()-max(0, s.To-now))
		}
	}
	return stalled, stopped
}

// ToldWatchLost notes that a watcher has heard of a lost write, after which its row may be an older one.
func (c *Checker) ToldWatchLost(w *Watch, now Time) {
	c.Doubts(w, now)
	*w = Watch{Key: w.Key, Stalls: w.Stalls}
	if r := (Read{Key: w.Key, Session: NoSession, Start: now, End: now}); c.Lossy {
		c.ToldLost(r)
	} else {
		c.reportRead(FalseLoss, r, "LOST to a watch, though the store loses nothing")
	}
}
