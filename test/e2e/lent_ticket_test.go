package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestALentReplicaThatHasATicketsMarkWaitsForItsCommit(t *testing.T) {
	t.Parallel()
	_, s, gone := withoutNodes(t, quorum)
	replica := s.Replicas()[0]
	b := pgxBorrower(t, gone, plainApplicationOn(t, s.Primary()), plainApplicationOn(t, replica))
	tx, err := pgtest.Connect(t, s.Primary().DSN).Begin(t.Context())
	check(t, err)
	var ticket string
	check(t, tx.QueryRow(t.Context(), "UPDATE trips SET rev = 7 WHERE id = 1 RETURNING freshet.ticket('trips:1:1')").Scan(&ticket))
	s.exec("SELECT pg_logical_emit_message(true, 'test', '')") // Its commit flushes the mark.
	check(t, s.CatchUp(t.Context()))
	s.pauseReplay(replica)
	// This has the primary name a position that the replica has. It also shows the ticket to the process before its commit.
	_, err = b.read(new(ticket))
	check(t, err)
	check(t, tx.Commit(t.Context()))
	b.gets(new(ticket), "7")

	pgtest.Exec(t, replica, "SELECT pg_wal_replay_resume()")
	b.onReplica(&ticket, 7)
}

func TestWithNoNodeATicketWhoseCommitACrashTookIsLost(t *testing.T) {
	t.Parallel()
	a := withNoNode(t, solo)
	s := a.shards[0]
	a.write(s, 1)
	var ticket string
	open := pgtest.Connect(t, s.Primary().DSN)
	_, err := open.Exec(t.Context(), "BEGIN; UPDATE trips SET rev = 2")
	check(t, err)
	check(t, open.QueryRow(t.Context(), "SELECT freshet.ticket()").Scan(&ticket))
	later := pgtest.Value[string](t, s.Primary(), "SELECT freshet.ticket()")
	s.Primary().Kill()
	check(t, s.Primary().Start(t.Context()))
	a.gets(s, "1 1", later)
	a.gets(s, "lost 1", ticket)
}

// No answer of a node merges such a session's tickets, so the oldest become one part.
func TestWithNoNodeASessionOfManyWritesGetsNoNeedlessAlarm(t *testing.T) {
	t.Parallel()
	a := withNoNode(t, solo)
	s := a.shards[0]
	write := func(rev int) string {
		session, conn := a.gone.NewSession(), pgtest.Connect(t, s.Primary().DSN)
		for range 60 {
			var ticket string
			check(t, conn.QueryRow(t.Context(), "UPDATE trips SET rev = $1 RETURNING freshet.ticket()", rev).Scan(&ticket))
			check(t, session.Add(ticket))
		}
		// Its newest tickets would get a verdict of their own.
		many, _, _ := strings.Cut(session.Token(), ",")
		check(t, complain(strings.HasPrefix(many, "f2.m."), "the token is %s", session.Token()))
		return many
	}
	a.write(s, 1)
	stopped := write(2)
	s.restart(s.Primary())
	a.gets(s, "2 2", stopped)

	crashed := write(3)
	s.exec("SELECT freshet.tend_note(), pg_logical_emit_message(true, 'test', '')") // About one ticket in a hundred does that.
	restore := s.snapshot(s.Members...)
	a.gets(s, "3 3", stopped, crashed)

	undone := write(4)
	s.restart(s.Primary())
	restore()
	a.gets(s, "3 3", stopped, crashed)
	a.gets(s, "lost 3", undone)
}

func TestWithNoNodeACrashThatTookOneOfManyTicketsIsReported(t *testing.T) {
	t.Parallel()
	a := withNoNode(t, solo)
	s := a.shards[0]
	a.write(s, 1)
	session, open, conn := a.gone.NewSession(), pgtest.Connect(t, s.Primary().DSN), pgtest.Connect(t, s.Primary().DSN)
	_, err := open.Exec(t.Context(), "BEGIN; UPDATE trips SET rev = 2")
	check(t, err)
	for _, on := range append([]*pgx.Conn{open}, slices.Repeat([]*pgx.Conn{conn}, 60)...) {
		var ticket string
		check(t, on.QueryRow(t.Context(), "SELECT freshet.ticket()").Scan(&ticket))
		check(t, session.Add(ticket))
	}
	s.exec("SELECT freshet.tend_note(), pg_logical_emit_message(true, 'test', '')")
	s.Primary().Kill()
	check(t, s.Primary().Start(t.Context()))
	a.gets(s, "lost 1", session.Token())
}
