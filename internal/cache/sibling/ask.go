package sibling

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
)

const (
	// The second owner is asked too once the first has answered nothing for hedgeAfter and two round trips.
	hedgeAfter = 3 * time.Millisecond
	// The origin comes after patience, or four round trips up to mostPatience. That is long, because owners are
	// slowest when the tier is busiest, and must not then send the hops of every holder to the origin. An owner,
	// which lacks few entries that the other has, has ownersPatience on top of those round trips.
	patience       = 250 * time.Millisecond
	mostPatience   = 600 * time.Millisecond
	ownersPatience = 25 * time.Millisecond
	// An owner that has been silent for longer is not waited for, and is asked once in retryInterval.
	retryInterval = 500 * time.Millisecond
	// A node is level with an owner after levelAfter replies in a row that brought nothing new. Its reads then go
	// straight to the origin, since a hop would only add a round trip to each miss. It asks for the owner's latest fills once
	// in levelGap, and stays level for levelFor after each answer. A guard remembers its results for longer than that,
	// so skipping the owner causes no second origin read.
	levelAfter = 16
	levelGap   = 100 * time.Millisecond
	levelFor   = 300 * time.Millisecond
	// maxReplies bounds the copies of one key, which may keep being overtaken by its changes.
	maxReplies = 3
)

// Search is the asking of a slot's owners for one key. Each request is called a hop. The zero value has not begun.
type Search struct {
	began clock.Instant
	// asked is by the owners' rank.
	asked   [placement.Owners]bool
	replies int
}

// End makes every later Seek fail.
func (h *Search) End() { h.replies = maxReplies }

// owners is what a node knows of those that it asks.
type owners struct {
	mu   sync.Mutex
	byID map[placement.NodeID]*owner
}

type owner struct {
	// awaitedAt is since when it has been asked and has said nothing, and askedAt the last hop.
	awaitedAt, askedAt clock.Instant
	roundTrip          time.Duration
	// next is the number of the first fill that the node has not caught up on. One hop at a time
	// asks for that, from catchUpAt until catchingUpUntil.
	next                       uint64
	catchUpAt, catchingUpUntil clock.Instant
	// level counts the replies that had nothing new. Until levelUntil they make asking pointless.
	level      int
	levelUntil clock.Instant
}

func (os *owners) get(id placement.NodeID) *owner {
	if os.byID[id] == nil {
		os.byID[id] = new(owner)
	}
	return os.byID[id]
}

func (os *owners) forgetOthers(m *placement.Map) {
	os.mu.Lock()
	defer os.mu.Unlock()
	if os.byID == nil {
		os.byID = map[placement.NodeID]*owner{}
	}
	maps.DeleteFunc(os.byID, func(id placement.NodeID, _ *owner) bool {
		_, listed := m.Index(id)
		return !listed
	})
}

// Seek asks the owners for a key, as far as that is due. It returns until when an answer is worth waiting
// for before the next Seek, or zero if the key needs a fill. Timely says that the feed keeps entries current.
func (s *Siblings) Seek(now clock.Instant, h *Search, shard keyspace.Shard, slot keyspace.Slot, key string, need wal.LSN, timely bool) (until clock.Instant) {
	ids := s.ownersAbove(slot)
	if len(ids) == 0 {
		return 0
	}
	level, roundTrip := s.owners.describe(now, ids[0])
	limit := max(patience, 4*roundTrip)
	if len(ids) < placement.Owners {
		limit = ownersPatience + 4*roundTrip
	}
	limit = min(limit, mostPatience)
	if timely && level && h.began == 0 && !s.Memory.Short() {
		if hop := s.owners.keepLevel(now, ids[0]); hop != nil {
			hop.Key = key
			s.Send(ids[0], protocol.Message{Shard: shard, Registration: s.Life, Hop: hop, Unawaited: true})
		}
		h.End()
	}
	if h.began = cmp.Or(h.began, now); h.replies >= maxReplies || now.Sub(h.began) > limit {
		return 0
	}
	for rank, id := range ids {
		hop, silence := s.owners.ask(now, id, h.asked[rank], limit, !s.Memory.Short())
		if hop != nil {
			hop.Key, hop.Need, h.asked[rank] = key, need, true
			s.Send(id, protocol.Message{Shard: shard, Registration: s.Life, Hop: hop})
		}
		if silence <= limit {
			until = min(cmp.Or(until, h.began.Add(limit+1)), now.Add(limit+1-silence))
		}
		if hedgeIn := hedgeAfter + 2*roundTrip - silence; hedgeIn > 0 {
			until = min(until, now.Add(hedgeIn))
			break
		}
	}
	return until
}

func (os *owners) describe(now clock.Instant, id placement.NodeID) (level bool, roundTrip time.Duration) {
	os.mu.Lock()
	defer os.mu.Unlock()
	o := os.get(id)
	return now < o.levelUntil, o.roundTrip
}

// keepLevel returns a hop that catches up, if one is due.
func (os *owners) keepLevel(now clock.Instant, id placement.NodeID) *protocol.Hop {
	os.mu.Lock()
	defer os.mu.Unlock()
	if o := os.get(id); now >= o.catchingUpUntil {
		return o.catchUp(now)
	}
	return nil
}

func (o *owner) catchUp(now clock.Instant) *protocol.Hop {
	o.catchUpAt, o.catchingUpUntil = now, now.Add(patience+4*o.roundTrip)
	return &protocol.Hop{Sent: now, CatchUp: true, From: o.next, RoundTrip: o.roundTrip}
}

// ask returns how long an owner has been silent, and the hop to send it, if any.
func (os *owners) ask(now clock.Instant, id placement.NodeID, asked bool, limit time.Duration, hasRoom bool) (*protocol.Hop, time.Duration) {
	os.mu.Lock()
	defer os.mu.Unlock()
	o := os.get(id)
	o.awaitedAt = cmp.Or(o.awaitedAt, now)
	silence := now.Sub(o.awaitedAt)
	if asked || silence > limit && now.Sub(o.askedAt) < retryInterval {
		return nil, silence
	}
	if o.askedAt = now; hasRoom && now >= o.catchingUpUntil {
		return o.catchUp(now), silence
	}
	return &protocol.Hop{Sent: now}, silence
}

// Heard notes an owner's reply to a search, which may be nil. The search goes on only if the owner had
// an entry, which may yet turn out to be too old.
func (s *Siblings) Heard(now clock.Instant, from placement.NodeID, reply *protocol.HopReply, h *Search) {
	s.owners.mu.Lock()
	defer s.owners.mu.Unlock()
	o := s.owners.get(from)
	o.roundTrip += (min(now.Sub(reply.Sent), patience) - o.roundTrip) / 8
	// The reply to one that was given up must not start another, or ever more would be in flight.
	if o.awaitedAt = 0; reply.CaughtUp && reply.Sent == o.catchUpAt {
		o.caughtUp(now, reply)
	}
	if h != nil && reply.Entry == nil {
		h.End()
	} else if h != nil {
		*h = Search{replies: h.replies + 1}
	}
}

func (o *owner) caughtUp(now clock.Instant, reply *protocol.HopReply) {
	o.next, o.levelUntil, o.catchingUpUntil = reply.Next, 0, 0
	justFilled := slices.ContainsFunc(reply.Fills, func(e protocol.Entry) bool { return e.Key == reply.Key })
	switch {
	case reply.More:
	case reply.Entry != nil && !justFilled:
		o.level = 0
	default:
		if o.level++; o.level >= levelAfter {
			o.catchingUpUntil, o.levelUntil = now.Add(levelGap), reply.Sent.Add(levelFor)
		}
	}
}
