package follow

import (
	"slices"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/lineage"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/ticket"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	// maxPages bounds the pages that a node holds, and those that it asks for. One or two serve a run.
	maxPages = 16
	// A run's last tickets lie within a few hundred ids of its note's Done.
	lastIDs = 4096
	// maxAwaited is how many commits the source is asked for at a time. Past that, a proof is cheaper.
	maxAwaited = 64
	// noNotes is the stamp of a primary whose notes no keeper can give. No keeper's stamp is so low.
	noNotes protocol.TicketStamp = 1
)

// followTickets begins anew on the transactions of a run, or of none. What the node knew of the last may yet spare it a page.
func (s *Shard) followTickets(run token.Incarnation) {
	k := &s.next.Tickets
	if k.Present.Run != 0 {
		k.Previous = k.Present
	}
	*k = lineage.Tickets{Present: ticket.Progress{Run: run}, Previous: k.Previous, Restarts: k.Restarts + 1, ByReplicas: k.ByReplicas}
	s.wantedPages, s.ticketStamp = nil, 0
}

// ProvedByReplicas must come before the use of a horizon that may lack the primary's word.
func (s *Shard) ProvedByReplicas(horizon clock.Instant) {
	if horizon > s.next.Tickets.ByReplicas {
		s.next.Tickets.ByReplicas = horizon
		s.publish()
	}
}

// takeTickets takes what a report of the node's own log says of tickets.
func (ks *Keepers) takeTickets(now clock.Instant, report *protocol.Report) {
	s, v := ks.shard, &ks.shard.next
	if v.Tickets.Present.Run != v.Lineage.Current {
		s.followTickets(v.Lineage.Current)
	}
	if v.Lineage.Current == 0 || !s.isCurrentRun(report) {
		return
	}
	if report.Snapshot != nil {
		v.Tickets.Present.Saw(now, report.Snapshot)
		v.Tickets.Present.Settle(v.Settled)
	}
	wanted := len(s.wantedPages)
	news := ks.takeNotes(report)
	if answer := report.Page; answer != nil && answer.Page.Run == ticket.RunOf(s.incarnation.Booted) {
		s.takePage(now, answer)
		news = true
	}
	if news {
		s.publish()
	}
	if len(s.wantedPages) != wanted {
		ks.askForPage(now)
	}
}

// takeNotes reports whether the report has other notes than the node had.
func (ks *Keepers) takeNotes(report *protocol.Report) (news bool) {
	s, held := ks.shard, &ks.shard.next.Tickets
	notes, stamp, seen := report.EndedRuns, report.TicketStamp, report.Incarnation.Seen
	knowsTickets := func(k *Link) bool { return k.reportedAt == 0 || k.tickets != protocol.TicketsUnsupported }
	switch {
	case report.Tickets == protocol.TicketsSupplied:
	case report.Tickets == protocol.TicketsAbsent, !slices.ContainsFunc(ks.links, knowsTickets):
		// Nothing can show that an earlier run's tickets are kept.
		if stamp = noNotes; s.ticketStamp != noNotes {
			notes = &protocol.EndedRuns{Booted: s.incarnation.Booted}
		}
	default:
		return false
	}
	if news = stamp != s.ticketStamp; news {
		if notes == nil || seen < held.Seen {
			return false
		}
		held.Ended, s.ticketStamp = notes, stamp
		// After a failover every session that has just written brings a ticket, so their pages are asked for before any does.
		if len(notes.Notes) > 0 {
			done := notes.Notes[len(notes.Notes)-1].Done
			s.wantPage(protocol.PageRequest{Booted: notes.Booted, Number: done.Page()})
			s.wantPage(protocol.PageRequest{Booted: notes.Booted, Number: (done + lastIDs).Page()})
		}
	}
	held.Seen = max(held.Seen, seen)
	return news
}

func (s *Shard) takePage(now clock.Instant, answer *protocol.PageAnswer) {
	held, page := &s.next.Tickets, answer.Page
	s.wantedPages = slices.DeleteFunc(s.wantedPages, func(r protocol.PageRequest) bool { return r.Number == page.Number && r.Since <= answer.Asked })
	same := func(p lineage.Page) bool { return p.Number == page.Number }
	if i := slices.IndexFunc(held.Pages, same); i >= 0 && held.Pages[i].Asked >= answer.Asked {
		return
	}
	page.Committed = slices.Clone(page.Committed)
	others := slices.DeleteFunc(slices.Clone(held.Pages), same)
	held.Pages = append(others[max(0, len(others)+1-maxPages):], lineage.Page{Page: &page, Asked: answer.Asked, Read: now})
}

