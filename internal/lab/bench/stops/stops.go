// Package stops defines the rows that the bench's look-ups read.
//
// Each write of a trip takes its stops one step on, in the same transaction. So all of them are a pure
// function of the seed, the trip's id and its Version, and so is each look-up's result. A checker can then
// tell at which versions, if any, an answer was true, with no copy of the table and no code of the cache.
package stops

import (
	"cmp"
	"slices"

	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/workload"
)

// Status is how far a stop has come.
type Status string

// A trip has at most one Next stop. That and the Planned ones are open.
const (
	Planned Status = "planned"
	Next    Status = "next"
	Done    Status = "done"
)

// Stop is a row. Its fields are the table's columns, in order.
type Stop struct {
	ID, Trip, Rider int64
	Status          Status
	Due             int64
	Place           string
	// Step is the last that changed the row.
	Step int64
}

// A stop is inserted at every fifth step. The rest are the ages, in steps, at which it may change.
const (
	stepsPerStop = 5

	passedOnAt  = 1 // Half go to the other rider, and so to another list.
	cancelledAt = 4 // A tenth are deleted, but never two in a row.
	nextAt      = 7
	touchedAt   = 8
	doneAt      = nextAt + stepsPerStop // One commit thus passes the key of NextStop from one row to another.
	ratedAt     = 14                    // Later on, a twentieth are deleted, and a twentieth put back in the order.

	placesPutBack = 6
	// stopBits is the part of an ID that numbers the stops of one trip.
	stopBits = 24
)

// Script makes the stops of one workload.
type Script struct {
	content *trips.Content
	limit   int64
	// loaded is the first trip that does not exist before the run.
	loaded trips.ID
}

// NewScript returns the script of a scaled workload, or nil if that has no look-ups.
func NewScript(w *workload.Workload, shards int) *Script {
	if w.Lookups == nil {
		return nil
	}
	return &Script{trips.NewContent(w), int64(w.Lookups.Limit), trips.ID((w.Data.Active + w.Data.Cold) * shards)}
}

// kept is how many of a trip's newest stops escape being purged.
func (s *Script) kept() int64 { return 2*s.limit + placesPutBack }

// start returns the step of a trip's first version. A loaded trip has a past, of up to one and a half full lists.
func (s *Script) start(id trips.ID) int64 {
	if id >= s.loaded {
		return 0
	}
	return int64(s.content.Draw(id, 0) % uint64(stepsPerStop*s.limit*3/2))
}

func (s *Script) step(id trips.ID, rev trips.Rev) int64 { return s.start(id) + int64(rev) - 1 }

// stop returns a trip's nth stop as of a step at which it has been inserted, unless it is gone by then.
func (s *Script) stop(id trips.ID, n, step int64) (_ Stop, exists bool) {
	born, fate := n*stepsPerStop, s.content.Draw(id, 1<<32+uint64(n))
	roll := func(sides int64) int64 {
		face := fate % uint64(sides)
		fate /= uint64(sides)
		return int64(face)
	}
	stop := Stop{ID: int64(id)<<stopBits + n, Trip: int64(id), Rider: 1 + roll(2), Status: Planned, Due: 2 * n, Step: born}
	changesAt := func(age int64) bool {
		if born+age > step {
			return false
		}
		stop.Step = born + age
		return true
	}
	stop.Place = s.content.Text(uint64(roll(1<<16)), workload.PlaceBytes/2+int(roll(workload.PlaceBytes)))
	passedOn, cancelled, ending, endsAt := roll(2) == 0, roll(5) == 0 && n%2 == 1, roll(20), ratedAt+stepsPerStop*roll(s.limit)
	if changesAt(passedOnAt) && passedOn {
		stop.Rider = 3 - stop.Rider
	}
	if cancelled && changesAt(cancelledAt) {
		return Stop{}, false
	}
	if changesAt(nextAt) {
		stop.Status = Next
	}
	changesAt(touchedAt)
	if changesAt(doneAt) {
		stop.Status = Done
	}
	changesAt(ratedAt)
	switch {
	case ending == 0 && changesAt(endsAt):
		return Stop{}, false
	case ending == 1 && changesAt(endsAt):
		stop.Due -= 2*placesPutBack + 1 // Odd, so that no two are equal.
	}
	return stop, true
}

// appendNewest appends those of a version's last few stops that exist, the oldest first.
func (s *Script) appendNewest(dst []Stop, id trips.ID, v trips.Version, few int64) []Stop {
	if !v.Present() {
		return dst
	}
	step := s.step(id, v.Rev)
	newest := step / stepsPerStop
	for n := max(0, newest-few+1); n <= newest; n++ {
		if stop, exists := s.stop(id, n, step); exists {
			dst = append(dst, stop)
		}
	}
	return dst
}

// All returns the stops of a version of a trip, by ID. A trip that is absent has none.
func (s *Script) All(id trips.ID, v trips.Version) []Stop {
	return s.appendNewest(nil, id, v, s.kept())
}

// Result works out a look-up, in scratch if that has room. Open stops come by ID.
func (s *Script) Result(scratch []Stop, view trips.View, id trips.ID, v trips.Version) []Stop {
	if view == trips.LastStops {
		all := s.appendNewest(scratch[:0], id, v, s.kept())
		slices.Reverse(all) // That leaves little to sort.
		slices.SortFunc(all, func(a, b Stop) int { return cmp.Compare(b.Due, a.Due) })
		return all[:min(len(all), int(s.limit))]
	}
	const mostOpen = doneAt/stepsPerStop + 1
	return slices.DeleteFunc(s.appendNewest(scratch[:0], id, v, mostOpen), func(stop Stop) bool {
		if view == trips.NextStop {
			return stop.Status != Next
		}
		return stop.Status == Done || stop.Rider != view.Rider()
	})
}

// Is reports whether an answer is exactly a look-up's result at a version of its trip.
func (s *Script) Is(a Answer, id trips.ID, v trips.Version) bool {
	var scratch [32]Stop
	return slices.Equal(a.Stops, s.Result(scratch[:], a.View, id, v))
}

// Revs returns, in order, every rev at which a trip that is present gives an answer. That must have a row.
func (s *Script) Revs(a Answer, id trips.ID) (revs []trips.Rev) {
	// An open stop is younger than doneAt, and so is the newest of the last stops.
	changed := slices.MaxFunc(a.Stops, func(a, b Stop) int { return cmp.Compare(a.Step, b.Step) }).Step
	first := changed - s.start(id) + 1
	for rev := max(1, first); rev < first+doneAt; rev++ {
		if s.Is(a, id, trips.Version{Rev: trips.Rev(rev), Body: 1}) {
			revs = append(revs, trips.Rev(rev))
		}
	}
	return revs
}

// Change is what some writes do to the table. Gone comes first, and the rows of Put in order, or a trip would have two Next stops.
type Change struct {
	Gone []int64
	Put  []Stop
}

// Add adds the write that takes a trip from one version to another.
func (c *Change) Add(s *Script, id trips.ID, from, to trips.Version) {
	before, after := s.All(id, from), s.All(id, to)
	for _, old := range before {
		if !slices.ContainsFunc(after, func(stop Stop) bool { return stop.ID == old.ID }) {
			c.Gone = append(c.Gone, old.ID)
		}
	}
	c.Put = append(c.Put, slices.DeleteFunc(after, func(stop Stop) bool { return slices.Contains(before, stop) })...)
}
