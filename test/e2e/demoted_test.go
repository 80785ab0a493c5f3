package e2e

import (
	"os"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// Patroni does that when it loses its etcd.
func TestAQuorumIsServedWhileItsPrimaryIsDemoted(t *testing.T) {
	t.Parallel()
	undisturbed(t, func(t *testing.T, neverRefuses refusalCheck) {
		c := prepare(t, quorum)
		s := c.sealed(quorum.nodes)
		old := s.Primary()
		c.warm("trips:1")
		c.awaitWitnesses()
		signal := pgtest.Value[string](t, old, "SELECT current_setting('data_directory') || '/standby.signal'")
		check(t, old.Stop(t.Context()))
		neverRefuses(c, "trips:1", tripRow(1, 0))

		check(t, os.WriteFile(signal, nil, 0o666))
		check(t, old.Start(t.Context()))
		s.await(old, "SELECT count(*) = 2 FROM pg_stat_replication WHERE application_name NOT LIKE 'freshet:%'")
		c.awaitProbed(old)
		neverRefuses(c, "trips:1", tripRow(1, 0))
		neverRefuses(c, "trips:2", tripRow(2, 0))

		pgtest.Exec(t, old, "SELECT pg_promote()")
		c.writeOnceAdmitted(old.DSN, 1)
		c.follows("trips:1", tripRow(1, 1))
	})
}
