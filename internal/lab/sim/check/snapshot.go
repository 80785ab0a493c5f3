package check

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// Snapshots and causal reads are judged by the store's own records, and never by a span or a token.
// To show a version is to show its commit, and so to owe what that commit and its shard's earlier ones wrote, wherever those rows have moved since.

// missedCause returns a version that a causal read's session had, and one that came with or before it and that v is a step back from.
// What a failover has undone, if only for a while, is owed to nobody.
// A primary shows concurrent commits in any order, so an earlier one in its log is owed only once a query could see it.
func (c *Checker) missedCause(read Read, v *pgmodel.Version) (seen, owed *pgmodel.Version) {
	if !read.Causal || !read.bindsSession() {
		return nil, nil
	}
	for _, k := range slices.Backward(read.Session.knows) {
		r := k.version.Record
		if k.since > read.Began || r.Lost || r.Regained != 0 {
			continue
		}
		owed := r.Implies(v.Key)
		if owed == nil || v.Follows(owed) {
			continue
		}
		for owed != nil && owed.Record != r && !c.shownBefore(owed, read.Began) {
			owed = owed.Previous
		}
		if owed != nil && !owed.Record.Lost && !v.Follows(owed) {
			return k.version, owed
		}
	}
	return nil, nil
}

func (c *Checker) shownBefore(v *pgmodel.Version, at virtual.Time) bool {
	if shown := v.Record.Shown; shown != 0 && shown < at {
		return true
	}
	return slices.ContainsFunc(c.acknowledged[v.Key], func(m moment) bool { return m.version == v && m.at < at })
}

// Value is one key's part of a snapshot. Row is empty for an absence.
type Value struct {
	Key *pgmodel.Key
	Row []byte
}

// meaning is one thing that a value may stand for: a version of its row, or for a look-up one of each row that its query could find.
type meaning struct {
	query    *pgmodel.Query
	versions []*pgmodel.Version
}

func meanings(value Value) (all []meaning) {
	if q := value.Key.Query; q != nil {
		for _, result := range q.Results {
			if !result.TooLong && bytes.Equal(result.Value, value.Row) {
				all = append(all, meaning{q, result.Basis})
			}
		}
	}
	for _, v := range value.Key.Versions {
		if bytes.Equal(v.Row(), value.Row) {
			all = append(all, meaning{nil, []*pgmodel.Version{v}})
		}
	}
	slices.Reverse(all)
	return all
}

// reflects reports whether a meaning has all that another's commits imply, and lies on one log with them.
func (m meaning) reflects(other meaning) bool {
	for _, shown := range other.versions {
		for _, v := range m.versions {
			a, b := shown.Record, v.Record
			if a.Shard == b.Shard && !a.Includes(b) && !b.Includes(a) {
				return false
			}
			owed := a.Implies(v.Key)
			if owed != nil && m.query != nil {
				owed = m.query.LastConcern(owed)
			}
			if owed != nil && !v.Follows(owed) {
				return false
			}
		}
	}
	return true
}

// agree reports whether each of the rest has a meaning that fits those chosen so far, and each other.
func agree(chosen []meaning, rest [][]meaning) bool {
	if len(rest) == 0 {
		return true
	}
	return slices.ContainsFunc(rest[0], func(m meaning) bool {
		clashes := func(other meaning) bool { return !m.reflects(other) || !other.reflects(m) }
		return !slices.ContainsFunc(chosen, clashes) && agree(append(slices.Clip(chosen), m), rest[1:])
	})
}

// Snapshot judges whether some values fit together. Each is also judged as the read that it is.
func (c *Checker) Snapshot(values []Value) {
	all := make([][]meaning, len(values))
	for i, value := range values {
		all[i] = meanings(value)
	}
	slices.SortFunc(all, func(a, b []meaning) int { return len(a) - len(b) })
	if agree(nil, all) {
		return
	}
	var shown []string
	for _, value := range values {
		text := fmt.Sprintf("%s %q", value.Key.Name, bytes.ReplaceAll(value.Row, []byte(" "), nil))
		if m := meanings(value); len(m) == 1 && m[0].query == nil {
			text = value.Key.Name + " " + describe(m[0].versions[0])
		}
		shown = append(shown, text)
	}
	c.Failf(Snapshots, "no positions of the shards show %s", strings.Join(shown, " beside "))
}
