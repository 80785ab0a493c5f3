package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/node/admin"
)

// backUp copies the members' disks. Recovering brings them all back to the restore point "good", as from an archive.
func (s *shard) backUp() (recoverToGood func()) {
	s.t.Helper()
	primary := s.Primary()
	archive := primary.DataDir + ".archive"
	restore := s.snapshot(s.Members...)
	return func() {
		s.t.Helper()
		for _, m := range s.Members {
			m.Kill()
		}
		output(s.t, exec.Command("cp", "-a", filepath.Join(s.Primary().DataDir, "pg_wal"), archive))
		copied := primary.DataDir + ".snapshot"
		settings, err := os.OpenFile(filepath.Join(copied, "postgresql.auto.conf"), os.O_APPEND|os.O_WRONLY, 0)
		check(s.t, err)
		_, err = fmt.Fprintf(settings, "restore_command = 'cp %s/%%f %%p'\nrecovery_target_name = good\nrecovery_target_action = promote\n", archive)
		check(s.t, err)
		check(s.t, settings.Close())
		check(s.t, os.WriteFile(filepath.Join(copied, "recovery.signal"), nil, 0o644))
		restore()
		s.await(primary, "SELECT NOT pg_is_in_recovery()")
	}
}

// nextTimeline has a lone primary go through a promotion.
func (s *shard) nextTimeline() {
	s.t.Helper()
	check(s.t, s.Primary().Stop(s.t.Context()))
	check(s.t, os.WriteFile(filepath.Join(s.Primary().DataDir, "standby.signal"), nil, 0o644))
	check(s.t, s.Primary().Start(s.t.Context()))
	s.exec("SELECT pg_promote()")
}

func (s *shard) restart(m *pgshard.Member) {
	s.t.Helper()
	check(s.t, m.Stop(s.t.Context()))
	check(s.t, m.Start(s.t.Context()))
}

// PostgreSQL then writes a history whose forks go backwards.
func TestARecoveryToBeforeAFailoverDiscardsWhatFollowed(t *testing.T) {
	t.Parallel()
	c := prepare(t, quorum)
	s := c.shards[0]
	first := s.Primary()
	recoverToGood := s.backUp()
	c.start(quorum.nodes)
	s.exec("SELECT pg_create_restore_point('good')")
	s.exec(padding)
	mistake := c.tokenOf(first, 1, 1)
	c.follows("trips:1", tripRow(1, 1))
	c.warm("trips:1")
	s.failOver()
	s.setRev(2, 1)
	c.follows("trips:2", tripRow(2, 1))

	recoverToGood()
	// The replicas cannot follow such a history.
	s.set(first, "synchronous_standby_names", "")
	for _, m := range s.Members[1:] {
		m.Kill()
		c.command("member", "out", "0", m.Name)
	}
	c.follows("trips:1", tripRow(1, 0))
	c.isToldOnce(mistake, "trips:1", tripRow(1, 0))
	pgtest.Exec(t, first, "UPDATE trips SET rev = 2 WHERE id = 1")
	c.follows("trips:1", tripRow(1, 2))
}

func TestAQuorumDoesNotExcuseWhatARecoveryDiscards(t *testing.T) {
	t.Parallel()
	c := prepare(t, quorum)
	s := c.shards[0]
	recoverToGood := s.backUp()
	c.start(quorum.nodes)
	survivor := c.tokenOf(s.Primary(), 2, 1)
	s.exec("SELECT pg_create_restore_point('good')")
	loser := c.tokenOf(s.Primary(), 1, 1)
	c.follows("trips:1", tripRow(1, 1))

	recoverToGood()
	for _, restart := range []func(){func() {}, c.replaceNodes} {
		restart()
		c.follows("trips:1", tripRow(1, 0))
		c.isToldOnce(loser, "trips:1", tripRow(1, 0))
		c.reads(c.resume(survivor).Get, "trips:2", tripRow(2, 1))
	}
}

// The primary also waits for a server that is no member, so the shard acts as under acks: primary.
func TestAQuorumThatIsNotInForceExcusesNothing(t *testing.T) {
	t.Parallel()
	c := prepare(t, quorum)
	s := c.shards[0]
	successor, stranger := s.Members[1], s.Members[2]
	s.listed = s.listed[:2]
	c.start(1)
	c.awaitFresh()
	s.set(successor, "primary_conninfo", "")
	s.await(successor, "SELECT NOT EXISTS (SELECT FROM pg_stat_wal_receiver)")
	loser := c.tokenOf(s.Primary(), 1, 1)

	s.Primary().Kill()
	stranger.Kill()
	s.set(successor, "synchronous_standby_names", "")
	pgtest.Exec(t, successor, "SELECT pg_promote()")
	c.command("member", "out", "0", s.Members[0].Name)
	c.isToldOnce(loser, "trips:1", tripRow(1, 0))
}

