package fill_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/list"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/fill"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

var byRider = []string{"rider"}

// answer is what a reader would get.
func (f *fixture) answer(fill origin.Fill) string {
	switch {
	case fill.Outcome == origin.Found && f.table.IsEdited():
		return string(list.JSON(fill.Row))
	case fill.Outcome == origin.Found || fill.Outcome == origin.Absent:
		return string(fill.Row)
	case fill.Outcome == origin.TooLarge && fill.Upper != 0 && fill.Row == nil:
		return "too large"
	}
	return fmt.Sprintf("outcome %d: %s", fill.Outcome, fill.Error)
}

// expectAnswers fills the keys together, so that they share batches.
func (f *fixture) expectAnswers(member string, wants map[string]string) {
	f.t.Helper()
	results := map[string]<-chan origin.Fill{}
	for key := range wants {
		lease := f.lease(f.Primary(), key)
		lease.Member = member
		results[key] = f.begin(lease)
	}
	for key, want := range wants {
		if got := f.answer(<-results[key]); got != want {
			f.t.Errorf("%s of %+v: got\n%.500s, want\n%.500s", key, f.spec.Tables[0], got, want)
		}
	}
}

func TestALookUpGivesWhatItsQueryDoes(t *testing.T) {
	const odd = `it's \'); DROP TABLE t; -- $1 %s`
	live := config.Where{"status": {Values: []string{odd, "riding"}, Null: true}}
	isLive := "(status IS NULL OR status IN ('riding', " + sqltext.Literal(odd) + "))"
	lookups := []struct {
		config.Table
		key, query string
	}{
		{config.Table{By: byRider, MaxRows: 20}, "t:%d", "SELECT * FROM t WHERE rider = $1 ORDER BY id"},
		{config.Table{By: byRider, Where: live, MaxRows: 20, Order: []config.SortKey{"started"}, Columns: []string{"id"}}, "t:%d",
			"SELECT id FROM t WHERE rider = $1 AND " + isLive + " ORDER BY started, id"},
		{config.Table{By: byRider, Order: []config.SortKey{"started desc"}, Limit: 3, Columns: []string{"note"}}, "t:%d",
			"SELECT note FROM t WHERE rider = $1 ORDER BY started DESC, id DESC LIMIT 3"},
		{config.Table{Key: []string{"rider", "seat"}, Where: live}, "t:%d:2", "SELECT * FROM t WHERE rider = $1 AND seat = 2 AND " + isLive},
	}
	eachRoute(t, func(t *testing.T, route func(*pgshard.Member) string) {
		f := start(t, 0, plainSQL)
		member, conn := route(f.Primary()), pgtest.Connect(t, f.Primary().DSN)
		for _, partitions := range []int{0, 3, 20} {
			create := "CREATE TABLE t (id bigint, rider int, seat int, status text, started int NOT NULL, note text, PRIMARY KEY (id, seat), UNIQUE (rider, seat))"
			if partitions > 0 {
				create += " PARTITION BY HASH (seat)"
			}
			for i := range partitions {
				create += fmt.Sprintf("; CREATE TABLE t%d PARTITION OF t FOR VALUES WITH (MODULUS %d, REMAINDER %[1]d); ALTER TABLE t%[1]d REPLICA IDENTITY FULL", i, partitions)
			}
			// Rider n has n rows.
			f.exec("DROP TABLE t; " + create + `; ALTER TABLE t REPLICA IDENTITY FULL; CREATE INDEX ON t (rider, started); CREATE INDEX ON t (rider) WHERE ` + isLive + `;
				INSERT INTO t SELECT 50 - r * 9 - s, r, s, (ARRAY['riding', 'done', NULL, ` + sqltext.Literal(odd) + `])[1 + (r + s) % 4], s / 2, r || '.' || s
				FROM generate_series(1, 8) r, generate_series(1, r) s`)
			for _, l := range lookups {
				f.declare(l.Table)
				wants := map[string]string{}
				for rider := range 9 {
					var want string
					sql := "SELECT coalesce(string_agg(row_to_json(t)::text, ','), '') FROM (" + l.query + ") t"
					if err := conn.QueryRow(t.Context(), sql, rider).Scan(&want); err != nil {
						t.Fatal(err)
					}
					if f.table.IsList() {
						want = "[" + want + "]"
					}
					wants[fmt.Sprintf(l.key, rider)] = want
				}
				f.expectAnswers(member, wants)
			}
		}
	})
}

