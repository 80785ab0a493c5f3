package pgmodel

import (
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
)

// A primary gives ids out from its memory. Most records take one and bear it at once. A transaction with a ticket
// has its id before any record bears it, so a primary that lacks the record gives that id out again.

// transactionIDs is a primary's memory of them, which lasts for one run.
type transactionIDs struct {
	run  int
	next origin.FullXID
	// running has those with tickets that have logged no end.
	running []origin.FullXID
	// stalled counts the slow writers.
	stalled int
}

// transactions returns a primary's ids. Of an earlier run's, only the prepared ones are still running.
func (m *Member) transactions() *transactionIDs {
	if m.ids.run != m.run {
		m.ids = transactionIDs{run: m.run, next: m.tip().nextXID}
		for _, t := range m.tip().ticketLog().prepared {
			m.ids.running = append(m.ids.running, t.id)
		}
	}
	return &m.ids
}

func (ids *transactionIDs) take() (id origin.FullXID) {
	id, ids.next = ids.next, xidAfter(ids.next)
	return id
}

func (ids *transactionIDs) end(id origin.FullXID) {
	ids.running = slices.DeleteFunc(ids.running, func(running origin.FullXID) bool { return running == id })
}

// xidAfter skips the three ids of each epoch that PostgreSQL never gives out.
func xidAfter(id origin.FullXID) origin.FullXID {
	if origin.XID(id+1) == 0 {
		return id + 4
	}
	return id + 1
}

// identify gives its ids to a record that is about to be inserted.
func (m *Member) identify(r *Record) {
	if ofTicket := r.tickets != nil; ofTicket {
		r.XID = origin.XID(r.commits)
	} else if r.kind != runningXacts {
		if r.bears = m.transactions().take(); r.ends == nil {
			r.XID = origin.XID(r.bears)
		}
	}
	if r.nextXID = m.tip().nextXID; r.bears != 0 {
		r.nextXID = max(r.nextXID, xidAfter(r.bears))
	}
}

// snapshot is a primary's.
func (m *Member) snapshot() origin.Snapshot {
	ids := m.transactions()
	s := origin.Snapshot{Oldest: ids.next, Next: origin.XID(ids.next)}
	for _, id := range ids.running {
		s.Running = append(s.Running, origin.XID(id))
	}
	for _, c := range m.waiting {
		if !c.unannounced() {
			s.Running = append(s.Running, c.record.XID)
		}
	}
	for _, xid := range s.Running {
		s.Oldest = min(s.Oldest, ids.next-origin.FullXID(s.Next-xid))
	}
	return s
}
