package catalog_test

import (
	"reflect"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog"
	"github.com/freshet/freshet/internal/postgres/setup"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

const (
	plainSQL = "CREATE TABLE t (id bigint PRIMARY KEY, status text, body text, rev bigint NOT NULL DEFAULT 0)"
	richSQL  = `
		CREATE TYPE mood AS ENUM ('good', 'bad');
		CREATE TYPE grade AS ENUM ('a', 'b');
		CREATE TYPE grades AS RANGE (subtype = grade);
		CREATE TYPE note AS (text text, mood mood);
		CREATE DOMAIN notes AS note[];
		CREATE TABLE t (id bigint PRIMARY KEY, status varchar(10), notes notes, span grades_multirange) PARTITION BY RANGE (id);
		CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (100);
		CREATE TABLE high PARTITION OF t FOR VALUES FROM (100) TO (200) PARTITION BY HASH (id);
		CREATE TABLE leaf PARTITION OF high FOR VALUES WITH (MODULUS 1, REMAINDER 0)`
)

func specOf(columns ...string) config.Spec {
	return config.Spec{
		Routing: keyspace.Routing{By: keyspace.Modulo, Buckets: 4},
		Tables:  []config.Table{{Name: "t", Relation: "t", Columns: columns}},
		Shards:  make([]config.Shard, 2),
	}
}

// install starts the database afresh with a schema, and sets it up as shard 0.
func install(t testing.TB, m *pgshard.Member, schema string, spec config.Spec) {
	t.Helper()
	pgtest.Exec(t, m, `DROP PUBLICATION IF EXISTS freshet; DROP SCHEMA IF EXISTS public, freshet CASCADE;
		CREATE SCHEMA public; `+schema)
	pgtest.Exec(t, m, setup.SQL(spec, 0, pgshard.TierRole))
}

func connect(t testing.TB, m *pgshard.Member) *pgconn.PgConn {
	t.Helper()
	return pgtest.Connect(t, m.TierURL).PgConn()
}

func load(t testing.TB, conn *pgconn.PgConn, spec config.Spec) *origin.Catalog {
	t.Helper()
	schema, err := catalog.Load(t.Context(), conn, spec)
	if err != nil {
		t.Fatal(err)
	}
	return schema
}

// prober prepares the probe on a connection, and returns a function that takes a fingerprint.
func prober(t testing.TB, conn *pgconn.PgConn, spec config.Spec) func() origin.Fingerprint {
	t.Helper()
	query := catalog.Probe(spec)
	if err := conn.Exec(t.Context(), query.Prepare).Close(); err != nil {
		t.Fatal(err)
	}
	return func() origin.Fingerprint {
		results, err := conn.Exec(t.Context(), query.Execute).ReadAll()
		if err != nil {
			t.Fatal(err)
		}
		fingerprint, _, err := query.Parse(postgres.Text(results[0].Rows[0]))
		if err != nil {
			t.Fatal(err)
		}
		return fingerprint
	}
}

func TestTheFingerprintSeesWhatTheStreamDoesNot(t *testing.T) {
	t.Parallel()
	primary, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf()
	install(t, primary, richSQL, spec)
	conn := connect(t, primary)
	probe := prober(t, conn, spec)
	// Each line runs between two probes, so many are a change together with its reversal.
	for _, change := range []string{
		"ALTER TABLE t ADD extra int DEFAULT 1",
		"ALTER TABLE t RENAME extra TO more",
		"ALTER TABLE t ALTER more TYPE bigint",
		"ALTER TABLE t ALTER more TYPE bigint USING more + 1",
		"ALTER TABLE t DROP more",
		"ALTER TABLE t RENAME status TO away; ALTER TABLE t RENAME away TO status",
		"ALTER TABLE leaf REPLICA IDENTITY NOTHING; ALTER TABLE leaf REPLICA IDENTITY DEFAULT",
		"ALTER TABLE t ADD brief int; ALTER TABLE t DROP brief",
		"ALTER TABLE t RENAME TO away; ALTER TABLE away RENAME TO t",
		"ALTER TABLE t DROP CONSTRAINT t_pkey; ALTER TABLE t ADD PRIMARY KEY (id)",
		"ALTER TYPE mood RENAME VALUE 'bad' TO 'poor'; ALTER TYPE mood RENAME VALUE 'poor' TO 'bad'",
		"ALTER TYPE grade RENAME VALUE 'b' TO 'c'",
		"ALTER TYPE note RENAME ATTRIBUTE text TO words",
		"ALTER TYPE note ADD ATTRIBUTE at date",
		"TRUNCATE leaf",
		"ALTER TABLE leaf SET UNLOGGED; ALTER TABLE leaf SET LOGGED",
		"ALTER TABLE leaf REPLICA IDENTITY NOTHING",
		"ALTER TABLE t DETACH PARTITION low; ALTER TABLE t ATTACH PARTITION low FOR VALUES FROM (0) TO (100)",
		"DROP TABLE leaf",
		"CREATE TABLE leaf PARTITION OF high FOR VALUES WITH (MODULUS 1, REMAINDER 0)",
		"ALTER PUBLICATION freshet DROP TABLE t; ALTER PUBLICATION freshet ADD TABLE t",
		"ALTER PUBLICATION freshet SET (publish = 'insert'); ALTER PUBLICATION freshet SET (publish = 'insert, update, delete, truncate')",
		"ALTER PUBLICATION freshet SET TABLE low WHERE (id > 5); ALTER PUBLICATION freshet SET TABLE t",
		"ALTER PUBLICATION freshet RENAME TO away; ALTER PUBLICATION away RENAME TO freshet",
		"ALTER TABLE t ENABLE ROW LEVEL SECURITY",
		"REVOKE SELECT ON t FROM freshet",
		"UPDATE freshet.shard SET format = 99",
		"ALTER TABLE t RENAME TO old; CREATE TABLE t (LIKE old INCLUDING ALL)",
		"CREATE TABLE child () INHERITS (t)",
		"DROP PUBLICATION freshet",
		"ALTER SCHEMA public RENAME TO away",
	} {
		before := probe()
		pgtest.Exec(t, primary, change)
		after := probe()
		if after == before {
			t.Errorf("unnoticed: %s", change)
		}
		if loaded := load(t, conn, spec).Fingerprint; loaded != after {
			t.Errorf("after %s: Load gives %x and the probe %x", change, loaded, after)
		}
	}
}

func TestAChangeOutdatesOnlyTheEntriesThatItCanMakeWrong(t *testing.T) {
	t.Parallel()
	primary, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf("status", "notes", "span")
	spec.Tables = append(spec.Tables, config.Table{Name: "bystander"})
	install(t, primary, richSQL+"; CREATE TABLE bystander (id int PRIMARY KEY)", spec)
	pgtest.Exec(t, primary, "ALTER PUBLICATION freshet SET (publish_via_partition_root = false); GRANT SELECT ON t TO freshet")
	conn := connect(t, primary)
	const nothing, absences, entries = origin.LosesNothing, origin.LosesAbsences, origin.LosesEntries
	for _, c := range []struct {
		change string
		want   origin.Loss
	}{
		{"GRANT SELECT, UPDATE (status) ON t TO PUBLIC; GRANT SELECT ON low TO PUBLIC; GRANT USAGE ON TYPE mood TO PUBLIC", nothing},
		{"CREATE ROLE successor; ALTER TABLE t OWNER TO successor; ALTER TABLE low OWNER TO successor; ALTER TYPE mood OWNER TO successor", nothing},
		{"CREATE INDEX ON t (status); COMMENT ON TABLE t IS 'x'; ALTER TABLE t ALTER status SET DEFAULT 'new'", nothing},
		{"ALTER TABLE t ALTER status TYPE varchar(20), ALTER status SET NOT NULL", nothing},
		{"ALTER TABLE t ADD uncached int DEFAULT 1", nothing},
		{"ALTER TABLE t DROP uncached", nothing},
		{"ALTER TYPE mood ADD VALUE 'fair' BEFORE 'bad'", nothing},
		{"ALTER TABLE low RENAME TO lower; ALTER TABLE lower REPLICA IDENTITY FULL", nothing},
		{"CREATE TABLE other (id int PRIMARY KEY); ALTER PUBLICATION freshet ADD TABLE other", nothing},
		{"CREATE TABLE top PARTITION OF t FOR VALUES FROM (200) TO (300)", absences},
		{"REINDEX INDEX leaf_pkey", absences},
		{"REINDEX TABLE CONCURRENTLY t", absences},
		{"ALTER TYPE mood RENAME VALUE 'bad' TO 'poor'; ALTER TYPE mood RENAME VALUE 'poor' TO 'bad'", entries},
		{"ALTER TYPE grade ADD VALUE 'c'", entries},
		{"ALTER TYPE note DROP ATTRIBUTE text, ADD ATTRIBUTE text text", entries},
		{"ALTER TABLE t ALTER status TYPE varchar(20) USING upper(status)", entries},
		{"ALTER TABLE t DROP status, ADD status varchar(20)", entries},
		{"ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id)", entries},
		{"TRUNCATE leaf", entries},
		{"ALTER TABLE t DETACH PARTITION top; ALTER TABLE t ATTACH PARTITION top FOR VALUES FROM (200) TO (300)", entries},
		{"DROP TABLE top", entries},
		{"ALTER PUBLICATION freshet DROP TABLE t; ALTER PUBLICATION freshet ADD TABLE t", entries},
		// The event trigger has the table out of the publication meanwhile.
		{"ALTER TABLE leaf REPLICA IDENTITY NOTHING; ALTER TABLE leaf REPLICA IDENTITY DEFAULT", entries},
		{"ALTER TABLE t ENABLE ROW LEVEL SECURITY", entries},
	} {
		before := load(t, conn, spec).Tables
		pgtest.Exec(t, primary, c.change)
		after := load(t, conn, spec).Tables
		if got, why := after[0].Outdates(&before[0]); got != c.want || before[0].Problem != "" {
			t.Errorf("%s: loses %d (%s%s), want %d", c.change, got, why, before[0].Problem, c.want)
		}
		if got, why := after[1].Outdates(&before[1]); got != nothing {
			t.Errorf("%s: another table is affected: %s", c.change, why)
		}
	}
}

// Probes wait for a table's open writers when its Version.Publication changes.
func TestOnlyAPartitionThatIsListedLateHasOldWriters(t *testing.T) {
	t.Parallel()
	primary, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf()
	install(t, primary, richSQL, spec)
	conn := connect(t, primary)
	for change, want := range map[string]bool{
		"DO $$ BEGIN CREATE TABLE top PARTITION OF t DEFAULT; EXCEPTION WHEN duplicate_table THEN END $$": false,
		"ALTER PUBLICATION freshet_partitions DROP TABLE low":                                             true,
	} {
		before := load(t, conn, spec).Tables[0]
		pgtest.Exec(t, primary, change)
		if after := load(t, conn, spec).Tables[0]; after.Problem != "" || (after.Version.Publication != before.Version.Publication) != want {
			t.Errorf("%s: want a new mark: %t; problem: %q", change, want, after.Problem)
		}
	}
}

func TestRoutineWorkLeavesTheFingerprintAloneOnEveryMember(t *testing.T) {
	t.Parallel()
	shard, spec := pgtest.Start(t, pgtest.Options{Replicas: 1}), specOf("status", "notes")
	primary := shard.Primary()
	install(t, primary, richSQL, spec)
	probe := prober(t, connect(t, primary), spec)
	want := probe()
	for _, work := range []string{
		"INSERT INTO t SELECT generate_series(0, 199, 2); DELETE FROM t WHERE id > 5",
		"VACUUM (FREEZE, ANALYZE)",
		"VACUUM FULL pg_class, pg_type, pg_attribute, pg_enum, pg_inherits, pg_publication",
		"COMMENT ON TABLE t IS 'x'",
		"CREATE TABLE other (id int); CREATE TYPE unused AS ENUM ('x')",
		"UPDATE freshet.shard SET epoch = epoch + 1",
	} {
		pgtest.Exec(t, primary, work)
		if got := probe(); got != want {
			t.Errorf("the fingerprint changed with: %.100s", work)
			want = got
		}
	}
	if err := shard.CatchUp(t.Context()); err != nil {
		t.Fatal(err)
	}
	replica := shard.Replicas()[0]
	walSender, err := pgconn.Connect(t.Context(), replica.TierURL+"&replication=database")
	if err != nil {
		t.Fatal(err)
	}
	defer walSender.Close(t.Context())
	if got := load(t, walSender, spec).Fingerprint; got != want || prober(t, walSender, spec)() != want {
		t.Errorf("the replica has %x and the primary %x", got, want)
	}
	spec.Routing.Function = "abs"
	if load(t, walSender, spec).Fingerprint == want {
		t.Error("the fingerprint does not cover the routing")
	}
}

func TestTheCatalogIsReadWhileATableIsLocked(t *testing.T) {
	t.Parallel()
	primary, spec := pgtest.Start(t, pgtest.Options{Settings: map[string]string{"lock_timeout": "5s"}}).Primary(), specOf()
	install(t, primary, richSQL, spec)
	if _, err := pgtest.Connect(t, primary.DSN).Exec(t.Context(), "BEGIN; LOCK t"); err != nil {
		t.Fatal(err)
	}
	conn := connect(t, primary)
	if got := load(t, conn, spec); got.Tables[0].Problem != "" || got.Fingerprint != prober(t, conn, spec)() {
		t.Errorf("got %+v", got)
	}
}

func TestWhatTheStreamCannotConfirmIsRefusedByName(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	conn := connect(t, primary)
	rekey := func(definition string) string {
		return "ALTER TABLE t DROP id; ALTER TABLE t ADD id " + definition
	}
	partitioned := func(keys string) string {
		return `DROP TABLE t; CREATE TABLE t (id int NOT NULL, rev int NOT NULL) PARTITION BY LIST (id); CREATE TABLE part (LIKE t, ` + keys + `);
			ALTER TABLE t ATTACH PARTITION part DEFAULT; ALTER TABLE t ADD PRIMARY KEY (id, rev);
			GRANT SELECT ON t TO freshet; ALTER PUBLICATION freshet SET TABLE t;`
	}
	for _, c := range []struct {
		change, want string
		columns      []string
	}{
		{change: "ALTER TABLE t REPLICA IDENTITY FULL"},
		{change: "ALTER TABLE t REPLICA IDENTITY USING INDEX t_pkey"},
		{change: "CREATE DOMAIN small AS smallint; " + rekey("small PRIMARY KEY")},
		{change: "ALTER TABLE t ADD g int GENERATED ALWAYS AS (1) STORED", columns: []string{"status"}},
		{change: "ALTER TABLE t ADD g int GENERATED ALWAYS AS (1) STORED"},
		{change: rekey("int GENERATED ALWAYS AS (1) STORED PRIMARY KEY"), want: `key column "id" of "public"."t" is generated`},
		{change: "ALTER TABLE t DROP status", columns: []string{"status"}, want: `no column "status"`},
		{change: "ALTER TABLE t ADD r regclass[]", want: `column "r" uses type regclass`},
		{change: "DROP TABLE t", want: `no table "public"."t"`},
		{change: "ALTER TABLE t RENAME TO u; CREATE VIEW t AS TABLE u", want: "is a view"},
		{change: "DROP TABLE t; CREATE UNLOGGED TABLE t (id int PRIMARY KEY)", want: "SET LOGGED"},
		{change: "ALTER TABLE t ENABLE ROW LEVEL SECURITY", want: "row security"},
		{change: "CREATE TABLE child () INHERITS (t)", want: `"child" inherits`},
		{change: "CREATE TABLE p (LIKE t) PARTITION BY LIST (id); ALTER TABLE p ATTACH PARTITION t DEFAULT", want: "is a partition"},
		{change: "CREATE ACCESS METHOD other TYPE TABLE HANDLER heap_tableam_handler; ALTER TABLE t SET ACCESS METHOD other", want: "not stored as a heap"},
		{change: partitioned("PRIMARY KEY (rev, id), UNIQUE (id, rev)")},
		{change: partitioned("PRIMARY KEY (id), UNIQUE (id, rev)"), want: `partition "part" has other columns`},
		{change: partitioned("PRIMARY KEY (id, rev)") + "DROP EVENT TRIGGER freshet; ALTER PUBLICATION freshet ADD TABLE part WHERE (id > 0)", want: `row filter or column list for "part"`},
		{change: partitioned("PRIMARY KEY (id, rev)") + "REVOKE SELECT ON t FROM freshet; GRANT SELECT (id, rev) ON t TO freshet", want: "which partition"},
		{change: rekey("int"), want: "no primary key"},
		{change: rekey("int PRIMARY KEY DEFERRABLE"), want: "deferrable"},
		{change: rekey("numeric PRIMARY KEY"), want: "has type numeric"},
		{change: rekey("char(3) PRIMARY KEY"), want: "has type bpchar"},
		{change: "CREATE EXTENSION citext; " + rekey("citext PRIMARY KEY"), want: "has type citext"},
		{change: "CREATE COLLATION loose (provider = icu, locale = 'und-u-ks-level2', deterministic = false); " +
			rekey("text COLLATE loose PRIMARY KEY"), want: "nondeterministic"},
		{change: rekey("uuid PRIMARY KEY"), want: "modulo needs an integer"},
		{change: "CREATE UNIQUE INDEX other ON t (rev); ALTER TABLE t REPLICA IDENTITY USING INDEX other", want: "REPLICA IDENTITY DEFAULT"},
		{change: "REVOKE SELECT ON t FROM freshet", want: "may not read"},
		{change: "REVOKE USAGE ON SCHEMA public FROM freshet", want: "may not use schema"},
		{change: "DROP PUBLICATION freshet", want: "not in publication"},
		{change: "ALTER PUBLICATION freshet DROP TABLE t", want: `"t" is not in publication`},
		{change: "ALTER PUBLICATION freshet SET (publish = 'insert, update, delete')", want: "some kinds of change"},
		{change: "ALTER PUBLICATION freshet SET TABLE t WHERE (id > 0)", want: "row filter"},
		{change: "ALTER PUBLICATION freshet SET TABLE t (id)", want: "column list"},
		{change: "DROP SCHEMA freshet CASCADE", want: "not set up"},
		{change: "UPDATE freshet.shard SET format = 99", want: "upgrade the node"},
		{change: "UPDATE freshet.shard SET format = 1", want: "too old; run the SQL"},
		{change: "UPDATE freshet.shard SET format = 4", want: "too old; run the SQL"},
		{change: "UPDATE freshet.shard SET prefixes = '{t:0}'", want: "another routing"},
		{change: "CREATE TYPE mood AS ENUM (); CREATE DOMAIN temper AS mood; " + rekey("temper PRIMARY KEY"), want: "domain over an enum"},
		{change: "UPDATE freshet.shard SET buckets = 5", want: "has 5 buckets"},
	} {
		spec := specOf(c.columns...)
		install(t, primary, plainSQL, spec)
		if err := primary.Exec(t.Context(), c.change); err != nil {
			if strings.Contains(err.Error(), "ICU is not supported") || strings.Contains(err.Error(), "is not available") {
				continue // This build of PostgreSQL cannot have the problem.
			}
			t.Fatal(err)
		}
		got := load(t, conn, spec).Tables[0]
		if (got.Problem == "") != (c.want == "") || !strings.Contains(got.Problem, c.want) || (got.Plan == "") == (c.want == "") {
			t.Errorf("after %s: got problem %q, want %q", c.change, got.Problem, c.want)
		}
	}

	pgtest.Exec(t, primary, "CREATE DATABASE latin ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0")
	latin := pgtest.Connect(t, primary.TierURL+"&dbname=latin").PgConn()
	if got := load(t, latin, specOf()).Tables[0].Problem; !strings.Contains(got, "encoding is LATIN1") {
		t.Errorf("got problem %q", got)
	}
	if err := latin.Exec(t.Context(), catalog.Probe(specOf()).Prepare).Close(); !catalog.NotSetUp(err) {
		t.Errorf("a probe without set-up gives %v", err)
	}
}

func TestASingleShardNeedsNoRoutingForTextKeys(t *testing.T) {
	t.Parallel()
	primary, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf()
	spec.Shards = spec.Shards[:1]
	install(t, primary, "CREATE TABLE t (name text PRIMARY KEY)", spec)
	table := load(t, connect(t, primary), spec).Tables[0]
	if _, err := table.Bucket("t:ada"); err != nil {
		t.Errorf("%v (%s)", err, table.Problem)
	}
}

func TestOwnershipListsWhatAShardHasOrOnceHad(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	install(t, primary, plainSQL, specOf())
	shardtest.Release(t, primary, "{2}")
	pgtest.Exec(t, primary, "SELECT freshet.seize('{3}', 7)")
	got, err := catalog.LoadOwnership(t.Context(), connect(t, primary))
	want := &origin.Ownership{Epoch: 8, Claims: []origin.Claim{
		{Bucket: 0, Epoch: 1, Owned: true}, {Bucket: 2, Epoch: 2, Rows: 1}, {Bucket: 3, Epoch: 8, Owned: true, Seized: true, LastSeized: 8},
	}, Confirmed: origin.Confirmation{Booted: pgtest.Value[origin.ServerTime](t, primary, "SELECT "+sqltext.Booted), Epoch: 1}}
	want.Native, want.KeepsReceipts, want.RenewsMark = true, true, true
	want.Handovers = []origin.Handover{{Buckets: keyspace.Buckets{2}, Epoch: 2, Receipt: pgtest.Value[origin.Receipt](t, primary, "SELECT ~freshet.release('{2}') & 0x3FFFFFFFFFF")}}
	want.Badge = pgtest.Value[keyspace.Badge](t, primary, "SELECT badge FROM freshet.badge")
	want.Heritage = pgtest.Value[origin.Heritage](t, primary, "SELECT tableoid::bigint << 32 | xmin::text::bigint FROM freshet.badge")
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v (%v), want %+v", got, err, want)
	}

	// A restore from a dump writes the same values, in another transaction.
	pgtest.Exec(t, primary, "UPDATE freshet.confirmed SET epoch = epoch")
	if got, err = catalog.LoadOwnership(t.Context(), connect(t, primary)); err != nil || got.Confirmed != (origin.Confirmation{}) {
		t.Errorf("got %+v (%v), want no confirmation", got, err)
	}
}