// wantPage reports whether a request is now the one that polls carry.
func (s *Shard) wantPage(request protocol.PageRequest) (first bool) {
	has := slices.ContainsFunc(s.next.Tickets.Pages, func(p lineage.Page) bool { return p.Number == request.Number && p.Asked >= request.Since })
	// A request that is out is left as it is. If each read made it stricter, no answer might ever do.
	asked := slices.ContainsFunc(s.wantedPages, func(r protocol.PageRequest) bool { return r.Number == request.Number })
	if has || asked || request.Booted != s.incarnation.Booted || len(s.wantedPages) == maxPages {
		return false
	}
	s.wantedPages = append(s.wantedPages, request)
	return len(s.wantedPages) == 1
}

// WantPage has the keepers asked for a page until it comes.
func (ks *Keepers) WantPage(now clock.Instant, request protocol.PageRequest) {
	if ks.shard.wantPage(request) {
		ks.askForPage(now)
	}
}

func (ks *Keepers) askForPage(now clock.Instant) {
	if ks.Guard != nil && len(ks.shard.wantedPages) > 0 {
		ks.pollKeeper(now, ks.Guard, 0)
	}
}

// addTickets completes a poll.
func (ks *Keepers) addTickets(k *Link, poll *protocol.Poll) {
	poll.TicketStamp = ks.shard.ticketStamp
	if wanted := ks.shard.wantedPages; len(wanted) > 0 && k == ks.Guard {
		poll.Page = new(wanted[0])
	}
}

// listCommits comes before a feed's position is applied.
func (s *Shard) listCommits(feed *protocol.Feed) {
	v := &s.next
	if v.Tickets.Present.Run == 0 {
		return
	}
	for c := range feed.Listed.All() {
		if c.End > v.Applied {
			v.Tickets.Present.List(c)
			s.awaited = slices.DeleteFunc(s.awaited, func(a awaitedCommit) bool { return a.id == c.ID })
		}
	}
}

// awaitedCommit is one that the source has been asked for.
type awaitedCommit struct {
	id      origin.XID
	askedAt clock.Instant
}

// HurryCommits is Hurry for the transactions of pending tickets.
func (ks *Keepers) HurryCommits(now, arrived clock.Instant, ids []origin.XID) bool {
	s := ks.shard
	s.awaited = slices.DeleteFunc(s.awaited, func(a awaitedCommit) bool {
		return a.askedAt <= s.next.Horizon || now.Sub(a.askedAt) >= ks.FeedPatience()
	})
	if ks.source == nil || ks.Behind(now) {
		return false
	}
	k := ks.quicker(now)
	if k.tickets == protocol.TicketsUnsupported || len(ids) == 0 || len(s.awaited)+len(ids) > maxAwaited {
		return ks.Hurry(now, arrived, wal.Never)
	}
	// A transaction that is still open is never listed, and then only a proof asked for since the read will do.
	ids = slices.DeleteFunc(ids, func(id origin.XID) bool {
		return slices.ContainsFunc(s.awaited, func(a awaitedCommit) bool { return a.id == id && a.askedAt >= arrived })
	})
	if len(ids) == 0 || (ks.asked == wal.Never && ks.askedAt >= arrived) {
		return true
	}
	for _, id := range ids {
		s.awaited = append(s.awaited, awaitedCommit{id, now})
	}
	poll := ks.newPoll(now, k, fresh.Unlisted)
	poll.Need, poll.Prove, poll.NeedCommits = 0, false, ids
	ks.Send(k, protocol.Message{Poll: poll})
	ks.watch(awaitedRead{need: fresh.Unlisted, commit: ids[0], since: now})
	return true
}

// awaits reports whether the feed has yet to list a commit that was asked for.
func (s *Shard) awaits(id origin.XID) bool {
	return slices.ContainsFunc(s.awaited, func(a awaitedCommit) bool { return a.id == id })
}
