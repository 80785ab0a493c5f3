package check

import (
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/lab/bench/stops"
	"github.com/freshet/freshet/internal/lab/bench/trips"
)

// A trip's stops change only with the trip, so each position in the log is one of its revs. A look-up's answer must be
// the query's whole result at some rev. It may be at several, as a write need not change every look-up.
// It then stands for the oldest that its floors allow, which commits its session to the least.

// parseLookup takes an answer apart, and holds it to the added column.
func (c *Checker) parseLookup(r Read, text []byte) (_ stops.Answer, ok bool) {
	c.lookups[r.Key.View()].Add(1)
	answer, err := stops.Parse(r.Key.View(), text)
	if err != nil {
		c.reportRead(NeverWritten, r, fmt.Sprintf("%.60q, which is no result of that look-up: %v", text, err))
		return answer, false
	}
	if len(answer.Stops) > 0 {
		c.judgeColumn(r, answer.Wide)
	}
	return answer, true
}

func (c *Checker) reportNeverTrue(r Read, answer stops.Answer) {
	c.reportRead(NeverWritten, r, answer.String()+", which no write left as its result")
}

// judgeLookup judges a look-up of a trip that this generator writes.
func (c *Checker) judgeLookup(r Read, text []byte) {
	answer, ok := c.parseLookup(r, text)
	if !ok {
		return
	}
	trip, id := r.Key.Trip(), c.Share.ID(r.Key)
	is := func(v trips.Version) bool { return c.Stops.Is(answer, id, v) }
	newest, acked := c.rows[trip].load()
	bindsLaterReads := r.Strict || r.Session != NoSession && acked+Bound > r.End
	if !bindsLaterReads && acked != never && is(newest) {
		return
	}

	var revs []trips.Rev
	if len(answer.Stops) > 0 {
		revs = c.Stops.Revs(answer, id)
	}
	var floors floors
	floors.own, floors.seen = c.recall(r)
	c.withHistory(trip, func(h *history) {
		floors.bound, floors.strict = h.floors(r, 0)
		if len(answer.Stops) == 0 {
			revs = h.emptyAt(is, floors.highest(), c.Share.Initial(trip))
		} else {
			revs = slices.DeleteFunc(revs, func(rev trips.Rev) bool { return !h.mayHaveHeld(rev) })
		}
	})
	if len(revs) == 0 {
		c.reportNeverTrue(r, answer)
		return
	}
	rev := standsFor(revs, floors.highest())
	got := returned{newest: revs[len(revs)-1], is: is}
	c.judgeAge(r, rev, got, floors, func() string { return fmt.Sprintf("%v, as of rev %d at the latest", answer, rev) })
	if c.Lossy && c.losses.mayBeKept(trip, got) {
		return // The floor may be a lost write's, so the answer need not be of rev.
	}
	c.remember(r.Session, knowledge{key: trip, rev: rev, since: r.End})
	if r.Strict {
		c.withHistory(trip, func(h *history) { h.noteSeen(r, rev) })
	}
}

// standsFor returns the first of some revs that reaches a floor, or else the last.
func standsFor(revs []trips.Rev, floor trips.Rev) trips.Rev {
	i, _ := slices.BinarySearch(revs, floor)
	return revs[min(i, len(revs)-1)]
}

// mayHaveHeld reports whether the trip was present at a rev. One from before the history is left for the floors to reject.
func (h *history) mayHaveHeld(rev trips.Rev) bool {
	if w := h.find(rev); w != nil {
		return w.Present()
	}
	return rev < h.writes[0].Rev
}

// emptyAt returns, in order, the revs at which a look-up may have had no row. Any forgotten write may have left it so.
func (h *history) emptyAt(isEmpty func(trips.Version) bool, floor trips.Rev, initial trips.Version) (revs []trips.Rev) {
	if oldest := h.writes[0].Rev; oldest > initial.Rev {
		revs = append(revs, min(floor, oldest-1))
	}
	for _, w := range h.writes {
		if isEmpty(w.Version) {
			revs = append(revs, w.Rev)
		}
	}
	return revs
}

// judgeForeignLookup judges a look-up of a trip that another generator writes, of which the session may have written a rev.
// An empty answer shows nothing, since the trip may have been deleted.
func (c *Checker) judgeForeignLookup(r Read, wrote trips.Rev, text []byte) {
	answer, ok := c.parseLookup(r, text)
	if !ok || len(answer.Stops) == 0 {
		return
	}
	id := c.Share.ID(r.Key)
	revs := c.Stops.Revs(answer, id)
	if len(revs) == 0 {
		c.reportNeverTrue(r, answer)
		return
	}
	floors := floors{own: wrote}
	_, floors.seen = c.recall(r)
	if sighted, at := c.sightings[id].load(); at+Bound <= r.Start {
		floors.bound = sighted.Rev
	}
	rev := standsFor(revs, floors.highest())
	for _, rule := range floors.rules() {
		if rev < rule.floor {
			c.reportRead(rule.broken, r, fmt.Sprintf("%v, as of rev %d at the latest, but %s rev %d", answer, rev, rule.reason, rule.floor))
		}
	}
	if rev > floors.bound {
		c.remember(r.Session, knowledge{key: r.Key.Trip(), rev: rev, since: r.End})
	}
}
