package watch

import (
	"cmp"
	"container/heap"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/watching"
)

const (
	// A round begins every roundInterval, and sooner if the lease would otherwise have less than renewBefore left.
	roundInterval, leastInterval = 500 * time.Millisecond, 200 * time.Millisecond
	renewBefore                  = 700 * time.Millisecond
	// lasts is how long a watch's answer must stay fresh. One that does not counts as a miss, so a late shard ends no other's lease.
	lasts = renewBefore + leastInterval
	// notice is taken off each lease, for a client's timer to be late by.
	notice = 150 * time.Millisecond
	// A set ends after forgetAfter without a call.
	forgetAfter = 5 * time.Second

	// A set reads so many watches of each of its lists before another set has its turn.
	turnReads = 256
	// A set reads no more while its events have replyBytes. With one more row and token, they still fit a frame.
	replyBytes = 60 << 10
	// These are charged for a set and for a watch, besides names, keys, tokens and events.
	setBytes, watchBytes = 1 << 10, 272
)

// set is the watches that share a lease.
type set struct {
	hub    *Hub
	name   Name
	encode func([]byte, *watching.Event) []byte
	bytes  int64
	// An ended set frees its watches, and keeps its name from being used again until it is forgotten.
	ended bool

	// next is the next call's Sequence. The last call came at calledAt, and is waiting unless it has had its reply.
	next     uint64
	calledAt clock.Instant
	waiting  *Call
	events   []byte
	queue    []queued
	event    watching.Event
	// owed has the keys of the watches that have taken another's place, and have had no event.
	owed map[watching.ID][]byte

	byID map[watching.ID]*watch
	// all also has removed watches, until a round leaves them out.
	all []*watch
	// hinted are those whose keys may have changed, and unread those that have had no read yet.
	hinted, unread []*watch
	// passedOver says that the other watches have filled a reply, and left no room for the unread.
	passedOver bool

	round round
	// rounds counts those that have begun.
	rounds uint
	// lease is no later than the end of any covered watch's last answer. Renewed says that the client has yet to hear of a round's.
	lease   clock.Instant
	renewed bool

	// due and place are the hub's agenda's.
	due   clock.Instant
	place int
}

// round is one pass over all of a set's watches.
type round struct {
	began    clock.Instant
	underWay bool
	// The pass has seen so many watches, and moved the kept ones to the front.
	seen, kept int
	// lease is the earliest end of any answer since it began.
	lease clock.Instant
}

func newSet(now clock.Instant, h *Hub, first *Call) *set {
	s := &set{hub: h, name: first.Set, encode: first.Encode, byID: map[watching.ID]*watch{}, owed: map[watching.ID][]byte{},
		round: round{began: now}, lease: clock.Never, due: now}
	s.charge(setBytes + len(s.name.Chosen))
	return s
}

func (s *set) Before(other *set) bool { return s.due < other.due }
func (s *set) Index() *int            { return &s.place }

func (s *set) schedule(due clock.Instant) {
	s.due = due
	heap.Fix(&s.hub.agenda, s.place)
}

func (s *set) wake(now clock.Instant) {
	if now < s.due {
		s.schedule(now)
	}
}

func (s *set) charge(bytes int) {
	s.bytes += int64(bytes)
	s.hub.bytes.Add(int64(bytes))
}

func (s *set) take(now clock.Instant, call *Call) {
	if s.waiting != nil {
		s.reply(now)
	}
	s.next, s.calledAt, s.waiting = cmp.Or(call.Next, call.Sequence+1), now, call
	last := make(map[watching.ID]*watching.Entry, len(call.Entries))
	for i := range call.Entries {
		last[call.Entries[i].ID] = &call.Entries[i]
	}
	if len(last) > 0 {
		s.supersede(last)
	}
	if len(s.events) >= replyBytes {
		s.reply(now) // The entries' refusals might not fit.
	}
	for i := range call.Entries {
		if e := &call.Entries[i]; !e.Remove && last[e.ID] == e {
			s.add(now, e)
		}
	}
	call.Entries = nil
	s.wake(now)
}

// add lets a set have only as much memory as it leaves free, so that one client cannot take it all.
func (s *set) add(now clock.Instant, e *watching.Entry) {
	refuse := func(status read.Status, reason string) {
		s.tell(watching.Event{ID: e.ID, Key: e.Key, Status: status, Text: keyspace.View(reason)})
	}
	cost := watchBytes + len(e.Key) + len(e.Token)
	switch {
	case len(e.Key) > keyspace.MaxKeyBytes:
		refuse(read.Invalid, keyspace.ErrKeyTooLong.Error())
	case len(e.Token) > token.MaxBytes:
		refuse(read.Invalid, token.ErrTooLong.Error())
	case s.bytes+int64(2*cost) > s.hub.free():
		refuse(read.Elsewhere, noRoom)
	default:
		w := &watch{set: s, id: e.ID, key: string(e.Key), token: string(e.Token), uncoveredAt: now}
		if e.Digest != (watching.Digest{}) {
			w.brought = new(e.Digest)
		}
		s.charge(cost)
		s.hub.list(w)
		s.byID[e.ID], s.all, s.unread = w, append(s.all, w), append(s.unread, w)
	}
}

