package pgmodel

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/ticket"
	"github.com/freshet/freshet/internal/model/wal"
)

// TicketProbe is what a node needs to hear of a primary for the sake of tickets.
type TicketProbe struct {
	Run      ticket.Run
	Notes    []ticket.Note
	Snapshot ticket.Snapshot
	// Log is what the primary has flushed, and all members have it up to Everywhere.
	Log        []*Record
	Everywhere wal.LSN
}

// ProbeTickets asks a primary, in two statements. It never replies if the primary stops meanwhile.
func (m *Member) ProbeTickets(reply func(TicketProbe)) {
	if !m.writable() {
		return
	}
	probe, earlyFlush := TicketProbe{Run: m.TicketRun(), Snapshot: m.primarysSnapshot()}, m.receiveLSN()
	probe.Notes = m.endedRuns()
	m.later(m.loop.Between(0, 5*time.Millisecond), func() {
		probe.Snapshot.Through, probe.Log, probe.Everywhere = m.receiveLSN(), m.FlushedLog(), m.receiveLSN()
		if flaw.On(flaw.EarlyFlush) {
			probe.Snapshot = m.primarysSnapshot()
			probe.Snapshot.Through = earlyFlush
		}
		for _, other := range m.shard.Members {
			probe.Everywhere = min(probe.Everywhere, m.log[other.sharedWith(m)-1].End)
		}
		reply(probe)
	})
}

// FlushedLog returns what a stream of the member can have.
func (m *Member) FlushedLog() []*Record { return slices.Clip(m.log[:m.flushed()]) }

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

// ReplicasSnapshot returns that of a replica which has only a primary's log. It lists no running ids.
func (m *Member) ReplicasSnapshot(primary *Member) (_ ticket.Snapshot, ok bool) {
	if m.primary || !m.active() || !m.isPrefixOf(primary) {
		return ticket.Snapshot{}, false
	}
	log := m.log[m.shown-1].ticketLog()
	return ticket.Snapshot{Xmin: slices.Min(append(log.open, log.ended)), Xmax: log.ended, Through: m.tip().End}, true
}

// TicketPage answers as freshet.ticket_page would, or returns nil if the member is no running primary.
func (m *Member) TicketPage(number uint64) *ticket.Page {
	if !m.writable() {
		return nil
	}
	snapshot, forgotten := m.primarysSnapshot(), m.tip().ticketLog().forgotten
	page := &ticket.Page{Number: number, Run: m.TicketRun(), Final: snapshot.Xmin, Committed: make([]byte, ticket.PageIDs/8)}
	for _, r := range m.log {
		if id := r.commits; id != 0 && id.Page() == number && id >= forgotten && !slices.Contains(snapshot.Running, id) {
			page.Committed[id%ticket.PageIDs/8] |= 0x80 >> (id % 8)
		}
	}
	return page
}

// TicketedCommit returns the record as a feed lists it, if it commits a transaction with a ticket.
func (r *Record) TicketedCommit() (_ ticket.Commit, ok bool) {
	return ticket.Commit{ID: origin.XID(r.commits), End: r.End, Epoch: r.Epoch()}, r.commits != 0
}

// Epoch is the shard's as of the record.
func (r *Record) Epoch() keyspace.Epoch { return r.after.ownership.Epoch }

// Claim is the shard's on a key's bucket as of the record.
func (r *Record) Claim(key *Key) origin.Claim { return r.after.claim(key.Bucket) }

// Row is the version as of the record of a key that the shard owns.
func (r *Record) Row(key *Key) *Version { return r.after.row(key) }
