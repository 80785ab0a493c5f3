package e2e

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// Each table has room for rows 0 to 127. Row n lies in zone n % 32 / 8, which is its partition
// where there are any, and belongs to writer n % 4, so that writers do not wait for each other.
const (
	drillRows    = 128
	drillWriters = 4
)

// drillTable is one of the cached tables of testdata/drill-schema.sql.
type drillTable struct {
	name, relation string
	// columns is the table's `columns` setting.
	columns     []string
	partitioned bool
	// keyColumns, keyOfN and number are SQL: the key, its value for row n, and a row's n.
	keyColumns, keyOfN, number string
	// key spells the key of a row, after the table's name.
	key func(n int) string
}

func pairKey(n int) string { return fmt.Sprint(n/32, ":", n%32) }

var drillTables = []drillTable{
	{name: "trips", relation: "app.trips", keyColumns: "id", keyOfN: "n", number: "id",
		key: func(n int) string { return fmt.Sprint(n) }},
	// The same table again, under another name.
	{name: "brief", relation: "app.trips", keyColumns: "id", keyOfN: "n", number: "id",
		key: func(n int) string { return fmt.Sprint(n) }, columns: []string{"id", "private", "states"}},
	{name: "stops", relation: "app.stops", keyColumns: "id", keyOfN: "lpad(n::text, 36, '_')", number: "ltrim(id, '_')::int",
		key: func(n int) string { return strings.ReplaceAll(fmt.Sprintf("%36d", n), " ", "_") }},
	{name: "fares", relation: "billing.fares", keyColumns: "a, b", keyOfN: "n / 32, n % 32", number: "(a * 32 + b)",
		key: pairKey, columns: []string{"a", "b", "rev", "state", "at", "note"}},
	{name: "totals", relation: "app.totals", keyColumns: "kind, minute",
		keyOfN: "(enum_range(NULL::kind))[1 + n / 32], to_timestamp(n % 32 * 60)",
		number: "(array_position(enum_range(kind), kind) * 32 - 32 + date_part('minute', minute)::int)",
		key:    func(n int) string { return fmt.Sprintf("%c:1970-01-01T00%%3A%02d%%3A00Z", 'a'+n/32, n%32) }},
	{name: "legs", relation: "app.legs", keyColumns: "a, b", keyOfN: "n / 32, n % 32", number: "(a * 32 + b)",
		key: pairKey, partitioned: true},
	{name: "hops", relation: "app.hops", keyColumns: "a, b", keyOfN: "n / 32, n % 32", number: "(a * 32 + b)",
		key: pairKey, partitioned: true},
}

// partition names the table that holds a zone's rows.
func (t drillTable) partition(zone int) string {
	if t.partitioned {
		return fmt.Sprint(t.relation, "_", zone)
	}
	return t.relation
}

// drillWriter is one connection of the application.
type drillWriter struct {
	*pgx.Conn
	number int
	// savepoints is how many are set in the open transaction.
	savepoints int
	// prepared names its transaction, once that is prepared.
	prepared string
}

func (w *drillWriter) open() bool { return w.PgConn().TxStatus() != 'I' }

