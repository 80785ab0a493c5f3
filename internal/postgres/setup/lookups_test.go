package setup_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/lab/released"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/catalog"
	"github.com/freshet/freshet/internal/postgres/setup"
)

const (
	byRider     = "{name: trips, key: [rider, id], route_by: rider, columns: [id]}"
	riderList   = "{name: of_rider, relation: trips, by: [rider], order: [at], max_rows: 9, columns: [fare]}"
	ridersTrips = "CREATE TABLE trips (id bigint PRIMARY KEY, rider bigint NOT NULL, at int NOT NULL DEFAULT 0, fare int, note text)"
)

// said runs a script, and returns its warnings and its error as one text.
func said(t *testing.T, m *pgshard.Member, sql string) string {
	t.Helper()
	var text strings.Builder
	options, err := pgconn.ParseConfig(m.DSN)
	shardtest.Must(t, err)
	options.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) { text.WriteString(n.Message + "\n") }
	conn, err := pgconn.ConnectConfig(t.Context(), options)
	shardtest.Must(t, err)
	defer conn.Close(t.Context())
	if err := conn.Exec(t.Context(), sql).Close(); err != nil {
		text.WriteString(err.Error())
	}
	return text.String()
}

func TestAShardFollowsFromAColumnOutsideThePrimaryKey(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	script := func(tables ...string) string {
		return setup.SQL(shardtest.SpecOf(t, 2, tables...), 0, pgshard.TierRole)
	}
	pgtest.Exec(t, m, ridersTrips+"; INSERT INTO trips VALUES (1, 2), (2, 3)")
	expectError(t, m, script(byRider), "has a row with rider = 3")
	pgtest.Exec(t, m, "DELETE FROM trips WHERE id = 2")
	pgtest.Exec(t, m, script(byRider))
	seal := pgtest.Value[string](t, m, "SELECT freshet.seal()::text")
	// No step of adding a look-up, even a broken one, takes anything from the table that is being served.
	for step := range strings.SplitAfterSeq(script("{name: a_typo, relation: trips, key: [rider, nope], columns: [id]}", riderList, byRider), "\nCOMMIT;") {
		pgtest.Exec(t, m, step)
		expect(t, m, "freshet.seal()", seal)
		expect(t, m, isConfined, "true")
	}

	pgtest.Exec(t, m, "ALTER TABLE trips ALTER rider DROP NOT NULL; INSERT INTO trips VALUES (3, NULL); UPDATE trips SET rider = 4 WHERE id = 1")
	for _, sql := range []string{"INSERT INTO trips VALUES (2, 1)", "UPDATE trips SET rider = 1 WHERE id = 1", "UPDATE trips SET rider = 1 WHERE id = 3"} {
		expectError(t, m, sql, "FR003")
	}
	expect(t, m, "freshet.check_key('trips:4:1'), freshet.check_key('of_rider:4'), freshet.check_key('of_rider:04')", "(t,t,f)")
	expectError(t, m, "SELECT freshet.token('trips:1:4')", "FR002")
	expectError(t, m, "SELECT freshet.token('of_rider:1')", "FR002")

	// One scan covers the columns of both tables.
	const digest = "SELECT string_agg(digest::text, ' ') FROM freshet.contents('{0}')"
	for column, counts := range map[string]bool{"id": true, "at": true, "fare": true, "note": false} {
		before := pgtest.Value[string](t, m, digest)
		pgtest.Exec(t, m, "UPDATE trips SET "+column+" = 7 WHERE rider = 4")
		if after := pgtest.Value[string](t, m, digest); (after != before) != counts || strings.Contains(after, " ") {
			t.Errorf("a change of %s takes a move's digests from %s to %s", column, before, after)
		}
	}
	closeBuckets(t, m, "{0}")
	for _, sql := range []string{"UPDATE trips SET rider = 2 WHERE rider = 4", "UPDATE trips SET rider = NULL", "UPDATE trips SET rider = 4 WHERE id = 3"} {
		expectError(t, m, sql, "closed for a move")
	}

	// With no routing column, a move would compare no rows.
	pgtest.Exec(t, m, "ALTER TABLE trips RENAME rider TO owner")
	expectError(t, m, "INSERT INTO trips VALUES (2, 1)", "FR003")
	expectError(t, m, "SELECT freshet.release('{0}')", "lacks a column of its key")
}

