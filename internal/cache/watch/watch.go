package watch

import (
	"hash/maphash"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/prefetch"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/watching"
)

// state is what the client will believe of a watch, once it has the set's events.
type state uint8

const (
	// unread and uncovered watches are not under the lease.
	unread state = iota
	uncovered
	covered
	removed
)

// watch is one session read that is repeated. The client is told of each change of its token too, so it can take the watch to another node.
type watch struct {
	key, token string
	// print is a quick hash of the value that the client has, if printed is set. Until then the client's own word is brought, if it has a value.
	print uint64
	// ask is the read that waits in the cache, unless memory has answered since.
	ask     *ask
	state   state
	printed bool
	// hinted and queued say that it is in its set's list of that name, and in a queue of misses.
	hinted, queued bool
	// explained says that the client has had a refusal's reason since the watch was last covered.
	explained bool
	// sighting is of an entry that had the client's value.
	sighting cache.Sighting

	set         *set
	id          watching.ID
	brought     *watching.Digest
	uncoveredAt clock.Instant
	// previous and next are watches of the same key.
	previous, next *watch
}

func (w *watch) cost() int { return watchBytes + len(w.key) + len(w.token) }

func (w *watch) read(now clock.Instant) cache.Read {
	return cache.Read{
		Key: keyspace.View(w.key), Token: keyspace.View(w.token), Mode: cache.Session, Arrived: now, Lasts: lasts,
		Asker: read.Asker{Background: true},
	}
}

const (
	// One round in lookUpEvery looks a watch's entry up although its sighting holds. That counts a use, which keeps the entry hot.
	lookUpEvery = 16
	// A watch is fetched from memory while so many before it are read.
	watchesAhead = 8
)

// reader has the memory in which watches are read.
type reader struct {
	hub *Hub
	// keys are those to look up, and places says whose they are.
	keys   [][]byte
	places []int
	batch  cache.Batch
	hits   cache.Hits
	slow   cache.Read
	answer cache.Answer
}

// read reads a set's watches for as long as it has room for events, and returns how many it has dealt with.
func (r *reader) read(now clock.Instant, s *set, watches []*watch, inRound bool) int {
	skips := func(w *watch) bool { return w.state == removed || (inRound && w.state == unread) }
	if len(watches) == 0 || !s.hasRoom() {
		return 0
	}
	r.hits.Batch, r.hits.Read.Mode, r.hits.Read.Arrived, r.hits.Read.Lasts = &r.batch, cache.Session, now, lasts
	r.keys, r.places = r.keys[:0], r.places[:0]
	for i, w := range watches {
		prefetch.Value(watches[min(i+watchesAhead, len(watches)-1)])
		switch looksUp := (s.rounds+uint(w.id))%lookUpEvery == 0; {
		case skips(w):
		case inRound && !looksUp && r.isAsSighted(w):
			w.stays(r.hits.Pass.FreshUntil)
		default:
			r.keys, r.places = append(r.keys, keyspace.View(w.key)), append(r.places, i)
		}
	}
	r.batch.Expect(r.keys)
	for _, i := range r.places {
		w := watches[i]
		if skips(w) {
			continue
		}
		if !s.hasRoom() {
			return i
		}
		w.hinted = w.hinted && inRound
		if r.isAsBefore(w) {
			w.stays(r.hits.Pass.FreshUntil)
		} else if !r.try(now, w) {
			r.hub.misses.add(now, w, inRound)
		}
	}
	return len(watches)
}

// isAsBefore reports whether the batch's next watch has a usual hit with nothing to tell.
func (r *reader) isAsBefore(w *watch) bool {
	h, c := &r.hits, r.hub.options.Cache
	h.Read.Key, h.Read.Token = keyspace.View(w.key), keyspace.View(w.token)
	if !c.Glimpse(h) || w.state != covered || string(h.Pass.Token) != w.token {
		return false
	}
	sighting := h.Sighting()
	if maphash.Bytes(r.hub.seed, h.Row()) != w.print || !c.ConfirmUse(h) {
		return false
	}
	w.sighting = sighting
	return true
}

