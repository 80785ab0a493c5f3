package setup_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/setup"
)

const published = `SELECT string_agg(concat(relname, pg_get_expr(prqual, prrelid)), ' ' ORDER BY relname)
	FROM pg_publication_rel JOIN pg_class c ON c.oid = prrelid WHERE prpubid = (SELECT oid FROM pg_publication WHERE pubname = 'freshet')`

const generated = "g int GENERATED ALWAYS AS (v + 1) STORED"

func TestSetUpNeverBreaksTheApplicationsWrites(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	for schema, want := range map[string]string{
		"CREATE TABLE trips (v int)":                                                         "no primary key",
		"CREATE TABLE trips (v int PRIMARY KEY DEFERRABLE)":                                  "deferrable",
		"CREATE UNLOGGED TABLE trips (v int PRIMARY KEY)":                                    "SET LOGGED",
		"CREATE TABLE trips (v int PRIMARY KEY); ALTER TABLE trips REPLICA IDENTITY NOTHING": "replica identity",
		`CREATE TABLE trips (v int PRIMARY KEY) PARTITION BY LIST (v);
		 CREATE TABLE rest PARTITION OF trips DEFAULT; ALTER TABLE rest REPLICA IDENTITY NOTHING`: "replica identity of public.rest",
		// These need their generated columns published.
		"CREATE TABLE trips (v int, " + generated + " PRIMARY KEY)":                                          "",
		"CREATE TABLE trips (v int PRIMARY KEY, " + generated + "); ALTER TABLE trips REPLICA IDENTITY FULL": "",
		// The child has no replica identity, so it must stay out of the publication.
		"CREATE TABLE trips (v int PRIMARY KEY); CREATE TABLE child () INHERITS (trips); INSERT INTO child VALUES (5)": "",
		// A column list in the publication would make this table's updates fail.
		"CREATE TABLE trips (v int PRIMARY KEY, private text); ALTER TABLE trips REPLICA IDENTITY FULL": "",
	} {
		pgtest.Exec(t, primary, "DROP SCHEMA IF EXISTS freshet CASCADE; DROP TABLE IF EXISTS trips CASCADE; "+schema)
		spec := specOf(1)
		spec.Tables[0].Columns = []string{"v"}
		if sql := setup.SQL(spec, 0, pgshard.TierRole); want == "" {
			pgtest.Exec(t, primary, sql)
		} else {
			expectError(t, primary, sql, want)
		}
		pgtest.Exec(t, primary, "INSERT INTO trips VALUES (1); UPDATE trips SET v = v + 1; DELETE FROM trips")
	}
}

func TestNoLaterMigrationLetsThePublicationBreakWrites(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, primary, `CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; SET ROLE app;
		CREATE TABLE trips (v int PRIMARY KEY) PARTITION BY LIST (v); CREATE TABLE rest PARTITION OF trips DEFAULT`)
	pgtest.Exec(t, primary, setup.SQL(specOf(1), 0, pgshard.TierRole))
	type step struct{ migration, published string }
	steps := []step{
		{"ALTER TABLE rest REPLICA IDENTITY NOTHING", ""},
		{"ALTER TABLE rest REPLICA IDENTITY FULL", "trips"},
		{"RESET ROLE; ALTER PUBLICATION freshet ADD TABLE rest WHERE (v > 5)", "trips"},
		{"ALTER TABLE trips ADD " + generated, "trips"},
		{"ALTER TABLE rest REPLICA IDENTITY DEFAULT; ALTER TABLE trips DROP CONSTRAINT trips_pkey", ""},
		{"ALTER TABLE trips ADD PRIMARY KEY (v) DEFERRABLE", ""},
		{"ALTER TABLE trips DROP CONSTRAINT trips_pkey, ADD PRIMARY KEY (v)", "trips"},
		{"CREATE UNIQUE INDEX other ON rest (v); ALTER TABLE rest REPLICA IDENTITY USING INDEX other; DROP INDEX other", ""},
		{"ALTER TABLE rest REPLICA IDENTITY FULL", "trips"},
	}
	if pgtest.Value[int](t, primary, "SELECT current_setting('server_version_num')::integer") >= 18_0000 {
		steps = append(steps, step{"ALTER TABLE trips ADD w int GENERATED ALWAYS AS (v * 2) VIRTUAL", ""})
	}
	for _, s := range steps {
		t.Log(s.migration)
		pgtest.Exec(t, primary, "SET ROLE app; "+s.migration+"; INSERT INTO trips VALUES (1); UPDATE trips SET v = v + 1; DELETE FROM trips")
		expect(t, primary, published, s.published)
	}
}

