// Package watch is the Go client's side of watches.
//
// A watch is current only while some lease vouches for it, and a lease is counted on this machine's clock from before
// the node was asked. So silence, of whatever cause, ends in the watcher being told.
//
// The Ledger has all the rules, and does no I/O and reads no clock. A Watcher gives it connections, a timer and a lock.
package watch

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/watching"
)

const (
	// TickInterval is how often Ledger.Tick must be called. Nodes leave room for that in their leases.
	TickInterval = 50 * time.Millisecond
	// firstValueWait is how long a watch may have no value before it is told that it is not current.
	firstValueWait = time.Second
	// A watch that nodes hand back waits for twice as long each time, up to mostDoublings times.
	mostDoublings = 5
	// All of a client's watches may have to be told at once, so its leases end sooner by tellTime for each.
	// With more than mostWatches, a lease would end before the next came.
	tellTime    = 3 * time.Microsecond
	mostWatches = 250_000
	// One Tick finds sets for so many watches, which takes about a millisecond.
	mostPlaced = 1024
)

// Ledger is a client's watches, and the leases that vouch for them. Only its watches' own methods may overlap its methods.
type Ledger struct {
	// Choose returns the set that a watch should join, or else nil and the reason.
	Choose func(w *Watch) (*Set, string)

	watches int
	sets    []*Set
	// graces are the leases that no node will renew.
	graces []*grace
	// opening is the last of those that is for watches with no value yet.
	opening *grace
	// homeless are the watches that wait for a set, by how long they are to wait.
	homeless [mostDoublings + 1]struct {
		watches []*Watch
		due     clock.Instant
	}
	// placing are those that have waited long enough.
	placing []*Watch
}

// grace is what is left of a lease for watches that it no longer covers. Most get another before it ends, and notice nothing.
type grace struct {
	lease
	watches []*Watch
}

// Set is the watches on one node.
type Set struct {
	Node placement.NodeID
	// Keep returns a copy of a row.
	Keep func(row []byte, key string) []byte

	lease lease
	// lapsed says that the watches have been woken for the end of the lease.
	lapsed bool
	byID   map[watching.ID]*Watch
	lastID uint32
	// unsent are the IDs that the node has yet to hear of, or to hear have gone.
	unsent []watching.ID
	// sent has the times of the unanswered calls.
	sent []clock.Instant
}

// NewSet returns an empty set.
func (l *Ledger) NewSet(node placement.NodeID) *Set {
	s := &Set{Node: node, byID: map[watching.ID]*Watch{}, lapsed: true}
	l.sets = append(l.sets, s)
	return s
}

// Add starts a watch, whose values will satisfy a token. Wake is called whenever it may have news, and must not block or call the ledger.
func (l *Ledger) Add(now clock.Instant, key, token string, wake func()) *Watch {
	w := &Watch{Key: key, token: token, wake: wake, reason: "no node has answered yet"}
	l.watches++
	l.awaitValue(now, w)
	l.place(now, w)
	return w
}

// Remove ends a watch.
func (l *Ledger) Remove(w *Watch) {
	if s := w.set; s != nil {
		s.unsent = append(s.unsent, w.id)
		s.leave(w)
	}
	l.watches--
	w.mu.Lock()
	defer w.mu.Unlock()
	w.removed, w.row = true, nil
}

func (l *Ledger) awaitValue(now clock.Instant, w *Watch) {
	if until := now.Add(firstValueWait); l.opening == nil || until.Sub(l.opening.until()) > TickInterval {
		l.opening = l.newGrace(until)
	}
	l.opening.take(w)
}

func (l *Ledger) newGrace(until clock.Instant) *grace {
	g := new(grace)
	g.endAt(until)
	l.graces = append(l.graces, g)
	return g
}

func (g *grace) take(w *Watch) { w.lease, g.watches = &g.lease, append(g.watches, w) }

