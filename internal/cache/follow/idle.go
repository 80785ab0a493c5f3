package follow

import (
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// idleness follows the start of a promoted primary's timeline, for as long as the feed shows no change there.
type idleness struct {
	protocol.Idle
	// lasts says that the feed has come through the fork with no gap and no change.
	lasts bool
}

// noteIdleness takes a piece that has been applied from a position on. Only that of a joined stream is known to continue the log before it.
func (s *Shard) noteIdleness(from wal.LSN, feed *protocol.Feed, joined bool) {
	changed := max(feed.Last.Through, s.Facts.Since)
	if n := len(feed.Commits); n > 0 {
		changed = max(changed, feed.Commits[n-1].End)
	}
	if joined && s.namedFrom != 0 {
		s.next.Lineage.NotePiece(from, feed.To, max(changed, s.namedFrom))
	}
	if changed > s.next.History.Began() {
		s.idle.lasts = false
	} else if joined && s.idle.lasts {
		s.idle.Through = max(s.idle.Through, feed.To)
	}
}
