package setup_test

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// PREPARE takes a statement's locks, and checks no right.
const lockEverything = `CREATE ROLE stranger; COMMIT; BEGIN; SET SESSION AUTHORIZATION stranger; SELECT freshet.token();
	DO $$ DECLARE r regclass; BEGIN
		FOR r IN SELECT oid FROM pg_class WHERE relnamespace = 'freshet'::regnamespace AND relkind = 'r' LOOP
			EXECUTE format('PREPARE held_%s AS DELETE FROM %s', r::oid, r);
		END LOOP;
	END $$;
	SELECT freshet.await_admission(), freshet.note_reach(false);
	SET freshet.mover = on; SELECT freshet.check_write('trips', 1)`

func TestAStrangersLocksHoldUpOnlyATakeWhichNamesIt(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(2), 0)
	stranger := pgtest.Connect(t, m.DSN)
	run(t, stranger, lockEverything)
	for _, sql := range []string{
		"SELECT freshet.begin_copy('{0}')", "SELECT freshet.close('{0}')", "SELECT freshet.reopen('{0}')",
		"INSERT INTO trips VALUES (0)", asMover + "INSERT INTO trips VALUES (1)", "SELECT freshet.token('trips:0')",
		"SELECT FROM freshet.ownership, freshet.keys", "ALTER TABLE trips ALTER id TYPE int",
	} {
		if err := m.Exec(t.Context(), "SET lock_timeout = '5s'; SET freshet.check_rows = off;"+sql); err != nil {
			t.Errorf("%s: %v", sql, err)
		}
	}
	expectError(t, m, "SELECT freshet.await_movers()", fmt.Sprintf("(process %d of role ", stranger.PgConn().PID()))
}

func TestASetUpNamesTheStrangerWhoseLockFailsIt(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(2), 0)
	stranger := pgtest.Connect(t, m.DSN)
	run(t, stranger, lockEverything)
	expectError(t, m, presentSetUp(), fmt.Sprintf("(process %d of role ", stranger.PgConn().PID()))
}