func (l *Ledger) place(now clock.Instant, w *Watch) {
	s, reason := l.Choose(w)
	if s == nil {
		w.mu.Lock()
		w.reason = reason
		w.mu.Unlock()
		l.postpone(now, w, 1)
		return
	}
	s.lastID++
	for s.byID[watching.ID(s.lastID)] != nil {
		s.lastID++ // The count has wrapped.
	}
	w.set, w.id = s, watching.ID(s.lastID)
	s.byID[w.id], s.unsent = w, append(s.unsent, w.id)
}

func (l *Ledger) postpone(now clock.Instant, w *Watch, doublings uint8) {
	waiting := &l.homeless[doublings]
	if len(waiting.watches) == 0 {
		waiting.due = now.Add(TickInterval << doublings)
	}
	waiting.watches = append(waiting.watches, w)
}

func (s *Set) leave(w *Watch) {
	delete(s.byID, w.id)
	w.set = nil
}

// Call returns the entries of a call, if one is due. The caller must send it, and not before now. Since only
// two calls are out at a time, a node is sent new watches no faster than it takes them.
func (s *Set) Call(now clock.Instant) (entries []watching.Entry, due bool) {
	if len(s.sent) >= watching.MostCalls || (len(s.sent) > 0 && len(s.unsent) == 0) {
		return nil, false
	}
	for size := wire.HeaderBytes; len(s.unsent) > 0; s.unsent = s.unsent[1:] {
		e := watching.Entry{ID: s.unsent[0], Remove: true}
		if w := s.byID[e.ID]; w != nil {
			e = watching.Entry{ID: e.ID, Digest: w.digest, Key: keyspace.View(w.Key), Token: keyspace.View(w.token)}
			if flaw.On(flaw.WatchToken) && w.digest != (watching.Digest{}) {
				e.Token = nil
			}
		}
		if size += wire.EntryBytes(&e); size > wire.MaxGetBytes {
			break
		}
		entries = append(entries, e)
	}
	s.sent = append(s.sent, now)
	return entries, true
}

// Unanswered returns when the oldest unanswered call was sent, if there is one.
func (s *Set) Unanswered() (sent clock.Instant, ok bool) {
	if len(s.sent) == 0 {
		return 0, false
	}
	return s.sent[0], true
}

const notRenewed = "the node has not renewed its lease in time"

// Take takes the reply to a set's oldest unanswered call. The lease comes last, since watchers may look at any moment.
func (l *Ledger) Take(now clock.Instant, s *Set, leased time.Duration, events []watching.Event) {
	var left *grace
	var joined []*Watch
	for i := range events {
		e := &events[i]
		w := s.byID[e.ID]
		if w == nil {
			continue
		}
		w.mu.Lock()
		switch e.Status {
		case read.Found, read.Absent, watching.Unchanged:
			if w.lease != &s.lease {
				w.joining, joined = true, append(joined, w)
			}
			s.cover(w, e)
		case read.Lost:
			w.urgent = append(w.urgent, News{Kind: Lost, Before: w.token, Token: string(e.Token), Reason: string(e.Text)})
			w.token, w.digest, w.row, w.shown = string(e.Token), watching.Digest{}, nil, false
			l.awaitValue(now, w)
			w.wake()
		case read.Invalid:
			w.urgent = append(w.urgent, News{Kind: Invalid, Reason: string(e.Text)})
			s.leave(w)
			w.wake()
		case read.Refused, read.Elsewhere:
			left = l.uncover(s, w, string(e.Text), left)
			if e.Status == read.Elsewhere {
				s.leave(w)
				w.HandedBackBy, w.declines = s.Node, min(w.declines+1, mostDoublings)
				l.postpone(now, w, w.declines)
			}
		}
		w.mu.Unlock()
	}
	from := s.sent[0]
	if flaw.On(flaw.WatchLease) {
		from = now
	}
	s.sent = slices.Delete(s.sent, 0, 1)
	s.renew(now, from.Add(leased-l.timeToTell()))
	for _, w := range joined {
		w.mu.Lock()
		w.joining = false
		w.mu.Unlock()
		w.wake()
	}
}

// timeToTell is how much sooner leases end, so that all watchers can be told before the bound.
func (l *Ledger) timeToTell() time.Duration { return time.Duration(l.watches) * tellTime }

