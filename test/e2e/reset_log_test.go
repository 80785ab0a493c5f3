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
		c.reads(c.resume(survivor).Get, "trips:1", tripRow(1, 1))
	})
}

// The checkpoint stands for one that saved the write's record and not its row.
func TestAResetOfTheLogIsReportedThoughNoNodeSawTheNextRun(t *testing.T) {
	variants(t, map[string]func(*shard){
		"that crashes": (*shard).crash,
		"whose statistics are reset": func(s *shard) {
			s.exec("SELECT pg_stat_reset_shared(kind), pg_stat_reset_slru(NULL) FROM unnest('{archiver,bgwriter,wal}'::text[]) kind")
		},
		"that writes and stops": func(s *shard) {
			s.setRev(2, 1)
			s.restart(s.Primary())
		},
	}, func(t *testing.T, end func(*shard)) {
		c := prepare(t, solo)
		s := c.shards[0]
		loser := c.tokenOf(s.Primary(), 1, 1)
		s.exec("CHECKPOINT")
		s.Primary().Kill()
		check(t, s.Primary().ResetLog(t.Context()))
		check(t, s.Primary().Start(t.Context()))
		end(s)
		later := c.tokenOf(s.Primary(), 3, 1)
		s.exec("SELECT pg_switch_wal()")
		s.crash()
		c.start(1)
		c.isToldOnce(loser, "trips:1", tripRow(1, 1))
		c.reads(c.resume(later).Get, "trips:3", tripRow(3, 1))
	})
}

// The recovery removes the file with which the reset began. By default it only renames that for later use.
func TestAResetOfTheLogIsReportedThoughTheNextRunLeftItsFileAndCrashed(t *testing.T) {
	variants(t, map[string]string{"recycled": "on", "deleted": "off"}, func(t *testing.T, recycle string) {
		c := prepare(t, keepsNoLog)
		s := c.shards[0]
		s.exec("ALTER SYSTEM SET wal_recycle = " + recycle)
		loser := c.tokenOf(s.Primary(), 1, 1)
		s.exec("CHECKPOINT") // It stands for one that saved the write's record and not its row.
		s.Primary().Kill()
		check(t, s.Primary().ResetLog(t.Context()))
		check(t, s.Primary().Start(t.Context()))
		s.exec(switchFile)
		s.exec("SELECT pg_logical_emit_message(true, '', '')")
		s.crash()
		c.start(1)
		if recycle == "off" {
			knownbug.Assumed(t, "H502", c.untold(c.resume(loser), "trips:1"))
		}
		c.isToldOnce(loser, "trips:1", tripRow(1, 1))
	})
}

func (s *shard) crash() {
	s.t.Helper()
	s.Primary().Kill()
	check(s.t, s.Primary().Start(s.t.Context()))
}

func TestACrashInANewSegmentAndARestartThatNoNodeSawLoseNothing(t *testing.T) {
	type history struct {
		switches int
		recycle  string
	}
	variants(t, map[string]history{"in the next": {1, "off"}, "past recycled ones": {3, "on"}, "past deleted ones": {3, "off"}}, func(t *testing.T, h history) {
		c := prepare(t, solo)
		s := c.shards[0]
		survivor := c.tokenOf(s.Primary(), 1, 1)
		s.exec("ALTER SYSTEM SET wal_recycle = " + h.recycle)
		s.set(s.Primary(), "wal_keep_size", "0")
		for range h.switches {
			s.exec(switchFile)
		}
		s.crash()
		s.restart(s.Primary())
		c.start(1)
		_, err := c.answer(c.resume(survivor).Get, "trips:1")
		deleted := h.switches > 1 && h.recycle == "off"
		if !deleted || !errors.Is(err, freshet.ErrWriteLost) {
			check(t, err)
		}
		if deleted {
			knownbug.Expect(t, "H501", err)
		}
	})
}
