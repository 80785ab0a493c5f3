package e2e

import (
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// The commit's wait is cancelled, so the keepers last saw the quorum in force. Only the primary has the commit when it dies.
// Sessions whose tickets wrote no cached row, and had ended by then, are served all the while.
func TestWhileAPrimaryIsSilentOnlyATicketThatItAloneMayHaveIsRefused(t *testing.T) {
	t.Parallel()
	c := ticketed(t, quorum)
	s := c.shards[0]
	primary := s.Primary()
	c.start(quorum.nodes)
	c.awaitFresh()
	c.awaitWitnesses()
	c.warm("trips:1")
	conn := pgtest.Connect(t, primary.DSN)
	pid := conn.PgConn().PID()
	var harmless []string
	for _, sql := range []string{
		"BEGIN; UPDATE trips SET rev = 9 WHERE false; SELECT freshet.ticket('trips:1'); COMMIT",
		"BEGIN; " + setRevSQL(1, 9) + "; ROLLBACK",
	} {
		harmless = append(harmless, c.ticketIn(conn, sql))
	}
	s.setRev(2, 1) // A rollback flushes nothing.
	c.awaitNewerProof()
	ticket := c.ticketIn(conn, "BEGIN; "+setRevSQL(1, 1))

	for _, m := range s.Replicas() {
		sender := pgtest.Value[int](t, primary, "SELECT pid FROM pg_stat_replication WHERE application_name = $1", m.Name)
		check(t, syscall.Kill(sender, syscall.SIGSTOP))
	}
	committed := make(chan error, 1)
	go func() { committed <- conn.PgConn().Exec(t.Context(), "COMMIT").Close() }()
	s.await(primary, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep')")
	s.exec("SELECT pg_cancel_backend($1)", pid)
	check(t, <-committed)
	primary.Kill()

	for _, held := range harmless {
		c.reads(c.resume(held).Get, "trips:1", tripRow(1, 0))
	}
	c.refuses(c.resume(ticket).Get, "trips:1", time.Second)
	_, err := s.Failover(t.Context())
	check(t, err)
	c.isToldOnce(ticket, "trips:1", tripRow(1, 0))
}
