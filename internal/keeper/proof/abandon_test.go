package proof

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/wal"
)

// An unlisted server is promoted. Its only follower is then promoted in turn, and is about to be named.
func TestAHistoryIsNotGivenUpWhileItsPromotedFollowerAwaitsItsNaming(t *testing.T) {
	s := newStory(t, config.AcksQuorum)
	s.Recall(s.now, s.record.Name(s.servers[p], s.samples[p].History))
	s.promote(a, 100)
	s.samples[a].Primary = false
	s.probe(a)
	s.probe(p, a, b)

	promoted := &s.samples[a]
	promoted.Primary, promoted.Interlock.Closed = true, true
	promoted.History = wal.History{System: 7, Timeline: 3, Forks: []wal.Position{{Timeline: 1, LSN: 100}, {Timeline: 2, LSN: 120}}}
	if s.probe(a, p, b); s.History().Timeline != 2 {
		t.Fatalf("the ledger has gone to timeline %d", s.History().Timeline)
	}
	s.Silent(a, s.now)
	if s.probe(p, b); s.History().Timeline != 1 {
		t.Errorf("it never took a write and is gone, but the ledger is on timeline %d", s.History().Timeline)
	}
}
