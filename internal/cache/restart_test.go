package cache

import (
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// primaryHolds reports, a moment later, that the primary has just shown a position.
func (c *lateFeed) primaryHolds(held wal.LSN, feed *protocol.Feed) {
	c.now = c.now.Add(10 * time.Millisecond)
	c.report.Incarnation.Held, c.report.Incarnation.Seen = held, c.now
	if feed != nil {
		feed.Horizon = c.now
	}
	c.hear(feed, nil)
}

func TestEveryRollbackOfARunningPrimaryDropsTheEntries(t *testing.T) {
	c := newLateFeed()
	for range 2 {
		c.primaryHolds(200, &protocol.Feed{To: 200, Commits: []origin.Commit{changing(200, "t:1")}})
		c.expectWithNoToken(t, "before the rollback", "t:1", true)
		c.report.Incarnation.Lost = true
		c.primaryHolds(150, &protocol.Feed{To: 150})
		c.expectWithNoToken(t, "after it", "t:1", false)
		c.report.Incarnation.Rollbacks++ // The node has told the keeper.
	}
}

func TestEntriesOutliveARestartOnlyOnAReplicasWord(t *testing.T) {
	for witnessed, kept := range map[wal.LSN]bool{0: false, 99: false, 100: true} {
		c := newLateFeed()
		c.primaryHolds(80, &protocol.Feed{From: 100, To: 100})
		c.report.Incarnation = protocol.Incarnation{Member: "m0", Booted: 2e6, Resumed: 90, Continues: 1e6, Witnessed: witnessed, Inherited: 80}
		for range 200 {
			c.primaryHolds(100, &protocol.Feed{To: 100})
		}
		c.expect(t, fmt.Sprint("with a replica at ", witnessed), "t:1", 0, kept)
	}
}

func TestAReplicaThatCaughtUpOnlyAfterARestartSavesNoEntry(t *testing.T) {
	for inherited, kept := range map[wal.LSN]bool{0: false, 99: false, 100: true} {
		c := newLateFeed()
		c.primaryHolds(100, &protocol.Feed{From: 100, To: 100})
		c.report.Incarnation = protocol.Incarnation{Member: "m0", Booted: 2e6, Resumed: 300, Continues: 1e6, Witnessed: 300, Inherited: inherited}
		for range 200 {
			c.primaryHolds(300, &protocol.Feed{To: 300})
		}
		c.expect(t, fmt.Sprint("with a replica that had ", inherited), "t:1", 0, kept)
	}
}

// The keeper that reports the restart may never have reached the replica whose rows the node has.
func TestAWitnessNeedsWhatTheReplicasGotWhileThePrimaryWasSilent(t *testing.T) {
	for inherited, kept := range map[wal.LSN]bool{80: false, 100: true} {
		c := newLateFeed()
		c.report.Incarnation.Supplied = 100
		c.primaryHolds(80, &protocol.Feed{From: 100, To: 100})
		c.report.Incarnation = protocol.Incarnation{Member: "m0", Booted: 2e6, Resumed: 300, Continues: 1e6, Witnessed: 300, Inherited: inherited}
		for range 200 {
			c.primaryHolds(300, &protocol.Feed{To: 300})
		}
		c.expect(t, fmt.Sprint("with a replica that had ", inherited), "t:1", 0, kept)
	}
}
