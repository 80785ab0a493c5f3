package feed

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/keeper/prober"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

// A node needs a page of statuses to judge the last tickets of a run that has ended. The primary's next probe reads it, once the
// guard has paid. So the page is of the very run that the probe's answer names, and costs no connection.

const (
	// pageGap keeps pages from taking much of the probes' time, since each costs the primary about ten milliseconds.
	pageGap = prober.Interval
	// mostPages bounds the cache. One or two serve a run.
	mostPages = 64
)

// pages has those that were read on one connection to the primary, oldest first. A new connection may be to another log, even under the same name of a run.
type pages struct {
	connection origin.ConnectionID
	booted     origin.ServerTime
	held       []heldPage
	// due is the page that the guard is to pay for, if dueNow. The probe that reads it must leave before paidUntil.
	due       origin.PagePermit
	dueNow    bool
	paidUntil clock.Instant
	// askedAt is when the last such probe left.
	askedAt clock.Instant
}

// heldPage was read after asked.
type heldPage struct {
	*origin.StatusPage
	asked clock.Instant
}

// pageRequest is a node's, until it has been answered.
type pageRequest struct {
	protocol.PageRequest
	// since is when the node was first heard to have reached its Since.
	since clock.Instant
}

// notePage takes a poll's request, which may be nil.
func (n *Node) notePage(asked *protocol.PageRequest) {
	if n.tickets.page = (pageRequest{}); asked != nil {
		n.tickets.page = pageRequest{PageRequest: *asked, since: n.arrivals.reached(asked.Since)}
	}
}

// answer returns the page that will do for a request, or nil.
func (ps *pages) answer(r pageRequest) *heldPage {
	i := slices.IndexFunc(ps.held, func(p heldPage) bool { return p.Number == r.Number })
	if i < 0 || r.Booted != ps.booted || ps.held[i].asked < r.since {
		return nil
	}
	return &ps.held[i]
}

// StepPages has the requests answered that can be, and chooses the next page to read.
func (f *Feed) StepPages(now clock.Instant) {
	ps := &f.nodes.pages
	ps.dueNow = false
	var oldest *pageRequest
	for _, n := range f.nodes.list {
		switch r := &n.tickets.page; {
		case r.Booted == 0 || r.Booted != ps.booted || r.since == clock.Never:
		case ps.answer(*r) != nil:
			n.reportDue = n.reportDue || f.ledger.Incarnation().Booted == ps.booted
		case oldest == nil || r.since < oldest.since:
			oldest = r
		}
	}
	if oldest == nil || now < ps.paidUntil || f.ledger.Continuity.Shown().Tickets == nil || !f.prober.PrimaryAnswers(now) {
		return
	}
	if allowedAt := ps.askedAt.Add(pageGap); now < allowedAt {
		f.alarm.By(allowedAt)
		return
	}
	ps.due, ps.dueNow = origin.PagePermit{Number: oldest.Number}, true
}

// takePage returns the answer to a node's request, if there is one for a report of the incarnation.
func (f *Feed) takePage(n *Node, booted origin.ServerTime) *protocol.PageAnswer {
	page := f.nodes.pages.answer(n.tickets.page)
	if page == nil || n.tickets.page.Booted != booted {
		return nil
	}
	n.tickets.page = pageRequest{}
	return &protocol.PageAnswer{Page: *page.StatusPage, Asked: n.arrivals.before(page.asked)}
}

// PageDue reports whether a page is to be read as soon as the guard has paid for it.
func (ns *Nodes) PageDue() bool { return ns.pages.dueNow }

// PagePaid says that the guard has, with a permit of some life.
func (ns *Nodes) PagePaid(now clock.Instant, life time.Duration, void origin.ServerTime) {
	ps := &ns.pages
	ps.dueNow, ps.due.Void, ps.paidUntil = false, void, now.Add(life/2) // The other half is for the probe's way there.
}

// PageToRead is called once for each probe of the primary, and returns its origin.Question.Page.
func (ns *Nodes) PageToRead(now clock.Instant) *origin.PagePermit {
	ps := &ns.pages
	if now >= ps.paidUntil {
		return nil
	}
	ps.paidUntil, ps.askedAt = 0, now
	return new(ps.due)
}

// Probed takes a member's answer, once the ledger has it.
func (f *Feed) Probed(member int, sample *origin.Sample) {
	ps, asked := &f.nodes.pages, f.ledger.Member(member).Sent
	if c := &f.ledger.Continuity; member != c.Leader() || asked != c.Shown().Seen {
		return
	}
	if ps.booted != sample.Booted || ps.connection != sample.Connection {
		ps.booted, ps.connection, ps.held = sample.Booted, sample.Connection, nil
	}
	if page := sample.Page; page != nil {
		ps.held = slices.DeleteFunc(ps.held, func(p heldPage) bool { return p.Number == page.Number })
		ps.held = append(ps.held[max(0, len(ps.held)+1-mostPages):], heldPage{page, asked})
	}
}
