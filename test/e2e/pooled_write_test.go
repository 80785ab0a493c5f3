package e2e

import (
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// The connection has pgx's default mode, in which a direct one would prepare its commit.
func TestWritesThroughPgBouncerCountOnNoOneBackend(t *testing.T) {
	t.Parallel()
	program := optional(t, "pgbouncer")
	c := prepare(t, quorum)
	url := c.startPooler(program, c.shards[0])(c.shards[0].Primary().Name + "_app")
	c.start(1)
	c.awaitFresh()
	conn, other := pgtest.Connect(t, url), pgtest.Connect(t, url)
	held, err := other.Begin(t.Context())
	check(t, err)
	backends := map[string]bool{}
	for i := range 40 {
		check(t, new(freshet.Session).Write(t.Context(), conn, func(tx *freshet.Tx) error {
			results, err := conn.PgConn().Exec(t.Context(), "SELECT pg_backend_pid(), pg_logical_emit_message(true, 'test', 'x')").ReadAll()
			check(t, err)
			backends[string(results[0].Rows[0][0])] = true
			tx.Changed("trips:100")
			return nil
		}))
		if i == 0 {
			check(t, held.Rollback(t.Context()))
		}
	}
	if len(backends) < 2 {
		t.Error("all writes ran on one backend")
	}
}