// BenchmarkFingerprint times a probe with its round trip, in a database of 2,000 other tables.
func BenchmarkFingerprint(b *testing.B) {
	primary, spec := pgtest.Start(b, pgtest.Options{}).Primary(), specOf()
	pgtest.Exec(b, primary, "CREATE SCHEMA other")
	pgtest.Exec(b, primary, `DO $$ BEGIN FOR i IN 1..2000 LOOP
		EXECUTE format('CREATE TABLE other.t%s (id int PRIMARY KEY, a int)', i); COMMIT; END LOOP; END $$`)
	b.Run("round trip alone", func(b *testing.B) {
		conn := connect(b, primary)
		for b.Loop() {
			if err := conn.Exec(b.Context(), "SELECT 1").Close(); err != nil {
				b.Fatal(err)
			}
		}
	})
	for _, c := range []struct{ name, schema string }{
		{"plain", plainSQL},
		{"nested types", richSQL},
		{"100 partitions", plainSQL + ` PARTITION BY LIST (id); DO $$ BEGIN FOR i IN 1..100 LOOP
			EXECUTE format('CREATE TABLE p%s PARTITION OF t FOR VALUES IN (%1$s)', i); END LOOP; END $$`},
	} {
		install(b, primary, c.schema, spec)
		pgtest.Exec(b, primary, "VACUUM ANALYZE")
		b.Run(c.name, func(b *testing.B) {
			probe := prober(b, connect(b, primary), spec)
			for b.Loop() {
				probe()
			}
		})
	}
}

