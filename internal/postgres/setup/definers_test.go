package setup_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// definersCalls has a call of each function that runs with the set-up's rights. A trigger's is put on a table of the caller's.
const definersCalls = `SELECT array_agg(CASE prorettype WHEN 'trigger'::regtype THEN format(
		'CREATE TEMP TABLE own (relation oid, tries int); CREATE TRIGGER row AFTER INSERT ON own FOR EACH ROW EXECUTE FUNCTION freshet.%1$I(''timeline'');
		CREATE TRIGGER whole BEFORE TRUNCATE ON own EXECUTE FUNCTION freshet.%1$I(''bucket''); INSERT INTO own VALUES (0, 0); TRUNCATE own', proname)
	ELSE format('SELECT freshet.%I(%s)', proname, (
		SELECT string_agg(format('%s%L::%s', CASE WHEN provariadic <> 0 AND n = pronargs THEN 'VARIADIC ' END,
			CASE type WHEN 'text'::regtype THEN 'trips' WHEN 'text[]'::regtype THEN '{trips:2}' WHEN 'integer[]'::regtype THEN '{0}' WHEN 'pg_lsn'::regtype THEN '0/0' ELSE '0' END,
			type::regtype), ', ' ORDER BY n) FROM unnest(proargtypes) WITH ORDINALITY AS argument(type, n))) END)
	FROM pg_proc WHERE pronamespace = 'freshet'::regnamespace AND prosecdef AND prorettype <> 'event_trigger'::regtype`

// heldLocks names the tables that a session has locked for more than a read. No row changes without such a lock.
// Every role may take a ticket, for which a release waits, and so may make the note of a run.
const heldLocks = `SELECT coalesce(string_agg(relname || ' ' || mode, ', '), '') FROM pg_locks JOIN pg_class c ON c.oid = relation
	WHERE pid = pg_backend_pid() AND mode <> 'AccessShareLock' AND relpersistence <> 't' AND relkind NOT IN ('S', 'i') AND relname NOT IN ('ticketed', 'unrecovered')`

func TestNoFunctionWritesOrLocksATableForARoleThatMayNot(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), tripsSQL+";"+withRoles)
	release(t, m, "{0}")
	bare := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, bare, tripsSQL+";"+withRoles+"DROP TABLE trips, private; DROP OWNED BY app")
	restore(t, bare, dump(t, m, "--no-privileges"))
	pgtest.Exec(t, bare, "GRANT USAGE ON SCHEMA freshet TO PUBLIC")

	calls := pgtest.Value[[]string](t, m, definersCalls)
	for _, url := range []string{shardtest.URLOf(t, m, "visitor"), shardtest.URLOf(t, m, "app"), m.TierURL, shardtest.URLOf(t, bare, "visitor")} {
		conn, ran := pgtest.Connect(t, url), 0
		for _, call := range calls {
			for _, mover := range []string{"off", "on"} {
				var held string
				if strings.Contains(call, "await_quorum") { // It would wait 10 s for a replica.
					mover += "; SET LOCAL statement_timeout = '100ms'"
				}
				_, err := conn.Exec(t.Context(), "BEGIN; SET LOCAL freshet.mover = "+mover+";"+call)
				if err == nil {
					ran++
					shardtest.Must(t, conn.QueryRow(t.Context(), heldLocks).Scan(&held))
				} else if state := postgres.SQLState(err); state != "42501" && state != "55000" && state != "57014" && !strings.HasPrefix(state, "FR") {
					t.Errorf("%s was not tried: %v", call, err)
				}
				if held != "" {
					t.Errorf("after %s, role %s holds %s", call, conn.Config().User, held)
				}
				run(t, conn, "ROLLBACK")
			}
		}
		if ran < len(calls)/2 {
			t.Errorf("role %s could make only %d calls", conn.Config().User, ran)
		}
	}
}

func TestATakeWaitsForAMoverThatWritesThroughAView(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), tripsSQL+";"+withRoles+"CREATE VIEW front AS TABLE trips; GRANT INSERT ON front TO visitor")
	conn := pgtest.Connect(t, shardtest.URLOf(t, m, "visitor"))
	run(t, conn, "BEGIN; "+asMover+"SAVEPOINT s; INSERT INTO front VALUES (1); ROLLBACK TO s; INSERT INTO front VALUES (1)")
	expectError(t, m, "BEGIN; LOCK freshet.ownership IN EXCLUSIVE MODE NOWAIT", "55P03")
}

func TestNoCallOfAMoveWaitsWithoutLimit(t *testing.T) {
	t.Parallel()
	from, to := start(t, specOf(2), 0), pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, to, tripsSQL+";"+setup.SQL(specOf(2), 1, pgshard.TierRole))
	take := release(t, from, "{0}")
	// The take waits for a row in its middle, and the others for the table at their start.
	run(t, pgtest.Connect(t, to.DSN), "BEGIN; SELECT FROM freshet.released FOR UPDATE")
	run(t, pgtest.Connect(t, from.DSN), "BEGIN; SELECT freshet.begin_copy('{2}')")
	calls := map[string]*pgshard.Member{take: to}
	for _, call := range []string{"begin_copy('{4}')", "close('{4}')", "reopen('{4}')", "drain()", "release('{4}')", "seize('{0}')", "confirm()"} {
		calls["SELECT freshet."+call] = from
	}
	results := make(chan error, len(calls))
	for call, m := range calls {
		go func() { results <- m.Exec(context.WithoutCancel(t.Context()), "SET statement_timeout = '2min';"+call) }()
	}
	for range calls {
		if err := <-results; postgres.SQLState(err) != "55000" || !strings.Contains(err.Error(), "(process ") {
			t.Errorf("got %v", err)
		}
	}
}

func TestAStrangersPreparedQueryHoldsUpNoTake(t *testing.T) {
	t.Parallel()
	from, to := start(t, specOf(2), 0), pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, to, tripsSQL+";"+withRoles+setup.SQL(specOf(2), 1, pgshard.TierRole))
	take := release(t, from, "{0}")
	stranger := pgtest.Connect(t, shardtest.URLOf(t, to, "visitor"))
	run(t, stranger, "BEGIN; PREPARE q AS SELECT FROM freshet.ownership FOR SHARE")
	broken := to.Exec(t.Context(), take)
	if broken != nil && !strings.Contains(broken.Error(), fmt.Sprintf("process %d of role visitor", stranger.PgConn().PID())) {
		t.Fatalf("the take does not name the stranger: %v", broken)
	}
	run(t, stranger, "ROLLBACK")
	pgtest.Exec(t, to, take)
	knownbug.Expect(t, "T902", broken)
}
