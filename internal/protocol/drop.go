package protocol

import "slices"

// Drop says how often a table's entries of a shard have been dropped because they may be wrong.
//
// Nodes repeat the latest in their polls, and keepers in their reports. So it reaches a node before any later
// horizon does. They also record it in etcd, for a node that is down and has saved rows from before it.
type Drop struct {
	Table string
	Count uint32
	// Cause is that of the last time.
	Cause Cause
}

// Cause is why a table's entries were dropped.
type Cause uint8

const (
	// Asked is an operator's word.
	Asked Cause = iota
	// Mismatch is an entry that differed from the store.
	Mismatch
	// Distrusted is a second one soon after. From then on the table's streamed rows only invalidate.
	Distrusted
)

func (c Cause) String() string {
	switch c {
	case Asked:
		return "an operator asked for it"
	case Mismatch:
		return "an entry differed from the store"
	}
	return "entries differed from the store twice within an hour, so streamed rows are no longer stored"
}

// After reports whether a drop is news to someone who knows of another of the same table.
func (d Drop) After(known Drop) bool {
	return d.Count > known.Count || d.Count == known.Count && d.Cause > known.Cause
}

// askedStep leaves room between the counts of recorded drops for those that nodes only pass on, and may have forgotten.
const askedStep = 256

// NextAsked is the count for an operator's drop that is recorded after this one.
func (d Drop) NextAsked() uint32 { return (d.Count/askedStep + 1) * askedStep }

// Drops holds the latest Drop of each table that has had one. It is immutable.
type Drops []Drop

// Of returns a table's Drop, whose Count is zero if it has had none.
func (ds Drops) Of(table string) Drop {
	if i := slices.IndexFunc(ds, func(d Drop) bool { return d.Table == table }); i >= 0 {
		return ds[i]
	}
	return Drop{Table: table}
}

// Within returns the earlier of each table's drops.
func (ds Drops) Within(others Drops) (earlier Drops) {
	for _, d := range ds {
		if other := others.Of(d.Table); d.After(other) {
			d = other
		}
		earlier = append(earlier, d)
	}
	return earlier
}

// Merge returns the later of each table's drops, and those of others that were news.
func (ds Drops) Merge(others Drops) (merged, news Drops) {
	for _, other := range others {
		if other.After(ds.Of(other.Table)) {
			news = append(news, other)
			ds = append(slices.DeleteFunc(slices.Clone(ds), func(d Drop) bool { return d.Table == other.Table }), other)
		}
	}
	return ds, news
}
