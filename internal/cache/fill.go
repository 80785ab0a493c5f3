package cache

import (
	"bytes"
	"fmt"
	"maps"
	"math/bits"
	"time"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/store"
	"github.com/freshet/freshet/internal/wal"
)

const (
	// wantRepeat covers a want, grant or result that was lost.
	wantRepeat = 300 * time.Millisecond
	// uselessPause keeps a fill that helps nobody from being repeated in a tight loop.
	uselessPause = 25 * time.Millisecond
)

// want is a line's request to a guard.
type want struct {
	to *keeperLink
	// sent is zero while no request is out. It is sent again at repeatAt.
	sent, repeatAt clock.Instant
	// first is when the request that is out was first sent.
	first clock.Instant
	// readers is how many were waiting when it was last sent.
	readers int
	seen    origin.LeaseID
	// notBefore holds back the next request.
	notBefore clock.Instant
}

// heldLease is a lease that one of this node's clients is filling.
type heldLease struct {
	*protocol.Grant
	guard *keeperLink
	since clock.Instant
}

// seekFill asks a guard for the line's key, if some read has given up on the feed.
func (s *shard) seekFill(now clock.Instant, ln *line) {
	w := &ln.want
	// Telling a busy guard each time the readers double lets it rank the keys.
	news := w.sent == 0 || now >= w.repeatAt || len(ln.waiters) >= 2*w.readers && w.to.budget.Busy
	if !news || s.guard == nil || now < w.notBefore {
		return
	}
	want := protocol.Want{Sent: now, Key: ln.key, Bucket: ln.bucket, Seen: w.seen}
	for _, waiter := range ln.waiters {
		if now >= waiter.patience {
			want.Need = max(want.Need, waiter.need)
			want.Wait = max(want.Wait, waiter.deadline.Sub(now))
			want.Holder = want.Holder || waiter.caller.Fills()
		}
	}
	if want.Wait == 0 {
		return
	}
	want.Weight = uint8(bits.Len(uint(len(ln.waiters))))
	if ref, ok := s.cache.store.Peek(ln.waiters[0].Key); ok {
		want.Weight += ref.Heat()
		ref.Release()
	}
	if w.sent == 0 {
		w.to, w.first = s.guardFor(ln.key), now
	}
	w.to.pulse.await(now)
	// The guard forgets a want whose readers have all given up, and knows nothing of later ones.
	w.sent, w.repeatAt, w.readers = now, now.Add(min(wantRepeat, want.Wait)), len(ln.waiters)
	sent := want
	s.send(w.to, protocol.Message{Want: &sent})
}

// withdraw saves the permit of a line that needs no fill after all.
func (s *shard) withdraw(now clock.Instant, ln *line) {
	if ln.want.sent != 0 {
		s.send(ln.want.to, protocol.Message{Want: &protocol.Want{Sent: now, Key: ln.key}, Unawaited: true})
	}
}

// forgetWants gives up on the requests that are out, whose answers will name an old registration.
func (s *shard) forgetWants() {
	for _, ln := range s.waiting.all {
		ln.want.to, ln.want.sent = nil, 0
	}
}

// moveWants asks the guards for whatever neither of them has been asked.
func (s *shard) moveWants(now clock.Instant) {
	for _, ln := range s.waiting.all {
		if to := ln.want.to; !ln.closed && (to == nil || to != s.guard && to != s.otherGuard) {
			ln.want.sent = 0
			s.seekFill(now, ln)
		}
	}
}

func (s *shard) granted(now clock.Instant, guard *keeperLink, grant *protocol.Grant) {
	if _, repeated := s.leases[grant.Lease.ID]; repeated {
		return // one permit, one read
	}
	s.leases[grant.Lease.ID] = heldLease{grant, guard, now}
	if ln := s.waiting.lines[grant.Lease.Key]; ln != nil {
		for _, w := range ln.waiters {
			if w.caller.Fills() {
				w.caller.Lease(grant.Lease)
				return
			}
		}
	}
	s.send(guard, protocol.Message{Filled: &protocol.Filled{Lease: grant.Lease.ID}})
}

func (s *shard) forgetLeases(now clock.Instant) {
	maps.DeleteFunc(s.leases, func(_ origin.LeaseID, held heldLease) bool { return now.Sub(held.since) > protocol.Bound })
}

// Store implements Reader.
func (c *Cache) Store(now clock.Instant, lease origin.Lease, fill origin.Fill) {
	s := c.layout.Load().shard(lease.Shard)
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	held := s.leases[lease.ID]
	if held.Grant == nil || held.Lease.Key != lease.Key {
		return
	}
	s.leases[lease.ID] = heldLease{since: held.since}
	usedHere := held.Terms.Trusted && fill.Outcome != origin.Failed
	if usedHere {
		s.resulted(now, held.Terms.Result(held.Lease, fill, held.Vouched))
	}
	s.send(held.guard, protocol.Message{Filled: &protocol.Filled{Lease: lease.ID, Fill: fill}, Unawaited: usedHere && !held.Shared})
}

// resulted stores a fill if it may be stored, and answers each waiter that it is good enough for.
// A key that is rewritten all the time may never pass the fence, but its readers are still served.
func (s *shard) resulted(now clock.Instant, result *protocol.Result) {
	l, entry := s.cache.layout.Load(), &result.Entry
	meta, usable := s.recognize(l, entry, result.Vouched)
	usable = usable && (result.Outcome == origin.Found || result.Outcome == origin.Absent)
	ln := s.waiting.lines[entry.Key]
	if usable && !s.cache.monitor.claims(entry) && (ln != nil || !s.alreadyHas(now, entry)) {
		s.admit(l, entry, meta)
	}
	if ln == nil {
		return
	}
	s.counts.fills.Add(1)
	asked := ln.want.first
	ln.want = want{seen: result.Lease}
	s.dismiss(now, ln, func(w *waiter) bool {
		if result.Outcome == origin.TooLarge {
			w.fail(Invalid, fmt.Sprintf("the row is larger than %d bytes; leave its big columns out of the table's columns", origin.MaxRowBytes))
			return true
		}
		var answer Answer
		if usable && l.satisfy(s, &s.next, ownEvidence(&meta), &w.Read, &answer) {
			answer.setRow(entry.Absent, entry.Row)
			s.answer(w, answer)
			return true
		}
		if s.answerFromStore(w, ln.slot) {
			return true
		}
		if !usable || w.Arrived < asked && w.need != wal.Never && w.need <= entry.Lower {
			ln.want.notBefore = now.Add(uselessPause)
		}
		return false
	})
}

// alreadyHas reports whether a timely feed keeps the fill's very row current here. Storing it again
// would only move its bounds later, and a promotion under way would then drop it.
func (s *shard) alreadyHas(now clock.Instant, entry *protocol.Entry) bool {
	if s.behind(now) {
		return false
	}
	key := []byte(entry.Key)
	ref, ok := s.cache.store.Peek(key)
	if !ok {
		return false
	}
	defer ref.Release()
	return s.tracked(key, ref) && sameRow(ref, entry)
}

func sameRow(ref store.Ref, entry *protocol.Entry) bool {
	return ref.Meta().Absent == entry.Absent && bytes.Equal(ref.Row(), entry.Row)
}
