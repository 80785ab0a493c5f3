package e2e

import (
	"errors"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// untold describes a read that should have heard of a loss, or is nil if it did.
func (c *tier) untold(session *freshet.Session, key string) error {
	row, err := c.answer(session.Get, key)
	return complain(errors.Is(err, freshet.ErrWriteLost), "%s is %s (%v), with no word of its lost write", key, row, err)
}

func TestALossOfAWholeShardsTokenIsReportedOnTheKeyThatLostIt(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	restore := s.snapshot(s.Primary())
	c.start(1)
	s.exec(padding)
	s.setRev(1, 1)
	session := c.resume(pgtest.Value[string](t, s.Primary(), "SELECT freshet.token()"))
	restore()
	c.follows("trips:1", tripRow(1, 0))
	check(t, c.untold(session, "trips:2"))
	knownbug.Assumed(t, "W6", c.untold(session, "trips:1"))
}

func TestARestoreOfAWriteThatHasLeftTheTokenIsReported(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	restore := s.snapshot(s.Primary())
	c.start(1)
	s.exec(padding)
	session := c.resume(c.tokenOf(s.Primary(), 1, 1))
	eventually(t, func() error {
		c.reads(session.Get, "trips:1", tripRow(1, 1))
		return complain(session.Token() == "", "the token is still %q", session.Token())
	})
	restore()
	c.follows("trips:1", tripRow(1, 0))
	knownbug.Assumed(t, "K4", c.untold(session, "trips:1"))
}

func TestARestoreAndARestartThatNoNodeSawAreReported(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	restore := s.snapshot(s.Primary())
	loser := c.tokenOf(s.Primary(), 1, 1)
	restore()
	s.exec(padding)
	s.restart(s.Primary())
	c.start(1)
	check(t, c.untold(c.resume(loser), "trips:1"))
}

func TestAnAsynchronousCommitThatWasReadOutlivesACrash(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	s.set(s.Primary(), "wal_writer_delay", "10s")
	c.reads(c.client.GetStrict, "trips:2", tripRow(2, 0))
	s.exec("SET synchronous_commit = off; UPDATE trips SET rev = 1 WHERE id = 1")
	session := c.client.NewSession()
	c.reads(session.Get, "trips:1", tripRow(1, 1))
	s.Primary().Kill()
	check(t, s.Primary().Start(t.Context()))
	if rev := pgtest.Value[int](t, s.Primary(), "SELECT rev FROM trips WHERE id = 1"); rev != 1 {
		t.Fatalf("the crash took the row back to revision %d, after the session had read the next", rev)
	}
	eventually(t, func() error {
		_, err := c.answer(session.Get, "trips:1")
		return err
	})
	c.reads(session.Get, "trips:1", tripRow(1, 1))
}

// An idle server with archive_timeout rests at the end of a segment, where a crash could also have torn a record.
func TestAReaderHearsOfARestoreThoughTheLogLastRestedAtASegmentsEnd(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	restore := s.snapshot(s.Primary())
	c.start(1)
	s.exec(padding)
	session := c.resume("")
	eventually(t, func() error {
		s.setRev(1, 1)
		c.reads(session.GetStrict, "trips:1", tripRow(1, 1))
		return complain(session.Token() != "", "the write settled before it was read")
	})
	reader := session.Token()
	s.exec("SELECT pg_switch_wal()")
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 1))
	c.nodes[0].Pause()
	restore()
	for rev := range 3 {
		s.setRev(2, rev)
		s.exec("SELECT pg_switch_wal()")
	}
	s.exec("CHECKPOINT")
	c.nodes[0].Resume()
	c.follows("trips:1", tripRow(1, 0))
	c.isToldOnce(reader, "trips:1", tripRow(1, 0))
}

func TestARestoreFromTheMiddleOfARunAndACrashThatNoNodeSawAreReported(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	copied := s.copyRunning(s.Primary())
	loser := c.tokenOf(s.Primary(), 1, 1)
	s.restoreAndCrash(copied)
	c.start(1)
	c.isToldOnce(loser, "trips:1", tripRow(1, 0))
}

func TestARestoreThatLooksLikeACrashIsReportedToJustTheWritersThatItConcerns(t *testing.T) {
	variants(t, map[string]string{"with the interlock": "", "without": "interlock: off"}, func(t *testing.T, settings string) {
		c := prepare(t, layout{settings: settings})
		s := c.shards[0]
		s.restart(s.Primary()) // The set-up has noted its own run.
		survivor := c.tokenOf(s.Primary(), 2, 1)
		copied := s.copyRunning(s.Primary())
		loser := c.tokenOf(s.Primary(), 1, 1)
		s.restoreAndCrash(copied)
		c.start(1)
		c.isToldOnce(loser, "trips:1", tripRow(1, 0))
		c.reads(c.resume(survivor).Get, "trips:2", tripRow(2, 1))
	})
}

func TestARestoreThatLooksLikeACrashIsReportedToAReader(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	copied := s.copyRunning(s.Primary())
	loser := c.readersToken("trips:1", 1, 1)
	c.killNodes()
	s.restoreAndCrash(copied)
	c.launch()
	check(t, c.untold(c.resume(loser), "trips:1"))
}

// restoreAndCrash leaves no trace of the restore, since the log grows back with no write to a cached table.
func (s *shard) restoreAndCrash(copied string) {
	s.restoreFrom(copied, s.Primary())
	s.exec(padding)
	s.Primary().Kill()
	check(s.t, s.Primary().Start(s.t.Context()))
}
