package cache

import (
	"testing"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

func TestEntriesOutliveOnlyAPlainFailover(t *testing.T) {
	forkAt := func(timeline wal.Timeline, lsn wal.LSN, targeted ...wal.Timeline) func(*lateFeed) {
		return func(c *lateFeed) {
			c.report.History = wal.History{System: 1, Timeline: timeline, Forks: []wal.Position{{Timeline: 1, LSN: lsn}}, Targeted: targeted}
			c.report.Incarnation = protocol.Incarnation{Booted: c.report.Incarnation.Booted + 1e6}
			c.primaryHolds(100, &protocol.Feed{To: 100})
		}
	}
	stray := func(c *lateFeed) {
		c.report.Incarnation.Astray = []string{"m1"}
		c.primaryHolds(100, nil)
	}
	// The entry is of the restored log, and the fork may be of the one before.
	restore := func(c *lateFeed) {
		c.primaryHolds(200, nil)
		c.report.Incarnation = protocol.Incarnation{Booted: 2e6, Resumed: 50}
		c.primaryHolds(100, &protocol.Feed{To: 100, Commits: []origin.Commit{changing(100, "t:2")}})
		c.expect(t, "after the restore", "t:2", 0, true)
	}
	for name, test := range map[string]struct {
		events []func(*lateFeed)
		kept   bool
	}{
		"a failover":                        {[]func(*lateFeed){forkAt(2, 100)}, true},
		"a failover soon after a restore":   {[]func(*lateFeed){restore, forkAt(2, 100)}, false},
		"a recovery":                        {[]func(*lateFeed){forkAt(2, 100, 1)}, false},
		"a failover with a replica astray":  {[]func(*lateFeed){stray, forkAt(2, 100)}, false},
		"a later fork after one dropped it": {[]func(*lateFeed){forkAt(2, 95), forkAt(3, 100)}, false},
	} {
		c := newLateFeed()
		for _, event := range test.events {
			event(c)
		}
		c.expect(t, "after "+name, "t:2", 0, test.kept)
	}
}
