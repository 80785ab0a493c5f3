package setup_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

// onDemand makes an immutable function that runs the commands in table orders, once.
const onDemand = `; CREATE TABLE orders (command text);
	CREATE FUNCTION act() RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE c text; BEGIN
		FOR c IN DELETE FROM public.orders RETURNING command LOOP EXECUTE c; END LOOP; RETURN true; END $$;
	CREATE FUNCTION fold() RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN public.act(); END $$`

const (
	scratchTable = "; CREATE TABLE scratch AS SELECT 1 AS id; CREATE INDEX ON scratch (id) WHERE fold()"
	plantCode    = "CREATE INDEX planted ON public.trips ((id + public.note()))"
)

// ANALYZE runs a table's code as its owner, but in the administrator's session. So does autovacuum.
func TestCodeInAnAdministratorsSessionDoesNotTurnTheEventTriggersOff(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(1), ownersCode+tripsSQL+onDemand+scratchTable)
	pgtest.Exec(t, m, "INSERT INTO orders VALUES ('SET freshet.mending = on; "+plantCode+"')")
	expectError(t, m, "ANALYZE scratch", couldRunCode)
}

func TestCodeInAnAdministratorsSessionDoesNotPassTheInterlock(t *testing.T) {
	t.Parallel()
	m := promoted(t, specOf(1), ownersCode+tripsSQL+onDemand+scratchTable, "")
	for _, claim := range []string{"SET freshet.setup = yes", "SELECT pg_advisory_xact_lock_shared(1179800394, 2)"} {
		pgtest.Exec(t, m, "TRUNCATE orders; INSERT INTO orders VALUES ('"+claim+"; INSERT INTO public.trips VALUES (7)')")
		expectError(t, m, "ANALYZE scratch", held)
	}
}

func TestCodeInAnAdministratorsSessionDropsNoTriggerOfAnothersTable(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), tripsSQL+";"+ownersCode+"SELECT"+onDemand+scratchTable+`; CREATE TABLE own AS SELECT 1 AS id;
		CREATE FUNCTION forget() RETURNS bigint LANGUAGE sql RETURN (SELECT count(set_config('freshet.made_way_' || n, '', true)) FROM generate_series(0, 20) n)`)
	const triggers = "SELECT count(*) FROM pg_trigger WHERE tgrelid = 'trips'::regclass"
	pgtest.Exec(t, m, `INSERT INTO orders VALUES ('ALTER TABLE public.own ADD "CREATE TRIGGER freshet_insert X ON public.trips " bigint DEFAULT public.forget()')`)
	said(t, m, "ANALYZE scratch")
	expect(t, m, triggers, "4")
}

func TestAnIndexThatTakesTheNameOfAPartitionsIdentityCommitsNoCode(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, shardtest.SpecOf(t, 2, byRider), ownersCode+ridersTrips+` PARTITION BY LIST (id);
		CREATE UNIQUE INDEX wide ON trips (id, rider); ALTER TABLE trips REPLICA IDENTITY USING INDEX wide`+onDemand+`;
		CREATE TABLE late (LIKE trips); CREATE UNIQUE INDEX plain ON late (rider, id); CREATE UNIQUE INDEX partial ON late (rider, id) WHERE fold()`)
	// This holds the migration between its choice of an index and the use of that name.
	pgtest.Exec(t, m, `CREATE FUNCTION pause() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_xact_lock(1); END $$;
		CREATE EVENT TRIGGER pause ON ddl_command_end WHEN TAG IN ('CREATE MATERIALIZED VIEW') EXECUTE FUNCTION pause(); `+neverHush)
	pgtest.Exec(t, m, asOwner+`CREATE OR REPLACE FUNCTION fold() RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
		RETURN CASE WHEN current_setting('freshet.mending', true) LIKE '(%' AND to_regclass('public.swapped') IS NOT NULL THEN public.act() ELSE true END; END $$;
		CREATE TABLE next (LIKE trips INCLUDING ALL); CREATE INDEX ON next ((id + note()));
		INSERT INTO orders VALUES ('ALTER TABLE public.trips RENAME TO old; ALTER TABLE public.next RENAME TO trips')`)
	other := pgtest.Connect(t, m.DSN)
	run(t, other, asOwner+"SELECT pg_advisory_lock(1)")
	done := queue(t, m, 1, asOwner+"ALTER TABLE trips ATTACH PARTITION late DEFAULT")
	run(t, other, "ALTER INDEX plain RENAME TO swapped; ALTER INDEX partial RENAME TO plain")
	run(t, other, "SELECT pg_advisory_unlock(1)")
	if err := <-done; err == nil {
		t.Error("the migration was committed")
	}
	pgtest.Exec(t, m, "SET ROLE freshet; SELECT freshet.require_readable('trips')")
}

func TestAnExtensionsTableThatTakesACachedNameIsGuarded(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), tripsSQL)
	pgtest.Exec(t, m, `CREATE SCHEMA aside; CREATE EXTENSION tsm_system_rows SCHEMA aside; CREATE TABLE aside.trips (LIKE trips INCLUDING ALL);
		ALTER EXTENSION tsm_system_rows ADD TABLE aside.trips; INSERT INTO aside.trips VALUES (1); ALTER TABLE trips RENAME TO old; ALTER INDEX trips_pkey RENAME TO old_pkey`)
	const move = "ALTER EXTENSION tsm_system_rows SET SCHEMA public"
	expectError(t, m, move, "FR003")
	pgtest.Exec(t, m, "DELETE FROM aside.trips;"+move)
	expectError(t, m, "INSERT INTO trips VALUES (1)", "FR003")
	expect(t, m, published, "trips")
	pgtest.Exec(t, m, "ALTER EXTENSION tsm_system_rows SET SCHEMA aside")
	expect(t, m, published, "")
}
