package e2e

import (
	"syscall"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/protocol"
)

// The nodes know the run that wrote, and the next that they see begins past its end.
func TestARestoreBetweenTwoKnownRunsIsReported(t *testing.T) {
	variants(t, map[string]bool{"from before the first": false, "from its middle": true}, func(t *testing.T, running bool) {
		c := prepare(t, layout{nodes: 2})
		s := c.shards[0]
		survivor := c.tokenOf(s.Primary(), 2, 1)
		restore := s.snapshot(s.Primary())
		if running {
			s.setRev(3, 1)
			copied := s.copyRunning(s.Primary())
			restore = func() { s.restoreFrom(copied, s.Primary()) }
		}
		c.start(2)
		losers := []string{c.tokenOf(s.Primary(), 1, 1), c.readersToken("trips:1", 1, 2)}
		c.awaitAccount(func(account protocol.Remains) bool { return len(account.Runs) == 1 && account.Runs[0].HasWritten() })
		c.killNodes()
		restore()
		s.exec(padding)
		s.restart(s.Primary())

		c.launch()
		for _, loser := range losers {
			c.isToldOnce(loser, "trips:1", tripRow(1, 0))
		}
		if running { // The run that was copied is itself in doubt.
			c.reads(c.resume(survivor).Get, "trips:2", tripRow(2, 1))
		}
	})
}

func TestRestartsAndCrashesThatNoNodeSawLoseNothing(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	tokens := map[int]string{}
	for id := 1; id <= 4; id++ {
		if tokens[id] = c.tokenOf(s.Primary(), id, 1); id%2 == 0 {
			s.restart(s.Primary())
			s.restart(s.Primary())
			continue
		}
		s.Primary().Kill()
		check(t, s.Primary().Start(t.Context()))
	}
	c.start(1)
	for id, token := range tokens {
		c.reads(c.resume(token).Get, tripKey(id), tripRow(id, 1))
	}
}

func TestACrashAndARestartWithNoWriteBetweenLoseNothingIfANodeSawThem(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	token := c.tokenOf(s.Primary(), 1, 1)
	s.Primary().Kill()
	check(t, s.Primary().Start(t.Context()))
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 1))
	s.restart(s.Primary())
	c.reads(c.resume(token).GetStrict, "trips:1", tripRow(1, 1))
}

func TestAnUpgradeOfAnOlderCopyIsReported(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	copied := s.copyRunning(s.Primary())
	c.start(1)
	loser := c.tokenOf(s.Primary(), 1, 1)
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 1))
	c.nodes[0].Pause()
	s.restoreFrom(copied, s.Primary())
	check(t, s.Primary().Upgrade(t.Context()))
	c.nodes[0].Resume()
	c.follows("trips:1", tripRow(1, 0))
	c.isToldOnce(loser, "trips:1", tripRow(1, 0))
}

func TestADumpThatWasRestoredBeforeAnyNodeRanIsReported(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	restore := s.dump()
	loser := c.tokenOf(s.Primary(), 1, 1)
	restore()
	kept := c.tokenOf(s.Primary(), 2, 1)
	s.exec(padding)
	c.start(1)
	c.isToldOnce(loser, "trips:1", tripRow(1, 0))
	c.reads(c.resume(kept).Get, "trips:2", tripRow(2, 1))
}

func TestABackendsCrashAWriteAndARestartThatNoNodeSawLoseNothing(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	s.crashBackend()
	token := c.tokenOf(s.Primary(), 1, 1)
	s.restart(s.Primary())
	c.start(1)
	c.reads(c.resume(token).Get, "trips:1", tripRow(1, 1))
}

// bothTokensOf returns a write's recorded token, and the one that it would get within BEGIN.
func (c *tier) bothTokensOf(id, rev int) []string {
	text := c.tokenOf(c.shards[0].Primary(), id, rev)
	return []string{text, token.Unrecorded(text)}
}

func (c *tier) areToldOfTripOne(losers []string) {
	c.Helper()
	c.follows("trips:1", tripRow(1, 0))
	for _, loser := range losers {
		c.isToldOnce(loser, "trips:1", tripRow(1, 0))
	}
}

func TestARestoreToBeforeARunThatANodeKnewIsReported(t *testing.T) {
	variants(t, map[string]bool{"seen to its end": false, "first seen after a checkpoint": true}, func(t *testing.T, late bool) {
		c := prepare(t, solo)
		s := c.shards[0]
		restore := s.setAside()
		losers := c.bothTokensOf(1, 1)
		if late {
			s.exec("CHECKPOINT")
		}
		c.start(1)
		c.follows("trips:1", tripRow(1, 1))
		if !late {
			s.restart(s.Primary())
			s.setRev(2, 1)
			c.follows("trips:2", tripRow(2, 1))
		}
		c.nodes[0].Pause()
		restore()
		s.exec(padding)
		s.restart(s.Primary())
		c.nodes[0].Resume()
		c.areToldOfTripOne(losers)
	})
}

func TestACrashMakesNoNodeForgetARestore(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	copied := s.copyRunning(s.Primary())
	losers := c.bothTokensOf(1, 1)
	s.restoreFrom(copied, s.Primary())
	s.exec(padding)
	s.restart(s.Primary())
	c.start(1)
	c.areToldOfTripOne(losers)
	s.Primary().Kill()
	check(t, s.Primary().Start(t.Context()))
	s.setRev(2, 1)
	c.follows("trips:2", tripRow(2, 1))
	c.areToldOfTripOne(losers)
}

func TestABackendsCrashHidesNoDumpsRestore(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	restore := s.dump()
	losers := c.bothTokensOf(1, 1)
	restore()
	s.setRev(2, 1)
	s.crashBackend()
	s.setRev(2, 2)
	s.restart(s.Primary())
	c.start(1)
	c.areToldOfTripOne(losers)
}

func (s *shard) crashBackend() {
	writer := pgtest.Value[int](s.t, s.Primary(), "SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'")
	check(s.t, syscall.Kill(writer, syscall.SIGKILL))
	eventually(s.t, func() error {
		return s.Primary().Exec(s.t.Context(), "SELECT 1 / num_nonnulls(pg_last_wal_replay_lsn())")
	})
}

func TestADumpFromAnEarlierRunIsReportedByANewNode(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	restore := s.dump()
	s.restart(s.Primary())
	losers := c.bothTokensOf(1, 1)
	restore()
	kept := c.tokenOf(s.Primary(), 2, 1)
	c.start(1)
	c.areToldOfTripOne(losers)
	c.reads(c.resume(kept).Get, "trips:2", tripRow(2, 1))
}
