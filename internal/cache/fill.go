package cache

import (
	"bytes"
	"math/bits"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cache/follow"
	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/list"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	// uselessPause keeps a fill that helps nobody from being repeated in a tight loop.
	uselessPause = 25 * time.Millisecond
	// On a congested link a want is repeated later by so many times a poll's queueing, since polls overtake wants and results.
	repeatQueueings = 3
	// mendingPatience is how long a read waits for the feed just after its table has gained a column. All reads of the
	// table miss until the feed has passed that change, and their fills would wait far longer for permits.
	mendingPatience = 100 * time.Millisecond
)

// fills asks for the keys that reads wait for, and takes the results. The request is called a want, and goes to a
// guard: a keeper that may spend the shard's origin limit.
type fills struct{ *shard }

// want is a queue's request to a guard.
type want struct {
	to *follow.Link
	// sent is zero while no request is out. It is sent again at repeatAt.
	sent, repeatAt clock.Instant
	// first is when the request that is out was first sent.
	first clock.Instant
	// readers is how many were waiting when it was last sent.
	readers int
	// background says that they were all background reads.
	background bool
	seen       origin.LeaseID
	// notBefore holds back the next request.
	notBefore clock.Instant
}

// seekFill asks a guard for the queue's key, if some read has given up on the feed.
// Every change to a queue ends here, so this also says when the queue is next due.
func (s *fills) seekFill(now clock.Instant, wq *queue) {
	again := s.sendWant(now, wq)
	s.waiting.all.move(wq, max(min(again, wq.retryAt, wq.deadline), now+1))
}

// sendWant sends a want if one is due, and returns when to try again unless something happens first.
func (s *fills) sendWant(now clock.Instant, wq *queue) (again clock.Instant) {
	w := &wq.want
	// A want is sent once, and again if it may have been lost. A guard that is short of permits also hears each
	// time the waiting reads double, so that it can fill the most wanted keys first.
	promoted := w.background && !wq.inBackground()
	news := w.sent == 0 || now >= w.repeatAt || promoted || (len(wq.waiters) >= 2*w.readers && w.to.Busy())
	switch {
	case !news:
		return w.repeatAt
	case now < w.notBefore:
		return w.notBefore
	}
	// What has no time of its own is tried ever less often.
	soon := now.Add(now.Sub(wq.opened) / 4)
	again = wq.retryAt
	want := protocol.Want{Sent: now, Key: wq.key, Seen: w.seen}
	for _, waiter := range wq.waiters {
		// A ticket's commit is nearly always on its way, and then takes no new connection.
		awaitsCommit := waiter.need == fresh.Unlisted && now < waiter.patience
		if !awaitsCommit && s.feed.View().AwaitsDial(waiter.need, waiter.Arrived) {
			s.keepers.AskForDial(now, waiter.Arrived)
			again = min(again, soon)
		} else if now < waiter.patience {
			again = min(again, waiter.patience)
		} else {
			want.Need, want.Asker = max(want.Need, waiter.fillNeed()), waiter.Asker
			want.Wait = max(want.Wait, waiter.deadline.Sub(now))
		}
	}
	if want.Wait == 0 {
		return again
	}
	if until := wq.opened.Add(mendingPatience); now < until && wq.onFeed && s.feed.Mending(wq.key) {
		return min(again, until)
	}
	past := s.cache.memory.Past(wq.waiters[0].Key)
	if s.seekCopy(now, wq, past) {
		return min(again, wq.search.Due())
	}
	if s.keepers.Guard == nil {
		return soon
	}
	want.First = past == memory.Past{Misses: 1} && len(wq.waiters) == 1
	want.Weight = uint8(bits.Len(uint(len(wq.waiters))))
	if ref, ok := s.cache.memory.Peek(wq.waiters[0].Key); ok {
		want.Weight, want.First, want.Holds = want.Weight+ref.Heat(), false, s.feed.Tracked(wq.waiters[0].Key, ref)
		ref.Release()
	}
	if w.sent == 0 {
		w.to, w.first = s.keepers.GuardFor(wq.key), now
	} else if now.Sub(w.sent) >= protocol.WantRepeat {
		if other := s.keepers.Overdue(now, w.to); other != nil {
			s.withdraw(now, wq)
			w.to = other
		}
	}
	w.to.Await(now)
	// The guard forgets a want whose readers have all given up, and knows nothing of later ones.
	w.sent, w.repeatAt, w.readers = now, now.Add(min(protocol.WantRepeat+repeatQueueings*w.to.Queueing(), want.Wait)), len(wq.waiters)
	w.background = wq.inBackground()
	sent := want
	sent.Asker.Background = w.background
	// A fill that would come back after its reads have given up is not worth a permit.
	sent.Heard, sent.Wait = w.to.Heard, max(want.Wait-w.to.Queueing(), time.Millisecond)
	s.keepers.Send(w.to, protocol.Message{Want: &sent})
	return w.repeatAt
}