// remove leaves the watch's memory, and its charge, to the next round.
func (s *set) remove(w *watch) {
	w.state = removed
	delete(s.byID, w.id)
	s.hub.unlist(w)
}

func (s *set) end(now clock.Instant, reason string) {
	if s.waiting != nil {
		s.waiting.Reply(Reply{Refusal: reason})
	}
	s.ended, s.waiting = true, nil
	s.wake(now)
}

// hurry has a watch read before the next round.
func (s *set) hurry(now clock.Instant, w *watch) {
	if !w.hinted {
		w.hinted, s.hinted = true, append(s.hinted, w)
		s.wake(now)
	}
}

// hasRoom reports whether another event may be made. So a client that does not call costs little, and its lease runs out.
func (s *set) hasRoom() bool {
	return len(s.events) < replyBytes && !s.ended && (s.waiting != nil || s.hub.free() > 0)
}

func (s *set) nextRound() clock.Instant {
	return min(s.round.began.Add(roundInterval), max(s.lease.Add(-renewBefore), s.round.began.Add(leastInterval)))
}

// serve takes the set's turn, and returns how many watches it has dealt with. New watches go last, so a crowd of them delays no others.
// But after a turn that left them no room they go first, or one busy large row would starve them.
func (s *set) serve(now clock.Instant) (work int) {
	forgetAt := s.calledAt.Add(forgetAfter)
	if s.ended || now >= forgetAt {
		return s.dissolve(now, forgetAt)
	}
	if !s.round.underWay && now >= s.nextRound() {
		s.round = round{began: now, underWay: true, lease: clock.Never}
		s.rounds++
	}
	hadRoom := s.hasRoom()
	if s.passedOver {
		work += s.readSome(now, &s.unread)
	}
	if s.round.underWay {
		work += s.continueRound(now)
	}
	work += s.readSome(now, &s.hinted)
	if hadRoom {
		s.passedOver = !s.passedOver && !s.hasRoom() && len(s.unread) > 0
	}
	work += s.readSome(now, &s.unread)

	due, busy := forgetAt, s.round.underWay || len(s.hinted)+len(s.unread) > 0
	if replyAt := s.calledAt.Add(watching.LongestWait); s.waiting != nil && (len(s.queue) > 0 || s.renewed || now >= replyAt) {
		s.reply(now)
	} else if s.waiting != nil {
		due = replyAt
	}
	if busy && s.hasRoom() {
		due = now // It goes behind the sets that have been due for longer.
	} else if !s.round.underWay {
		due = min(due, s.nextRound())
	}
	s.schedule(due)
	return work
}

func (s *set) readSome(now clock.Instant, list *[]*watch) int {
	done := s.hub.reader.read(now, s, (*list)[:min(len(*list), turnReads)], false)
	clear((*list)[:done])
	if *list = (*list)[done:]; len(*list) == 0 && cap(*list) > turnReads {
		*list = nil
	}
	return done
}

func (s *set) continueRound(now clock.Instant) int {
	r := &s.round
	some := s.all[r.seen:min(r.seen+turnReads, len(s.all))]
	if !flaw.On(flaw.WatchRound) {
		some = some[:s.hub.reader.read(now, s, some, true)]
	}
	for i, w := range some {
		if some[i] = nil; w.state == removed {
			s.charge(-w.cost())
		} else {
			s.all[r.kept] = w
			r.kept++
		}
	}
	if r.seen += len(some); r.seen == len(s.all) {
		s.all, r.underWay = s.all[:r.kept], false
		s.lease, s.renewed = r.lease, true
		s.shrink()
	}
	return len(some)
}

// shrink gives back the tables of a set that was far larger, which are no longer charged for.
func (s *set) shrink() {
	if cap(s.all) <= max(8*len(s.all), turnReads) {
		return
	}
	s.all, s.byID = append([]*watch(nil), s.all...), make(map[watching.ID]*watch, len(s.all))
	for _, w := range s.all {
		if w.state != removed {
			s.byID[w.id] = w
		}
	}
}

// dissolve frees some of an ended set's watches, and forgets the set once it has none and its time has come.
func (s *set) dissolve(now, forgetAt clock.Instant) (work int) {
	s.end(now, noSuchSet)
	for ; len(s.all) > 0 && work < turnReads; work++ {
		last := len(s.all) - 1
		if w := s.all[last]; w != nil { // A round under way leaves a gap.
			if w.state != removed {
				s.remove(w)
			}
			s.charge(-w.cost())
		}
		s.all = s.all[:last]
	}
	if len(s.all) > 0 {
		s.schedule(now)
		return work
	}
	s.charge(-len(s.events))
	s.all, s.byID, s.hinted, s.unread, s.events, s.queue, s.owed = nil, nil, nil, nil, nil, nil, nil
	if s.schedule(forgetAt); now >= forgetAt {
		s.charge(-int(s.bytes))
		heap.Remove(&s.hub.agenda, s.place)
		delete(s.hub.sets, s.name)
	}
	return work
}
