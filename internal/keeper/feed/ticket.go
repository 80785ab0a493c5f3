package feed

import (
	"slices"

	"github.com/freshet/freshet/internal/keeper/stream"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/ticket"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// tickets is the primary's last answer in the form that nodes get. It is worked out once for all of them.
type tickets struct {
	booted origin.ServerTime
	seen   clock.Instant
	from   *origin.Tickets

	endedRuns *protocol.EndedRuns
	stamp     protocol.TicketStamp
	snapshot  *ticket.Snapshot
}

// ticketHolder is what one node has been told of tickets, and what it waits for.
type ticketHolder struct {
	stamp    protocol.TicketStamp
	snapshot *ticket.Snapshot
	page     pageRequest

	// Its reads wait for commits that the log lacks as far as searched, the longest first.
	commits  []neededCommit
	searched wal.LSN
}

type neededCommit struct {
	id    origin.XID
	since clock.Instant
}

// mostNeededCommits bounds the search. A node that waits for more gets a proof.
const mostNeededCommits = 128

// ticketState returns the part of a report that goes with an incarnation.
func (f *Feed) ticketState(n *Node, incarnation *protocol.Incarnation) protocol.TicketState {
	if incarnation.Booted == 0 {
		return protocol.TicketState{Tickets: protocol.TicketsUnheard}
	} else if f.ledger.Continuity.Shown().Tickets == nil {
		return protocol.TicketState{Tickets: protocol.TicketsAbsent}
	}
	t, holder := f.latestTickets(incarnation.Booted), &n.tickets
	state := protocol.TicketState{Tickets: protocol.TicketsSupplied, TicketStamp: t.stamp, Page: f.takePage(n, incarnation.Booted)}
	if holder.stamp != t.stamp {
		state.EndedRuns, holder.stamp = t.endedRuns, t.stamp
	}
	if holder.snapshot != t.snapshot || n.polled != 0 {
		state.Snapshot, holder.snapshot = t.snapshot, t.snapshot
	}
	return state
}

func (f *Feed) latestTickets(booted origin.ServerTime) *tickets {
	t, shown := &f.tickets, f.ledger.Continuity.Shown()
	if t.booted != booted || t.from != shown.Tickets {
		t.endedRuns = &protocol.EndedRuns{Booted: booted, Notes: shown.Tickets.Notes, Pages: shown.Tickets.Pages}
		t.from, t.stamp = shown.Tickets, t.endedRuns.Stamp()
	}
	if t.booted != booted || t.seen != shown.Seen {
		t.snapshot = new(ticket.SnapshotOf(shown.Snapshot, shown.FlushedAfter, shown.After))
	}
	t.booted, t.seen = booted, shown.Seen
	return t
}

// listCommits returns a Feed's Listed. The shard had the facts' epoch from their Since on, as far as the log has been validated.
func (f *Feed) listCommits(from, to wal.LSN) protocol.CommitList {
	facts := f.stream.Facts()
	if shown := f.ledger.Continuity.Shown(); facts.Ownership == nil || (shown.Seen != 0 && shown.Tickets == nil) {
		return nil
	}
	if l := &f.nodes.listed; l.from == from && l.to == to {
		return l.commits
	}
	records := f.log.Between(max(from, facts.Since), to)
	if len(records) == 0 {
		return nil
	}
	lister := protocol.CommitLister{Epoch: facts.Ownership.Epoch, List: make(protocol.CommitList, 0, 16+4*len(records))}
	for i := range records {
		if r := &records[i]; isListed(r) {
			lister.Add(r.XID, r.End)
		}
	}
	f.nodes.listed = listed{from, to, lister.List}
	return lister.List
}

// isListed leaves out a scout's summary, which has no id, and a commit that may have run DDL. A probe of a primary can
// validate that one without seeing the DDL, so its end does not meet its ticket.
func isListed(r *stream.Record) bool { return r.XID != 0 && (!r.MayAlter || flaw.On(flaw.ListedDDL)) }

// listed is the last list of commits, which nodes that are fed on the same tick share. It lasts for one round of reports.
type listed struct {
	from, to wal.LSN
	commits  protocol.CommitList
}

// noteCommits takes a poll's NeedCommits, and reports whether the node must wait for any.
// They nearly always are on their way through the stream, and then take only a probe of its source.
func (f *Feed) noteCommits(now clock.Instant, n *Node, poll *protocol.Poll) (waits bool) {
	holder := &n.tickets
	if len(poll.NeedCommits) == 0 {
		return false
	}
	tooMany := len(holder.commits)+len(poll.NeedCommits) > mostNeededCommits
	if poll.Prove || !f.log.Ready() || tooMany {
		f.needProof(now, n)
		return true
	}
	for _, id := range poll.NeedCommits {
		if !slices.ContainsFunc(holder.commits, func(c neededCommit) bool { return c.id == id }) {
			holder.commits = append(holder.commits, neededCommit{id, now})
		}
	}
	holder.searched = max(poll.Applied, f.stream.Facts().Since)
	f.findCommits(now, n)
	waits = len(holder.commits) > 0 || n.need > f.log.Checked
	if waits && f.stream.FromPrimary() {
		f.prober.UrgeRound(now) // The replicas must have the commit too.
	} else if len(holder.commits) > 0 {
		f.prober.Urge(now, f.stream.Member())
	}
	return waits
}

// findCommits turns the commits that the stream has brought into a need for their ends. If the source has been read to where it was
// after the poll and one is missing, its transaction is open, has aborted, changed no cached row or may have run DDL. That takes a proof.
func (f *Feed) findCommits(now clock.Instant, n *Node) {
	holder := &n.tickets
	if len(holder.commits) == 0 {
		return
	}
	records := f.log.Between(holder.searched, f.log.Head)
	holder.searched = max(holder.searched, f.log.Head)
	for i := range records {
		if at := slices.IndexFunc(holder.commits, func(c neededCommit) bool { return c.id == records[i].XID }); at >= 0 && isListed(&records[i]) {
			n.await(records[i].End, holder.commits[at].since)
			holder.commits = slices.Delete(holder.commits, at, at+1)
		}
	}
	for len(holder.commits) > 0 && !f.mayYetStream(now, holder.commits[0].since) {
		f.needProof(holder.commits[0].since, n)
		holder.commits = slices.Delete(holder.commits, 0, 1)
	}
}

// mayYetStream reports whether a working stream has yet to bring some of what its source had received at an instant.
func (f *Feed) mayYetStream(now, since clock.Instant) bool {
	member := f.stream.Member()
	source, lateAt := f.ledger.Member(member), since.Add(f.prober.RoundTrip(member)+feedPatience)
	if !f.log.Ready() || f.prober.Err(member) != nil || now >= lateAt {
		return false
	}
	f.alarm.By(lateAt)
	return source.Sent < since || f.log.Head < source.Held
}

// needProof has a node wait for a proof as new as an instant.
func (f *Feed) needProof(since clock.Instant, n *Node) {
	n.await(wal.Never, since)
	f.prober.WantProof(since)
}

// await notes that a read has waited since an instant for the feed to reach a position.
func (n *Node) await(need wal.LSN, since clock.Instant) {
	n.need, n.needSince = max(n.need, need), max(n.needSince, since)
	if need != wal.Never {
		n.position = max(n.position, need)
	}
}

// waits reports whether the node's reads wait for the feed.
func (n *Node) waits() bool { return n.need != 0 || len(n.tickets.commits) > 0 }