func TestATableThatTakesACachedTablesNameIsPublished(t *testing.T) {
	t.Parallel()
	primary, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf(1)
	spec.Tables[0].Relation, spec.Tables[0].Columns = "rides.trips", []string{"status"}
	const columns = " (id bigint PRIMARY KEY, status text, private text);"
	pgtest.Exec(t, primary, "CREATE ROLE app; GRANT CREATE ON DATABASE postgres TO app; SET ROLE app; CREATE SCHEMA rides; CREATE TABLE rides.trips"+columns)
	pgtest.Exec(t, primary, setup.SQL(spec, 0, pgshard.TierRole))
	for _, migration := range []string{
		"CREATE TABLE rides.next" + columns + "ALTER TABLE rides.trips RENAME TO old; ALTER TABLE rides.next RENAME TO trips",
		"DROP TABLE rides.trips; CREATE TABLE rides.trips" + columns,
		"CREATE SCHEMA next; CREATE TABLE next.trips" + columns + "ALTER SCHEMA rides RENAME TO old; ALTER SCHEMA next RENAME TO rides",
	} {
		t.Log(migration)
		pgtest.Exec(t, primary, "SET ROLE app; "+migration)
		expect(t, primary, "SELECT string_agg(prrelid::regclass::text, ' ') FROM pg_publication_rel", "rides.trips")
		pgtest.Exec(t, primary, "SET ROLE freshet; SELECT id, status, tableoid, xmax FROM rides.trips")
		expectError(t, primary, "SET ROLE freshet; SELECT private FROM rides.trips", "permission denied")
	}
}

func TestSetUpRestoresThePublicationAndOtherwiseLeavesItAlone(t *testing.T) {
	t.Parallel()
	primary, script := start(t, specOf(1), 0), setup.SQL(specOf(1), 0, pgshard.TierRole)
	pgtest.Exec(t, primary, `CREATE TABLE keyless (v int);
		ALTER PUBLICATION freshet SET (publish = 'insert');
		ALTER PUBLICATION freshet SET TABLE keyless, trips WHERE (id > 0)`)
	pgtest.Exec(t, primary, script)
	expect(t, primary, published, "trips")
	expect(t, primary, "SELECT bool_and(pubupdate AND pubdelete AND pubtruncate) FROM pg_publication", "true")

	const versions = "SELECT string_agg(concat(p.xmin, ' ', r.xmin), ' ' ORDER BY p.oid, r.oid) FROM pg_publication p, pg_publication_rel r"
	before := pgtest.Value[string](t, primary, versions)
	pgtest.Exec(t, primary, script+"ALTER TABLE trips ADD more int; CREATE TABLE other (id int); CREATE TEMP TABLE trips (id int PRIMARY KEY)")
	expect(t, primary, versions, before)
}

// Citus's columnar storage rejects inserts into a published table.
func TestOnlyHeapsArePublished(t *testing.T) {
	t.Parallel()
	primary, script := pgtest.Start(t, pgtest.Options{}).Primary(), setup.SQL(specOf(1), 0, pgshard.TierRole)
	pgtest.Exec(t, primary, `CREATE ACCESS METHOD columnar TYPE TABLE HANDLER heap_tableam_handler;
		CREATE TABLE trips (v int PRIMARY KEY) PARTITION BY LIST (v); CREATE TABLE rest PARTITION OF trips DEFAULT USING columnar`)
	expectError(t, primary, script, "rest SET ACCESS METHOD heap")
	pgtest.Exec(t, primary, "ALTER TABLE rest SET ACCESS METHOD heap")
	pgtest.Exec(t, primary, script)
	for _, s := range []struct{ migration, published string }{
		{"CREATE TABLE cold PARTITION OF trips FOR VALUES IN (1) USING columnar", ""},
		{"ALTER PUBLICATION freshet ADD TABLE trips", ""},
		{"ALTER TABLE cold SET ACCESS METHOD heap", "trips"},
		{"ALTER PUBLICATION freshet ADD TABLE cold, rest", "trips"},
		{"ALTER TABLE rest SET ACCESS METHOD columnar", ""},
	} {
		t.Log(s.migration)
		pgtest.Exec(t, primary, s.migration)
		expect(t, primary, published, s.published)
	}
}

