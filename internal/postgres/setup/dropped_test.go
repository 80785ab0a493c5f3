package setup_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestAToolThatDropsFreshetsRelationsIsToldToIgnoreThem(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(2), 0)
	drops := pgtest.Value[[]string](t, m, `SELECT array_agg(format('DROP %s IF EXISTS %s CASCADE', type, identity))
		FROM pg_class, pg_identify_object(tableoid, oid, 0) WHERE relnamespace = 'freshet'::regnamespace AND relkind <> 'i'`)
	conn := pgtest.Connect(t, m.DSN)
	for _, drop := range append(drops, "ALTER TABLE freshet.shard DROP quorum CASCADE", "ALTER TABLE freshet.badge DROP CONSTRAINT badge_pkey") {
		expectState(t, conn, drop, "2BP01")
	}
	expectError(t, m, "SET session_replication_role = replica; DROP TABLE trips, freshet.chores CASCADE", "ignore schema freshet")
}

func TestARestoreAndARemovalMayDropFreshetsRelations(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(1), 0)
	restore(t, m, dump(t, m, "--clean", "--table", "freshet.released"))
	restore(t, m, dump(t, m, "--clean", "--if-exists"))
	pgtest.Exec(t, m, "CALL freshet.drop_triggers()")
	pgtest.Exec(t, m, "DROP SCHEMA freshet CASCADE; DROP PUBLICATION freshet")
	expect(t, m, "SELECT count(*) FROM pg_event_trigger", "0")
}

func TestAToolThatDropsFreshetsFunctionsIsRefused(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(2), 0)
	// Some fail for what depends on them, and those that the refusal itself calls are found missing.
	drops := pgtest.Value[[]string](t, m, `SELECT array_agg(format('DROP ROUTINE IF EXISTS %s', oid::regprocedure))
		FROM pg_proc WHERE pronamespace = 'freshet'::regnamespace`)
	conn := pgtest.Connect(t, m.DSN)
	for _, drop := range drops {
		if _, err := conn.Exec(t.Context(), drop); err == nil {
			t.Fatalf("%s passes", drop)
		}
	}
	expectError(t, m, "DROP FUNCTION freshet.token", "ignore schema freshet")
	expectError(t, m, "DROP FUNCTION freshet.interlock CASCADE", "ignore schema freshet")
	expectError(t, m, "DROP PROCEDURE freshet.drop_triggers", "ignore schema freshet")
}
