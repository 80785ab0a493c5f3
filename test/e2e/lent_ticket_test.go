package e2e

import (
	"testing"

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
