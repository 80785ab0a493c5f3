package check

import (
	"fmt"

	"github.com/freshet/freshet/internal/lab/bench/trips"
)

// judgeForeign judges a row that another generator writes. All that is known of those writes is
// what reads have shown, and an absence shows nothing.
func (c *Checker) judgeForeign(r Read, answer []byte) {
	if answer == nil {
		return
	}
	id := c.Share.ID(r.Key)
	row, err := trips.Parse(answer)
	if err != nil || !c.Content.IsAny(row, id) {
		c.reportRead(NeverWritten, r, fmt.Sprintf("%.60q, which no write produced", answer))
		return
	}
	c.judgeColumn(r, row.Wide)
	if _, seen := c.recall(r); row.Rev < seen {
		c.reportRead(MonotonicReads, r, fmt.Sprintf("%s, but its session had read rev %d", describe(&row), seen))
	}

	// A row keeps one sighting, for long enough to judge some reads by it even if it is written often.
	s := &c.stripes[int(id)%len(c.stripes)]
	s.mu.Lock()
	v, at := c.sightings[id].load()
	if row.Rev > v.Rev && (v.Rev == 0 || at+2*Bound < r.End) {
		c.sightings[id].store(trips.Version{Rev: row.Rev}, r.End)
	}
	s.mu.Unlock()
	switch settled := at+Bound <= r.Start; {
	case row.Rev < v.Rev && settled:
		c.reportRead(BoundedStaleness, r, fmt.Sprintf("%s, but over 2 s earlier a read had returned rev %d", describe(&row), v.Rev))
	case row.Rev > v.Rev || !settled:
		c.remember(r.Session, knowledge{key: r.Key, rev: row.Rev, since: r.End})
	}
}

// HandedOver judges the first read of a session that another generator passed on, once it had written
// a version of the row.
func (c *Checker) HandedOver(r Read, wrote trips.Rev, answer []byte) {
	c.mu.Lock()
	c.findings.HandedOver++
	c.mu.Unlock()
	if r.Key.View() != trips.TripRow {
		c.judgeForeignLookup(r, wrote, answer)
		return
	}
	c.judgeForeign(r, answer)
	if row, err := trips.Parse(answer); err == nil && row.Rev < wrote {
		c.reportRead(ReadYourWrites, r, fmt.Sprintf("%s, but its session had written rev %d on another machine", describe(&row), wrote))
	}
}
