package setup_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/ticket"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

func (s *ticketing) crash() {
	s.t.Helper()
	s.Primary().Kill()
	shardtest.Must(s.t, s.Primary().Start(s.t.Context()))
}

// useIDs commits transactions that touch no cached table, so the run makes no note. It leaves the whole log flushed.
func (s *ticketing) useIDs(count int) {
	s.t.Helper()
	s.exec(fmt.Sprintf(`DO $$ BEGIN FOR i IN 1..%d LOOP
		PERFORM pg_logical_emit_message(true, 'other', repeat('x', 500)); SET LOCAL synchronous_commit = off; COMMIT; END LOOP; END $$`, count))
	s.exec("SET synchronous_commit = local; SELECT pg_logical_emit_message(true, 'other', '')")
}

// expectReused checks that another transaction has committed under a lost ticket's id, so that its status alone would mislead.
func (s *ticketing) expectReused(w written) {
	s.t.Helper()
	if status := pgtest.Value[string](s.t, s.Primary(), "SELECT pg_xact_status($1::text::xid8)", fmt.Sprint(w.ID)); status != "committed" {
		s.t.Errorf("transaction %d is %s", w.ID, status)
	}
}

// copyDisk crashes the primary, and returns a function that puts its disk of that moment back. The caller then starts it.
func (s *ticketing) copyDisk() (putBack func()) {
	s.t.Helper()
	m, image := s.Primary(), filepath.Join(s.t.TempDir(), "image")
	m.Kill()
	shardtest.Must(s.t, exec.Command("cp", "-a", m.DataDir, image).Run())
	s.startAdmitted()
	return func() {
		m.Kill()
		shardtest.Must(s.t, os.RemoveAll(m.DataDir))
		shardtest.Must(s.t, exec.Command("cp", "-a", image, m.DataDir).Run())
	}
}

func (s *ticketing) startAdmitted() {
	s.t.Helper()
	shardtest.Must(s.t, s.Primary().Start(s.t.Context()))
	s.exec("SELECT freshet.admit()")
}

func TestTicketsOutliveRestartsAndCrashes(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{})
	first := s.write()
	shardtest.Must(t, s.Primary().Stop(t.Context()))
	shardtest.Must(t, s.Primary().Start(t.Context()))
	open, last := s.play(s.connect(), "BEGIN; "+insertWithTicket), s.write()
	s.crash()
	s.useIDs(100)
	s.expectVerdict(ticket.Kept, first, last)
	s.expectVerdict(ticket.Lost, open)
}

func TestTicketsOutliveABackendsCrash(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{Settings: map[string]string{"restart_after_crash": "on"}})
	conn := s.connect()
	before := s.play(conn, insertWithTicket)
	shardtest.Must(t, syscall.Kill(int(conn.PgConn().PID()), syscall.SIGKILL))
	shardtest.Await(t, "the server has recovered", func() bool {
		recovered, _ := pgshard.Value[bool](t.Context(), s.Primary(), "SELECT pg_last_wal_replay_lsn() IS NOT NULL")
		return recovered
	})
	after := s.write()
	s.crash()
	if s.expectVerdict(ticket.Kept, before, after); before.Incarnation != after.Incarnation {
		t.Error("the runs differ")
	}
}

func TestAnAsynchronousFailoverKeepsATicketExactlyIfItKeepsTheCommit(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{Replicas: 1, Async: true})
	conn := s.connect()
	straddling, kept := s.play(conn, "BEGIN; "+insertWithTicket), s.write()
	shardtest.Must(t, s.CatchUp(t.Context()))
	replica := s.Members[1]
	shardtest.Must(t, replica.Stop(t.Context()))
	run(t, conn, "COMMIT")
	lost := s.write()
	s.Primary().Kill()
	shardtest.Must(t, replica.Start(t.Context()))
	shardtest.Must(t, s.Promote(t.Context(), replica))
	s.useIDs(100)
	s.expectVerdict(ticket.Kept, kept)
	s.expectVerdict(ticket.Lost, straddling, lost)
	s.expectReused(lost)
}

