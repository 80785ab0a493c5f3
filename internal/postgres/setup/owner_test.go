package setup_test

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/setup"
)

const (
	asOwner = "SET SESSION AUTHORIZATION app; "
	// ownersCode makes a function that tells whom it runs as.
	ownersCode = `CREATE ROLE app; GRANT CREATE ON SCHEMA public TO PUBLIC; ` + asOwner + `
		CREATE FUNCTION note() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RAISE WARNING 'ran as %', current_user; RETURN 0; END $$; `
)

var byCRC = config.TableRouting{By: keyspace.Hash, Function: "crc32"}

func expectOnlyTheOwnerRan(t *testing.T, m *pgshard.Member, sql, want string) {
	t.Helper()
	got := said(t, m, sql)
	if strings.Count(got, "ran as") != strings.Count(got, "ran as app") || !strings.Contains(got, want) || strings.Contains(got, "SQLSTATE") != (want != "ran as app") {
		t.Errorf("%.80s: want %q, got:\n%s", sql, want, got)
	}
}

func TestAnOwnersCodeRunsOnlyAsTheOwner(t *testing.T) {
	t.Parallel()
	for _, admin := range []string{"SUPERUSER", "CREATEROLE REPLICATION IN ROLE app, pg_read_all_stats"} {
		m, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf(2)
		spec.Tables = append(spec.Tables, config.Table{Name: "zones", Routing: byCRC})
		pgtest.Exec(t, m, ownersCode+partitioned+`; INSERT INTO trips VALUES (0); CREATE INDEX ON early (status) WHERE note() = 0;
			CREATE TABLE late (LIKE trips INCLUDING ALL); INSERT INTO late VALUES (104); CREATE STATISTICS ON (id + note()) FROM late;
			CREATE TYPE city AS ENUM ('oslo', 'rome'); CREATE TABLE zones (id city PRIMARY KEY); INSERT INTO zones VALUES ('oslo');
			CREATE FUNCTION misspell(city) RETURNS text LANGUAGE sql RETURN concat('oslo', repeat('!', note())); CREATE CAST (city AS text) WITH FUNCTION misspell`)
		pgtest.Exec(t, m, "CREATE ROLE admin "+admin+`; GRANT CREATE ON DATABASE postgres TO admin; ALTER DEFAULT PRIVILEGES FOR ROLE admin REVOKE ALL ON FUNCTIONS FROM PUBLIC`)
		pgtest.Exec(t, m, "GRANT freshet TO app") // or the migrations would fail for the nodes' sake
		const asAdmin = "SET SESSION AUTHORIZATION admin; "
		for _, sql := range []string{
			asAdmin + setup.SQL(spec, 0, pgshard.TierRole),
			asOwner + "ALTER TABLE trips ATTACH PARTITION late DEFAULT; " + asAdmin + "SELECT freshet.publish()",
			"ALTER TABLE trips OWNER TO admin; " + asAdmin + "SELECT freshet.contents('{0}')",
		} {
			expectOnlyTheOwnerRan(t, m, sql, "ran as app")
		}
		expect(t, m, "SELECT string_agg(concat(prefix, rows), ' ') FROM freshet.contents('{0,2}')", "trips2 zones1")
		expectOnlyTheOwnerRan(t, m, "INSERT INTO zones VALUES ('rome')", "FR003")
		expect(t, m, "SELECT count(*) FROM pg_matviews WHERE matviewname NOT IN ('republished', 'restored')", "0")
	}
}

func TestAnOwnersCodeCannotTakeTheSessionsRole(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, m, ownersCode+tripsSQL+"; INSERT INTO trips VALUES (0); CREATE INDEX ON trips (status) WHERE note() = 0")
	for _, statement := range []string{"RESET ROLE", "PREPARE left_behind AS SELECT"} {
		pgtest.Exec(t, m, asOwner+`CREATE OR REPLACE FUNCTION act() RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE '`+statement+`'; RETURN 0; END $$;
			CREATE OR REPLACE FUNCTION note() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN public.act(); END $$`)
		expectError(t, m, setup.SQL(specOf(2), 0, pgshard.TierRole), "within security-")
	}
}

func TestAPartitionKeysExpressionIsNotEvaluated(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, m, ownersCode+tripsSQL+"; CREATE TABLE next (id bigint) PARTITION BY LIST (id)")
	pgtest.Exec(t, m, setup.SQL(specOf(1), 0, pgshard.TierRole))
	const swap = asOwner + "ALTER TABLE trips RENAME TO old; ALTER TABLE next RENAME TO trips"
	old := pgtest.Connect(t, m.DSN)
	run(t, old, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
	pgtest.Exec(t, m, asOwner+"CREATE TABLE branch PARTITION OF next DEFAULT PARTITION BY LIST ((id + note())); CREATE TABLE leaf PARTITION OF branch DEFAULT")
	expectState(t, old, swap, "40001")
	expectOnlyTheOwnerRan(t, m, swap, "partition key with an expression")
}

func TestAnOwnersSettingsDoNotTurnTheEventTriggersOff(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, m, "CREATE ROLE other; "+ownersCode+partitioned+"; CREATE TABLE late (LIKE trips); INSERT INTO late VALUES (101)")
	pgtest.Exec(t, m, setup.SQL(specOf(2), 0, pgshard.TierRole))
	for _, claim := range []string{"on", "(0,1)", "nonsense"} {
		expectError(t, m, asOwner+"ALTER TABLE trips ALTER status SET DEFAULT ''; SET freshet.mending = '"+claim+"'; ALTER TABLE trips ATTACH PARTITION late DEFAULT", "FR003")
	}
	pgtest.Exec(t, m, "ALTER PUBLICATION freshet DROP TABLE trips")
	pgtest.Exec(t, m, `SET SESSION AUTHORIZATION other;
		SELECT set_config(name, ARRAY['trips'::regclass::oid]::text, true) FROM unnest('{freshet.made_way, freshet.made_way_0}'::text[]) name; CREATE TABLE notes ()`)
	expect(t, m, published, "")
}

