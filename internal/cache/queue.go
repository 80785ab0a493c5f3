package cache

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cache/sibling"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	// While no keeper is heard, reads are refused after silentHold, so that clients turn to the other holder.
	silentHold = 5 * time.Millisecond
	// orderedHold is how long an ordered read waits for a sick shard that may yet answer it.
	orderedHold = 20 * time.Millisecond
	// A queue is looked at again after retryInterval, and then ever less often, in case memory can answer it although
	// no event said so. Each has its own time, so that thousands are never retried under one hold of the lock.
	retryInterval = 50 * time.Millisecond
	// One Tick looks at about tickReads of a shard's reads, since the other shards' polls wait for it.
	tickReads = 512
)

// waiting is a shard's reads that are not yet answered.
type waiting struct {
	*shard
	queues map[string]*queue
	all    agenda
	// onFeed lists the queues with a position to wait for, and may still list some that have closed.
	onFeed  []*queue
	retired bool
	// explained is the text for lastWhy, which a run of refusals shares.
	lastWhy   refusal
	explained string
}

// queue is the reads that wait for one key.
type queue struct {
	key     string
	slot    keyspace.Slot
	bucket  keyspace.Bucket
	waiters []*waiter
	closed  bool
	onFeed  bool
	want    want
	search  sibling.Search
	// deadline is no later than any of its waiters'.
	opened, retryAt, deadline clock.Instant
	// due and place are the agenda's.
	due   clock.Instant
	place int
}

func (s *waiting) await(now clock.Instant, w *waiter, key string, bucket keyspace.Bucket) {
	if !s.lockFor(w) {
		return
	}
	defer s.mu.Unlock()
	if s.retired {
		w.refuse(read.NoOwner, "the key's shard was removed")
		return
	}
	slot := keyspace.SlotOf(w.Key)
	if w.isReread() {
		s.feed.Pin(now, key)
	}
	if s.feed.Patch(key, slot); s.rejects(w, key, bucket) || s.answerFromMemory(w, slot) {
		return
	}
	if s.full(now, w, key) || s.holdsUpOthers(now, w) {
		s.refuse(now, w)
		return
	}
	if s.gate.Load() != nil && !modest(&w.Read, s.waiters.Load()) {
		w.Asker.Client = 0 // The guard hears of few of this client's misses, and would take it for modest.
	}
	wq := s.queue(now, key, slot, bucket)
	wq.waiters, wq.deadline = append(wq.waiters, w), min(wq.deadline, w.deadline)
	s.waiters.add(key, 1)

	if s.feed.Mending(key) && s.keepers.Hurry(now, w.Arrived, wal.Never) {
		s.watchFeed(wq)
	}
	if w.patience = 0; s.hurry(now, w) {
		s.watchFeed(wq)
		// The feed is worth waiting for if it will bring the token's write, row and all. For a strict read it brings
		// only a proof, which helps only if the entry is here and kept current.
		if w.need != wal.Never || s.feed.Tracks(wq.key) && !s.feed.View().Solo {
			w.patience = now.Add(s.keepers.FeedPatience())
		}
	}
	if s.awaitsFeedAlone(w, key) {
		s.watchFeed(wq)
		w.patience = w.deadline
	}
	s.fills.seekFill(now, wq)
}

func (s *waiting) watchFeed(wq *queue) {
	if !wq.onFeed {
		wq.onFeed, s.onFeed = true, append(s.onFeed, wq)
	}
}

// full reports whether as many reads wait as the shard's health allows.
func (s *waiting) full(now clock.Instant, w *waiter, key string) bool {
	switch waiters := s.waiters.Load(); {
	case waiters < maxHopeless:
		return false
	case s.keepers.Silent(now) || s.keepers.Proofs() == protocol.Expired:
		return true
	case s.keepers.Proofs() == protocol.Stalled:
		return waiters >= maxStalled
	default:
		// A client may take only as much as it leaves, so some room is always there for a modest one.
		asked := waiters + int64(w.Waiting)
		if asked < maxWaiters {
			return false
		}
		// The rest is for tables that have few reads, since another may be locked, and for the modest clients whose room those take.
		table := s.waiters.countFor(key)
		if w.Waiting < modestWaiting && (table == nil || table.Load() < fewOfATable) {
			return asked >= maxWaiters*7/4 // Several locked tables may have taken all of that.
		}
		return asked >= maxWaiters*3/2 || !s.waiters.hasPlace(table, 0) && (w.Waiting >= modestWaiting || table.Load() >= maxWaiters)
	}
}