// Without the ticket's message, the log up to here bears no id. The transaction then writes and commits, and that is lost.
func TestATicketInASavepointThatHasNotWrittenKeepsItsIDFromReuse(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{Replicas: 1, Async: true})
	s.write()
	conn := s.connect()
	early := s.play(conn, "BEGIN; SELECT pg_current_xact_id(); SAVEPOINT s; SELECT freshet.ticket()")
	s.exec("SELECT pg_switch_wal()") // It flushes, and takes no id.
	replica := s.Members[1]
	shardtest.AwaitSQL(t, replica, fmt.Sprintf("SELECT pg_last_wal_replay_lsn() - '0/0' > %d + 1000", early.Mark()))
	shardtest.Must(t, replica.Stop(t.Context()))
	run(t, conn, fmt.Sprintf("INSERT INTO trips VALUES (%d); COMMIT", early.row))
	s.Primary().Kill()
	shardtest.Must(t, replica.Start(t.Context()))
	shardtest.Must(t, s.Promote(t.Context(), replica))
	s.useIDs(100)
	s.expectVerdict(ticket.Lost, early)
}

func TestATicketIsLostAndFoundWithItsCommitThoughNoRunNotesTheRestores(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{})
	first := s.write()
	beforeTheRun := s.copyDisk()
	second := s.write()
	middle := filepath.Join(filepath.Dir(s.Primary().DataDir), "middle")
	shardtest.Must(t, installation(t).Command("pg_basebackup", "-D", middle, "-d", s.Primary().DSN, "-N", "-c", "fast").Run())
	third := s.write()
	whole := s.copyDisk()
	withinTheRun := func() {
		s.Primary().Kill()
		shardtest.Must(t, os.RemoveAll(s.Primary().DataDir))
		shardtest.Must(t, os.Rename(middle, s.Primary().DataDir))
	}
	writes := []written{first, second, third}
	for i, putBack := range []func(){beforeTheRun, withinTheRun, whole} {
		putBack()
		shardtest.Must(t, s.Primary().Start(t.Context()))
		for range 3 {
			s.useIDs(50)
			s.exec("SELECT pg_switch_wal()")
		}
		s.crash()
		s.expectVerdict(ticket.Kept, writes[:i+1]...)
		s.expectVerdict(ticket.Lost, writes[i+1:]...)
	}
}

func TestAPreparedTransactionsTicketIsKeptOnlyWhileItIsCommitted(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{})
	prepared := s.play(s.connect(), "BEGIN; "+insertWithTicket+"; PREPARE TRANSACTION 'one'")
	putBack := s.copyDisk()
	s.exec("COMMIT PREPARED 'one'")
	s.expectVerdict(ticket.Kept, prepared)
	for ending, want := range map[string]ticket.Verdict{"COMMIT": ticket.Kept, "ROLLBACK": ticket.Lost} {
		putBack()
		s.startAdmitted()
		s.useIDs(10)
		s.expectVerdict(ticket.Unfinished, prepared)
		s.exec(ending + " PREPARED 'one'")
		s.expectVerdict(want, prepared)
	}
}

// A cancelled wait for a replica only warns, and the ticket cannot watch its own commit.
func TestAQuorumsFailoverLosesOnlyATicketWhoseWaitWasCancelled(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{Replicas: 1})
	kept, replica := s.write(), s.Members[1]
	shardtest.Must(t, replica.Stop(t.Context()))
	var cancelling sync.WaitGroup
	cancelling.Go(func() {
		const cancel = "SELECT count(pg_cancel_backend(pid)) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
		if err := s.Primary().Await(t.Context(), "the commit waits", cancel); err != nil {
			t.Error(err)
		}
	})
	cancelled := s.write()
	cancelling.Wait()
	s.Primary().Kill()
	shardtest.Must(t, replica.Start(t.Context()))
	shardtest.Must(t, s.Promote(t.Context(), replica))
	s.expectVerdict(ticket.Kept, kept)
	s.expectVerdict(ticket.Lost, cancelled)
}