// A dump does the same, with each statement as a query of its own.
func TestAMigrationMayPublishATableThatTheTriggerHasPublished(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	const (
		create = "CREATE TABLE trips (v int); ALTER TABLE trips ADD PRIMARY KEY (v)"
		add    = "ALTER PUBLICATION freshet ADD TABLE ONLY public.trips"
	)
	pgtest.Exec(t, primary, create+"; CREATE PUBLICATION other")
	pgtest.Exec(t, primary, setup.SQL(specOf(1), 0, pgshard.TierRole))
	for _, queries := range [][]string{
		{"DROP TABLE trips; " + create, add},
		{"DROP TABLE trips; " + create + `; alter publication "freshet" add table "trips"`},
		{"/* alter publication; */ " + add},
		{add + "; ALTER PUBLICATION other ADD TABLE trips"},
		{"ALTER PUBLICATION freshet DROP TABLE trips; " + add},
		{"ALTER PUBLICATION freshet DROP TABLE trips; ALTER TABLE trips RENAME TO old; " + create + "; " + add + "; ALTER PUBLICATION freshet OWNER TO CURRENT_USER"},
	} {
		for _, query := range queries {
			pgtest.Exec(t, primary, query)
		}
		if got := pgtest.Value[string](t, primary, published); got != "trips" {
			t.Errorf("after %q: published are %q", queries, got)
		}
	}
}

func TestDroppingAnUnfitPartitionPublishesItsTableAgain(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, primary, "CREATE TABLE trips (v int PRIMARY KEY) PARTITION BY LIST (v)")
	pgtest.Exec(t, primary, setup.SQL(specOf(1), 0, pgshard.TierRole))
	for _, step := range [][2]string{
		{"CREATE UNLOGGED TABLE unfit PARTITION OF trips DEFAULT", ""}, {"DROP TABLE unfit", "trips"},
		{"CREATE SCHEMA old; CREATE UNLOGGED TABLE old.unfit PARTITION OF trips DEFAULT", ""}, {"DROP SCHEMA old CASCADE", "trips"},
		{"CREATE ROLE loader; CREATE UNLOGGED TABLE unfit PARTITION OF trips DEFAULT; ALTER TABLE unfit OWNER TO loader", ""}, {"DROP OWNED BY loader", "trips"},
		{"DROP SCHEMA freshet CASCADE", "trips"},
	} {
		pgtest.Exec(t, primary, step[0])
		if got := pgtest.Value[string](t, primary, "SELECT coalesce(("+published+"), '')"); got != step[1] {
			t.Errorf("after %s: published are %q", step[0], got)
		}
	}
}

func TestADropThatTakesTheKeyColumnBreaksNoUpdate(t *testing.T) {
	t.Parallel()
	for _, drop := range []string{"DROP DOMAIN old.code CASCADE", "DROP SCHEMA old CASCADE", "ALTER TYPE trip DROP ATTRIBUTE id CASCADE"} {
		primary := pgtest.Start(t, pgtest.Options{}).Primary()
		shape := "(id old.code PRIMARY KEY, v int)"
		if strings.HasPrefix(drop, "ALTER TYPE") {
			shape = "OF trip (PRIMARY KEY (id))"
		}
		pgtest.Exec(t, primary, "CREATE SCHEMA old; CREATE DOMAIN old.code AS int; CREATE TYPE trip AS (id old.code, v int); "+
			"CREATE TABLE trips "+shape+"; INSERT INTO trips VALUES (1, 0)")
		pgtest.Exec(t, primary, setup.SQL(specOf(1), 0, pgshard.TierRole))
		pgtest.Exec(t, primary, drop)
		if err := primary.Exec(t.Context(), "UPDATE trips SET v = 1"); err != nil {
			t.Errorf("after %s: %v", drop, err)
		}
	}
}

