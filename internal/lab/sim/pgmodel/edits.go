package pgmodel

import (
	"slices"
	"strconv"

	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/list"
	"github.com/freshet/freshet/internal/model/origin"
)

// This file stands in for what packages stream and fill make of a look-up. The checker uses none of it.

var (
	idOrder      = list.Order{{Type: keyspace.Int64}}
	startedOrder = list.Order{{Type: keyspace.Int64, Descending: true}, {Type: keyspace.Int64, Descending: true}}
)

// tuple is a row as one statement wrote it, which may never have been visible. It has no json if there is no row.
type tuple struct {
	trip
	key  *Key
	json []byte
}

func (v *Version) tuple() tuple { return tuple{v.trip, v.Key, v.Row()} }

func (l *lookup) listRow(t tuple) list.Row {
	values := [][]byte{[]byte(strconv.Itoa(t.started)), []byte(strconv.Itoa(t.key.id))}
	row := list.Row{JSON: t.json}
	row.ID, _ = idOrder.Append(nil, values, []int{1})
	if l.Limited {
		row.Rank, _ = startedOrder.Append(nil, values, []int{0, 1})
	}
	return row
}

// lookupChanges returns what one statement's write of a row does to the look-ups. A partial row lacks an out-of-line value.
func (s *Store) lookupChanges(old, written tuple, partial bool) (changes []origin.Change) {
	for _, key := range s.queries[written.key.Bucket] {
		q := key.Query
		namesOld := old.rider == q.rider && (written.json == nil || !flaw.On(flaw.OldValue))
		named := namesOld || written.rider == q.rider
		if !named || !slices.Contains(q.Rows, written.key) {
			continue
		}
		c := origin.Change{Key: key.Name, Slot: keyspace.SlotOf([]byte(key.Name)), Bucket: key.Bucket, Op: origin.Invalidate}
		switch arrives := q.selects(written.trip); {
		case arrives && partial:
		case arrives && q.table.IsEdited():
			c.Op, c.Row = origin.Edit, list.Edit(q.table.listRow(written))
		case arrives:
			c.Op, c.Row = origin.Put, written.json
		case q.table.IsEdited():
			c.Op, c.Row = origin.Edit, list.Edit(list.Row{ID: q.table.listRow(written).ID})
		default:
			c.Op = origin.Delete
		}
		changes = append(changes, c)
	}
	return changes
}

// copying returns the changes by which a move puts a version on a shard, or deletes it there.
func (s *Store) copying(v *Version, op origin.Op) []origin.Change {
	c, old, written := change(v), tuple{key: v.Key}, v.tuple()
	if op == origin.Delete {
		c.Op, c.Row, old, written = op, nil, written, old
	}
	return append(s.lookupChanges(old, written, false), c)
}

// loseOldRiders is for a commit that was logged without them. The stream can then name only whole look-ups.
func (s *Store) loseOldRiders(r *Record) {
	r.Tables = s.everyTable("the stream did not carry a row's key")[1:]
	r.Changes = slices.DeleteFunc(r.Changes, func(c origin.Change) bool {
		table, _ := keyspace.TableName(c.Key)
		return table != TableName
	})
}

// mislabel returns a change as it is decoded under names that no longer hold.
func (s *Store) mislabel(c origin.Change) origin.Change {
	c.Op, c.Row = origin.Put, []byte("mislabelled")
	if key := s.byName[c.Key]; key != nil && key.Query != nil && key.Query.table.IsEdited() {
		c.Op, c.Row = origin.Edit, list.Edit(list.Row{ID: c.Row, JSON: c.Row})
	}
	return c
}

// weight is how many reads a fill of the key counts as: one for every four rows that it may return.
func (k *Key) weight() int {
	if k.Query == nil || !k.Query.table.IsList() {
		return 1
	}
	return (k.Query.table.MostRows + 3) / 4
}

// search runs a query in one snapshot. A primary may show a commit before an earlier one, so that need not be of any position.
func (m *Member) search(q *Query) (origin.Outcome, []byte) {
	result := q.run(func(key *Key) *Version { return m.visible(key).row(key) })
	switch {
	case result.TooLong:
		return origin.TooLarge, nil
	case len(result.Value) == 0:
		return origin.Absent, nil
	case q.table.Entry == keyspace.SoleRow:
		stored, _ := list.BuildSole(q.table.listRow(result.found[0].tuple()))
		return origin.Found, stored
	case q.table.Entry == keyspace.UniqueRow:
		return origin.Found, slices.Clone(result.Value)
	}
	var rows []list.Row
	for _, v := range result.found {
		rows = append(rows, q.table.listRow(v.tuple()))
	}
	stored, _ := list.Build(rows)
	return origin.Found, stored
}
