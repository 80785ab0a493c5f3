package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// promoteAgain brings a crashed primary back as Patroni does, with log of its own before the fork.
func (s *shard) promoteAgain(m *pgshard.Member) {
	s.t.Helper()
	check(s.t, m.Start(s.t.Context()))
	check(s.t, m.Stop(s.t.Context()))
	check(s.t, os.WriteFile(filepath.Join(m.DataDir, "standby.signal"), nil, 0o644))
	check(s.t, m.Start(s.t.Context()))
	pgtest.Exec(s.t, m, "SELECT pg_promote()")
}

// The second crash comes while the keepers wait for a replica to follow the primary.
func TestASecondCrashOfAPrimaryThatWasPromotedAgainLosesNoWrite(t *testing.T) {
	variants(t, map[string]bool{"then promoted": true, "then restarted": false}, func(t *testing.T, promoted bool) {
		c := prepare(t, quorum)
		s := c.shards[0]
		primary, hidden := s.Members[0], c.curtain(s, 0)
		c.start(2)
		c.warm("trips:1", "trips:2")
		c.awaitWitnesses()
		session := c.client.NewSession()
		s.write(session, "UPDATE trips SET rev = 1 WHERE id = 1", "trips:1")
		check(t, s.CatchUp(t.Context()))

		hidden.close()
		primary.Kill()
		s.redirect(s.Members[1], nil)
		s.redirect(s.Members[2], nil)
		s.promoteAgain(primary)
		hidden.open()
		eventually(t, func() error {
			status := c.command("status")
			return complain(strings.Contains(status, primary.Name+"(primary"), "%s", status)
		})
		hidden.close()
		if primary.Kill(); promoted {
			s.promoteAgain(primary)
		} else {
			check(t, primary.Start(t.Context()))
		}
		s.redirect(s.Members[1], primary)
		s.redirect(s.Members[2], primary)
		s.setRev(2, 1)
		hidden.open()

		c.reads(session.Get, "trips:1", tripRow(1, 1))
		c.reads(c.client.GetStrict, "trips:2", tripRow(2, 1))
		c.follows("trips:2", tripRow(2, 1))
	})
}

func TestRowsOutliveACrashOfAPrimaryThatIsPromotedAgain(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum)
	s := c.shards[0]
	c.warm("trips:2")
	c.awaitNewerProof()
	s.setRev(1, 1)
	s.Primary().Kill()
	s.promoteAgain(s.Primary())
	c.writeOnceAdmitted(s.Primary().DSN, 2)
	c.follows("trips:1", tripRow(1, 2))
	c.awaitFresh()
	check(t, c.inMemory("trips:2"))
	c.follows("trips:2", tripRow(2, 0))
}
