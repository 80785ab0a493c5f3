package keeper

import (
	"github.com/freshet/freshet/internal/flaw"
	"github.com/freshet/freshet/internal/proof"
)

// vet decides how much of the stream the nodes may apply.
//
// The stream does not say which timeline it is on, and is silent about catalog changes and
// about its source's promotion. A probe of the source answers all three for everything that the
// source had replayed by then, and brings any change of ownership with it.
func (k *Keeper) vet() {
	source, ok := k.vettingSample()
	if !ok || source.Primary && k.replicaShowsNewerFacts() {
		return
	}
	l := &k.log
	limit := min(l.head, source.Replayed)
	if flaw.On(flaw.Fingerprint) && l.ready() && !source.Primary {
		limit = l.head
	}
	if source.Primary && !flaw.On(flaw.Durability) {
		// A primary streams a commit that no replica has yet, and that a promotion would erase.
		limit = min(limit, k.ledger.Replicated())
	}
	if limit >= l.base {
		// It also streams a commit before it shows it. Waiting until it does makes checked a
		// lower bound for fills from the primary.
		l.checked = l.advance(max(l.base, l.checked), limit, func(r *record) bool {
			return source.Primary && !source.Snapshot.Shows(r.XID) && !flaw.On(flaw.Visibility)
		})
	}
	if !l.ready() {
		return
	}

	reached := k.ledger.Within(l.checked)
	if source.Primary {
		// A catalog change is flushed before it shows, so only a later look rules it out.
		reached.At = min(reached.At, source.Sent)
	}
	if reached.At > k.proven.At {
		k.proven = reached
	}
	if confirmed := min(l.checked, k.ledger.Replicated()); confirmed > k.stream.confirmed {
		k.stream.confirmed = confirmed
		k.effects.Confirm(k.stream.id, confirmed)
	}
}

// replicaShowsNewerFacts reports whether a replica has replayed a catalog change that the primary
// has flushed but does not show yet. A fill from that replica may have shown it to a session.
func (k *Keeper) replicaShowsNewerFacts() bool {
	for i := range k.config.Spec.Members {
		m := k.ledger.Member(i)
		if k.ledger.IsReplica(i) && m.Replayed >= k.facts.Since && factsOf(m).Version() != k.facts.Version() {
			return true
		}
	}
	return false
}

// vettingSample returns the source's last sample, if it speaks for the stream and for the facts
// that the nodes are given.
func (k *Keeper) vettingSample() (*proof.Member, bool) {
	if k.stream.state != open {
		return nil, false
	}
	m := k.ledger.Member(k.stream.member)
	return m, m.Sent >= k.stream.since && m.Started == k.stream.run &&
		k.ledger.OnHistory(k.stream.member) && factsOf(m).Version() == k.facts.Version()
}

// vettingNeeds reports whether a new probe of the member could move the checked position.
func (k *Keeper) vettingNeeds(member int) bool {
	if k.stream.state != open || k.log.checked == k.log.head {
		return false
	}
	return member == k.stream.member ||
		k.ledger.Member(k.stream.member).Primary && k.ledger.Replicated() < k.log.head
}
