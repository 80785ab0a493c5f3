package follow

import (
	"github.com/freshet/freshet/internal/protocol"
)

// idleness follows the start of a promoted primary's timeline, for as long as the feed shows no change there.
type idleness struct {
	protocol.Idle
	// lasts says that the feed has come through the fork with no gap and no change.
	lasts bool
}

// noteIdleness takes a piece that has been applied. Only that of a joined stream is known to continue the log from before the fork.
func (s *Shard) noteIdleness(feed *protocol.Feed, joined bool) {
	if !s.idle.lasts {
		return
	}
	changed := max(feed.Last.Through, s.Facts.Since)
	for i := range feed.Commits {
		changed = max(changed, feed.Commits[i].End)
	}
	if changed > s.next.History.Began() {
		s.idle.lasts = false
	} else if joined {
		s.idle.Through = max(s.idle.Through, feed.To)
	}
}