// rowWrite returns a statement that changes some of a writer's rows, mostly in the round's table.
func (d *drill) rowWrite(w *drillWriter) string {
	t := d.table
	if d.chance(10) {
		t = pickOne(d, drillTables)
	}
	zone := pickOne(d, []int{0, 1, 1, 1, 2})
	added := slices.ContainsFunc(d.inEffect, func(c drillChange) bool { return c.adds })
	detached := slices.ContainsFunc(d.inEffect, func(c drillChange) bool { return c.detaches })
	if added && d.chance(70) {
		zone = 3
	}
	target := t.relation
	if detached && zone == 1 || d.chance(20) {
		target = t.partition(zone)
	}
	mine := func(n string) string { return fmt.Sprintf("%s %% %d = %d", n, drillWriters, w.number) }
	zoned := func(n string) string { return fmt.Sprintf("%s AND %s %% 32 / 8 = %d", mine(n), n, zone) }
	rev := d.unique()
	update := func(set string) string {
		return fmt.Sprintf("UPDATE %s SET %s WHERE %s", target, set, pickOne(d, []string{mine(t.number), zoned(t.number)}))
	}
	// move gives each row a new number, unless another row has that.
	move := func(to string) string {
		to = "(" + strings.ReplaceAll(to, "n", t.number) + ")"
		return fmt.Sprintf("UPDATE %s SET (%s) = (SELECT %s FROM (SELECT %s) x(n)), rev = %d WHERE %s AND %s NOT IN (SELECT %s FROM %s)",
			target, t.keyColumns, t.keyOfN, to, rev, zoned(t.number), to, t.number, t.relation)
	}
	insert := fmt.Sprintf("INSERT INTO %s (%s, rev) SELECT %s, %d FROM generate_series(0, %d) n WHERE %s AND (n / 4 + %[4]d) %% 3 > 0",
		target, t.keyColumns, t.keyOfN, rev, drillRows-1, zoned("n"))
	if t.name == d.table.name && slices.ContainsFunc(d.inEffect, func(c drillChange) bool { return c.extra }) && d.chance(20) {
		return update("note = NULL, extra = " + pickOne(d, []string{"DEFAULT", "NULL"}))
	}
	if t.name == "stops" && d.chance(20) {
		return update(fmt.Sprintf(`note = NULL, spot = jsonb_populate_record(spot, '{"x": %d, "y": 0, "z": 1}')`, rev))
	}
	if zone == 3 && d.chance(60) {
		return insert + " ON CONFLICT DO NOTHING"
	}
	return pickOne(d, []string{
		update(fmt.Sprint("rev = ", rev)),
		update(fmt.Sprint("rev = ", rev, ", note = NULL")),
		update(fmt.Sprint("private = ", rev)),
		update(fmt.Sprintf("rev = %d, note = NULL, state = (enum_range(state))[1 + %s / 4 %% 3]", rev, t.number)),
		update(fmt.Sprintf("note = rpad('%d', 2500, '.')", rev)), // out of line
		fmt.Sprintf("DELETE FROM %s WHERE %s AND (%s / 4 + %d) %% 3 > 0", target, zoned(t.number), t.number, rev),
		insert + " ON CONFLICT DO NOTHING",
		insert + fmt.Sprintf(" ON CONFLICT (%s) DO UPDATE SET rev = excluded.rev", t.keyColumns),
		fmt.Sprintf("MERGE INTO %s USING generate_series(0, %d) n ON (%s) = (%s) WHEN MATCHED AND %s THEN DELETE WHEN NOT MATCHED AND %[5]s THEN INSERT (%[3]s, rev) VALUES (%[4]s, %[6]d)",
			target, drillRows-1, t.keyColumns, t.keyOfN, zoned("n"), rev),
		move("(n + 32) % 128"),
		move("(n + 96) % 128"),
		move("n / 32 * 32 + (n % 32 + 8) % 24"),
	})
}

// sweep returns a statement that changes all those rows of the round's table that meet a condition. Random writes
// alone seldom meet a cached row at the right moment.
func (d *drill) sweep(condition string) string {
	return fmt.Sprintf("UPDATE %s SET rev = %d, note = NULL WHERE %s", d.table.relation, d.unique(), condition)
}

// sweepAll commits a change of every row. No writer may have a transaction.
func (d *drill) sweepAll() { d.commit(func() { d.try(d.writers[0], d.sweep("true")) }) }

// sweepOpen has a writer change all its rows, and leaves the transaction open.
func (d *drill) sweepOpen(w *drillWriter) {
	if w.prepared != "" {
		return
	}
	if !w.open() {
		d.exec(w, "BEGIN")
	}
	d.try(w, d.sweep(d.rowsOf(w)))
}

// rowsOf is the condition for a writer's rows in the round's table.
func (d *drill) rowsOf(w *drillWriter) string {
	return fmt.Sprintf("%s %% %d = %d", d.table.number, drillWriters, w.number)
}