// withdraw saves the permit of a queue that needs no fill after all.
func (s *fills) withdraw(now clock.Instant, wq *queue) {
	if wq.want.sent != 0 {
		s.keepers.Send(wq.want.to, protocol.Message{Want: &protocol.Want{Sent: now, Key: wq.key}, Unawaited: true})
	}
}

// forgetWants gives up on the requests that are out, whose answers will name an old registration.
func (s *fills) forgetWants() {
	for _, wq := range s.waiting.all.Heap {
		wq.want.to, wq.want.sent = nil, 0
	}
}

// ReceiveAll is Receive for each message. The entries of their fills are waited for together.
func (c *Cache) ReceiveAll(now clock.Instant, from placement.NodeID, batch []protocol.Message) {
	for group := range slices.Chunk(batch, memory.PrefetchKeys) {
		keys := make([]string, 0, memory.PrefetchKeys)
		for i := range group {
			if result := group[i].Result; result != nil {
				keys = append(keys, result.Entry.Key)
			} else if copied := group[i].Copy; copied != nil {
				keys = append(keys, copied.Entry.Key)
			}
		}
		c.memory.PrefetchMissing(keys)
		for i := range group {
			c.Receive(now, from, group[i])
		}
	}
}

// resulted stores a fill's row unless a later change has already come (see follow's fence), and answers each waiting
// read that the row is fresh enough for. So a key that is rewritten faster than it can be filled is still served.
func (s *fills) resulted(now clock.Instant, result *protocol.Result) {
	l, entry := s.cache.knowledge.Layout(), &result.Entry
	if r := l.Route(entry.Bucket); entry.TooLarge && entry.Epoch == 0 && r != nil {
		// The row was too large even to receive, so the bucket's epoch, which comes in the same result, is missing too.
		unclaimed := *entry
		entry, unclaimed.Epoch = &unclaimed, r.Epoch
	}
	if result.ByPrimary {
		s.feed.HeardPrimary(now, entry.Lower)
	}
	if result.ByReplicas {
		s.feed.ProvedByReplicas(result.OwnHorizon)
	}
	meta, usable := s.feed.Recognize(l, entry, result.OwnHorizon)
	if result.LastCommit != 0 {
		s.feed.View().Lower([]byte(entry.Key), &meta, max(result.LastCommit, s.feed.Need(entry.Key)))
	}
	usable = usable && (result.Outcome == origin.Found || result.Outcome == origin.Absent || entry.TooLarge)
	evidence := fresh.OwnEvidence(&meta, result)
	if usable && result.Unchanged != 0 {
		// A failover may discard the log that the row was read at, and its readers have then lost nothing.
		meta = s.feed.AsOf(l, entry.Key, meta, max(result.Unchanged, s.feed.Need(entry.Key)))
		evidence.Backdate(&meta)
	}
	wq := s.waiting.queues[entry.Key]
	if usable && !s.cache.Claims(now, result) && (wq != nil || !s.alreadyHas(now, entry)) {
		if wq == nil {
			s.cache.memory.Expect(keyspace.View(entry.Key))
		}
		s.feed.Insert(now, l, entry, meta)
	}
	if wq == nil {
		return
	}
	s.counts.fills.Add(1)
	asked, row := wq.want.first, bytes.Clone(entry.Row) // answers outlast the message
	wq.want = want{seen: result.Lease}
	s.waiting.dismiss(now, wq, func(w *waiter) bool {
		var pass fresh.Pass
		if usable && l.Satisfy(s.feed.View(), evidence, w.terms(), &pass) {
			answer := Answer{Row: row}
			if meta.List || meta.Sole {
				answer.Row = list.JSON(row)
			}
			answer.decide(&pass)
			s.waiting.answer(w, answer)
			return true
		}
		if s.waiting.answerFromMemory(w, wq.slot) {
			return true
		}
		awaitsPrimary := result.ByReplicas && l.AwaitsPrimary(s.feed.View(), w.terms(), result.OwnHorizon, entry.Lower)
		if !usable || awaitsPrimary || w.Mode == Strict && !result.Certain || w.Arrived < asked && w.need != wal.Never && w.need <= entry.Lower {
			wq.want.notBefore = now.Add(uselessPause)
		}
		return false
	})
}

// alreadyHas reports whether memory has the same row, and the feed keeps it current. Storing it again would only
// give it a later position, and a failover drops the entries whose position is past the point of promotion.
func (s *fills) alreadyHas(now clock.Instant, entry *protocol.Entry) bool {
	if s.keepers.Behind(now) {
		return false
	}
	key := keyspace.View(entry.Key)
	ref, ok := s.cache.memory.Peek(key)
	if !ok {
		return false
	}
	defer ref.Release()
	return s.feed.Tracked(key, ref) && ref.Holds(entry.Absent, entry.Row)
}

// inBackground reports whether only background reads wait for the key.
func (wq *queue) inBackground() bool {
	return !slices.ContainsFunc(wq.waiters, func(w *waiter) bool { return !w.Asker.Background })
}
