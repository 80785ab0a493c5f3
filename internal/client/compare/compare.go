// Package compare decides whether two sources show the same history of a key, though each is read at other moments and
// with a delay of its own. It does no I/O. journal/shadow-reads.md has the reasoning.
//
// Two readings of a busy row may never be equal. But a delayed reading of a field lies within the range of the values
// that the other source shows over the same stretch: always if the field rests or only grows, and nearly always if it jumps
// about. So a field is wrong only if no reading of it, out of many, falls in that range.
package compare

import (
	"maps"
	"slices"
)

// Dispute follows the fields in which a query's answer and the cache's have differed.
type Dispute struct {
	fields map[Path]*evidence
}

type evidence struct {
	queried []Value
	// cached has a range for each kind, so that a NULL does not stretch that of the numbers.
	cached [kinds]*span
}

type span struct{ least, most Value }

// Equal reports whether two answers are the same.
func Equal(a, b Fields) bool {
	return maps.EqualFunc(a, b, func(x, y Value) bool { return x.compare(y) == 0 })
}

// NewDispute starts from a pair of answers.
func NewDispute(queried, cached Fields) Dispute {
	d := Dispute{map[Path]*evidence{}}
	for _, side := range []Fields{queried, cached} {
		for path := range side {
			if queried[path].compare(cached[path]) != 0 {
				d.fields[path] = new(evidence)
			}
		}
	}
	d.AddQueried(queried)
	d.AddCached(cached)
	return d
}

// AddQueried takes a later answer of the query.
func (d Dispute) AddQueried(answer Fields) {
	for path, e := range d.fields {
		if !slices.Contains(e.queried, answer[path]) {
			e.queried = append(e.queried, answer[path])
		}
	}
}

// AddCached takes a later answer of the cache.
func (d Dispute) AddCached(answer Fields) {
	for path, e := range d.fields {
		e.widen(answer[path])
	}
}

// Open drops the fields whose difference timing can explain. It lists the rest, each before those within it.
func (d Dispute) Open() []Path {
	maps.DeleteFunc(d.fields, func(_ Path, e *evidence) bool { return slices.ContainsFunc(e.queried, e.inRange) })
	return slices.Sorted(maps.Keys(d.fields))
}

func (e *evidence) widen(cached Value) {
	switch s := e.cached[cached.kind]; {
	case s == nil:
		e.cached[cached.kind] = &span{cached, cached}
	case cached.compare(s.least) < 0:
		s.least = cached
	case cached.compare(s.most) > 0:
		s.most = cached
	}
}

func (e *evidence) inRange(v Value) bool {
	s := e.cached[v.kind]
	return s != nil && s.least.compare(v) <= 0 && v.compare(s.most) <= 0
}
