package setup_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/setup"
)

const (
	// neverHush lets a test's event trigger see Freshet's own commands.
	neverHush = "CREATE OR REPLACE FUNCTION freshet.hush() RETURNS text LANGUAGE sql RETURN NULL::text"

	// audit finds its table only by the session's search_path.
	audit = `CREATE TABLE changes (who name, what text); GRANT ALL ON changes TO PUBLIC;
		CREATE FUNCTION audit() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO changes VALUES (current_user, TG_TAG); END $$;
		CREATE EVENT TRIGGER audit ON ddl_command_start EXECUTE FUNCTION audit();
		CREATE EVENT TRIGGER late_audit ON ddl_command_end EXECUTE FUNCTION audit();
		CREATE EVENT TRIGGER drop_audit ON sql_drop EXECUTE FUNCTION audit();`
)

func TestFreshetsCommandsAreKeptFromAnApplicationsEventTriggers(t *testing.T) {
	t.Parallel()
	m, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf(2)
	pgtest.Exec(t, m, "CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; SET ROLE app;"+partitioned+"; INSERT INTO trips VALUES (2); RESET ROLE;"+audit)
	for range 2 {
		pgtest.Exec(t, m, setup.SQL(spec, 0, pgshard.TierRole))
	}
	expect(t, m, "SELECT count(*) FROM changes", "0")

	app := pgtest.Connect(t, m.DSN)
	run(t, app, "SET SESSION AUTHORIZATION app")
	for _, migration := range []string{
		"CREATE TABLE late PARTITION OF trips FOR VALUES FROM (100) TO (200)",
		"CREATE TABLE rest (LIKE trips); INSERT INTO rest VALUES (200); ALTER TABLE trips ATTACH PARTITION rest DEFAULT",
		"ALTER TABLE rest SET UNLOGGED; ALTER TABLE rest SET LOGGED",
		"ALTER TABLE trips DISABLE TRIGGER USER",
		"ALTER TABLE trips DETACH PARTITION rest; DROP TABLE late",
		"CREATE TABLE next (id int PRIMARY KEY); INSERT INTO next VALUES (2); ALTER TABLE trips RENAME TO old; ALTER TABLE next RENAME TO trips",
		"ALTER TABLE trips ALTER id TYPE bigint",
		"DROP TABLE trips; CREATE TABLE trips (id bigint PRIMARY KEY)",
	} {
		// The transaction's next command is the application's again.
		run(t, app, "BEGIN;"+migration+"; DELETE FROM changes WHERE what = 'CREATE VIEW'; CREATE TEMPORARY VIEW after AS SELECT; DROP VIEW after; COMMIT")
		expect(t, m, "SELECT count(*) FROM changes WHERE what = 'CREATE VIEW'", "2")
	}
	for _, command := range []string{"SELECT freshet.publish()", "CALL freshet.confine()", "SELECT freshet.note_restore()", "SELECT freshet.close('{0}')"} {
		pgtest.Exec(t, m, command)
	}
	release(t, m, "{0}")
	pgtest.Exec(t, m, "CALL freshet.drop_triggers()")
	expect(t, m, "SELECT string_agg(DISTINCT who, ' ') FROM changes", "app")
}

func TestARoleThatCannotTurnEventTriggersOffIsToldTheFix(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, m, shardtest.Trips+`; CREATE ROLE owner CREATEROLE REPLICATION; ALTER DATABASE postgres OWNER TO owner; ALTER TABLE trips OWNER TO owner;`+audit)
	script := "SET SESSION AUTHORIZATION owner;" + setup.SQL(specOf(1), 0, "nodes")
	const fix = "ALTER FUNCTION public.audit() SET search_path = public, pg_temp"
	expectError(t, m, script, fix)
	pgtest.Exec(t, m, fix)
	pgtest.Exec(t, m, script)
}
