package pgmodel

import (
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/ticket"
)

func (m *Member) primarysSnapshot() ticket.Snapshot {
	return ticket.SnapshotOf(m.snapshot(), 0, 0)
}

// endedRuns returns a primary's notes of the runs before its own.
func (m *Member) endedRuns() (notes []ticket.Note) {
	for _, n := range m.tip().ticketLog().notes {
		if !m.owns(n) {
			notes = append(notes, ticket.Note{Run: n.run, Reach: max(n.reach, n.spare), Done: n.done})
		}
	}
	return notes
}

// showTickets returns a primary's origin.Sample.Tickets.
func (m *Member) showTickets(ownership *origin.Ownership) *origin.Tickets {
	if m.shard.NoTickets {
		return nil
	}
	tickets := &origin.Tickets{Notes: m.endedRuns()}
	if len(tickets.Notes) > 0 && len(ownership.Owned()) == 0 {
		for _, number := range origin.PagesToKeep(tickets.Notes, m.transactions().next) {
			tickets.Pages = append(tickets.Pages, *m.TicketPage(number))
		}
	}
	return tickets
}

// TicketPage answers as freshet.ticket_page would, or returns nil if the member is no running primary.
func (m *Member) TicketPage(number uint64) *ticket.Page {
	if !m.writable() {
		return nil
	}
	snapshot, forgotten := m.primarysSnapshot(), m.tip().ticketLog().forgotten
	page := &ticket.Page{Number: number, Run: m.TicketRun(), Final: snapshot.Xmin, Committed: make([]byte, ticket.PageIDs/8)}
	for _, r := range m.log {
		if id := r.bears; r.XID != 0 && id.Page() == number && id >= forgotten && !slices.Contains(snapshot.Running, id) {
			page.Committed[id%ticket.PageIDs/8] |= 0x80 >> (id % 8)
		}
	}
	return page
}
