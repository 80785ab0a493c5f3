package fill

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/model/list"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/room"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// A list's lookup returns a result row for each of its rows, or one for none. They come from one statement, and so from one snapshot.

// sortKey makes a list.Row's ID or Rank from a result row.
type sortKey struct {
	list.Order
	at []int
}

// addSortKeys finds the columns of both sort keys in the result. Those that are not cached follow those that are, and it returns them.
func (l *lookup) addSortKeys() (uncached []string) {
	add := func(key *sortKey, column KeyColumn) {
		at := slices.IndexFunc(l.plan.Columns, func(c Column) bool { return c.Number == column.Number })
		if at < 0 {
			name := "t." + sqltext.Identifier(column.Name)
			if !slices.Contains(uncached, name) {
				uncached = append(uncached, name)
			}
			at = len(l.plan.Columns) + slices.Index(uncached, name)
		}
		key.at = append(key.at, firstRowColumn+at)
	}
	l.id.Order, l.rank.Order = l.plan.Orders()
	for _, column := range l.plan.PrimaryKey {
		add(&l.id, column)
	}
	for _, column := range l.plan.Order {
		add(&l.rank, column.KeyColumn)
	}
	return uncached
}

// listed turns the search for one row into that for a list. It reads at most one row more than the list may have, and sends
// no value unless all may fit together. Only a limit needs the member to sort, since list.Build does that anyway.
func (l *lookup) listed(one search) search {
	bound := fmt.Sprint("LIMIT ", l.plan.MaxRows+1)
	if l.plan.Limit > 0 {
		bound = fmt.Sprint(orderSQL(l.plan.Order), "LIMIT ", l.plan.Limit)
	}
	uncached := l.addSortKeys()
	place, size := l.plan.unusedName("freshet place"), l.plan.unusedName("freshet size")
	l.width += len(uncached) + len([]string{place, size})
	rows := fmt.Sprintf("SELECT %s, %s AS %s FROM %s t WHERE %s %s",
		strings.Join(slices.Concat(one.columns, uncached), ", "), one.place, place, one.source, one.match, bound)
	return search{
		source: fmt.Sprintf("(SELECT t.*, sum(%s) OVER () AS %s FROM (%s) t)", one.size, size, rows),
		match:  "true", columns: []string{"t.*"}, size: "t." + size, place: "t." + place,
	}
}

// unusedName returns an identifier that none of the plan's columns has.
func (p Plan) unusedName(stem string) string {
	taken := slices.Collect(maps.Values(p.uncached()))
	for _, column := range p.Columns {
		taken = append(taken, column.Name)
	}
	name := stem
	for n := 2; slices.Contains(taken, name); n++ {
		name = fmt.Sprint(stem, " ", n)
	}
	return sqltext.Identifier(name)
}

func orderSQL(order []SortColumn) string {
	if len(order) == 0 {
		return ""
	}
	var steps []string
	for _, column := range order {
		steps = append(steps, column.SQL())
	}
	return "ORDER BY " + strings.Join(steps, ", ") + " "
}

// gathering is a list whose rows are still coming.
type gathering struct {
	rows       []list.Row
	bytes      int
	sole, bare bool
	// keys is the memory of their IDs and Ranks.
	keys []byte
	room room.Room
}

// add takes the next result row, and returns the fill so far. That has no Row, and is Found for as long as more may be added.
func (g *gathering) add(l *lookup, values [][]byte) origin.Fill {
	fill := l.read(values, &g.room)
	g.sole, g.bare = l.plan.Sole, l.plan.Bare
	if g.sole && len(g.rows) > 0 {
		return failed(errNotUnique)
	}
	if fill.Outcome == origin.Absent && !g.sole {
		fill.Outcome = origin.Found // the list is empty
	}
	if fill.Row == nil {
		return fill
	}
	row := list.Row{JSON: fill.Row}
	var err error
	if row.ID, err = g.sortKey(l.id, values); err == nil {
		row.Rank, err = g.sortKey(l.rank, values)
	}
	if err != nil {
		return failed(fmt.Errorf("sort a row of %s: %w", l.plan.Relation, err))
	}
	g.rows, g.bytes, fill.Row = append(g.rows, row), g.bytes+len(row.JSON), nil
	if len(g.rows) > max(l.plan.Limit, l.plan.MaxRows) || g.bytes > origin.MaxRowBytes {
		fill.Outcome = origin.TooLarge
	} else if !room.MayFill(g.bytes) {
		return failed(room.ErrFull)
	}
	return fill
}

func (g *gathering) sortKey(key sortKey, values [][]byte) ([]byte, error) {
	grown, err := key.Append(g.keys, values, key.at)
	if err != nil {
		return nil, err
	}
	start := len(g.keys)
	g.keys = grown
	return grown[start:], nil
}

// end gives the last fill from add its list, whose memory is added to kept, and makes ready for the next.
func (g *gathering) end(fill origin.Fill, kept *room.Room) origin.Fill {
	defer g.reset()
	if fill.Outcome != origin.Found {
		return fill
	}
	if !kept.Take(g.bytes + len(g.keys)) {
		return failed(room.ErrFull)
	}
	var fits bool
	if g.sole {
		fill.Row, fits = list.BuildSole(g.rows[0])
	} else {
		fill.Row, fits = list.Build(g.rows)
	}
	if !fits {
		fill.Outcome = origin.TooLarge
	} else if g.bare {
		fill.Row = list.Bare(fill.Row)
	}
	return fill
}

func (g *gathering) reset() {
	g.room.Release()
	clear(g.rows)
	g.rows, g.keys, g.bytes = g.rows[:0], g.keys[:0], 0
}