func TestAListThatIsTooLargeSparesItsBatch(t *testing.T) {
	t.Parallel()
	// The member can tell the size of a text from its header, but not that of a character(n).
	f := startWith(t, 0, `CREATE TABLE t (rider int, id int, known text, unknown bpchar, PRIMARY KEY (rider, id));
		INSERT INTO t SELECT r, generate_series(1, r) FROM generate_series(2, 3) r;
		INSERT INTO t SELECT 4, generate_series(1, 2), repeat('x', 3000000);
		INSERT INTO t SELECT 5, generate_series(1, 2), NULL, repeat('x', 3000000)`, config.Table{By: byRider, MaxRows: 2, Columns: []string{"known", "unknown"}})
	const row = `{"known":null,"unknown":null}`
	f.expectAnswers(f.Primary().TierURL, map[string]string{"t:1": "[]", "t:2": "[" + row + "," + row + "]", "t:3": "too large", "t:4": "too large", "t:5": "too large"})
}

// rowsRead ends the filler's sessions, which makes them report, and counts the rows of t that all sessions have visited.
func (f *fixture) rowsRead() int {
	f.filler.HangUp(f.Primary().TierURL)
	for pgtest.Value[bool](f.t, f.Primary(), "SELECT count(*) > 0 FROM pg_stat_activity WHERE application_name = 'filler'") {
		time.Sleep(time.Millisecond)
	}
	return pgtest.Value[int](f.t, f.Primary(), `SELECT (SELECT sum(seq_tup_read)::bigint FROM pg_stat_user_tables WHERE relname ~ '^t[0-9]*$')
		+ (SELECT sum(idx_tup_read)::bigint FROM pg_stat_user_indexes WHERE relname ~ '^t[0-9]*$')`)
}

func TestAListReadsNoMoreRowsThanItPaysFor(t *testing.T) {
	t.Parallel()
	const fills, bound = 10, 5 // the server makes a plan for any key at the sixth
	last := config.Table{By: byRider, Order: []config.SortKey{"id desc"}, Limit: bound}
	capped := config.Table{By: byRider, MaxRows: bound}
	lastLive, cappedLive := last, capped
	lastLive.Where, cappedLive.Where = config.Where{"s": {Values: []string{"1"}}}, config.Where{"s": {Values: []string{"1", "2"}}}
	f := start(t, 0, plainSQL)
	for name, c := range map[string]struct {
		table config.Table
		// before and after give row n its rider, on either side of the statistics.
		before, after string
	}{
		"one of a few riders, whose rows are the oldest": {last, "n / 5000", "1"},
		"a rider with far more rows than the others":     {last, "n", "0"},
		"a rider with none, where one has all":           {last, "1", "1"},
		"too many rows":                                  {capped, "1 + n % 4000", "0"},
		"many rows, of which none passes":                {cappedLive, "n", "0"},
		"the same, where the others have several":        {cappedLive, "1 + n % 400", "0"},
		"the same, in order":                             {lastLive, "n", "0"},
	} {
		f.exec(fmt.Sprintf(`DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, rider int, s int DEFAULT 0, pad char(200) DEFAULT '') WITH (autovacuum_enabled = off);
			ALTER TABLE t REPLICA IDENTITY FULL; CREATE INDEX ON t (rider, id) WHERE s = 1; CREATE INDEX ON t (rider) WHERE s IN (1, 2);
			CREATE INDEX ON t (rider, id); CREATE INDEX ON t (rider);
			INSERT INTO t SELECT n, %s FROM generate_series(1, 20000) n; ANALYZE t;
			INSERT INTO t SELECT n, %s FROM generate_series(20001, 22000) n`, c.before, c.after))
		f.declare(c.table)
		before := f.rowsRead()
		for range fills {
			if got := f.fill(f.lease(f.Primary(), "t:0")); got.Outcome == origin.Failed {
				t.Fatal(got.Error)
			}
		}
		read := f.rowsRead() - before
		t.Log(name, read)
		if read > fills*2*bound {
			t.Errorf("%s: %d fills read %d rows", name, fills, read)
		}
	}
}

func TestALookUpDoesNotKeepThePlanOfAnEmptyTable(t *testing.T) {
	t.Parallel()
	const fills, mostRows = 1000, 10
	f := start(t, 0, plainSQL)
	for key, table := range map[string]config.Table{
		"t:0":   {By: byRider, Order: []config.SortKey{"at"}, Limit: 5},
		"t:1:1": {Key: []string{"rider", "id"}},
	} {
		f.exec(`DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, rider int, at int NOT NULL) WITH (autovacuum_enabled = off);
			ALTER TABLE t REPLICA IDENTITY FULL; CREATE INDEX ON t (rider, at); CREATE INDEX ON t (at); ANALYZE t`)
		f.declare(table)
		fill := func(times int) {
			for range times {
				if got := f.fill(f.lease(f.Primary(), key)); got.Outcome == origin.Failed {
					t.Fatalf("%s: %+v", key, got)
				}
			}
		}
		fill(fills - 1)
		const rows = 20000
		f.exec(fmt.Sprintf("INSERT INTO t SELECT n, 1, n FROM generate_series(1, %d) n", rows))
		fill(21)
		if read := f.rowsRead(); read > rows+20*mostRows {
			t.Errorf("%s: the fills read %d rows", key, read)
		}
	}
}