// holdsUpOthers reports whether a read is ordered, and is not going to be answered soon.
func (s *waiting) holdsUpOthers(now clock.Instant, w *waiter) bool {
	if !w.Ordered {
		return false
	}
	needsProof := w.need > s.feed.View().Applied
	switch proofs := s.keepers.Proofs(); {
	case proofs == protocol.Expired || s.keepers.Silent(now):
		return true
	case proofs == protocol.Stalled:
		return needsProof || now.Sub(w.Arrived) >= orderedHold
	}
	return s.keepers.Guard == nil && (!needsProof || now.Sub(w.Arrived) >= orderedHold)
}

func (s *waiting) queue(now clock.Instant, key string, slot keyspace.Slot, bucket keyspace.Bucket) *queue {
	wq := s.queues[key]
	if wq == nil {
		wq = &queue{key: key, slot: slot, bucket: bucket, opened: now, retryAt: now.Add(retryInterval)}
		s.queues[key], wq.deadline, wq.due = wq, wq.retryAt, wq.retryAt
		s.all.add(wq)
	}
	return wq
}

// rejects answers a read with an error if no waiting could help it, and reports whether it did. Otherwise it sets w.need.
func (s *waiting) rejects(w *waiter, key string, bucket keyspace.Bucket) bool {
	table := s.feed.Facts.Table(key)
	if table == nil {
		w.refuse(read.ShardProblem, fmt.Sprintf("shard %d does not have the table yet", s.id))
		return true
	}
	if table.Problem != "" {
		w.failForTable(fmt.Sprintf("shard %d: %s", s.id, table.Problem), s.feed.FactsCurrent(w.Arrived) && !table.Withheld)
		return true
	}
	if own, err := table.Bucket(key); err != nil || own != bucket {
		w.refuse(read.ShardProblem, fmt.Sprintf("shard %d disagrees with another about the table's primary key or routing", s.id))
		return true
	}
	if s.feed.View().Disputed.Has(key) {
		w.refuse(read.ShardProblem, fmt.Sprintf("shard %d: %s", s.id, protocol.DisputedProblem))
		return true
	}
	if w.Mode == Bounded {
		return false
	}
	need, next, loss := s.cache.knowledge.Layout().Demand(s.feed.View(), w.terms())
	if w.need = need; loss != "" {
		w.caller.Answer(Answer{Status: Lost, Token: next, Reason: loss})
		return true
	}
	return s.refusesTicket(w)
}

func (s *waiting) answerFromMemory(w *waiter, slot keyspace.Slot) bool {
	if w.isReread() && s.answerFromReplaced(w) {
		return true
	}
	ref, ok := s.cache.memory.Peek(w.Key)
	if !ok {
		return false
	}
	var answer Answer
	meta := ref.Meta()
	served := s.cache.judge(&meta, slot, &w.Read, &answer) != nil
	switch row := ref.Row(); {
	case !served:
	case len(row) == 0 || w.Room == nil || w.Room.Reserve(len(row)):
		answer.Row = bytes.Clone(row)
	default:
		answer.setRefusal(Refused, refusal{read.Overload, "the client has no room for the row"})
	}
	ref.Release()
	if served {
		s.answer(w, answer)
	}
	return served
}

func (s *waiting) answer(w *waiter, answer Answer) {
	if answer.Status == Refused {
		s.counts.refused.Add(1)
	} else {
		s.counts.waited.Add(1)
	}
	w.caller.Answer(answer)
}

func (s *waiting) refuse(now clock.Instant, w *waiter) {
	s.counts.refused.Add(1)
	cause, reason := read.OriginLimit, limitUsedUp
	if s.waiters.Load() < leastBacklog {
		cause, reason = read.OriginSlow, "the origin did not answer in time"
	}
	why := s.explain(now, refusal{cause, reason})
	w.refuse(why.cause, why.reason)
}

const limitUsedUp = "its origin limit is used up"

// explain names the shard and its problem, or if it has none, the given reason.
func (s *waiting) explain(now clock.Instant, why refusal) refusal {
	if problem := s.keepers.Problem(now); problem != "" {
		why = refusal{read.ShardProblem, problem}
	}
	if why != s.lastWhy {
		s.lastWhy, s.explained = why, fmt.Sprintf("shard %d: %s", s.id, why.reason)
	}
	return refusal{why.cause, s.explained}
}

// dismiss removes the waiters that done has answered, then closes the queue or seeks its fill.
func (s *waiting) dismiss(now clock.Instant, wq *queue, done func(*waiter) bool) {
	before := len(wq.waiters)
	wq.waiters = slices.DeleteFunc(wq.waiters, done)
	s.waiters.add(wq.key, len(wq.waiters)-before)
	if len(wq.waiters) > 0 {
		s.fills.seekFill(now, wq)
	} else if !wq.closed {
		s.fills.withdraw(now, wq)
		s.close(wq)
	}
}

