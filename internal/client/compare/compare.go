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
	d.Add(queried, cached)
	return d
}

// Add takes a later pair, and drops the fields whose difference timing can explain.
func (d Dispute) Add(queried, cached Fields) {
	for path, e := range d.fields {
		e.add(queried[path], cached[path])
		if slices.ContainsFunc(e.queried, e.inRange) {
			delete(d.fields, path)
		}
	}
}

// Open lists the fields that are still apart, each before those within it.
func (d Dispute) Open() []Path { return slices.Sorted(maps.Keys(d.fields)) }

func (e *evidence) add(queried, cached Value) {
	if !slices.Contains(e.queried, queried) {
		e.queried = append(e.queried, queried)
	}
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
