package cache

import (
	"testing"

	"github.com/freshet/freshet/internal/model/wal"
)

func TestAKeeperThatHasYetToSeeTheNewDatabaseDoesNotTakeTheNodeBack(t *testing.T) {
	c := newLateFeed()
	follows := func(when string, want wal.SystemID) {
		t.Helper()
		if got := c.shard(0).feed.View().History.System; got != want {
			t.Errorf("%s, the node follows system %d, want %d", when, got, want)
		}
	}
	c.primaryHolds(100, nil)
	late := c.report
	c.report.History.System = 2
	c.primaryHolds(200, nil)
	follows("after the restore", 2)

	c.report = late
	c.hear(nil, nil)
	follows("after a late report", 2)

	c.primaryHolds(300, nil)
	follows("once the old database answers again", 1)
}