func TestThePrintedIdentityServesAndReachesNewPartitions(t *testing.T) {
	t.Parallel()
	m, spec := pgtest.Start(t, pgtest.Options{}).Primary(), shardtest.SpecOf(t, 2, byRider, riderList)
	pgtest.Exec(t, m, ridersTrips+" PARTITION BY LIST (id); CREATE TABLE first PARTITION OF trips FOR VALUES IN (1); CREATE INDEX ON trips (rider)")
	warnings := said(t, m, setup.SQL(spec, 0, pgshard.TierRole))
	expect(t, m, "SELECT count(*) FROM pg_class WHERE relreplident IN ('f', 'i')", "0")
	ran := map[string]bool{}
	for line := range strings.Lines(warnings) {
		if strings.HasSuffix(line, ";\n") && !ran[line] {
			ran[line] = true
			pgtest.Exec(t, m, line)
		}
	}
	pgtest.Exec(t, m, `CREATE TABLE second PARTITION OF trips FOR VALUES IN (2);
CREATE TABLE branch (LIKE trips) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF branch DEFAULT`)
	pgtest.Exec(t, m, "ALTER TABLE trips ATTACH PARTITION branch DEFAULT")
	servedAfter := func(what string) {
		described, err := catalog.Load(t.Context(), pgtest.Connect(t, m.TierURL).PgConn(), spec)
		shardtest.Must(t, err)
		for _, table := range described.Tables {
			if table.Problem != "" || !table.Confined {
				t.Errorf("%s has problem %q, confined: %t, after:\n%s", table.Name, table.Problem, table.Confined, what)
			}
		}
	}
	servedAfter(warnings)

	const retype = "ALTER TABLE trips ALTER rider TYPE integer"
	pgtest.Exec(t, m, retype)
	servedAfter(retype)
}

func TestNoWiderIdentityBreaksUpdatesUnderAnotherPublication(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, m, ridersTrips+` PARTITION BY LIST (id); CREATE TABLE first PARTITION OF trips FOR VALUES IN (1);
ALTER TABLE trips ADD tax int GENERATED ALWAYS AS (fare / 5) STORED; ALTER TABLE trips REPLICA IDENTITY FULL;
CREATE UNIQUE INDEX by_rider ON first (id, rider); CREATE UNIQUE INDEX by_time ON first (id, at)`)
	pgtest.Exec(t, m, setup.SQL(shardtest.SpecOf(t, 1, byRider), 0, pgshard.TierRole))
	checksGenerated := pgtest.Value[bool](t, m, "SELECT current_setting('server_version_num')::integer >= 180000")
	for _, c := range []struct {
		publication, identity string
		refused               bool
	}{
		{"TABLE first (id, at)", "USING INDEX by_rider", true},
		{"TABLE trips (id, at) WITH (publish_via_partition_root)", "USING INDEX by_rider", true},
		{"TABLE first (id, at, rider)", "USING INDEX by_rider", false},
		{"TABLE first (id, at, rider)", "FULL", true},
		{"TABLE first (id) WITH (publish = 'insert')", "FULL", false},
		{"TABLE first WHERE (at > 0)", "USING INDEX by_rider", true},
		{"TABLE first WHERE (id > 0)", "USING INDEX by_rider", false},
		{"TABLES IN SCHEMA public", "FULL", checksGenerated},
	} {
		pgtest.Exec(t, m, "ALTER TABLE first REPLICA IDENTITY USING INDEX by_time; CREATE PUBLICATION audit FOR "+c.publication)
		got := said(t, m, "ALTER TABLE first REPLICA IDENTITY "+c.identity)
		if strings.Contains(got, "publication audit") != c.refused {
			t.Errorf("%+v: got %q", c, got)
		}
		pgtest.Exec(t, m, "UPDATE trips SET fare = 1; DROP PUBLICATION audit")
	}

	pgtest.Exec(t, m, `CREATE TABLE second (LIKE trips INCLUDING ALL); CREATE PUBLICATION audit FOR TABLE second (id);
ALTER TABLE trips ATTACH PARTITION second DEFAULT`)
	pgtest.Exec(t, m, "UPDATE trips SET fare = 1")
}