func (s *waiting) close(wq *queue) {
	wq.closed = true
	delete(s.queues, wq.key)
	s.all.remove(wq)
}

// retry answers those of a queue that memory can now answer.
func (s *waiting) retry(now clock.Instant, wq *queue) {
	l := s.cache.knowledge.Layout()
	if r := l.Route(wq.bucket); r == nil || r.Shard != s.id || !l.Slots.Set.Has(wq.slot) {
		s.reroute(wq)
		return
	}
	s.feed.Patch(wq.key, wq.slot)
	s.dismiss(now, wq, func(w *waiter) bool {
		if s.answerFromMemory(w, wq.slot) || s.takeEnds(now, wq, w) {
			return true
		}
		if w.need <= s.feed.View().Applied && !s.awaitsFeedAlone(w, wq.key) {
			w.patience = 0
		}
		if horizon := s.feed.View().Horizon; w.Mode == Strict && now < w.patience && horizon >= w.Arrived {
			s.keepers.Hurry(now, horizon+1, wal.Never) // The next round of probes may make its row certain.
		}
		return false
	})
}

func (s *waiting) reroute(wq *queue) {
	if wq.closed {
		return
	}
	for _, w := range wq.waiters {
		if !s.cache.limbo.add(w) {
			w.refuse(read.NoOwner, "too many reads are waiting for a range to move")
		}
	}
	s.waiters.add(wq.key, -len(wq.waiters))
	wq.waiters = nil
	s.close(wq)
}

// AwaitFeed implements follow.Readers.
func (s *waiting) AwaitFeed() bool { return len(s.onFeed) > 0 }

// GuardsChanged sends again each want that went to a keeper which no longer grants fills.
func (s *waiting) GuardsChanged(now clock.Instant) {
	for _, wq := range slices.Clone(s.all.Heap) {
		if !s.keepers.IsGuard(wq.want.to) {
			s.fills.withdraw(now, wq)
			wq.want.sent = 0
			s.fills.seekFill(now, wq)
		}
	}
}

// Fed retries the queues that a piece of feed may have helped.
func (s *waiting) Fed(now clock.Instant, feed *protocol.Feed, wasBehind bool) {
	s.cache.tellListener(feed.Commits)
	if len(s.queues) == 0 {
		return
	}
	if wasBehind && !s.keepers.Behind(now) {
		s.retryAll(now)
		return
	}
	for _, commit := range feed.Commits {
		for i := range commit.Changes {
			if wq := s.queues[commit.Changes[i].Key]; wq != nil && !wq.onFeed {
				s.retry(now, wq)
			}
		}
	}
	s.onFeed = slices.DeleteFunc(s.onFeed, func(wq *queue) bool {
		if !wq.closed {
			s.retry(now, wq)
		}
		return wq.closed
	})
}

func (s *waiting) retryAll(now clock.Instant) {
	for _, wq := range s.all.Heap {
		wq.retryAt, wq.due = now, now
	}
	s.tick(now, math.MaxInt)
}

// tick sees to the queues that are due, until it has looked at so many reads.
func (s *waiting) tick(now clock.Instant, reads int) {
	silent := s.keepers.Silent(now)
	if silent {
		for _, wq := range s.all.Heap {
			wq.due = now
		}
	}
	for wq := s.all.first(now); wq != nil && reads > 0; wq = s.all.first(now) {
		reads -= len(wq.waiters)
		s.tickQueue(now, wq, silent)
	}
	s.onFeed = slices.DeleteFunc(s.onFeed, func(wq *queue) bool { return wq.closed })
}

func (s *waiting) tickQueue(now clock.Instant, wq *queue, silent bool) {
	retry := now >= wq.retryAt
	if retry {
		wq.retryAt = now.Add(min(max(retryInterval, now.Sub(wq.opened)/2), protocol.WantRepeat))
		if s.retry(now, wq); wq.closed {
			return
		}
	}
	wq.deadline = wq.retryAt
	s.dismiss(now, wq, func(w *waiter) bool {
		if now >= w.deadline || silent && now.Sub(w.Arrived) >= silentHold || s.holdsUpOthers(now, w) {
			s.refuse(now, w)
			return true
		}
		wq.deadline = min(wq.deadline, w.deadline)
		// A fork or a new catalog since the read arrived may have doomed it.
		return retry && w.need != 0 && s.rejects(w, wq.key, wq.bucket)
	})
}