func TestDDLOnAnInheritanceParentBreaksNoUpdate(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, primary, "CREATE TABLE base (id int, v int); CREATE TABLE middle () INHERITS (base); "+
		"CREATE TABLE trips (PRIMARY KEY (id)) INHERITS (middle); INSERT INTO trips VALUES (1, 0)")
	pgtest.Exec(t, primary, setup.SQL(specOf(1), 0, pgshard.TierRole))
	pgtest.Exec(t, primary, "ALTER TABLE base DROP id")
	pgtest.Exec(t, primary, "UPDATE trips SET v = 1")
}

func TestDDLOnAForeignParentBreaksNoUpdate(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, primary, "CREATE FOREIGN DATA WRAPPER w; CREATE SERVER s FOREIGN DATA WRAPPER w; CREATE FOREIGN TABLE base (id int, v int) SERVER s; "+
		"CREATE TABLE trips (PRIMARY KEY (id)) INHERITS (base); INSERT INTO trips VALUES (1, 0)")
	pgtest.Exec(t, primary, setup.SQL(specOf(1), 0, pgshard.TierRole))
	pgtest.Exec(t, primary, "ALTER FOREIGN TABLE base DROP id")
	pgtest.Exec(t, primary, "UPDATE trips SET v = 1")
}

func TestAColumnThatTakesACachedOnesNameMayBeRead(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	spec := specOf(1)
	spec.Tables[0].Columns = []string{"amount", "note"}
	pgtest.Exec(t, primary, "CREATE TABLE trips (id int PRIMARY KEY, amount int, note text, uid int NOT NULL)")
	pgtest.Exec(t, primary, setup.SQL(spec, 0, pgshard.TierRole))
	for _, step := range []struct{ ddl, readable string }{
		{"ALTER TABLE trips ADD wide bigint, ADD secret text", "amount id note"},
		{"BEGIN; ALTER TABLE trips DROP amount; SAVEPOINT s; ALTER TABLE trips RENAME wide TO amount; COMMIT", "amount id note"},
		{"ALTER TABLE trips DROP CONSTRAINT trips_pkey, ADD PRIMARY KEY (uid)", "amount id note uid"},
		{"REVOKE SELECT (note) ON trips FROM " + pgshard.TierRole, "amount id uid"},
		{"ALTER TABLE trips ADD other int", "amount id uid"},
	} {
		pgtest.Exec(t, primary, step.ddl)
		pgtest.Exec(t, primary, `DO $$ DECLARE got text := (SELECT string_agg(attname, ' ' ORDER BY attname) FROM pg_attribute
			WHERE attrelid = 'trips'::regclass AND attnum > 0 AND has_column_privilege('`+pgshard.TierRole+`', attrelid, attnum, 'SELECT'));
			BEGIN ASSERT got = '`+step.readable+`', got; END $$`)
	}
}

func TestAColumnThatNodesWillRefuseGetsAWarning(t *testing.T) {
	t.Parallel()
	shard := pgtest.Start(t, pgtest.Options{})
	settings, err := pgconn.ParseConfig(shard.Primary().DSN)
	shardtest.Must(t, err)
	var warnings string
	settings.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) {
		if strings.Contains(n.Message, "will refuse reads of trips") {
			warnings += n.Message
		}
	}
	conn, err := pgconn.ConnectConfig(t.Context(), settings)
	shardtest.Must(t, err)
	defer func() { _ = conn.Close(t.Context()) }()
	type step struct{ sql, want string }
	steps := []step{
		{"CREATE TABLE trips (id char(3) PRIMARY KEY, v int)", ""},
		{setup.SQL(specOf(1), 0, pgshard.TierRole), "key column id has type character(3)"},
		{"ALTER TABLE trips ALTER id TYPE text", ""},
		{"ALTER TABLE trips ADD " + generated, ""},
		{"ALTER TABLE trips DROP CONSTRAINT trips_pkey, ADD PRIMARY KEY (g)", "key column g is generated"},
		{"ALTER TABLE trips DROP CONSTRAINT trips_pkey, ADD PRIMARY KEY (id)", ""},
	}
	if shard.Version() >= 18 {
		steps = append(steps, step{"ALTER TABLE trips ADD w int GENERATED ALWAYS AS (v * 2)", "column w is a virtual"})
	}
	for i, s := range steps {
		warnings = ""
		shardtest.Must(t, conn.Exec(t.Context(), s.sql).Close())
		if !strings.Contains(warnings, s.want) || s.want == "" && warnings != "" {
			t.Errorf("step %d: got the warnings %q, want %q", i, warnings, s.want)
		}
	}
}