func TestAListFailsOnAMemberThatDiffersFromItsLease(t *testing.T) {
	t.Parallel()
	const schema = `DROP TABLE t; DROP TYPE IF EXISTS state; CREATE TYPE state AS ENUM ('live', 'done');
		CREATE TABLE t (id int, rider int, s state, other state, PRIMARY KEY (id, rider)) PARTITION BY RANGE (id); CREATE INDEX by_rider ON t (rider, s);
		CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (100); INSERT INTO t VALUES (1, 7, 'live', 'done'), (2, 7, 'done', 'live')`
	const swapLabels = "ALTER TYPE state RENAME VALUE 'live' TO 'x'; ALTER TYPE state RENAME VALUE 'done' TO 'live'; ALTER TYPE state RENAME VALUE 'x' TO 'done'"
	f := start(t, 0, plainSQL)
	for change, want := range map[string]string{
		"DROP INDEX by_rider": "lacks the look-up's index",
		"CREATE TABLE high PARTITION OF t FOR VALUES FROM (100) TO (200)": "partitions or children have changed",
		"ALTER TABLE t RENAME s TO x; ALTER TABLE t RENAME other TO s":    "has changed",
		swapLabels: "has been renamed",
	} {
		f.exec(schema)
		f.declare(config.Table{By: byRider, MaxRows: 5, Where: config.Where{"s": {Values: []string{"live"}}}, Columns: []string{"id"}})
		f.expectAnswers(f.Primary().TierURL, map[string]string{"t:7": `[{"id":1}]`})
		f.exec(change)
		f.expectFailure(f.lease(f.Primary(), "t:7"), want)
		if change == swapLabels {
			f.expectAnswers(f.Primary().TierURL, map[string]string{"t:7": `[{"id":2}]`})
		}
	}
}

func TestAListsColumnsMayHaveTheNamesThatItsQueryUses(t *testing.T) {
	t.Parallel()
	f := start(t, 0, plainSQL)
	f.exec(`DROP TABLE t; CREATE TABLE t ("freshet place" int PRIMARY KEY, rider int, "freshet size" int NOT NULL, "freshet size 2" text);
		ALTER TABLE t REPLICA IDENTITY FULL; CREATE INDEX ON t (rider); INSERT INTO t VALUES (1, 7, 9, 'a'), (2, 7, 8, 'b')`)
	f.declare(config.Table{By: byRider, MaxRows: 5})
	f.expectAnswers(f.Primary().TierURL, map[string]string{"t:7": `[{"freshet place":1,"rider":7,"freshet size":9,"freshet size 2":"a"},` +
		`{"freshet place":2,"rider":7,"freshet size":8,"freshet size 2":"b"}]`})
	// Here they only sort the list, and are not cached.
	f.declare(config.Table{By: byRider, MaxRows: 5, Order: []config.SortKey{"freshet size"}, Columns: []string{"freshet size 2"}})
	f.expectAnswers(f.Primary().TierURL, map[string]string{"t:7": `[{"freshet size 2":"b"},{"freshet size 2":"a"}]`})
}

func TestAListNeverScansForWantOfItsIndex(t *testing.T) {
	t.Parallel()
	const table = "CREATE TABLE t (id int, rider int, PRIMARY KEY (id, rider))"
	partitioned := func(count int) string {
		sql := table + " PARTITION BY HASH (id)"
		for n := range count {
			sql += fmt.Sprintf("; CREATE TABLE t%d PARTITION OF t FOR VALUES WITH (MODULUS %d, REMAINDER %[1]d); CREATE INDEX i%[1]d ON t%[1]d (rider)", n, count)
		}
		return sql
	}
	f := start(t, 1, plainSQL)
	for _, c := range []struct{ schema, drop string }{
		{table + "; CREATE INDEX i ON t (rider)", "DROP INDEX i"},
		{table + "; CREATE INDEX i ON t (rider)", "DROP INDEX CONCURRENTLY i"},
		{partitioned(2) + "; CREATE INDEX i ON t (rider)", "DROP INDEX i"},
		{partitioned(2), "DROP INDEX i1"},
		{partitioned(20), "DROP INDEX CONCURRENTLY i7"},
	} {
		for _, earlier := range []int{1, 2 * fill.SettleAfter} {
			t.Log(c.drop, "after", earlier)
			f.exec("DROP TABLE t; " + c.schema + "; INSERT INTO t VALUES (1, 7)")
			f.declare(config.Table{By: byRider, MaxRows: 5})
			for _, member := range f.Members {
				for range earlier {
					if got := f.fill(f.lease(member, "t:7")); got.Outcome != origin.Found {
						t.Fatalf("got outcome %d %s", got.Outcome, got.Error)
					}
				}
			}
			f.exec(c.drop)
			for _, member := range f.Members {
				for range 2 * fill.SettleAfter {
					f.expectFailure(f.lease(member, "t:7"), "lacks the look-up's index")
				}
			}
		}
	}
}