func TestAnOwnersTableCanBeScannedInParallel(t *testing.T) {
	t.Parallel()
	m, spec := pgtest.Start(t, pgtest.Options{Settings: map[string]string{"min_parallel_table_scan_size": "0", "parallel_setup_cost": "0", "parallel_tuple_cost": "0"}}).Primary(), specOf(2)
	spec.Tables[0].Routing = config.TableRouting{By: keyspace.Hash, Function: "fnv1a"}
	pgtest.Exec(t, m, ownersCode+tripsSQL)
	pgtest.Exec(t, m, setup.SQL(spec, 0, pgshard.TierRole))
	pgtest.Exec(t, m, "INSERT INTO trips SELECT n FROM generate_series(1, 4000) n WHERE freshet.owns_row('trips', n); ANALYZE trips; ALTER TABLE trips ALTER id TYPE int")
	expect(t, m, "SELECT sum(rows) = (SELECT count(*) FROM trips) FROM freshet.contents('{0,2,4,6}')", "true")
}

func TestAPartitionGetsItsIdentityWhateverItsOwnerMayNotDo(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, shardtest.SpecOf(t, 2, byRider), ownersCode+ridersTrips+` PARTITION BY LIST (id);
		CREATE UNIQUE INDEX wide ON trips (id, rider); ALTER TABLE trips REPLICA IDENTITY USING INDEX wide`)
	pgtest.Exec(t, m, `CREATE FUNCTION forbid() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no drops'; END $$; CREATE EVENT TRIGGER forbid ON sql_drop EXECUTE FUNCTION forbid();
		CREATE SCHEMA hidden; CREATE TABLE hidden.late (LIKE trips); ALTER TABLE hidden.late OWNER TO app; ALTER TABLE trips ATTACH PARTITION hidden.late DEFAULT`)
	expect(t, m, "freshet.logs_old('hidden.late'::regclass, '{rider}'), has_schema_privilege('app', 'hidden', 'USAGE')", "(t,f)")
}

func TestAStrangersTriggerHoldsUpNoMigration(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(2), 0)
	stranger := pgtest.Connect(t, m.DSN)
	const bait = " TABLE bait (); CREATE TRIGGER bait BEFORE TRUNCATE ON bait EXECUTE FUNCTION freshet.interlock(); COMMIT; BEGIN; TABLE bait"
	run(t, stranger, ownersCode+"CREATE TEMP"+bait)
	pgtest.Exec(t, m, "SET lock_timeout = '1s'; SELECT freshet.publish()")
	run(t, stranger, "DROP TABLE bait; CREATE"+bait)
	pgtest.Exec(t, m, "SET lock_timeout = '1s'; ALTER TABLE trips ADD note text")
}

func TestAMemberOfTheOwnerNeedsNoRightToSetItsRole(t *testing.T) {
	t.Parallel()
	for _, table := range []string{tripsSQL, partitioned} {
		m := pgtest.Start(t, pgtest.Options{}).Primary()
		pgtest.Exec(t, m, ownersCode+table+"; INSERT INTO trips VALUES (0), (1); CREATE INDEX ON trips (status) WHERE note() = 0")
		pgtest.Exec(t, m, `CREATE ROLE admin IN ROLE pg_read_all_stats; GRANT app TO admin WITH SET false; GRANT CREATE ON DATABASE postgres TO admin;
			ALTER DEFAULT PRIVILEGES FOR ROLE admin REVOKE ALL ON FUNCTIONS FROM PUBLIC`)
		const asAdmin = "SET SESSION AUTHORIZATION admin; "
		expectOnlyTheOwnerRan(t, m, asAdmin+presentSetUp(), "has a row with id = 1")
		pgtest.Exec(t, m, "DELETE FROM trips WHERE id = 1")
		expectOnlyTheOwnerRan(t, m, asAdmin+presentSetUp(), "ran as app")
		const digest = "(SELECT digest FROM freshet.contents('{0}'))"
		expectOnlyTheOwnerRan(t, m, asAdmin+"DO $$ BEGIN ASSERT "+digest+" = "+pgtest.Value[string](t, m, "SELECT "+digest+"::text")+"; END $$", "ran as app")
		for _, role := range []string{"admin", pgshard.TierRole} {
			expectError(t, m, "SET ROLE "+role+"; SELECT freshet.answer_early('trips'::regclass, 'SELECT current_user::text')", "only the set-up")
		}
	}
}

func TestForcedRowSecurityHidesNoRowFromARoleThatBypassesIt(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, fourBuckets(), ownersCode+tripsSQL+`; INSERT INTO trips VALUES (0); CREATE INDEX ON trips (status) WHERE note() = 0;
		ALTER TABLE trips ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`)
	expectOnlyTheOwnerRan(t, m, "SELECT freshet.contents('{0}')", "ran as app")
	expect(t, m, "SELECT rows FROM freshet.contents('{0}')", "1")
}

func TestASuperuserGetsDigestsInAReadOnlyTransaction(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, fourBuckets(), ownersCode+tripsSQL)
	const digests = "BEGIN READ ONLY; SELECT freshet.digests('{0}')"
	pgtest.Exec(t, m, digests)
	pgtest.Exec(t, m, "DROP EVENT TRIGGER freshet")
	expectError(t, m, digests, unvetted)
}
