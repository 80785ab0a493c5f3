package cache

import (
	"fmt"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/wal"
)

// ResolveTickets is fresh.Layout.ResolveTickets.
func (c *Cache) ResolveTickets(now clock.Instant, token string) string {
	return c.knowledge.Layout().ResolveTickets(now, token)
}

// askAboutTickets asks for the pages that a read's tickets need, and for their commits on other shards than the key's.
// This read need not wait for those commits, but the session's next reads would each take a proof until the node's next poll.
func (c *Cache) askAboutTickets(now clock.Instant, l *fresh.Layout, w *waiter, own keyspace.Shard) {
	for _, q := range l.Questions(w.terms()) {
		if q.Page != nil {
			c.askShard(now, w, q.Shard, func(now clock.Instant, s *shard) { s.keepers.WantPage(now, *q.Page) })
		} else if q.Shard != own && !w.askedElsewhere {
			c.askShard(now, w, q.Shard, func(now clock.Instant, s *shard) { s.keepers.HurryCommits(now, w.Arrived, []origin.XID{q.Commit}) })
		}
	}
	w.askedElsewhere = true
}

// hurry asks for what a read needs of the feed, and reports whether that is worth waiting for.
func (s *waiting) hurry(now clock.Instant, w *waiter) bool {
	if w.need != fresh.Unlisted {
		return s.keepers.Hurry(now, w.Arrived, w.need)
	}
	var ids []origin.XID
	for _, q := range s.cache.knowledge.Layout().Questions(w.terms()) {
		if q.Shard == s.id && q.Page == nil {
			ids = append(ids, q.Commit)
		}
	}
	return s.keepers.HurryCommits(now, w.Arrived, ids)
}

// takeEnds gives a read a position to wait for, once the node knows where its tickets' transactions ended. It reports whether it answered the read instead.
func (s *waiting) takeEnds(now clock.Instant, wq *queue, w *waiter) bool {
	if w.need != fresh.Unlisted {
		return false
	} else if s.rejects(w, wq.key, wq.bucket) {
		return true
	}
	if w.need != fresh.Unlisted {
		s.keepers.Hurry(now, w.Arrived, w.need)
	} else if s.feed.View().Horizon >= w.Arrived {
		w.patience = 0 // The feed has brought a proof, and will bring no more.
	}
	return false
}

// refusesTicket refuses a read whose ticket neither the feed nor a fill can meet while the primary is silent, and reports whether it did.
func (s *waiting) refusesTicket(w *waiter) bool {
	v := s.feed.View()
	if !s.cache.knowledge.Layout().AwaitsPrimary(v, w.terms(), v.Horizon, v.Applied) {
		return false
	}
	s.answer(w, Answer{Status: Refused, Cause: read.ShardProblem,
		Reason: fmt.Sprintf("shard %d: its primary does not answer, and no replica shows the commit of the session's ticket", s.id)})
	return true
}

// fillNeed returns what a read needs of a fill, which cannot wait for a commit.
func (w *waiter) fillNeed() wal.LSN {
	if w.need == fresh.Unlisted {
		return wal.Never
	}
	return w.need
}
