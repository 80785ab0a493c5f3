package setup_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/released"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/ticket"
)

const lanes = 16

// stallingSetval makes a session wait for lock 1 before it stores in a sequence whose name matches test.stall, and be cancelled just after.
const stallingSetval = `ALTER FUNCTION pg_catalog.setval(regclass, bigint) RENAME TO real_setval;
CREATE FUNCTION pg_catalog.setval(place regclass, value bigint) RETURNS bigint LANGUAGE plpgsql STRICT AS $$
BEGIN
  IF place::text ~ current_setting('test.stall', true) THEN
    PERFORM pg_advisory_xact_lock_shared(1);
    PERFORM real_setval(place, value);
    RAISE query_canceled;
  END IF;
  RETURN real_setval(place, value);
END $$`

// connectLike returns a session whose first choice of a lane is the same as another's.
func (s *ticketing) connectLike(other *pgx.Conn) *pgx.Conn {
	for {
		conn := s.connect()
		if conn.PgConn().PID()%lanes == other.PgConn().PID()%lanes {
			return conn
		}
		shardtest.Must(s.t, conn.Close(s.t.Context()))
	}
}

func TestSlowWritersThatAreCancelledLowerNoReach(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{})
	s.exec(stallingSetval)
	s.setUp() // Some functions are bound to the one that they call.
	s.write()
	gate, fast := s.connect(), s.connect()
	run(t, gate, "SELECT pg_advisory_lock(1)")
	var slow sync.WaitGroup
	for i, w := range []struct{ call, stall string }{{"ticket()", "reach|lane"}, {"ticket()", "spare|lane"}, {"token()", "reach|lane"}} {
		conn := s.connectLike(fast)
		run(t, conn, fmt.Sprintf("SET test.stall = '%s'", w.stall))
		slow.Go(func() {
			if _, err := conn.PgConn().Exec(t.Context(), "SELECT freshet."+w.call).ReadAll(); err == nil {
				t.Errorf("%s was not cancelled", w.call)
			}
		})
		shardtest.AwaitSQL(t, s.Primary(), fmt.Sprintf("SELECT count(*) = %d FROM pg_locks WHERE locktype = 'advisory' AND NOT granted", i+1))
	}
	kept := s.play(fast, insertWithTicket)
	run(t, gate, "SELECT pg_advisory_unlock(1)")
	slow.Wait()
	s.useIDs(1)
	s.crash()
	s.expectVerdict(ticket.Kept, kept)
	later := s.write() // This run now takes the lanes.
	s.crash()
	s.expectVerdict(ticket.Kept, kept, later)
}

func TestAnOpenTransactionKeepsNoLane(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{})
	s.play(s.connect(), "BEGIN; "+insertWithTicket+"; SELECT freshet.note_reach(true)")
	expect(t, s.Primary(), "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'", "0")
}

func TestARoleThatHoldsEveryLaneStopsNoWrite(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{})
	s.write()
	run(t, s.connect(), fmt.Sprintf("SELECT pg_advisory_lock(1179800420, lane) FROM generate_series(0, %d) lane", lanes-1))
	kept := s.write()
	expect(t, s.Primary(), fmt.Sprintf("SELECT max(pg_sequence_last_value(lane)) < %d FROM unnest(freshet.lanes()) lane", kept.Mark()), "true")
	s.crash()
	s.expectVerdict(ticket.Kept, kept)
}

// The lanes are all that a run's writers share with the next one's.
func TestALaterRunsLanesVouchForNoEarlierTicket(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{})
	s.crash()
	kept := s.write()
	reach := pgtest.Value[int64](t, s.Primary(), "SELECT freshet.reach_of(freshet.notes_made())")
	s.crash()
	s.exec("INSERT INTO trips VALUES (2)")
	expect(t, s.Primary(), "freshet.reach_of(freshet.notes_made())", "0")
	s.write()
	s.exec("SELECT freshet.hand_lanes_on(freshet.notes_made() - 1)") // as a late writer would
	expect(t, s.Primary(), "freshet.reach_of(freshet.notes_made() - 1)", fmt.Sprint(reach))
	s.expectVerdict(ticket.Kept, kept)
}

// Going back leaves this set-up in place, until the last release's is run over it.
func TestTheLastReleasesSetUpKeepsTheReach(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	last := released.Last.SetUp(t, 0)
	pgtest.Exec(t, m, tripsSQL+";"+last)
	for _, call := range []string{"ticket", "token"} {
		pgtest.Exec(t, m, presentSetUp())
		pgtest.Exec(t, m, "SELECT freshet.switch_tickets(true)")
		pgtest.Exec(t, m, fmt.Sprintf("SELECT freshet.%s()", call)) // A run's first call stores more than the others.
		pgtest.Exec(t, m, "SELECT pg_logical_emit_message(true, 'test', 'a write')")
		written := pgtest.Value[int64](t, m, "SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint")
		pgtest.Exec(t, m, fmt.Sprintf("SELECT freshet.%s()", call))
		pgtest.Exec(t, m, fmt.Sprint("UPDATE freshet.shard SET format = ", released.Last.SetUpFormat()))
		pgtest.Exec(t, m, last)
		if reach := pgtest.Value[int64](t, m, "SELECT freshet.reach_of(freshet.notes_made())"); reach < written {
			t.Errorf("the run reaches %d, though it gave a %s after %d", reach, call, written)
		}
	}
}

func TestASlowWriterLowersNoReachWhileEveryLaneIsTaken(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{})
	s.exec(stallingSetval)
	s.setUp()
	s.write()
	gate, slow := s.connect(), s.connect()
	run(t, gate, fmt.Sprintf("SELECT pg_advisory_lock(1); SELECT pg_advisory_lock(1179800420, lane) FROM generate_series(0, %d) lane", lanes-1))
	run(t, slow, "SET test.stall = 'reach'")
	stalled := slow.PgConn().Exec(t.Context(), "SELECT freshet.ticket()")
	shardtest.AwaitSQL(t, s.Primary(), "SELECT count(*) = 1 FROM pg_locks WHERE locktype = 'advisory' AND NOT granted")
	kept := s.write()
	run(t, gate, "SELECT pg_advisory_unlock(1)")
	if stalled.Close() == nil {
		t.Fatal("the slow writer was not cancelled")
	}
	s.useIDs(1)
	s.crash()
	expect(t, s.Primary(), fmt.Sprint("SELECT count(*) FROM trips WHERE id = ", kept.row), "1")
	var broken error
	if verdict := judgeTickets(t, s.Primary())(&kept.Part); verdict != ticket.Kept {
		broken = fmt.Errorf("a committed ticket is %v", verdict)
	}
	knownbug.Expect(t, "T809", broken)
}