func TestNoDropOfTheIdentitysIndexBreaksUpdates(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(1), 0)
	pgtest.Exec(t, m, `ALTER TABLE trips ALTER status SET NOT NULL; CREATE UNIQUE INDEX "Wide" ON trips (status, id); CREATE INDEX spare ON trips (id);
ALTER TABLE trips REPLICA IDENTITY USING INDEX "Wide"; INSERT INTO trips VALUES (1, '')`)
	expect(t, m, "SELECT count(*) FROM pg_publication_tables WHERE tablename = 'trips'", "1")
	pgtest.Exec(t, m, "DROP INDEX CONCURRENTLY spare")
	for _, sql := range []string{
		`DROP INDEX CONCURRENTLY IF EXISTS public."Wide"`,
		`DROP INDEX CONCURRENTLY /* unused */ "Wide"`,
		"-- DROP INDEX CONCURRENTLY spare\nDROP INDEX -- unused\nCONCURRENTLY \"Wide\"",
		`DROP INDEX CONCURRENTLY ` + pgtest.Value[string](t, m, "SELECT current_database()") + `.public."Wide"`,
	} {
		expectError(t, m, sql, "is the replica identity of")
	}
	pgtest.Exec(t, m, `DROP INDEX "Wide"`)
	pgtest.Exec(t, m, "UPDATE trips SET status = 'x'")
}

func TestOneRunNamesEveryTableThatCannotBeServed(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, m, ridersTrips+"; CREATE TABLE keyless (id int); CREATE UNLOGGED TABLE brief (id int PRIMARY KEY); CREATE TABLE stops (id int PRIMARY KEY, rider int)")
	spec := shardtest.SpecOf(t, 2, "keyless", "brief", "absent", "{name: stops, route_by: rider}", byRider, riderList, "{name: typo, relation: trips, key: [rider, nope]}")
	got := said(t, m, setup.SQL(spec, 0, pgshard.TierRole))
	for _, want := range []string{"keyless has no primary key", "brief is unlogged", `absent" does not exist`, "key: [rider, id]",
		"of_rider: public.trips has no index", "trips REPLICA IDENTITY USING INDEX", "has no column nope"} {
		if !strings.Contains(got, want) {
			t.Errorf("%q is not in:\n%s", want, got)
		}
	}
}

func TestAShardOfTheLastReleaseTakesALookUp(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	earlier := released.Format3.SetUp(t, 0)
	pgtest.Exec(t, m, ridersTrips)
	pgtest.Exec(t, m, earlier)
	spec := specOf(2)
	spec.Tables = shardtest.SpecOf(t, 2, byRider).Tables
	pgtest.Exec(t, m, setup.SQL(spec, 0, pgshard.TierRole))
	expect(t, m, "SELECT names FROM freshet.keys", "{rider,id}")
	expectError(t, m, "INSERT INTO trips VALUES (2, 1)", "FR003")

	// From now on the view is left alone, so no reader of it holds up a set-up.
	run(t, pgtest.Connect(t, m.DSN), "BEGIN; SELECT FROM freshet.keys")
	pgtest.Exec(t, m, setup.SQL(spec, 0, pgshard.TierRole))
}