func TestOnlyAPrimarysSnapshotListsAnOpenTransaction(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{Replicas: 1, Async: true})
	ended, open := s.write(), s.play(s.connect(), "BEGIN; "+insertWithTicket)
	s.write()
	shardtest.Must(t, s.CatchUp(t.Context()))
	for _, m := range s.Members {
		snapshot := pgtest.Value[ticket.Snapshot](t, m, `SELECT json_build_object('Xmin', pg_snapshot_xmin(s)::text::bigint, 'Xmax', pg_snapshot_xmax(s)::text::bigint,
			'Running', ARRAY(SELECT pg_snapshot_xip(s)::text::bigint),
			'Through', (CASE WHEN pg_is_in_recovery() THEN pg_last_wal_receive_lsn() ELSE pg_current_wal_flush_lsn() END - '0/0')::bigint) FROM pg_current_snapshot() s`)
		// A replica's snapshot calls the open transaction ended, which is why keepers pass on only the primary's.
		primary, lists := m == s.Primary(), len(snapshot.Running) > 0
		if !snapshot.Ended(&ended.Part) || snapshot.Ended(&open.Part) == primary || lists != primary {
			t.Errorf("%d has ended and %d has not, and %s has %+v", ended.ID, open.ID, m.Name, snapshot)
		}
	}
}

// A segment of the commit log has 2^20 ids. The last tickets of a run can be past its done, and are then called lost.
func TestATicketOutlivesItsTransactionsStatus(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{})
	conn := s.connect()
	old := s.play(conn, insertWithTicket)
	shardtest.Await(t, "the run's done has passed the ticket", func() bool {
		for range 20 {
			s.play(conn, insertWithTicket)
		}
		return pgtest.Value[ticket.ID](t, s.Primary(), "SELECT (freshet.ticket_notes()->-1->>'Done')::bigint") > old.ID
	})
	s.crash()
	// Each message takes an id for its subtransaction, which costs less than a commit.
	s.exec(`DO $$ BEGIN FOR i IN 1..1100000 LOOP BEGIN PERFORM pg_logical_emit_message(true, '', ''); EXCEPTION WHEN OTHERS THEN RAISE; END;
		IF i % 1000 = 0 THEN COMMIT; END IF; END LOOP; END $$`)
	s.exec("ALTER DATABASE template0 ALLOW_CONNECTIONS on")
	shardtest.Must(t, installation(t).Command("vacuumdb", "--all", "--freeze", "--maintenance-db", s.Primary().DSN).Run())
	expect(t, s.Primary(), fmt.Sprintf("pg_xact_status('%d')", old.ID), "")
	s.expectVerdict(ticket.Kept, old)
}

func TestTicketsOutliveAnUpgrade(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{})
	before := s.write()
	shardtest.Must(t, s.Primary().Upgrade(t.Context()))
	s.expectVerdict(ticket.Kept, before)
	s.exec("SELECT freshet.admit()")
	s.expectVerdict(ticket.Kept, before, s.write())
}

func TestADumpLosesEveryEarlierTicket(t *testing.T) {
	t.Parallel()
	for name, options := range map[string][]string{"the database": {"--clean", "--if-exists"}, "one table": {"--clean", "--table=trips"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startTicketing(t, pgtest.Options{})
			dumped := s.write()
			script := dump(t, s.Primary(), options...)
			lost := s.write()
			restore(t, s.Primary(), script)
			s.exec("SELECT freshet.admit()")
			later := s.write() // Its reach and its done are past the lost write, in the same run.
			s.crash()
			s.expectVerdict(ticket.Lost, lost)
			s.expectVerdict(ticket.Kept, later)
			if verdict := judgeTickets(t, s.Primary())(&dumped.Part); verdict != ticket.Lost {
				t.Errorf("a ticket from before the dump is %v, though nothing tells it from the lost one", verdict)
			}
		})
	}
}

func TestResettingTheLogAfterACrashLosesItsTickets(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{})
	stopped := s.write()
	shardtest.Must(t, s.Primary().Stop(t.Context()))
	shardtest.Must(t, s.Primary().ResetLog(t.Context()))
	s.startAdmitted()
	s.expectVerdict(ticket.Kept, stopped)

	s.write()
	s.exec("CHECKPOINT")
	lost := s.write()
	s.Primary().Kill()
	shardtest.Must(t, s.Primary().ResetLog(t.Context()))
	s.startAdmitted()
	// The note's page can reach the disk without the row's.
	s.exec(fmt.Sprintf("SELECT setval(freshet.note_field(freshet.notes_made(), 'reach'), %d)", lost.Mark()))
	s.useIDs(100)
	s.expectReused(lost)
	s.expectVerdict(ticket.Lost, lost)
	later := s.write()
	s.crash()
	s.expectVerdict(ticket.Lost, lost)
	s.expectVerdict(ticket.Kept, later)
}

