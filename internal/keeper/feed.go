package keeper

import (
	"fmt"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/wal"
)

// feedWindow is how much a node is sent between two of its polls, so that a slow node costs
// the keeper nothing but its place in the log.
const feedWindow = 4 << 20

// feedGap spaces the pieces of a feed that no read waits for. Without it, each read that hurries
// the keeper would cost a packet to every node.
const feedGap = heldGap

func (k *Keeper) polled(now clock.Instant, n *node, poll *protocol.Poll) {
	if poll.Slots != nil {
		n.slots = poll.Slots
	}
	// A node whose place is before the log may since have got into it, through another keeper.
	if poll.Follow != n.follow || n.scanned < k.log.base {
		n.follow, n.sent, n.scanned = poll.Follow, poll.Applied, poll.Applied
	}
	n.facts, n.unpolled, n.scoutFrom = poll.Facts, 0, poll.ScoutFrom
	if poll.Partner != nil {
		k.stream.partner, k.stream.partnerAt = *poll.Partner, now
	}
	if poll.Need == 0 || poll.Need <= k.log.checked {
		n.owed = true
		return
	}
	n.need, n.needSince = max(n.need, poll.Need), now
	// What a primary's stream has reached is often one byte short of a token: see cache.view.byPrimary.
	if poll.Need == wal.Never || k.ledger.Member(k.stream.member).Primary {
		k.probes.urgeRound(now)
	}
}

// report tells each node what it is owed, has not yet been fed, or is waiting for.
func (k *Keeper) report(now clock.Instant) {
	k.nodes.followers, k.nodes.waiting = 0, 0
	for _, n := range k.nodes.list {
		feed := k.nextFeed(now, n)
		if feed != nil || n.owed {
			n.owed = false
			k.send(n, protocol.Message{Report: k.newReport(now, n, feed)})
		}
		if n.follow != 0 {
			k.nodes.followers++
		}
		if n.need <= n.sent || n.provenAt >= n.needSince || now.Sub(n.needSince) > protocol.Bound {
			n.need = 0
		} else {
			k.nodes.waiting++
		}
	}
}

// nextFeed returns nil unless there is something that the node should hear now.
func (k *Keeper) nextFeed(now clock.Instant, n *node) *protocol.Feed {
	l := &k.log
	if n.follow == 0 || n.slots == nil || !l.ready() || n.scanned < l.base || n.scanned > l.checked {
		return nil
	}
	if due := n.fedAt.Add(feedGap); now < due && !n.owed && n.need == 0 {
		if n.scanned < l.checked {
			k.wakeAt(due)
		}
		return nil
	}
	var commits []origin.Commit
	to := l.checked
	for _, r := range l.between(n.scanned, to) {
		if n.unpolled > feedWindow {
			to = n.scanned
			break
		}
		if commit := r.forSlots(n); len(commit.Changes) > 0 || commit.Flush {
			commits = append(commits, commit)
			n.unpolled += protocol.CommitSize(commit)
		}
		n.scanned = r.End
	}
	n.scanned = to
	awaited := n.need != 0 && (to > n.sent || k.proven.At > n.provenAt && k.proven.Through <= to)
	if commits == nil && !n.owed && !awaited {
		return nil
	}
	feed := &protocol.Feed{Follow: n.follow, From: n.sent, To: to, Commits: commits}
	n.sent, n.fedAt = to, now
	if k.proven.Through <= to {
		feed.Horizon, n.provenAt = n.clock.before(k.proven.At), k.proven.At
	}
	return feed
}

func (r *record) forSlots(n *node) origin.Commit {
	commit := r.Commit
	if len(commit.Changes) == 1 && n.slots.Has(commit.Changes[0].Slot) {
		return commit
	}
	commit.Changes = nil
	for _, change := range r.Changes {
		if n.slots.Has(change.Slot) {
			commit.Changes = append(commit.Changes, change)
		}
	}
	return commit
}

func (k *Keeper) newReport(now clock.Instant, n *node, feed *protocol.Feed) *protocol.Report {
	report := &protocol.Report{
		Registered: n.slots != nil, History: k.ledger.History(), Guard: k.guard.holding, Budget: k.guard.budget,
		Version: k.facts.Version(), FactsThrough: k.factsThrough, Durable: k.ledger.Durable(),
		ProofAge: now.Sub(k.proven.At), Feed: feed, Scouted: k.scouted(n),
	}
	report.Run, report.Unanimous = k.ledger.Run(), n.clock.before(k.ledger.Unanimous())
	report.Run.Seen = n.clock.before(report.Run.Seen)
	if report.ProofAge > currentLag {
		report.Problem = k.problem(now)
	} else if k.fillProblem != "" {
		report.Problem = "fills fail: " + k.fillProblem
	}
	if n.facts != report.Version && k.facts.Catalog != nil {
		facts := k.facts
		report.Facts, n.facts = &facts, report.Version
	}
	if k.log.ready() {
		report.Source = &protocol.Source{Member: k.stream.member, Primary: k.ledger.Member(k.stream.member).Primary}
		report.Base, report.Head = k.log.base, k.log.checked
	}
	return report
}

// problem explains a stale horizon.
func (k *Keeper) problem(now clock.Instant) string {
	if now.Sub(k.ledger.Newest().At) > currentLag {
		for i, member := range k.config.Spec.Members {
			if err := k.probes.members[i].err; err != nil && !member.Out {
				return fmt.Sprintf("no proof of freshness: member %s: %v", member.Name, err)
			}
		}
		if problem := k.ledger.Problem(); problem != "" {
			return "no proof of freshness: " + problem
		}
		return "no proof of freshness: too few members answer"
	}
	switch {
	case k.stream.state == open:
		return "the stream is behind"
	case k.stream.err != nil:
		return fmt.Sprintf("no stream: %v", k.stream.err)
	case k.stream.state == opening:
		return "the stream is starting; an open write transaction delays that"
	}
	return "no stream: no member is safe to stream from"
}
