package cache

import (
	"fmt"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/store"
	"github.com/freshet/freshet/internal/wal"
)

const (
	// feedPatience is how long a read waits for the feed to reach its token before it also asks
	// for a fill. The feed costs the origin nothing, and usually takes a millisecond or two.
	feedPatience = 6 * time.Millisecond
	// A shard whose horizon is older than behindAge, beyond one poll interval, is not waited for.
	behindAge = 400 * time.Millisecond
	// After keeperSilence without a word from any keeper, reads are refused after silentHold,
	// so that clients turn to the other holder.
	keeperSilence = time.Second
	silentHold    = 5 * time.Millisecond
	// A line is tried after retryInterval, and then ever less often, in case an event was not the
	// one that it awaited. Each keeps its own time, so that thousands never hold the lock together.
	retryInterval = 50 * time.Millisecond
)

// waiting is a shard's reads that are not yet answered.
type waiting struct {
	lines map[string]*line
	// all holds the lines in a repeatable order, and onFeed those with a position to wait for.
	// Both may still list lines that have closed.
	all, onFeed []*line
	retired     bool
	// The source was last asked to hurry at askedAt, for this position.
	asked   wal.LSN
	askedAt clock.Instant
}

// line is the reads that wait for one key.
type line struct {
	key     string
	slot    keyspace.Slot
	bucket  keyspace.Bucket
	waiters []*waiter
	closed  bool
	onFeed  bool
	want    want
	// deadline is no later than any of its waiters'.
	opened, retryAt, deadline clock.Instant
}

func (s *shard) await(now clock.Instant, w *waiter, key string, bucket keyspace.Bucket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting.retired {
		w.fail(Refused, "the key's shard was removed")
		return
	}
	slot := keyspace.SlotOf(w.Key)
	if s.rejects(w, key, bucket) || s.answerFromStore(w, slot) {
		return
	}
	if s.waiters.Load() >= maxWaiters {
		s.refuse(now, w)
		return
	}
	ln := s.line(now, key, slot, bucket)
	ln.waiters, ln.deadline = append(ln.waiters, w), min(ln.deadline, w.deadline)
	s.waiters.Add(1)

	if w.patience = 0; w.need > s.next.applied && s.source != nil && !s.behind(now) {
		s.hurry(now, w)
		if !ln.onFeed {
			ln.onFeed, s.waiting.onFeed = true, append(s.waiting.onFeed, ln)
		}
		// A token's own write brings its row along, but no feed brings a row that is merely not here.
		if w.need != wal.Never || s.tracks(ln) && !s.next.solo {
			w.patience = now.Add(feedPatience)
		}
	}
	s.seekFill(now, ln)
}

func (s *shard) line(now clock.Instant, key string, slot keyspace.Slot, bucket keyspace.Bucket) *line {
	ln := s.waiting.lines[key]
	if ln == nil {
		ln = &line{key: key, slot: slot, bucket: bucket, opened: now, retryAt: now.Add(retryInterval)}
		s.waiting.lines[key], s.waiting.all = ln, append(s.waiting.all, ln)
	}
	return ln
}

// hurry asks the source for what a read needs, unless a recent question covers it.
func (s *shard) hurry(now clock.Instant, w *waiter) {
	q := &s.waiting
	if q.askedAt >= w.Arrived && q.asked >= w.need || q.asked == w.need && w.need != wal.Never && now.Sub(q.askedAt) < feedPatience {
		return
	}
	q.asked, q.askedAt = w.need, now
	s.pollKeeper(now, s.source, w.need)
}

// rejects ends a read that no waiting could answer, and otherwise works out its need.
func (s *shard) rejects(w *waiter, key string, bucket keyspace.Bucket) bool {
	table, ok := s.facts.Table(key)
	if !ok {
		w.fail(Refused, fmt.Sprintf("shard %d does not have the table yet", s.id))
		return true
	}
	if table.Problem != "" {
		w.fail(Invalid, fmt.Sprintf("shard %d: %s", s.id, table.Problem))
		return true
	}
	if own, err := table.Bucket(key); err != nil || own != bucket {
		w.fail(Refused, fmt.Sprintf("shard %d disagrees with another about the table's primary key or routing", s.id))
		return true
	}
	return s.rejectsToken(w)
}

func (s *shard) rejectsToken(w *waiter) bool {
	if w.Mode == Bounded {
		return false
	}
	l := s.cache.layout.Load()
	t, _ := openSession(&w.Read) // Await has parsed it before
	defer t.close()
	if t.forgetLost(l, s) {
		w.caller.Answer(Answer{Status: Lost, Token: t.text(l, nil), Reason: "a failover or a restore has discarded the token's position, so a write that the session made or saw may be gone"})
		return true
	}
	if w.need = wal.Never; w.Mode != Strict {
		w.need = t.need(l, s, &s.next, 0)
	}
	return false
}

func (s *shard) answerFromStore(w *waiter, slot keyspace.Slot) bool {
	ref, ok := s.cache.store.Peek(w.Key)
	if !ok {
		return false
	}
	var answer Answer
	served := s.cache.serve(ref, slot, &w.Read, &answer) != nil
	ref.Release()
	if served {
		s.answer(w, answer)
	}
	return served
}