func TestTheRingOfNotesKeepsTheLastFifteenRunsTickets(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{})
	// A dump from a longer log leaves such values in the places that are yet to come.
	s.exec(`SELECT setval(freshet.note_field(freshet.notes_made() + n, field), 1::bigint << 50) FROM generate_series(1, 15) n, unnest('{spare, done}'::text[]) field`)
	var kept, open []written
	for range 18 {
		s.crash()
		open = append(open, s.play(s.connect(), "BEGIN; "+insertWithTicket))
		kept = append(kept, s.write())
	}
	s.crash()
	s.expectVerdict(ticket.Kept, kept[3:]...)
	s.expectVerdict(ticket.Lost, open...)
	if verdict := judgeTickets(t, s.Primary())(&kept[2].Part); verdict != ticket.Lost {
		t.Errorf("a ticket whose note is gone is %v", verdict)
	}
	// A run that writes with no ticket takes a place, and must not inherit what is in it.
	s.exec("INSERT INTO trips VALUES (2)")
	expect(t, s.Primary(), "json_array_length(freshet.ticket_notes())", "14")
}

// writeBusily has several sessions write at once, each with its commit in a round trip of its own.
func (s *ticketing) writeBusily(sessions, each int) []written {
	writes := make([]written, sessions*each)
	for i := range writes {
		writes[i].row = s.newRow()
	}
	var writers sync.WaitGroup
	for session := range sessions {
		conn := s.connect()
		writers.Go(func() {
			for i := session; i < len(writes); i += sessions {
				var text string
				err := pgx.BeginFunc(s.t.Context(), conn, func(tx pgx.Tx) error {
					return tx.QueryRow(s.t.Context(), "INSERT INTO trips VALUES ($1) RETURNING freshet.ticket()", writes[i].row).Scan(&text)
				})
				if err == nil {
					writes[i].Part = parseTicket(s.t, text)
				}
				if err != nil {
					s.t.Error(err)
					return
				}
			}
		})
	}
	writers.Wait()
	return writes
}

// recoverTo puts back a disk, replays an archive of the log up to a position, and promotes the server.
func (s *ticketing) recoverTo(putBack func(), archive string, target wal.LSN) {
	s.t.Helper()
	putBack()
	m := s.Primary()
	shardtest.Must(s.t, os.WriteFile(filepath.Join(m.DataDir, "recovery.signal"), nil, 0o644))
	settings := fmt.Sprintf("restore_command = 'cp %s/%%f %%p'\nrecovery_target_lsn = '%v'\nrecovery_target_action = promote\n", archive, target)
	shardtest.Must(s.t, os.WriteFile(filepath.Join(m.DataDir, "postgresql.auto.conf"), []byte(settings), 0o644))
	shardtest.Must(s.t, m.Start(s.t.Context()))
	shardtest.AwaitSQL(s.t, m, "SELECT NOT pg_is_in_recovery()")
}

func TestARecoveryToAnyPlaceInABusyLogLosesNoTicketSilently(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{})
	putBack := s.copyDisk()
	writes := s.writeBusily(12, 100)
	archive := filepath.Join(filepath.Dir(s.Primary().DataDir), "archive")
	shardtest.Must(t, exec.Command("cp", "-a", filepath.Join(s.Primary().DataDir, "pg_wal"), archive).Run())
	var verdicts, lost, needless int
	for range 5 {
		target := writes[rand.IntN(len(writes))].Mark() + wal.LSN(rand.IntN(200))
		s.recoverTo(putBack, archive, target)
		s.useIDs(3 * len(writes))
		rows, judge := pgtest.Value[map[int]bool](t, s.Primary(), "SELECT json_object_agg(id, true) FROM trips"), judgeTickets(t, s.Primary())
		for _, w := range writes {
			kept := judge(&w.Part) == ticket.Kept
			switch verdicts++; {
			case kept && !rows[w.row]:
				t.Errorf("after a recovery to %v, %s is kept without its row", target, token.Append(nil, []token.Part{w.Part}))
			case !rows[w.row]:
				lost++
			case !kept:
				needless++
			}
		}
	}
	if t.Logf("%d verdicts, %d on lost rows, and %d needless alarms", verdicts, lost, needless); lost == 0 || lost == verdicts || needless > 0 {
		t.Fail()
	}
}
