package sibling

import (
	"sync"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// A holder's answer is waited for during leastPatience and three of its round trips, but never beyond mostPatience.
// A fixed time would send misses to the origin just when the nodes are busiest. Three times the queueing of congested links comes on top,
// since a fill would wait in those too.
const leastPatience, mostPatience = 3 * time.Millisecond, 100 * time.Millisecond

// Search is one key's requests to other holders, one after another. The zero Search has not begun.
type Search struct {
	begun               bool
	roundTrip, queueing time.Duration
	// spread is as in protocol.CopyAsk.
	spread bool
	// next is the place among the slot's holders from which to go on, and left is how many more may be waited for.
	next, left int
	// awaited, unless it is empty, owes an answer that is overdue at due.
	awaited placement.NodeID
	due     clock.Instant
}

// NewSearch returns one that will wait for so many holders at most. Those that have seldom been asked are taken to be a round trip away.
func NewSearch(holders int, roundTrip, queueing time.Duration, spread bool) Search {
	return Search{begun: true, left: holders, roundTrip: roundTrip, queueing: queueing, spread: spread}
}

// Begun reports whether it came from NewSearch.
func (s *Search) Begun() bool { return s.begun }

// Due is when the last holder's answer is overdue.
func (s *Search) Due() clock.Instant { return s.due }

// Declined takes note of a holder that had no copy which could be used.
func (s *Search) Declined(from placement.NodeID) {
	if s.awaited == from {
		s.awaited = ""
	}
}

// End asks no more holders, and reports whether it was waiting for one.
func (s *Search) End() (waited bool) {
	waited, s.awaited, s.left = s.awaited != "", "", 0
	return waited
}

// peers is how the other holders have been answering.
type peers struct {
	mu   sync.Mutex
	byID map[placement.NodeID]peer
}

type peer struct {
	roundTrip time.Duration
	// owesSince is the first request since its last answer, or zero.
	owesSince clock.Instant
}

// ask notes a request, and returns how long to wait for its answer. That is zero for a holder which has left an earlier one
// unanswered for so long, as does one that is dead, frozen or of release 0.5. Its next answer makes it worth waiting for again.
func (ps *peers) ask(now clock.Instant, id placement.NodeID, usualRoundTrip, queueing time.Duration) time.Duration {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := ps.byID[id]
	if p.owesSince == 0 {
		p.owesSince = now
		ps.byID[id] = p
	}
	patience := min(leastPatience+3*max(p.roundTrip, usualRoundTrip), mostPatience) + 3*queueing
	if now.Sub(p.owesSince) >= patience {
		return 0
	}
	return patience
}

func (ps *peers) answered(now, asked clock.Instant, id placement.NodeID) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p, known := ps.byID[id]
	if !known {
		return // The answer is to an earlier run of this node, or from one that has left.
	}
	// A holder that wakes from a pause answers very late, once. That must not make later reads wait for it.
	took := min(max(now.Sub(asked), 0), 2*p.roundTrip+leastPatience)
	ps.byID[id] = peer{roundTrip: p.roundTrip + (took-p.roundTrip)/8}
}

// forgetOthers forgets the nodes that a map lacks.
func (ps *peers) forgetOthers(m *placement.Map) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	kept := map[placement.NodeID]peer{}
	for _, node := range m.Nodes {
		kept[node.ID] = ps.byID[node.ID]
	}
	ps.byID = kept
}

// Seek asks a key's next holder if that is due, and reports whether a copy may yet come in time. The slot's homes come first.
func (s *Siblings) Seek(now clock.Instant, search *Search, shard keyspace.Shard, slot keyspace.Slot, key string) bool {
	if search.awaited != "" && now < search.due {
		return true
	}
	search.awaited = ""
	m := s.placement.Load()
	for holders := m.Serving(slot); search.left > 0 && search.next < min(len(holders), placement.Homes+1); {
		holder := m.Nodes[holders[search.next]]
		search.next++
		if holder.ID == s.Self || holder.State == placement.Joining {
			continue
		}
		patience := s.peers.ask(now, holder.ID, search.roundTrip, search.queueing)
		s.Send(holder.ID, protocol.Message{Shard: shard, CopyAsk: &protocol.CopyAsk{Sent: now, Key: key, Spread: search.spread && patience > 0}})
		if patience > 0 {
			search.awaited, search.due = holder.ID, now.Add(patience)
			search.left--
			return true
		}
	}
	search.left = 0
	return false
}

// Heard times a holder's answer.
func (s *Siblings) Heard(now clock.Instant, from placement.NodeID, copied *protocol.Copy) {
	if copied.Asked != 0 {
		s.peers.answered(now, copied.Asked, from)
	}
}

// Answer sends what this node has of a key to a holder that asked for it.
func (s *Siblings) Answer(to placement.NodeID, shard keyspace.Shard, ask *protocol.CopyAsk, entry protocol.Entry, held bool) {
	if !held {
		entry = protocol.Entry{Key: ask.Key}
	}
	s.Send(to, protocol.Message{Shard: shard, Copy: &protocol.Copy{Asked: ask.Sent, Held: held, Entry: entry}})
	m := s.placement.Load()
	if !held || !ask.Spread || m == nil {
		return
	}
	unasked := &protocol.Copy{Held: true, Entry: entry}
	holders := m.Serving(keyspace.SlotOf([]byte(ask.Key)))
	for _, i := range holders[min(placement.Homes, len(holders)):] {
		if id := m.Nodes[i].ID; id != to && id != s.Self {
			s.Send(id, protocol.Message{Shard: shard, Copy: unasked, Unawaited: true})
		}
	}
}
