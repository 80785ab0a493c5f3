package watch

import (
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/watching"
	"github.com/freshet/freshet/internal/protocol"
)

// A Redis client names a watch by its key, so it cannot tell an old watch's event from that of one which took its place. Hence:
//
//   - An entry discards the events that the client has yet to get for its ID. Its digest and token are from before those.
//   - The client may still count the key as covered. So no later reply has a lease, unless the new watch has had an event.

// queued is one of a set's encoded events.
type queued struct {
	id    watching.ID
	bytes int
}

func (s *set) tell(event watching.Event) {
	before := len(s.events)
	s.event = event // An address of the argument would put it on the heap.
	s.events = s.encode(s.events, &s.event)
	s.event = watching.Event{}
	s.queue = append(s.queue, queued{event.ID, len(s.events) - before})
	s.charge(len(s.events) - before)
	delete(s.owed, event.ID)
}

// supersede ends the watches that a call names, with their events. It takes the call's last entry for each ID.
func (s *set) supersede(entries map[watching.ID]*watching.Entry) {
	owe := func(e *watching.Entry) {
		if e.Remove {
			delete(s.owed, e.ID)
		} else {
			s.owed[e.ID] = e.Key
		}
	}
	for id, e := range entries {
		if old := s.byID[id]; old != nil {
			s.remove(old)
			owe(e)
		}
	}
	rest, events, queue := s.events, s.events[:0], s.queue[:0]
	for _, q := range s.queue {
		if e := entries[q.id]; e != nil {
			s.charge(-q.bytes)
			owe(e)
		} else {
			events, queue = append(events, rest[:q.bytes]...), append(queue, q)
		}
		rest = rest[q.bytes:]
	}
	s.events, s.queue = events, queue
}

const sentAgain = "the key was sent again, and the node has yet to read it"

func (s *set) reply(now clock.Instant) {
	lease := min(s.lease, now.Add(protocol.Usable)).Add(-notice)
	for id, key := range s.owed {
		if len(s.events) >= replyBytes {
			lease = min(lease, s.calledAt)
			break
		}
		s.tell(watching.Event{ID: id, Key: key, Status: read.Refused, Text: keyspace.View(sentAgain)})
	}
	s.charge(-len(s.events))
	s.waiting.Reply(Reply{Events: s.events, Count: len(s.queue), Lease: lease})
	s.waiting, s.events, s.queue, s.renewed = nil, nil, nil, false
}
