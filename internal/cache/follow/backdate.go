package follow

import (
	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/protocol"
)

// backdate labels an outside entry with where its row was written, rather than read. Otherwise:
//
//  1. The node has applied 200. An old row is filled at 250, since the log has moved for other reasons.
//  2. Both keepers die. No landmark speaks for the log past 200, so the lapse drops the row.
//
// The entry then owes all its freshness to the feed. So it is left as it is while that is late.
func (s *Shard) backdate(now clock.Instant, l *fresh.Layout, entry *protocol.Entry, meta *memory.Meta) {
	v := &s.next
	if entry.Since == 0 || now.Sub(v.Horizon) > PollInterval+behindAge || meta.Timeline != v.History.Timeline {
		return
	}
	older := *meta
	v.Lower([]byte(entry.Key), &older, max(entry.Since, s.fence.lastChange(entry.Key), s.Facts.Since, l.Route(meta.Bucket).From, v.History.Began()))
	if older.Upper < meta.Upper && older.Upper <= v.Applied {
		*meta = older
		meta.OwnHorizon = 0 // It said that no earlier write lies past the old lower bound.
	}
}
