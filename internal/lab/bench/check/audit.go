package check

import (
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/lab/bench/stops"
	"github.com/freshet/freshet/internal/lab/bench/trips"
)

// Audit compares the store with the writes, once they have stopped. A difference means that
// something else wrote to the store, or that it lost an acknowledged write.
type Audit struct {
	c     *Checker
	found []bool
}

// NewAudit starts an audit.
func (c *Checker) NewAudit() *Audit { return &Audit{c: c, found: make([]bool, len(c.rows))} }

// Stored checks a row of the store. Calls for different rows may be concurrent.
func (a *Audit) Stored(id trips.ID, rev trips.Rev, status string, bodyBytes int) {
	k, ours := a.c.Share.KeyOf(id)
	if !ours || id >= trips.FirstGrouped {
		return
	}
	var v trips.Version
	certain := true
	if int(k) < len(a.found) {
		a.found[k] = true
		v, certain = a.c.Newest(k)
	}
	if certain && (!v.Present() || rev != v.Rev || status != v.Rev.Status() || bodyBytes != len(a.c.Content.Body(id, v.Body))) {
		a.c.Report(TierWrite, fmt.Sprintf("the store holds %s at rev %d, which is not what the last write (rev %d) left", id.CacheKey(), rev, v.Rev))
	}
}

// StoredStops checks all the stops that the store has for a trip. Calls may be concurrent.
func (a *Audit) StoredStops(id trips.ID, stored []stops.Stop) {
	k, ours := a.c.Share.KeyOf(id)
	if !ours || id >= trips.FirstGrouped {
		return
	}
	v, certain := trips.Version{}, true
	if int(k) < len(a.found) {
		v, certain = a.c.Newest(k)
	}
	if certain && !slices.Equal(stored, a.c.Stops.All(id, v)) {
		a.c.Report(TierWrite, fmt.Sprintf("the store's stops of %s are not what the last write (rev %d) left", id.CacheKey(), v.Rev))
	}
}

// Finish reports the rows that are missing, once every shard has been read.
func (a *Audit) Finish() {
	for i, found := range a.found {
		k := trips.Key(i)
		if v, certain := a.c.Newest(k); !found && certain && v.Present() {
			a.c.Report(TierWrite, fmt.Sprintf("the store lacks %s, written at rev %d", a.c.Share.ID(k).CacheKey(), v.Rev))
		}
	}
}
