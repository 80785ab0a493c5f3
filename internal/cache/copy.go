package cache

import (
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/cache/sibling"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// A miss asks the slot's other holders before it asks a guard, but only if this node has a reason to think that they have the row:
//
//   - A guard has hinted that it gave them the row.
//   - This node has evicted the row.
//   - This node has taken the slot on, and has yet to copy it.
//
// So a row that nobody holds goes straight to the origin. A copy answers no read by itself. It is stored
// if it passes the fence, and the read is then a hit like any other, by this node's own proofs.

// seekCopy asks other holders for the queue's key, if that is worth it and has not been done. It reports whether to wait for them.
func (s *fills) seekCopy(now clock.Instant, wq *queue, past memory.Past) bool {
	unasked := !wq.search.Begun() && wq.want.sent == 0
	if unasked && (past.Hinted || past.Evicted || s.cache.warmer.Cold(wq.slot)) && s.copyWouldServe(now, wq) {
		queueing := s.keepers.Queueing()
		if past.Evicted {
			// The others may well have evicted the row too, and have no more room for it than this node.
			wq.search = sibling.NewSearch(1, s.keepers.RoundTrip(), queueing, false)
		} else {
			wq.search = sibling.NewSearch(placement.Homes, s.keepers.RoundTrip(), queueing, past.Hinted && queueing == 0)
		}
	}
	return wq.search.Begun() && s.cache.siblings.Seek(now, &wq.search, s.id, wq.slot, wq.key)
}

// copyWouldServe reports whether all that a queue lacks may be the row, and not a proof.
func (s *fills) copyWouldServe(now clock.Instant, wq *queue) bool {
	bypassed := s.feed.View().Bypass || s.cache.knowledge.Layout().Bypasses(wq.waiters[0].Key)
	// However late the feed is, a copy serves for as long as hits do.
	return !bypassed && s.keepers.Fresh(now) && !s.feed.Tracks(wq.key)
}

// copied takes another holder's answer, or a row that it spreads.
func (s *fills) copied(now clock.Instant, from placement.NodeID, copied *protocol.Copy) {
	entry := &copied.Entry
	if copied.Held && entry.Shard == s.id {
		s.feed.InsertCopy(now, entry)
	}
	wq := s.waiting.queues[entry.Key]
	if wq == nil {
		return
	}
	if !s.feed.Tracks(wq.key) {
		wq.search.Declined(from)
	} else if wq.search.End() {
		s.counts.copies.Add(1)
		if wq.onFeed && !s.feed.View().Solo {
			// A strict read that had no entry did not wait for its proof. Now that is all it lacks.
			for _, w := range wq.waiters {
				if w.need == wal.Never {
					w.patience = now.Add(s.keepers.FeedPatience())
				}
			}
		}
	}
	s.waiting.retry(now, wq)
}

// giveCopy answers another holder's request.
func (c *Cache) giveCopy(to placement.NodeID, message protocol.Message) {
	ask := message.CopyAsk
	entry, held := c.export(ask.Key)
	if !held && entry.Key != "" {
		c.patch(ask.Key, entry.Bucket) // Its table may have gained a column.
		entry, held = c.export(ask.Key)
	}
	c.siblings.Answer(to, message.Shard, ask, entry, held)
}

// export copies an entry for another node's reader. Of one that is not fit to be copied it returns the key and the bucket.
func (c *Cache) export(key string) (entry protocol.Entry, fit bool) {
	ref, found := c.memory.Peek([]byte(key))
	if !found {
		return entry, false
	}
	defer ref.Release()
	ref.CountUse()
	if entry, fit = c.knowledge.Export([]byte(key), ref); !fit {
		entry = protocol.Entry{Key: key, Bucket: ref.Meta().Bucket}
	}
	return entry, fit
}
