package proof

import (
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
)

// Only the primary knows whether a quorum is still in force, and any member may have become the primary:
//
//  1. The replicas stop receiving. Patroni empties the primary's list of standbys, and a write is acknowledged.
//  2. A strict read starts a round of probes, and the replicas answer first. Neither has the write.
//
// So a quorum's proof waits for every member, unless it is out of the reach of both keepers. See journal/bugs/emptied-list.md.

// OutOfReach notes that a member's probe has failed or is overdue. That lasts until its next answer.
func (l *Ledger) OutOfReach(now clock.Instant, i int) {
	if !l.members[i].outOfReach {
		l.members[i].outOfReach = true
		l.proveAgain(now)
	}
}

// ReachedPrimary returns the primary's server, or nothing if that is unknown or out of reach.
func (l *Ledger) ReachedPrimary() string {
	i := l.Leadership.Primary()
	if i < 0 || l.members[i].outOfReach {
		return ""
	}
	return l.servers[i]
}

// PartnerReaches takes the other keeper's ReachedPrimary from a node. It is empty if the node cannot turn to that keeper.
func (l *Ledger) PartnerReaches(now clock.Instant, server string) {
	if server != l.partnerReaches {
		l.partnerReaches = server
		l.proveAgain(now)
	}
}

// DefersToPartner reports whether proofs wait for a primary that only the other keeper reaches.
func (l *Ledger) DefersToPartner() bool {
	return l.count(func(i int) bool { return l.members[i].outOfReach && !l.excused(i) }) > 0
}

func (l *Ledger) excused(i int) bool {
	partnerReaches := l.partnerReaches != "" && l.servers[i] == l.partnerReaches && !flaw.On(flaw.Blind)
	return l.members[i].outOfReach && !partnerReaches || flaw.On(flaw.FirstAnswers)
}

// checkedAt returns an instant since which every member that is not excused has answered, or the record has spoken for it.
func (l *Ledger) checkedAt() clock.Instant {
	at := clock.Never
	for i, member := range l.shard.Members {
		if !member.Out && !l.excused(i) {
			at = min(at, max(l.members[i].Sent, l.Leadership.heardAt(i)))
		}
	}
	return at
}

// proveAgain gives the proof that may have waited for a member which is now excused.
func (l *Ledger) proveAgain(now clock.Instant) {
	if l.Durability.Quorum() {
		l.now = now
		l.prove()
	}
}
