package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/knownbug"
)

// The new log begins past the old one's end, as after a restart that switched segments.
func TestAWriteThatResettingTheLogDiscardedIsReported(t *testing.T) {
	variants(t, map[string]bool{"by a node that ran throughout": true, "by a new node": false}, func(t *testing.T, running bool) {
		c := prepare(t, solo)
		s := c.shards[0]
		if running {
			c.start(1)
		}
		s.exec("CHECKPOINT")
		loser := c.tokenOf(s.Primary(), 1, 1)
		s.Primary().Kill()
		check(t, s.Primary().ResetLog(t.Context()))
		check(t, s.Primary().Start(t.Context()))
		later := c.tokenOf(s.Primary(), 2, 1)
		if !running {
			c.start(1)
		}
		c.follows("trips:2", tripRow(2, 1))
		c.isToldOnce(loser, "trips:1", tripRow(1, 0))
		c.reads(c.resume(later).Get, "trips:2", tripRow(2, 1))
	})
}

func TestResettingACleanlyStoppedLogOrTheStatisticsLosesNothing(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	survivor := c.tokenOf(s.Primary(), 1, 1)
	check(t, s.Primary().Stop(t.Context()))
	check(t, s.Primary().ResetLog(t.Context()))
	check(t, s.Primary().Start(t.Context()))
	s.exec("SELECT pg_stat_reset_shared(kind) FROM unnest('{archiver,bgwriter,io,wal}'::text[]) kind")
	c.start(1)
	c.reads(c.resume(survivor).Get, "trips:1", tripRow(1, 1))
}

// A server whose disk is full stops cleanly, and only logs that it could not save them.
func TestARestartThatFindsNoStatisticsLosesNothing(t *testing.T) {
	variants(t, map[string]bool{"in the same segment": false, "after a switch": true}, func(t *testing.T, switched bool) {
		c := prepare(t, solo)
		s := c.shards[0]
		if switched {
			s.exec("ALTER SYSTEM SET archive_mode = on")
			s.restart(s.Primary())
		}
		survivor := c.tokenOf(s.Primary(), 1, 1)
		check(t, s.Primary().Stop(t.Context()))
		check(t, os.Remove(filepath.Join(s.Primary().DataDir, "pg_stat", "pgstat.stat")))
		check(t, s.Primary().Start(t.Context()))
		c.start(1)
		_, err := c.answer(c.resume(survivor).Get, "trips:1")
		if switched && errors.Is(err, freshet.ErrWriteLost) {
			knownbug.Expect(t, "H501", err)
		}
		check(t, err)
	})
}