func TestAnAddedColumnSaysWhatOldRowsHaveInIt(t *testing.T) {
	t.Parallel()
	primary, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf()
	install(t, primary, richSQL, spec)
	conn := pgtest.Connect(t, primary.TierURL+"&timezone=UTC").PgConn()
	for _, c := range []struct{ change, want string }{
		{"ALTER TABLE t ADD a int", `,"a":null`},
		{"ALTER TABLE t ADD b int DEFAULT 1; ALTER TABLE t ALTER b SET DEFAULT 2", `,"b":1`},
		{"ALTER TABLE t ADD c int; ALTER TABLE t ALTER c SET DEFAULT 2", `,"c":null`},
		{`ALTER TABLE t ADD d text DEFAULT 'NULL', ADD "e""" text DEFAULT 'a, "b"'`, `,"d":"NULL","e\"":"a, \"b\""`},
		{`ALTER TABLE t ADD f jsonb DEFAULT '{"a": [1]}', ADD g int[] DEFAULT '{{1},{2}}'`, `,"f":{"a": [1]},"g":[[1],[2]]`},
		{"ALTER TABLE t ADD h note DEFAULT ROW('', 'bad'), ADD i box DEFAULT '(1,1),(0,0)'", `,"h":{"text":"","mood":"bad"},"i":"(1,1),(0,0)"`},
		{"ALTER TABLE t ADD j timestamptz DEFAULT '2024-01-01 01:00+01'", `,"j":"2024-01-01T00:00:00Z"`},
		{"ALTER TABLE t ADD k float8 DEFAULT random()", ""},
		{"ALTER TABLE t ADD l money DEFAULT 1234, ADD tip money", `,"l":"$1,234.00","tip":null`},
		{"ALTER TABLE t ADD m int, DROP a", ""},
		{"ALTER TABLE t ADD n int DEFAULT 1; CREATE TABLE top PARTITION OF t FOR VALUES FROM (200) TO (300)", ""},
	} {
		before := load(t, conn, spec).Tables[0]
		pgtest.Exec(t, primary, c.change)
		after, got := load(t, conn, spec).Tables[0], ""
		if loss, _ := after.Outdates(&before); loss == origin.LosesColumns {
			got = after.Added(&before)
		} else if loss != origin.LosesEntries {
			got = "no loss"
		}
		if got != c.want {
			t.Errorf("%s: got %s, want %s", c.change, got, c.want)
		}
	}
	// Old rows have values of their own in a column that is only newly cached.
	narrow, wide := load(t, conn, specOf("status")).Tables[0], load(t, conn, specOf("status", "notes")).Tables[0]
	if loss, _ := wide.Outdates(&narrow); loss != origin.LosesEntries {
		t.Errorf("a wider list of columns loses %d", loss)
	}
}
