package proof

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/wal"
)

func (l *Ledger) prove() {
	l.noteDisputes()
	var proof Proof
	withPrimary := true
	// A mark does not move the writes that the member shared with just one other. So the rest may do with fewer
	// witnesses only after a primary has given a proof with all of them, and they have caught up with it.
	marks := l.unsettledMarks()
	if flaw.On(flaw.Mark) {
		marks = 0
	}
	byAll := !l.Durability.Quorum() || (marks > 0 && l.Leadership.Primary() >= 0)
	if byAll {
		proof, l.problem = l.proveByAll()
	} else {
		proof, l.problem = l.proveByQuorum(l.inService() - 1 + marks)
		primary := l.Leadership.Primary()
		withPrimary = primary >= 0 && l.Witness(primary) && l.members[primary].Sent >= proof.At
	}
	l.problem = cmp.Or(l.dispute(), l.problem)
	if l.problem != "" {
		l.problem = cmp.Or(l.Continuity.ForkProblem(), l.problem)
		return
	}
	l.proofs = l.proofs.with(proof)
	if !withPrimary {
		l.byReplicas = max(l.byReplicas, proof.At)
	}
	if byAll && marks > 0 {
		l.suspectAll()
		for i := range l.members {
			l.members[i].absence.unsettled = false
		}
	}
}

// proveByQuorum uses all members but one. Two hold each acknowledged write, so one of those
// asked does, and the highest of their positions covers it. No primary needs to be alive, but see reach.go.
func (l *Ledger) proveByQuorum(needed int) (Proof, string) {
	witnesses := make([]*Member, 0, 8)
	for i := range l.members {
		if l.Witness(i) {
			witnesses = append(witnesses, &l.members[i])
		}
	}
	if len(witnesses) < needed {
		for i, member := range l.shard.Members {
			if l.Leadership.OnHistory(i) && l.Continuity.Adrift(i) {
				return Proof{}, fmt.Sprintf("member %s: %s", member.Name, AdriftProblem)
			}
			if !member.Out && l.Continuity.Astray(i) {
				return Proof{}, fmt.Sprintf("member %s: %s", member.Name, AstrayProblem)
			}
		}
		return Proof{}, fmt.Sprintf("only %d of the %d members needed are on the newest timeline and caught up", len(witnesses), needed)
	}
	slices.SortFunc(witnesses, func(a, b *Member) int { return cmp.Compare(b.Sent, a.Sent) })
	at := min(witnesses[needed-1].Sent, l.Leadership.unpartneredAt(), l.checkedAt())
	// Any that were asked since will do. Those with the least log leave out commits that still wait for a replica.
	witnesses = slices.DeleteFunc(witnesses, func(m *Member) bool { return m.Sent < at })
	slices.SortFunc(witnesses, func(a, b *Member) int { return cmp.Compare(a.Held, b.Held) })
	through := max(witnesses[needed-1].Held, l.Durability.acknowledged)
	// One that the primary shows waits no more. No probe can tell whether it had a member's word, another server's, or none.
	for _, m := range witnesses {
		if m.Primary {
			through = max(through, min(m.Held, m.committed))
		}
	}
	return Proof{At: at, Through: through}, ""
}

// AdriftProblem explains Adrift to the operator.
const AdriftProblem = "it has a new connection or new log that the primary has not accounted for, and that may have been restored; " +
	"make the primary reachable, or make sure that it has stopped and then promote the replica that has the most WAL"

// AstrayProblem explains Astray to the operator.
const AstrayProblem = "it has log that the primary has lost; rebuild it, or stop the primary and then promote it" + MayHoldWrites

// Witness reports whether a member's position counts towards a quorum.
func (l *Ledger) Witness(i int) bool {
	m := &l.members[i]
	mayHaveOtherLog := !l.Leadership.OnHistory(i) || l.Continuity.Adrift(i) || l.Continuity.mayHoldTwinsLog(i)
	if mayHaveOtherLog || l.sameServer(i) >= 0 {
		return false
	}
	caughtUp := m.caughtUp || flaw.On(flaw.CatchUp)
	// What a replica has received beyond the fork may be of either timeline.
	withinHistory := m.Held <= l.Leadership.history.Shared(m.History)
	return m.Primary || (caughtUp && withinHistory)
}

// proveByAll uses the primary's position. A deposed primary answers too, so every other member
// must show that it has not been promoted, or the record that it has not been admitted.
func (l *Ledger) proveByAll() (Proof, string) {
	var (
		through   wal.LSN
		primaries int
	)
	for i, member := range l.shard.Members {
		switch m := &l.members[i]; {
		case !l.Leadership.heeded(i):
		case m.Sent == 0:
			return Proof{}, fmt.Sprintf("member %s has not answered", member.Name)
		case m.History.System != l.Leadership.history.System:
			return Proof{}, fmt.Sprintf("member %s belongs to another database system", member.Name)
		case l.sameServer(i) >= 0:
			return Proof{}, fmt.Sprintf("members %s and %s are the same server", member.Name, l.shard.Members[l.sameServer(i)].Name)
		case m.History.Timeline == l.Leadership.history.Timeline && !m.History.Equal(l.Leadership.history):
			return Proof{}, fmt.Sprintf("member %s has a different timeline %d", member.Name, m.History.Timeline)
		case l.Leadership.IsPrimary(i):
			primaries++
			through = m.Held
		case l.Leadership.doubles(i):
			// It need not be a rival yet, and may have acknowledged writes. Nor does its position cover the named one's.
			return Proof{}, fmt.Sprintf("member %s: it is a primary with the same timeline and fork as the one on record, %s; "+
				"stop it, or if it is the right one, stop the other and run freshet promoted for this one"+MayHoldWrites,
				member.Name, l.describe(l.Leadership.record.Server))
		}
	}
	if primaries != 1 {
		return Proof{}, fmt.Sprintf("timeline %d has %d primaries", l.Leadership.history.Timeline, primaries)
	}
	at := l.Leadership.heardAllAt()
	if at == 0 {
		return Proof{}, "not every member has answered since one was marked out"
	}
	if len(l.members) == 1 {
		at = min(at, l.AddressHoldsUntil())
	}
	return Proof{At: at, Through: through}, ""
}

// Awaits reports whether a proof as new as an instant lacks an answer of the member's.
func (l *Ledger) Awaits(i int, since clock.Instant) bool {
	return !l.shard.Members[i].Out && l.Leadership.heardAt(i) < since
}
