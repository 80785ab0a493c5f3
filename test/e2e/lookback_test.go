package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

const switchFile = "SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()"

var (
	// keepsNoLog has PostgreSQL's default, under which a recovery removes all files of the log but its last.
	keepsNoLog = layout{store: pgtest.Options{Settings: map[string]string{"wal_keep_size": "0"}}}
	unscouted  = layout{store: pgtest.Options{NoScouts: true}}
)

// copyOutOfReach copies a running primary, in such a way that no node can log in to the copy.
func (s *shard) copyOutOfReach() (dir string) {
	s.exec("ALTER ROLE freshet NOLOGIN")
	defer s.exec("ALTER ROLE freshet LOGIN")
	return s.copyRunning(s.Primary())
}

// crashAsUnderPatroni has the primary recover as a standby, and promotes it.
func (s *shard) crashAsUnderPatroni() {
	m := s.Primary()
	m.Kill()
	check(s.t, os.WriteFile(filepath.Join(m.DataDir, "standby.signal"), nil, 0o600))
	check(s.t, m.Start(s.t.Context()))
	s.exec("SELECT pg_promote()")
}

// The node runs throughout, and cannot log in to the copy until that has crashed.
func TestACopyThatPassesATokenOutOfReachAndCrashesIsReported(t *testing.T) {
	type history struct {
		layout
		writes           []string
		promoted, untold bool
	}
	variants(t, map[string]history{
		"by its log":                       {writes: []string{padding}},
		"by its log, though promoted":      {writes: []string{padding}, promoted: true},
		"though that log is gone":          {layout: keepsNoLog, writes: []string{switchFile, padding}},
		"without scouts, if it writes far": {layout: unscouted, writes: []string{switchFile, switchFile, padding}},
		"without scouts, if it ends near":  {layout: unscouted, writes: []string{padding}, untold: true},
	}, func(t *testing.T, h history) {
		c := deploy(t, h.layout)
		s := c.shards[0]
		copied := s.copyOutOfReach()
		reader := c.readersToken("trips:1", 1, 1)
		c.awaitNewerProof()

		s.restoreFrom(copied, s.Primary())
		for _, write := range h.writes {
			s.exec(write)
		}
		if h.promoted {
			s.crashAsUnderPatroni()
		} else {
			s.crash()
		}
		s.exec("ALTER ROLE freshet LOGIN")
		c.awaitNewerProof() // Until then the cached row may be served, which is not an older one.
		if h.untold {
			knownbug.Assumed(t, "K4", c.untold(c.resume(reader), "trips:1"))
		}
		c.isToldOnce(reader, "trips:1", tripRow(1, 0))
	})
}

// The copy ends before all the later commits that the node has seen, so only an early landmark can speak for its log.
func TestACopyFromEarlyInTheRunThatPassesATokenOutOfReachIsReported(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	kept := c.readersToken("trips:2", 2, 1)
	c.awaitNewerProof()
	copied := s.copyOutOfReach()
	reader := c.readersToken("trips:1", 1, 1)
	s.exec(switchFile)
	s.exec(padding)
	for rev := 1; rev <= 40; rev++ {
		c.readersToken("trips:3", 3, rev)
	}

	s.restoreFrom(copied, s.Primary())
	s.exec(padding)
	s.crash()
	s.exec("ALTER ROLE freshet LOGIN")
	c.awaitNewerProof()
	c.isToldOnce(reader, "trips:1", tripRow(1, 0))
	c.reads(c.resume(kept).Get, "trips:2", tripRow(2, 1))
}

// The copy has every commit that the node knew. Only the record of its own recovery shows that it lacks a later one.
func TestACopyFromAfterTheLastKnownCommitIsReportedToAWriterWithNoRecord(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	kept := c.readersToken("trips:2", 2, 1)
	c.awaitNewerProof()
	s.exec("ALTER ROLE freshet NOLOGIN")
	s.exec("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = 'freshet'")
	copied := s.copyRunning(s.Primary())
	s.setRev(1, 1)
	tx, err := pgtest.Connect(t, s.Primary().DSN).Begin(t.Context())
	check(t, err)
	var loser string
	check(t, tx.QueryRow(t.Context(), "SELECT freshet.token('trips:1')").Scan(&loser))

	s.restoreFrom(copied, s.Primary())
	s.exec(padding)
	s.crash()
	s.exec("ALTER ROLE freshet LOGIN")
	c.isToldOnce(loser, "trips:1", tripRow(1, 0))
	c.reads(c.resume(kept).Get, "trips:2", tripRow(2, 1))
}

func TestAnOrdinaryCrashLosesNothingForAReader(t *testing.T) {
	type history struct {
		layout
		end func(*tier)
	}
	crashes := func(c *tier) { c.shards[0].crash() }
	variants(t, map[string]history{
		"with scouts":   {solo, crashes},
		"without":       {unscouted, crashes},
		"under Patroni": {solo, func(c *tier) { c.shards[0].crashAsUnderPatroni() }},
		"just after a large write": {solo, func(c *tier) {
			c.shards[0].exec(padding)
			crashes(c)
		}},
		"whose recovery removes the last commit's file": {keepsNoLog, func(c *tier) {
			c.shards[0].exec("SELECT pg_switch_wal()")
			c.awaitNewerProof()
			crashes(c)
		}},
		"just after a switch of files": {keepsNoLog, func(c *tier) {
			c.shards[0].exec(switchFile)
			crashes(c)
		}},
		"while the node is paused": {solo, func(c *tier) {
			c.nodes[0].Pause()
			defer c.nodes[0].Resume()
			crashes(c)
			time.Sleep(2 * bound) // The node has then not watched it.
		}},
	}, func(t *testing.T, h history) {
		c := deploy(t, h.layout)
		reader := c.readersToken("trips:1", 1, 1)
		c.awaitNewerProof()
		h.end(c)
		c.reads(c.resume(reader).Get, "trips:1", tripRow(1, 1))
		c.awaitNewerProof()
		c.reads(c.resume(reader).Get, "trips:1", tripRow(1, 1))
	})
}
