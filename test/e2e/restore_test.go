package e2e

import (
	"os"
	"os/exec"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// padding makes a few megabytes of log, so that what follows lies far beyond what came before.
const padding = "CREATE TABLE padding AS SELECT generate_series(1, 100000)"

// snapshot copies the members' disks as of one instant. Restoring them leaves them running.
func (s *shard) snapshot(members ...*pgshard.Member) (restore func()) {
	s.t.Helper()
	for _, m := range members {
		m.Kill()
	}
	for _, m := range members {
		output(s.t, exec.Command("cp", "-a", m.DataDir, m.DataDir+".snapshot"))
		check(s.t, m.Start(s.t.Context()))
	}
	return func() {
		s.t.Helper()
		for _, m := range members {
			m.Kill()
		}
		for _, m := range members {
			check(s.t, os.RemoveAll(m.DataDir))
			check(s.t, os.Rename(m.DataDir+".snapshot", m.DataDir))
			check(s.t, m.Start(s.t.Context()))
		}
	}
}

func TestShardRestoredFromASnapshotStartsOver(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := prepare(t, l)
		s := c.shards[0]
		restore := s.snapshot(s.Members...)
		c.start(l.nodes)
		s.exec(padding)
		s.exec("UPDATE trips SET rev = 1 WHERE id IN (1, 2)")
		c.awaitFresh()
		c.warm("trips:1", "trips:2")

		restore()
		session := c.client.NewSession()
		s.write(session, "UPDATE trips SET rev = 2 WHERE id = 2", "trips:2")
		c.follows("trips:1", tripRow(1, 0))
		c.follows("trips:2", tripRow(2, 2))
		c.reads(session.Get, "trips:2", tripRow(2, 2))
		c.awaitFresh()
		c.startLoad(c.toPrimary)
	})
}

func TestReplicasAheadOfARestoredPrimaryDoNotCount(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s := c.shards[0]
	restore := s.snapshot(s.Primary())
	c.start(async.nodes)
	s.exec(padding)
	s.setRev(1, 1)
	check(t, s.CatchUp(t.Context()))
	c.awaitFresh()
	c.warm("trips:1", "trips:2")

	restore()
	s.setRev(2, 2)
	c.follows("trips:1", tripRow(1, 0))
	c.follows("trips:2", tripRow(2, 2))
	c.awaitFresh()
}

func TestRestartOfThePrimaryDropsNothing(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum)
	s := c.shards[0]
	c.warm("trips:100")
	// The crash leaves the log flushed to the middle of a record.
	_, err := pgtest.Connect(t, s.Primary().DSN).Exec(t.Context(), "BEGIN; SELECT pg_logical_emit_message(true, '', repeat('x', 30000000))")
	check(t, err)
	for rev, stop := range []func(){s.Primary().Kill, func() { check(t, s.Primary().Stop(t.Context())) }} {
		c.reads(c.client.Get, "trips:2", tripRow(2, 0))
		stop()
		check(t, s.Primary().Start(t.Context()))
		s.setRev(1, rev+1)
		c.follows("trips:1", tripRow(1, rev+1))
		c.neverStale("trips:1", tripRow(1, rev+1))
		c.kept("trips:100")
	}
}

func TestTwoPromotionsToOneTimelineAreToldApart(t *testing.T) {
	t.Parallel()
	c := deploy(t, async)
	s := c.shards[0]
	first, second := s.Members[1], s.Members[2]
	check(t, s.Primary().Stop(t.Context()))
	s.set(second, "primary_conninfo", "")
	pgtest.Exec(t, first, "SELECT pg_promote()")
	c.command("member", "out", "0", s.Members[0].Name)
	pgtest.Exec(t, first, padding)
	s.streamed([]*pgshard.Member{first})
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 0))
	c.awaitFresh()
	c.neverStale("trips:2", tripRow(2, 0))
	pgtest.Exec(t, first, "UPDATE trips SET rev = 1 WHERE id = 1")
	c.follows("trips:1", tripRow(1, 1))
	c.warm("trips:1")

	first.Kill()
	pgtest.Exec(t, second, "SELECT pg_promote()")
	c.command("member", "out", "0", first.Name)
	pgtest.Exec(t, second, "UPDATE trips SET rev = 2 WHERE id = 1")
	c.follows("trips:1", tripRow(1, 2))
	c.awaitFresh()
}

func TestPromotionByMistakeIsUndoneByAMarkAndTheOperatorsWord(t *testing.T) {
	t.Parallel()
	c := deploy(t, async)
	s := c.shards[0]
	stray := s.Members[2]
	s.set(s.Primary(), "autovacuum", "off") // a commit of its own would make it a second primary
	pgtest.Exec(t, stray, "SELECT pg_promote()")
	pgtest.Exec(t, stray, "UPDATE trips SET rev = 1 WHERE id = 1")
	c.follows("trips:1", tripRow(1, 1))

	c.command("member", "out", "0", stray.Name)
	c.command("promoted", "0", s.Members[0].Name)
	s.setRev(1, 2)
	c.neverStale("trips:2", tripRow(2, 0))
	c.follows("trips:1", tripRow(1, 2))
	c.awaitFresh()
}
