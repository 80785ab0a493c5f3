package fresh

import (
	"github.com/freshet/freshet/internal/cache/lineage"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// A ticket names a transaction, where other parts name a position. So the node first finds a position by which that had ended:
// see lineage.Log.Asks. From there on a ticket is treated as any part is. Until then only a proof newer than the read
// answers it, and it stays as it is, since the transaction may commit after that proof.

// Unlisted is what a read waits for while the node knows no end of a ticket's transaction.
const Unlisted = lineage.Unlisted

// knowsMovesOf reports whether the node has heard of every bucket that a familiar ticket's transaction can have written to.
// The epoch of a pending ticket does not tell, since a take can come between the ticket and a write.
func (l *Layout) knowsMovesOf(part *token.Part, written *View) bool {
	epochIsFinal := (part.Kind == token.Committed || flaw.On(flaw.PendingEpoch)) && written.OfPresentRun(part)
	return epochIsFinal || (written.Asks(part) <= written.Applied && written.Tickets.Epoch <= l.Epoch(part.Shard))
}

// provedSince returns how new a proof must be to answer all of the token's parts.
func (t *session) provedSince(l *Layout) clock.Instant {
	since := t.read.Arrived
	for i := range t.parts {
		part := &t.parts[i]
		if v := l.View(part.Shard); part.IsTicket() && v != nil {
			since = v.ProofSince(part, since)
		}
	}
	return since
}

// awaitsPrimary reports whether a value that is proved as of an instant, and reaches a position, may lack a ticket's commit all the same.
// A ticket cannot watch its commit, so its holder may not know that only the primary has that:
//
//  1. The replicas stall. The commit waits, until the list of standbys is emptied or the wait is cancelled.
//  2. The primary dies before its next probe, and the replicas' answers go on making proofs.
func (t *session) awaitsPrimary(l *Layout, v *View, proved clock.Instant, through wal.LSN) bool {
	if proved > v.Tickets.ByReplicas || flaw.On(flaw.ReplicasProof) {
		return false
	}
	for i := range t.parts {
		part := &t.parts[i]
		if part.IsTicket() && part.Shard == v.Shard && !v.Disowns(part) && v.Asks(part) > through && t.concerns(l, part) {
			return true
		}
	}
	return false
}

// AwaitsPrimary reports whether a proof since a read's arrival fails to answer its tickets, for lack of the primary's word.
func (l *Layout) AwaitsPrimary(v *View, r *Read, proved clock.Instant, through wal.LSN) bool {
	if proved < r.Arrived || proved > v.Tickets.ByReplicas || r.Mode == read.Bounded || !token.HasTicket(r.Token) {
		return false
	}
	t, _ := openSession(r) // Shorten has parsed it before
	defer t.close()
	return t.awaitsPrimary(l, v, proved, through)
}

// ResolveTickets does to a token's tickets what a read's answer would. A session that only writes then keeps few. It leaves a malformed token as it is.
func (l *Layout) ResolveTickets(now clock.Instant, text string) string {
	t, err := openSession(&Read{Token: []byte(text), Arrived: now})
	defer t.close()
	if err != nil {
		return text
	}
	kept := t.parts[:0]
	for i := range t.parts {
		if part := &t.parts[i]; !part.IsTicket() || t.carries(l, part) {
			kept = append(kept, *part)
		}
	}
	return string(token.Append(nil, token.Compact(kept)))
}

// Question is what a shard's keepers must tell before the node can meet or judge a ticket.
type Question struct {
	Shard keyspace.Shard
	// Commit is the transaction of a ticket of the present run. Otherwise Page is set.
	Commit origin.XID
	Page   *protocol.PageRequest
}

// Questions returns those that a waiting read raises.
func (l *Layout) Questions(r *Read) (all []Question) {
	if r.Mode == read.Bounded || !token.HasTicket(r.Token) {
		return nil
	}
	t, _ := openSession(r) // Shorten has parsed it before
	defer t.close()
	for i := range t.parts {
		part := &t.parts[i]
		v := l.View(part.Shard)
		if !part.IsTicket() || v == nil || v.Disowns(part) {
			continue
		}
		if part.Incarnation == v.Lineage.Current {
			if v.Asks(part) == Unlisted && t.concerns(l, part) {
				all = append(all, Question{Shard: part.Shard, Commit: origin.XID(part.ID)})
			}
		} else if request := v.PageFor(part, r.Arrived); request != nil {
			all = append(all, Question{Shard: part.Shard, Page: request})
		}
	}
	return all
}