// isAsSighted is isAsBefore without the look-up, which waits for memory far longer than the rules take.
func (r *reader) isAsSighted(w *watch) bool {
	if w.state != covered || !w.sighting.Holds() {
		return false
	}
	h := &r.hits
	h.Read.Key, h.Read.Token = keyspace.View(w.key), keyspace.View(w.token)
	return r.hub.options.Cache.HitAgain(h, &w.sighting) && string(h.Pass.Token) == w.token
}

// stays takes an answer from memory that has nothing to tell.
func (w *watch) stays(freshUntil clock.Instant) {
	w.set.limitLease(freshUntil)
	w.ask = nil
}

// try reports whether the cache has answered a watch at once.
func (r *reader) try(now clock.Instant, w *watch) bool {
	r.slow = w.read(now)
	if !r.hub.options.Reader.Try(&r.slow, &r.answer) {
		return false
	}
	w.take(now, &r.answer)
	return true
}

// limitLease notes the end of a covered watch's answer.
func (s *set) limitLease(until clock.Instant) {
	s.lease, s.round.lease = min(s.lease, until), min(s.round.lease, until)
}

const fillTooOld = "the shard's members are too far behind"

// take tells the client what is new in an answer. Any miss that is still out is then overtaken:
//
//  1. A watch misses, and a fill reads version 1.
//  2. The feed brings version 2, which the watch is given from memory.
//  3. The fill's answer satisfies the token that the miss was sent with, and would take the watch back.
func (w *watch) take(now clock.Instant, a *cache.Answer) {
	if !flaw.On(flaw.WatchOvertaken) {
		w.ask = nil
	}
	switch a.Status {
	case read.Found, read.Absent:
		if a.FreshUntil < now.Add(renewBefore) {
			w.refuse(now, fillTooOld)
		} else {
			w.cover(a)
		}
	case read.Refused:
		w.refuse(now, a.Reason)
	case read.Lost:
		w.state, w.uncoveredAt, w.printed, w.brought = uncovered, now, false, nil
		w.setToken(a.Token)
		w.tell(watching.Event{Status: read.Lost, Token: a.Token, Text: keyspace.View(a.Reason)})
		w.set.hurry(now, w)
	case read.Elsewhere, read.Invalid:
		w.end(a.Status, a.Reason)
	}
}

func (w *watch) cover(a *cache.Answer) {
	row := a.Row
	if a.Status == read.Absent {
		row = nil
	}
	quick := maphash.Bytes(w.set.hub.seed, row)
	event := watching.Event{Status: watching.Unchanged, Token: a.Token}
	if !w.printed || quick != w.print {
		if digest := watching.DigestOf(row); w.brought == nil || digest != *w.brought {
			event.Status, event.Digest, event.Text = a.Status, digest, row
		}
	}
	if event.Status != watching.Unchanged || w.state != covered || string(a.Token) != w.token {
		w.setToken(a.Token)
		w.tell(event)
	}
	w.state, w.print, w.printed, w.brought, w.explained = covered, quick, true, nil, false
	w.sighting = cache.Sighting{}
	w.set.limitLease(a.FreshUntil)
}

// refuse takes a watch from under the lease, for a reason that the client hears once.
func (w *watch) refuse(now clock.Instant, reason string) {
	if w.state == covered || !w.explained {
		w.uncover(now, reason)
		w.explained = true
	}
}

func (w *watch) uncover(now clock.Instant, reason string) {
	if w.state == covered {
		w.uncoveredAt = now
	}
	w.state = uncovered
	w.tell(watching.Event{Status: read.Refused, Text: keyspace.View(reason)})
}

func (w *watch) end(status read.Status, reason string) {
	w.tell(watching.Event{Status: status, Text: keyspace.View(reason)})
	w.set.remove(w)
}

func (w *watch) setToken(next []byte) {
	w.set.charge(len(next) - len(w.token))
	w.token = string(next)
}

func (w *watch) tell(event watching.Event) {
	event.ID, event.Key = w.id, keyspace.View(w.key)
	w.set.tell(event)
}