// Two members had the write, but the third is promoted.
func TestAFailoverToAReplicaThatLacksAQuorumsWriteIsALoss(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum)
	s := c.shards[0]
	successor, ahead := s.Members[1], s.Members[2]
	s.set(successor, "primary_conninfo", "")
	s.await(successor, "SELECT NOT EXISTS (SELECT FROM pg_stat_wal_receiver)")
	loser := c.tokenOf(s.Primary(), 1, 1)
	c.follows("trips:1", tripRow(1, 1))
	c.neverStale("trips:2", tripRow(2, 0))

	s.Primary().Kill()
	ahead.Kill()
	s.set(successor, "synchronous_standby_names", "")
	pgtest.Exec(t, successor, "SELECT pg_promote()")
	c.command("member", "out", "0", s.Members[0].Name)
	c.command("member", "out", "0", ahead.Name)
	c.isToldOnce(loser, "trips:1", tripRow(1, 0))
}

// The old primary still has a replica to wait for, so it goes on acknowledging writes after the promotion.
func TestWritesThatADeposedPrimaryAcknowledgedAreALoss(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum)
	s := c.shards[0]
	old, successor, loyal := s.Members[0], s.Members[1], s.Members[2]
	s.set(successor, "synchronous_standby_names", "")
	pgtest.Exec(t, successor, "SELECT pg_promote()")
	loser := c.tokenOf(old, 1, 1)
	c.awaitStale()

	old.Kill()
	loyal.Kill()
	c.command("member", "out", "0", old.Name)
	c.command("member", "out", "0", loyal.Name)
	c.isToldOnce(loser, "trips:1", tripRow(1, 0))
}

func TestARestartUnderAnotherNameLosesNothing(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	s.nextTimeline()
	written := c.tokenOf(s.Primary(), 1, 1)
	c.follows("trips:1", tripRow(1, 1))
	s.listed[0].name = "renamed"
	c.reload()
	c.awaitStatus(func(status admin.Status) error {
		return complain(status.Shards[0].Members[0].Name == "renamed", "%s still has the old name", status.Node)
	})
	c.awaitFresh()

	s.restart(s.Primary())
	s.setRev(2, 1)
	c.follows("trips:2", tripRow(2, 1))
	c.reads(c.resume(written).Get, "trips:1", tripRow(1, 1))
}

// The timeline's history then claims all the log that the restored primary wrote.
func TestPromotingAReplicaThatIsAheadOfARestoreDiscardsWhatFollowed(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{store: pgtest.Options{Replicas: 1, Async: true}})
	s := c.shards[0]
	ahead := s.Members[1]
	restore := s.snapshot(s.Primary())
	c.start(1)
	s.exec(padding)
	regained := c.tokenOf(s.Primary(), 2, 1)
	check(t, s.CatchUp(t.Context()))
	c.follows("trips:2", tripRow(2, 1))

	restore()
	loser := c.tokenOf(s.Primary(), 1, 1)
	c.follows("trips:2", tripRow(2, 0))
	c.warm("trips:1", "trips:2")

	s.Primary().Kill()
	pgtest.Exec(t, ahead, "SELECT pg_promote()")
	c.command("member", "out", "0", s.Members[0].Name)
	c.follows("trips:1", tripRow(1, 0))
	c.follows("trips:2", tripRow(2, 1))
	c.isToldOnce(loser, "trips:1", tripRow(1, 0))
	c.reads(c.resume(regained).Get, "trips:2", tripRow(2, 1))
}

// By then its last checkpoint no longer says where it took up the log.
func TestARestoreThatNodesSeeOnlyAfterACheckpointIsReported(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	survivor := c.tokenOf(s.Primary(), 2, 1)
	restore := s.snapshot(s.Primary())
	s.exec(padding)
	loser := c.tokenOf(s.Primary(), 1, 1)

	restore()
	s.exec(padding + "; DROP TABLE padding; " + padding)
	s.exec("CHECKPOINT")
	c.start(1)
	c.isToldOnce(loser, "trips:1", tripRow(1, 0))
	c.reads(c.resume(survivor).Get, "trips:2", tripRow(2, 1))
}

func TestNodesTellNewOnesOfALoss(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{nodes: 2})
	s := c.shards[0]
	restore := s.snapshot(s.Primary())
	c.start(2)
	s.exec(padding)
	loser := c.tokenOf(s.Primary(), 1, 1)
	c.follows("trips:1", tripRow(1, 1))
	restore()
	s.exec(padding + "; DROP TABLE padding; " + padding)
	c.neverStale("trips:2", tripRow(2, 0))
	c.follows("trips:1", tripRow(1, 0))
	// Now the server itself shows no sign of the restore.
	s.restart(s.Primary())
	c.follows("trips:3", tripRow(3, 0))

	for _, n := range c.nodes {
		n.Kill()
		n.Process = c.spawn(n.name, exec.Command(binary(t), "node", "--config", n.file))
		c.awaitFresh()
	}
	c.isToldOnce(loser, "trips:1", tripRow(1, 0))
}
