package fill

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/settings"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

var (
	errVoidOrNoIndex = fmt.Errorf("%w, or the member lacks the look-up's index", errVoid)
	errLabels        = errors.New("an enum label of the look-up's where has been renamed")
	errNotUnique     = errors.New("two rows have one key; the primary key or unique index has changed, or needs a REINDEX")
)

// search is the pieces of SQL that find a key's rows. They call a row t.
type search struct {
	source, match string
	columns       []string
	// size is a number of bytes that the entry has at least, and place names the row's partition, if any.
	size, place string
}

// writeSQL works out the statement that is run for each lease, its parameters and the shape of its result.
func (l *lookup) writeSQL() {
	p := l.plan
	s := search{source: p.Source(), size: "0::bigint", place: "0"}
	if p.Partitioned {
		s.place = "t.tableoid::bigint"
	}
	for i, column := range p.Columns {
		s.columns = append(s.columns, "t."+sqltext.Identifier(column.Name))
		if size := column.leastBytes(); size != "" {
			s.size += " + coalesce(" + size + ", 0)"
		}
		l.at = append(l.at, firstRowColumn+i)
	}
	if p.Whole {
		s.columns = []string{"t.*"}
	}
	l.width = firstRowColumn + len(p.Columns)
	var permitted string
	s.match, permitted = l.conditions()

	var found string
	if p.ReadsAsList() {
		s = l.listed(s)
		found = s.place
	} else {
		// A lookup in a partitioned table is planned anew each time, and an absence's checks grow with the partitions. So a lookup
		// that finds no row only leaves a note for the rest of its transaction, and the last statement then makes them.
		found = fmt.Sprintf("CASE WHEN t.%s IS NOT NULL THEN %s WHEN set_config('freshet.absent', 'on', true) = '' THEN NULL END",
			sqltext.Identifier(p.Key[0].Name), s.place)
	}
	result := "fitting.*"
	if sameLabels := p.sameLabelsSQL(); sameLabels != "" {
		result, l.width, l.checksLabels = result+", (SELECT "+sameLabels+")", l.width+1, true
	}
	// The permit is the outer side of both joins, and OFFSET keeps the planner from moving its
	// test above them. So a void permit reads nothing and returns no row, and any other returns
	// one or more, with the claim and the rows from one snapshot.
	l.head = fmt.Sprintf("SELECT o.epoch, o.owned, %s, %s, %s\nFROM (SELECT WHERE %s", found, p.writerSQL(), result, permitted)
	l.tail = fmt.Sprintf(` OFFSET 0) permit
LEFT JOIN freshet.ownership o ON o.bucket = $2::integer
LEFT JOIN %s t ON %s
LEFT JOIN LATERAL (SELECT true, %s WHERE %s <= %d) fitting ON true`,
		s.source, s.match, strings.Join(s.columns, ", "), s.size, origin.MaxRowBytes)
	l.sql, l.errNoResult = l.head+l.tail, errVoid
	if len(p.indexes()) > 0 {
		l.sql, l.errNoResult = l.onlyIf(p.hasIndexesSQL()), errVoidOrNoIndex
	}
}

// onlyIf is the lookup's statement with one more condition for its permit.
func (l *lookup) onlyIf(condition string) string { return l.head + " AND (" + condition + ")" + l.tail }

// hasIndexesSQL says whether the member has a look-up's indexes. One may have been dropped since the
// last probe, or the member be yet to replay it. Each fill would then read a whole table.
func (p Plan) hasIndexesSQL() string {
	indexes := p.indexes()
	if len(indexes) == 0 {
		return "true"
	}
	return fmt.Sprintf("EXISTS (SELECT FROM pg_index WHERE %s AND indisvalid OFFSET %d)", among("indexrelid", indexes), len(indexes)-1)
}

// writerSQL is NULL for a look-up, and if a column has a type of the user's, such as an enum, whose labels can be renamed.
func (p Plan) writerSQL() string {
	const firstUserOID = 16384
	userType := slices.ContainsFunc(p.Columns, func(c Column) bool { return c.OID >= firstUserOID }) ||
		slices.ContainsFunc(p.Key, func(c KeyColumn) bool { return c.Type == keyspace.Enum })
	if userType || p.ReadsAsList() || p.Index != 0 {
		return "NULL"
	}
	return "t.xmin"
}

// conditions numbers the key's parameters. It returns what a row must meet, and what must hold for any to be read.
func (l *lookup) conditions() (match, permitted string) {
	p := l.plan
	permitted = "clock_timestamp() < $1::timestamptz"
	if l.plansSlowly() {
		permitted = "transaction_timestamp() < $1::timestamptz"
	}
	var matches []string
	for i, column := range p.Key {
		value := p.keyValue(column, i+3)
		if labels := p.labels(column); l.wide() && labels != nil {
			l.labelled = append(l.labelled, labelledKey{at: i, labels: labels})
			unknown := 2 + len(p.Key) + len(l.labelled)
			value = fmt.Sprint("$", i+3)
			permitted += fmt.Sprintf(" AND ($%d::text IS NULL OR %s IS NULL)", unknown, p.keyValue(column, unknown))
		}
		matches = append(matches, "t."+sqltext.Identifier(column.Name)+" = "+value)
		l.key = append(l.key, column.Type)
	}
	l.formats = append([]int16{pgproto3.BinaryFormat}, make([]int16, 1+len(p.Key)+len(l.labelled))...)
	for _, condition := range p.Where {
		matches = append(matches, condition.SQL())
	}
	return strings.Join(matches, " AND "), permitted
}

// These are the settings under which a list's lookups take the index that reads the fewest rows. Otherwise the planner,
// which expects a key to have an average number of rows, evenly spread, has two ways to read far more than were paid for:
//
//   - It fetches all of a key's rows, to sort them or to visit their pages in order.
//   - It walks an index of the order alone, whose pages lie closer together, until it has met enough rows with the key.
//
// Those of plainScans suit a row's lookup too, so a session that is the connection's own gets them once.
var (
	plainScans = settings.Set{"enable_sort": "off", "enable_incremental_sort": "on", "enable_bitmapscan": "off", "max_parallel_workers_per_gather": "0"}
	freePages  = settings.Set{"random_page_cost": "0", "seq_page_cost": "0"}
)

// sameLabelsSQL says whether the statement's enum constants still have their labels. It is empty if there are none.
// A prepared statement keeps the value that a label stood for when it was parsed, and no rename has it parsed again.
func (p Plan) sameLabelsSQL() string {
	var tests []string
	for _, condition := range p.Where {
		for i := range condition.Labels {
			tests = append(tests, fmt.Sprintf("format('%%s', coalesce(%s, %s)) = %[2]s", p.nullOf(condition.Name), sqltext.Literal(condition.Values[i])))
		}
	}
	return strings.Join(tests, " AND ")
}

// uncached returns the names, by their numbers, of the columns that pick or sort rows and are not among the cached ones.
func (p Plan) uncached() map[uint16]string {
	names := map[uint16]string{}
	for _, column := range slices.Concat(p.Key, p.PrimaryKey) {
		names[column.Number] = column.Name
	}
	for _, column := range p.Order {
		names[column.Number] = column.Name
	}
	for _, condition := range p.Where {
		names[condition.Number] = condition.Name
	}
	for _, column := range p.Columns {
		delete(names, column.Number)
	}
	return names
}