// tracks reports whether the feed alone could make the line's entry good.
func (s *shard) tracks(ln *line) bool {
	key := []byte(ln.key)
	ref, ok := s.cache.store.Peek(key)
	if !ok {
		return false
	}
	defer ref.Release()
	return s.tracked(key, ref)
}

// tracked reports whether reads may use a key's entry, and the feed keeps it current.
func (s *shard) tracked(key []byte, ref store.Ref) bool {
	l, meta := s.cache.layout.Load(), ref.Meta()
	return s.live(l, ref.Slot(), &meta) && meta.Lower >= s.next.floor && !s.next.bypass && !l.bypasses(key)
}

func (s *shard) behind(now clock.Instant) bool {
	return now.Sub(s.next.horizon) > s.pollInterval+behindAge
}

func (s *shard) answer(w *waiter, answer Answer) {
	s.counts.waited.Add(1)
	w.caller.Answer(answer)
}

func (s *shard) refuse(now clock.Instant, w *waiter) {
	s.counts.refused.Add(1)
	reason := "its origin limit is used up"
	if problem := s.problem(now); problem != "" {
		reason = problem
	} else if s.waiters.Load() < 64 {
		reason = "the origin did not answer in time"
	}
	w.fail(Refused, fmt.Sprintf("shard %d: %s", s.id, reason))
}

// dismiss removes the waiters that done has answered, then closes the line or seeks its fill.
func (s *shard) dismiss(now clock.Instant, ln *line, done func(*waiter) bool) {
	before := len(ln.waiters)
	ln.waiters = slices.DeleteFunc(ln.waiters, done)
	s.waiters.Add(int64(len(ln.waiters) - before))
	if len(ln.waiters) > 0 {
		s.seekFill(now, ln)
	} else if !ln.closed {
		s.withdraw(now, ln)
		s.close(ln)
	}
}

func (s *shard) close(ln *line) {
	ln.closed = true
	delete(s.waiting.lines, ln.key)
}

// retry answers those of a line that the store can now answer.
func (s *shard) retry(now clock.Instant, ln *line) {
	l := s.cache.layout.Load()
	if r := l.route(ln.bucket); r == nil || r.shard != s.id || !l.slots.set.Has(ln.slot) {
		s.reroute(ln)
		return
	}
	s.dismiss(now, ln, func(w *waiter) bool {
		if w.need <= s.next.applied {
			w.patience = 0
		}
		return s.answerFromStore(w, ln.slot)
	})
}

func (s *shard) reroute(ln *line) {
	if ln.closed {
		return
	}
	for _, w := range ln.waiters {
		if !s.cache.limbo.add(w) {
			w.fail(Refused, "too many reads are waiting for a range to move")
		}
	}
	s.waiters.Add(-int64(len(ln.waiters)))
	ln.waiters = nil
	s.close(ln)
}

// fed retries the lines that a piece of feed may have helped.
func (s *shard) fed(now clock.Instant, feed *protocol.Feed, wasBehind bool) {
	q := &s.waiting
	if len(q.lines) == 0 {
		return
	}
	if wasBehind && !s.behind(now) {
		s.retryAll(now)
		return
	}
	for _, commit := range feed.Commits {
		for i := range commit.Changes {
			if ln := q.lines[commit.Changes[i].Key]; ln != nil && !ln.onFeed {
				s.retry(now, ln)
			}
		}
	}
	q.onFeed = slices.DeleteFunc(q.onFeed, func(ln *line) bool {
		if !ln.closed {
			s.retry(now, ln)
		}
		return ln.closed
	})
}

func (s *shard) retryAll(now clock.Instant) {
	for _, ln := range s.waiting.all {
		ln.retryAt = now
	}
	s.tickWaiting(now)
}

func (s *shard) tickWaiting(now clock.Instant) {
	q := &s.waiting
	silent := now.Sub(s.heardAt) > keeperSilence
	q.all = slices.DeleteFunc(q.all, func(ln *line) bool {
		if !ln.closed && (silent || ln.want.sent == 0 || now >= min(ln.retryAt, ln.deadline, ln.want.repeatAt)) {
			s.tickLine(now, ln, silent)
		}
		return ln.closed
	})
	q.onFeed = slices.DeleteFunc(q.onFeed, func(ln *line) bool { return ln.closed })
}

func (s *shard) tickLine(now clock.Instant, ln *line, silent bool) {
	retry := now >= ln.retryAt
	if retry {
		ln.retryAt = now.Add(min(max(retryInterval, now.Sub(ln.opened)/2), wantRepeat))
		if s.retry(now, ln); ln.closed {
			return
		}
	}
	ln.deadline = ln.retryAt
	s.dismiss(now, ln, func(w *waiter) bool {
		if now >= w.deadline || silent && now.Sub(w.Arrived) >= silentHold {
			s.refuse(now, w)
			return true
		}
		ln.deadline = min(ln.deadline, w.deadline)
		// A fork or a new catalog since the read arrived may have doomed it.
		return retry && w.need != 0 && s.rejects(w, ln.key, ln.bucket)
	})
}
