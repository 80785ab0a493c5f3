package e2e

import (
	"errors"
	"os"
	"os/exec"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// setAside copies a lone primary's disk. The copy can be restored after another.
func (s *shard) setAside() (restore func()) {
	s.t.Helper()
	m := s.Primary()
	check(s.t, m.Stop(s.t.Context()))
	output(s.t, exec.Command("cp", "-a", m.DataDir, m.DataDir+".aside"))
	check(s.t, m.Start(s.t.Context()))
	return func() {
		s.t.Helper()
		m.Kill()
		check(s.t, os.RemoveAll(m.DataDir))
		check(s.t, os.Rename(m.DataDir+".aside", m.DataDir))
		check(s.t, m.Start(s.t.Context()))
	}
}

// restoreTwice goes back to before a write, and then on to a copy that has it. It returns the
// tokens of that write, to trip 1, and of one between the two restores, to trip 2.
func (c *tier) restoreTwice(seen bool) (survivor, loser string) {
	c.Helper()
	s := c.shards[0]
	toEarly := s.snapshot(s.Primary())
	c.start(1)
	survivor = c.tokenOf(s.Primary(), 1, 1)
	c.follows("trips:1", tripRow(1, 1))
	s.exec(padding)
	if !seen {
		c.nodes[0].Pause()
	}
	toLate := s.setAside()
	if !seen {
		// The copy now lies in the middle of what the node will know of the log.
		s.restart(s.Primary())
		c.nodes[0].Resume()
	}
	s.setRev(3, 1)
	c.follows("trips:3", tripRow(3, 1))

	toEarly()
	loser = c.tokenOf(s.Primary(), 2, 1)
	s.exec(padding + "; DROP TABLE padding; " + padding)
	s.setRev(4, 1)
	c.follows("trips:4", tripRow(4, 1))
	toLate()
	c.follows("trips:2", tripRow(2, 0))
	return survivor, loser
}

func TestAWriteThatASecondRestoreBringsBackIsNotLost(t *testing.T) {
	variants(t, map[string]bool{"from a copy whose end the node saw": true, "from an unknown copy": false}, func(t *testing.T, seen bool) {
		c := prepare(t, solo)
		survivor, loser := c.restoreTwice(seen)
		c.isToldOnce(loser, "trips:2", tripRow(2, 0))
		c.reads(c.resume(survivor).Get, "trips:1", tripRow(1, 1))
	})
}

func TestOnlyWritesToTheOldDatabaseAreLostInASwapThatNodesSeeLate(t *testing.T) {
	t.Parallel()
	c, s := withCopy(t, solo)
	c.start(1)
	c.follows("trips:1", tripRow(1, 0))
	write := func(rev int) (token string) {
		conn := s.connect("live")
		_, err := conn.Exec(t.Context(), "UPDATE trips SET rev = $1 WHERE id = 1", rev)
		check(t, err)
		check(t, conn.QueryRow(t.Context(), "SELECT freshet.token('trips:1')").Scan(&token))
		check(t, conn.Close(t.Context()))
		return token
	}
	c.nodes[0].Pause()
	loser := write(1)
	s.exec("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE datname = 'live'")
	s.exec("ALTER DATABASE live RENAME TO retired")
	s.exec("ALTER DATABASE saved RENAME TO live")
	survivor := write(8)
	s.exec(padding)
	c.nodes[0].Resume()
	c.reads(c.resume(survivor).Get, "trips:1", tripRow(1, 8))
	c.isToldOnce(loser, "trips:1", tripRow(1, 8))
	c.isToldOnce(c.resume(loser+","+survivor).Token(), "trips:1", tripRow(1, 8))
}

// The timeline's number and the token's position look alike in both histories.
func TestANewNodeTellsAReusedTimelineFromAnUpgrade(t *testing.T) {
	type story struct{ upgradedBefore, upgraded bool }
	variants(t, map[string]story{"undone": {}, "upgraded": {upgraded: true}, "undone after an upgrade": {upgradedBefore: true}}, func(t *testing.T, story story) {
		c := prepare(t, solo)
		s, upgraded := c.shards[0], story.upgraded
		if story.upgradedBefore {
			check(t, s.Primary().Upgrade(t.Context()))
		}
		restore := s.snapshot(s.Primary())
		s.nextTimeline()
		s.exec(admitByHand) // An upgrade leaves the disk's mark behind.
		token := c.tokenOf(s.Primary(), 1, 1)
		if upgraded {
			check(t, s.Primary().Upgrade(t.Context()))
		} else {
			restore()
		}
		for rev := range 3 {
			s.setRev(2, rev)
			s.exec("SELECT pg_switch_wal()")
		}
		s.nextTimeline()
		c.start(1)
		if upgraded {
			c.reads(c.resume(token).Get, "trips:1", tripRow(1, 1))
		} else {
			c.isToldOnce(token, "trips:1", tripRow(1, 0))
		}
	})
}

func TestACrashAndARestartThatNoNodeSawLoseNothingWithNoWriteBetween(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	token := c.tokenOf(s.Primary(), 1, 1)
	s.Primary().Kill()
	check(t, s.Primary().Start(t.Context()))
	s.restart(s.Primary())
	c.start(1)
	c.reads(c.resume(token).Get, "trips:1", tripRow(1, 1))
}

func TestARestartThatNoNodeSawLosesNothingWithoutTheInterlock(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{settings: "interlock: off"})
	s := c.shards[0]
	token := c.tokenOf(s.Primary(), 1, 1)
	s.restart(s.Primary())
	c.start(1)
	c.reads(c.resume(token).Get, "trips:1", tripRow(1, 1))
}

// A token from within BEGIN has no record, like any under the last release's set-up.
func TestARestartThatNoNodeSawLosesNothingForATokenWithNoRecord(t *testing.T) {
	variants(t, map[string]string{"after a crash": "", "without the interlock": "interlock: off"}, func(t *testing.T, settings string) {
		c := prepare(t, layout{settings: settings})
		s := c.shards[0]
		s.restart(s.Primary())
		s.setRev(1, 1)
		tx, err := pgtest.Connect(t, s.Primary().DSN).Begin(t.Context())
		check(t, err)
		var token string
		check(t, tx.QueryRow(t.Context(), "SELECT freshet.token('trips:1')").Scan(&token))
		if settings == "" {
			s.Primary().Kill()
			check(t, s.Primary().Start(t.Context()))
		}
		s.restart(s.Primary())
		c.start(1)
		if _, err = c.answer(c.resume(token).Get, "trips:1"); !errors.Is(err, freshet.ErrWriteLost) {
			check(t, err)
		}
		knownbug.Expect(t, "U302", err)
	})
}

func TestACrashThatNoNodeWatchedLosesNothingForAReader(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	reader, primary := c.readersToken("trips:1", 1, 1), c.shards[0].Primary()
	c.killNodes()
	primary.Kill()
	check(t, primary.Start(t.Context()))
	c.launch()
	_, err := c.answer(c.resume(reader).Get, "trips:1")
	if !errors.Is(err, freshet.ErrWriteLost) {
		check(t, err)
	}
	knownbug.Expect(t, "U302", err)
}
