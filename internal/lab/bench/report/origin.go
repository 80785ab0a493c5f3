package report

import (
	"math"
	"slices"
	"time"
)

// OriginReads counts the keys that a shard, or some of its members, were asked for.
type OriginReads struct {
	Shard int `json:"shard"`
	// Keys[i] covers one Step from From + i*Step, by the counting machine's clock. Steps line up
	// with whole seconds.
	From time.Duration `json:"from_ns"`
	Step time.Duration `json:"step_ns"`
	Keys []int64       `json:"keys"`
	// Surcharge[i] is what the lists among Keys[i] count towards the origin limit, beyond one each.
	Surcharge []int64 `json:"surcharge,omitempty"`
}

// weighted returns the reads as the origin limit counts them.
func (o OriginReads) weighted() OriginReads {
	o.Keys = slices.Clone(o.Keys)
	for i := range min(len(o.Keys), len(o.Surcharge)) {
		o.Keys[i] += o.Surcharge[i]
	}
	o.Surcharge = nil
	return o
}

// weightedReads returns those of a shard's members.
func (r *Record) weightedReads(shard int) (members []OriginReads) {
	for _, o := range r.Origin {
		if o.Shard == shard {
			members = append(members, o.weighted())
		}
	}
	return members
}

// between returns the keys counted from one time to another. A step that is only partly inside
// counts in proportion.
func (o OriginReads) between(from, to time.Duration) float64 {
	first, last := float64(from-o.From)/float64(o.Step), float64(to-o.From)/float64(o.Step)
	var keys float64
	for i := max(0, int(first)); i < len(o.Keys) && float64(i) < last; i++ {
		keys += float64(o.Keys[i]) * (math.Min(float64(i+1), last) - math.Max(float64(i), first))
	}
	return keys
}

// originReads returns the keys that some shards were asked for in a window.
func (r *Record) originReads(covers func(shard int) bool, from, to time.Duration) float64 {
	var keys float64
	for _, o := range r.Origin {
		if covers(o.Shard) {
			keys += o.between(from, to)
		}
	}
	return keys
}

// originSecond is the keys that a shard received in a second.
type originSecond struct {
	start time.Duration
	// least and most are what keys can be, given that the members' clocks may disagree.
	keys, least, most int64
}

// busiestSecond looks at every second that starts within a whole one. It returns the one with
// the highest least, but with the highest keys and most of any.
func (r *Record) busiestSecond(members []OriginReads, whole time.Duration) (busiest originSecond) {
	step := time.Second
	for _, o := range members {
		step = min(step, o.Step)
	}
	for start := whole; start < whole+time.Second; start += step {
		var keys, least, most int64
		for _, o := range members {
			margin := (r.Run.ClockError + o.Step - 1).Truncate(o.Step)
			keys += int64(o.between(start, start+time.Second))
			least += int64(o.between(start+margin, start+time.Second-margin))
			most += int64(o.between(start-margin, start+time.Second+margin))
		}
		if least > busiest.least {
			busiest.start, busiest.least = start, least
		}
		busiest.keys, busiest.most = max(busiest.keys, keys), max(busiest.most, most)
	}
	return busiest
}
