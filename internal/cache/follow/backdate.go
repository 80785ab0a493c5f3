package follow

import (
	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/wal"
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
	if older := s.AsOf(l, entry.Key, *meta, entry.Since); older.Upper <= v.Applied {
		*meta = older
	}
}

// AsOf lowers an entry's bounds toward a position since which its row has stayed the same.
func (s *Shard) AsOf(l *fresh.Layout, key string, meta memory.Meta, since wal.LSN) memory.Meta {
	older := meta
	s.next.Lower([]byte(key), &older, max(since, s.fence.lastChange(key), s.Facts.Since, l.Route(meta.Bucket).From, s.next.History.Began()))
	if older.Upper == meta.Upper {
		return meta
	}
	older.OwnHorizon = 0 // It said that no earlier write lies past the old lower bound.
	return older
}
