package setup_test

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

const appOwnsDatabase = "; RESET SESSION AUTHORIZATION; ALTER DATABASE postgres OWNER TO app;"

func TestTheSetUpReadsItsOwnTableInAnothersSchema(t *testing.T) {
	t.Parallel()
	for role, grants := range map[string]string{"postgres": "", "admin": withAdmin + "GRANT USAGE ON SCHEMA public TO admin; GRANT freshet TO app"} {
		m := pgtest.Start(t, pgtest.Options{}).Primary()
		pgtest.Exec(t, m, ownersCode+appOwnsDatabase+tripsSQL+"; INSERT INTO trips VALUES (0), (1);"+grants)
		as := "SET SESSION AUTHORIZATION " + role + ";"
		expectError(t, m, as+presentSetUp(), "has a row with id = 1")
		pgtest.Exec(t, m, "DELETE FROM trips WHERE id = 1")
		pgtest.Exec(t, m, as+presentSetUp())
		pgtest.Exec(t, m, "GRANT freshet TO app")
		pgtest.Exec(t, m, as+"DO $$ BEGIN ASSERT (SELECT rows FROM freshet.contents('{0}')) = 1; END $$")
		if got := said(t, m, as+"BEGIN READ ONLY; SELECT freshet.contents('{0}')"); !strings.Contains(got, unvetted) || strings.Contains(got, "GRANT") {
			t.Errorf("%s, in a read-only transaction: %s", role, got)
		}
	}
}

func TestASchemasOwnerPutsNoTableInThePlaceOfOneThatTheSetUpReads(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, m, ownersCode+appOwnsDatabase+tripsSQL+";"+asOwner+`CREATE SCHEMA next; CREATE TABLE next.trips (id bigint PRIMARY KEY);
		CREATE INDEX ON next.trips (id) WHERE note() = 0`)
	pgtest.Exec(t, m, "CREATE FUNCTION pause() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_xact_lock(1); END $$;"+presentSetUp())
	pgtest.Exec(t, m, `DROP EVENT TRIGGER freshet; DROP EVENT TRIGGER freshet_lift;
		CREATE EVENT TRIGGER pause ON ddl_command_start WHEN TAG IN ('CREATE VIEW') EXECUTE FUNCTION pause(); `+neverHush)
	other := pgtest.Connect(t, m.DSN)
	run(t, other, asOwner+"SELECT pg_advisory_lock(1)")
	done := queue(t, m, 1, "SELECT freshet.contents('{0}')")
	run(t, other, "ALTER SCHEMA public RENAME TO aside; ALTER SCHEMA next RENAME TO public")
	run(t, other, "SELECT pg_advisory_unlock(1)")
	if err := <-done; err == nil || !strings.Contains(err.Error(), "40001") {
		t.Errorf("got %v", err)
	}
}
