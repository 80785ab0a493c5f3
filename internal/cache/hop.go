package cache

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/cache/sibling"
	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
)

// hop is a queue's request to the owners of its slot, who are asked before the origin is.
type hop struct {
	sibling.Search
	// reply is the last, whose entry answers the queue's reads even if memory has no room for it.
	reply *protocol.HopReply
}

// seekOwner asks an owner for the queue's key, and returns what Siblings.Seek does.
func (s *fills) seekOwner(now clock.Instant, wq *queue) clock.Instant {
	if s.feed.View().Bypass || s.cache.knowledge.Layout().Bypasses(wq.waiters[0].Key) {
		return 0
	}
	// An entry that the feed keeps current is waiting for a proof, and an owner's is too. Under a late feed an owner
	// may have a newer fill, but so has the guard. Only by a scout's word does one last longer than the guard keeps it.
	scouted := s.keepers.Behind(now) && s.feed.View().Scouted.Active()
	if _, _, usable := s.waiting.copyOf(wq); (usable || s.feed.Tracks(wq.key)) && !scouted {
		return 0
	}
	return s.cache.siblings.Seek(now, &wq.hop.Search, s.id, wq.slot, wq.key, s.feed.Need(wq.key), !s.keepers.Behind(now))
}

// hopped takes an owner's reply.
func (s *fills) hopped(now clock.Instant, from placement.NodeID, reply *protocol.HopReply) {
	wq := s.waiting.queues[reply.Key]
	if wq == nil {
		s.cache.siblings.Heard(now, from, reply, nil)
		return
	}
	s.cache.siblings.Heard(now, from, reply, &wq.hop.Search)
	wq.hop.reply = reply
	l, meta, usable := s.waiting.copyOf(wq)
	if usable {
		s.counts.hops.Add(1)
		s.feed.Insert(l, reply.Entry, meta)
		if s.keepers.Behind(now) {
			wq.hop.End() // a second copy would have no later horizon
		}
	}
	s.waiting.dismiss(now, wq, func(w *waiter) bool {
		if usable && wq.onFeed {
			w.patience = now.Add(s.keepers.FeedPatience())
		}
		return s.waiting.answerFromMemory(w, wq.slot) || s.waiting.answerFromCopy(w, wq)
	})
}

// copyOf reports whether the queue has an owner's entry that is still as good as a stored one.
func (s *waiting) copyOf(wq *queue) (l *fresh.Layout, meta memory.Meta, usable bool) {
	if reply := wq.hop.reply; reply != nil && reply.Entry != nil && reply.Entry.Shard == s.id {
		l = s.cache.knowledge.Layout()
		meta, usable = s.feed.RecognizeCopy(l, reply.Entry, reply.OwnHorizon)
	}
	return l, meta, usable
}

func (s *waiting) answerFromCopy(w *waiter, wq *queue) bool {
	_, meta, usable := s.copyOf(wq)
	if !usable {
		return false
	}
	var pass fresh.Pass
	if _, usable = s.cache.knowledge.Hit(wq.slot, &meta, w.terms(), &pass); usable {
		s.answer(w, answerWith(&meta, wq.hop.reply.Entry.Row, pass))
	}
	return usable
}

const (
	// An owner holds a hop for at most hopHold, or until its next poll after that, and at most maxHeldHops of a shard.
	hopHold     = 50 * time.Millisecond
	maxHeldHops = 1024
)

// heldHop is another node's request for a copy, which waits until this node's feed has got as far as the asker's.
// The asker is often ahead, since a read with a token hurries its feed. An older copy would be of no use to it, and cost a fill.
type heldHop struct {
	from    placement.NodeID
	message protocol.Message
	since   clock.Instant
}

// answerHop answers a hop now, or once the feed has brought what it needs.
func (c *Cache) answerHop(now clock.Instant, from placement.NodeID, message protocol.Message) {
	held, need := false, message.Hop.Need
	if v := c.knowledge.Layout().View(message.Shard); v != nil && need > v.Applied {
		c.withShard(message.Shard, func(s *shard) {
			if held = len(s.heldHops) < maxHeldHops && s.keepers.Hurry(now, now, need); held {
				s.heldHops = append(s.heldHops, heldHop{from, message, now})
			}
		})
	}
	if !held {
		c.siblings.Asked(now, from, message)
	}
}

func (s *shard) releaseHops(now clock.Instant) {
	s.heldHops = slices.DeleteFunc(s.heldHops, func(h heldHop) bool {
		due := h.message.Hop.Need <= s.feed.View().Applied || now.Sub(h.since) >= hopHold
		if due {
			s.cache.siblings.Asked(now, h.from, h.message)
		}
		return due
	})
}