// upload returns a statement that passes the decoder's memory with values that are stored out of
// line, in a table that is not cached. The largest has more pieces than the decoder reads back from
// its disk at once.
func (d *drill) upload() string {
	size, count := pickOne(d, []int{3000, 40_000, 100_000}), 1+d.IntN(8)
	if d.chance(20) && !d.plan.scouts {
		size, count = 9_000_000, 1
	}
	return fmt.Sprintf("INSERT INTO uploads SELECT repeat('x', %d) FROM generate_series(1, %d)", size, count)
}

// write takes one more step in a writer's transaction, and begins that if need be.
func (d *drill) write(w *drillWriter) {
	if w.prepared != "" {
		return
	}
	if !w.open() {
		d.exec(w, "BEGIN")
	}
	switch roll := d.IntN(100); {
	case roll == 0:
		// This is more keys than a keeper lists, so the transaction's other keys go into a filter too.
		d.try(w, fmt.Sprintf("INSERT INTO ticks SELECT %[1]d + generate_series(1, 105000); DELETE FROM ticks WHERE id BETWEEN %[1]d + 1 AND %[1]d + 105000",
			w.number*1_000_000))
	case roll < 60:
		d.try(w, d.rowWrite(w))
	case roll < 65:
		d.try(w, d.upload())
	case roll < 70:
		d.try(w, fmt.Sprintf("SELECT FROM %s WHERE %s FOR UPDATE", d.table.relation, d.rowsOf(w)))
	case roll < 80:
		d.try(w, fmt.Sprintf("DO $$ BEGIN %s; %s; %s EXCEPTION WHEN raise_exception THEN %s; END $$", d.rowWrite(w), d.upload(),
			pickOne(d, []string{"", "RAISE 'undo';", "PERFORM pg_sleep(0.05); RAISE 'undo';"}), d.rowWrite(w)))
	default:
		d.nest(w, func() {
			d.write(w)
			if d.chance(70) && w.open() {
				d.try(w, d.upload())
			}
		})
	}
}

// nest runs steps under a savepoint, and then releases it, rolls back to it or leaves it set.
func (d *drill) nest(w *drillWriter, steps func()) {
	name := fmt.Sprint("s", d.unique())
	d.exec(w, "SAVEPOINT "+name)
	w.savepoints++
	steps()
	w.savepoints--
	d.look()
	if d.chance(60) || w.PgConn().TxStatus() == 'E' {
		d.exec(w, "ROLLBACK TO "+name)
	} else if d.chance(50) {
		d.exec(w, "RELEASE "+name)
	}
}

// beginLoad opens a transaction that holds no lock on a cached table, so that its savepoint spans the round's changes.
// Once the writers have finished, its load fails, and it writes in their place.
func (d *drill) beginLoad() (finish func()) {
	w := d.loader
	// With a new file, the decoder has to look the table up, which is when it notices a rollback.
	d.exec(w, "TRUNCATE staging")
	d.exec(w, "BEGIN; INSERT INTO uploads VALUES (''); SAVEPOINT load; INSERT INTO staging VALUES (0)")
	return func() {
		d.exec(w, "INSERT INTO staging SELECT generate_series(1, 1000); ROLLBACK TO load")
		d.try(w, d.sweep("true"))
		d.finish(w)
	}
}

// end takes a writer's transaction to its end, or only as far as PREPARE, and reports whether it
// has now committed.
func (d *drill) end(w *drillWriter) (committed bool) {
	outcome := "COMMIT"
	if d.chance(10) {
		outcome = "ROLLBACK"
	}
	switch {
	case w.prepared != "":
		outcome, w.prepared = outcome+" PREPARED "+w.prepared, ""
	case !w.open():
		return false
	case d.chance(25):
		w.prepared = fmt.Sprintf("'t%d'", d.unique())
		d.exec(w, "PREPARE TRANSACTION "+w.prepared)
		return false
	}
	d.commit(func() { d.exec(w, outcome) })
	return strings.HasPrefix(outcome, "COMMIT")
}

// finish leaves a writer with no transaction, and reports whether one committed.
func (d *drill) finish(w *drillWriter) (committed bool) {
	for w.open() || w.prepared != "" {
		if committed = d.end(w); w.prepared != "" {
			d.look()
		}
	}
	return committed
}
