package e2e

import (
	"errors"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestAPrimaryThatDiesBehindPgBouncerBeforeTheTokenGivesNoSuccess(t *testing.T) {
	t.Parallel()
	program := optional(t, "pgbouncer")
	c := prepare(t, quorum)
	s := c.shards[0]
	s.exec("SELECT freshet.switch_tickets(false)")
	url := c.startPooler(program, s)(s.Primary().Name + "_app")
	c.start(1)
	c.awaitFresh()
	conn, blocker := pgtest.Connect(t, url), pgtest.Connect(t, s.Primary().DSN)
	session, ended := new(freshet.Session), make(chan error)
	go func() {
		ended <- session.Write(t.Context(), conn, func(tx *freshet.Tx) error {
			_, err := conn.PgConn().Exec(t.Context(), "SELECT pg_logical_emit_message(true, 'test', 'x')").ReadAll()
			if err == nil { // The token's query reads that table.
				_, err = blocker.Exec(t.Context(), "BEGIN; LOCK TABLE freshet.shard")
			}
			return err
		})
	}()
	s.await(s.Primary(), "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query LIKE '%freshet.token%'")
	s.Primary().Kill()
	err := <-ended
	unsure := errors.Is(err, freshet.ErrCommitUnknown) || errors.Is(err, freshet.ErrUnacknowledged)
	check(t, complain(unsure && session.Token() == "", "got %v, and the token %q", err, session.Token()))
}
