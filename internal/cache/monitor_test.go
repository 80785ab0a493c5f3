package cache

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

func TestTheMonitorComesToEveryEntry(t *testing.T) {
	const entries = 1000
	c := newLateFeed()
	var commits []origin.Commit
	for id := range entries {
		commits = append(commits, changing(wal.LSN(101+id), fmt.Sprint("t:", id)))
	}
	c.hear(&protocol.Feed{From: 100, To: 100 + entries, Horizon: c.now, Commits: commits}, nil)
	sampled := map[string]bool{}
	c.Want = func(_ clock.Instant, entry *protocol.Entry, _ protocol.Member) { sampled[entry.Key] = true }
	for range entries + entries/10 {
		c.Sample(c.now)
	}
	if len(sampled) != entries {
		t.Errorf("%d of %d entries were sampled", len(sampled), entries)
	}
}