func (s *Set) renew(now, until clock.Instant) {
	ended := s.lapsed || now >= s.lease.until()
	s.lease.endAt(until)
	if now >= until {
		return
	}
	// A watcher may have seen the old lease end after now was read.
	if seen := s.lease.seenEnded.Swap(false); ended || seen {
		s.lapsed = false
		s.wakeCovered()
	}
}

func (s *Set) cover(w *Watch, e *watching.Event) {
	if e.Status != watching.Unchanged {
		w.digest, w.row, w.shown = e.Digest, nil, false
	}
	if e.Status == read.Found {
		w.row = s.Keep(e.Text, w.Key)
	}
	w.token, w.lease, w.reason, w.HandedBackBy, w.declines = string(e.Token), &s.lease, notRenewed, "", 0
	if !w.shown && !w.joining {
		w.wake()
	}
}

// uncover leaves a watch with the rest of its set's lease, if it was under that. It returns the grace for that, which it makes if it is given none.
func (l *Ledger) uncover(s *Set, w *Watch, reason string, left *grace) *grace {
	if w.reason = reason; w.lease != &s.lease {
		return left
	}
	if w.joining {
		w.lease = new(lease)
		return left
	}
	if left == nil {
		left = l.newGrace(s.lease.until())
	}
	left.take(w)
	return left
}

func (s *Set) wakeCovered() {
	for _, w := range s.byID {
		if w.lease == &s.lease {
			w.wake()
		}
	}
}

func (l *Ledger) wakeAll() {
	for _, s := range l.sets {
		for _, w := range s.byID {
			w.wake()
		}
	}
	for _, waiting := range l.homeless {
		for _, w := range waiting.watches {
			w.wake()
		}
	}
	for _, w := range l.placing {
		w.wake()
	}
}

// Drop forgets a set whose call has failed. Its watches join others from the next Tick on, each with its digest and its token.
func (l *Ledger) Drop(s *Set, reason string) {
	l.sets = slices.DeleteFunc(l.sets, func(other *Set) bool { return other == s })
	atOnce := &l.homeless[0].watches
	first := len(*atOnce)
	var left *grace
	for _, w := range s.byID {
		w.mu.Lock()
		left = l.uncover(s, w, reason, left)
		w.mu.Unlock()
		w.set, *atOnce = nil, append(*atOnce, w)
	}
	if len(s.byID) <= mostSorted {
		slices.SortFunc((*atOnce)[first:], func(a, b *Watch) int { return int(a.id) - int(b.id) })
	}
	s.byID = nil
}

// Up to mostSorted watches of a dropped set keep their order, so that a simulation can be repeated.
const mostSorted = 1024

// Tick wakes the watches whose leases have ended, and finds sets for some that have waited long enough. It reports whether more of those are left.
// Were it to place them all:
//
//  1. A node goes silent, and is given up just before its lease ends.
//  2. Its 40,000 watches are placed, and Go puts that work behind all other goroutines every 10 ms.
//  3. Their watchers are told only after that, and the other nodes' replies wait as long.
func (l *Ledger) Tick(now clock.Instant) (more bool) {
	for _, s := range l.sets {
		if !s.lapsed && now >= s.lease.until() {
			s.lapsed = true
			s.wakeCovered()
		}
	}
	l.graces = slices.DeleteFunc(l.graces, func(g *grace) bool {
		if now < g.until() {
			return false
		}
		for _, w := range g.watches {
			if w.lease == &g.lease && !w.removed {
				w.wake()
			}
		}
		g.watches = nil
		return true
	})
	for i := range l.homeless {
		if waiting := &l.homeless[i]; now >= waiting.due {
			l.placing, waiting.watches = append(l.placing, waiting.watches...), nil
		}
	}
	some := l.placing[:min(len(l.placing), mostPlaced)]
	for _, w := range some {
		if !w.removed {
			l.place(now, w)
		}
	}
	if l.placing = l.placing[len(some):]; len(l.placing) == 0 {
		l.placing = nil
	}
	return l.placing != nil
}
