package keeper

import (
	"fmt"

	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/protocol"
)

// Status describes a keeper.
type Status struct {
	// Source is the member being streamed, or -1.
	Source int
	// Feeding says that nodes could follow this keeper and serve.
	Feeding bool
	// Proving says that its probes give proofs, whether or not it has a stream.
	Proving bool
	Guard   bool
	// Granted counts leases, and Queued the keys that wait for one.
	Granted uint64
	Queued  int
	Members []MemberStatus
	// Admission says what holds up the shard's writes, or would make it depend on a node or on every member. It is empty if nothing does.
	Admission string
	// Unlisted names standbys that are no members. A failover to one would take no writes.
	Unlisted []string
}

// MemberStatus describes a member as the keeper sees it.
type MemberStatus struct {
	Answering, Primary bool
	// Problem says why the member is of no use, or of less than it should be.
	Problem string
}

// Status describes the keeper.
func (k *Keeper) Status(now clock.Instant) Status {
	status := Status{
		Source: -1, Feeding: k.log.ready() && now.Sub(k.proven.At) < protocol.Usable, Guard: k.guard.holding,
		Proving: k.proofs(now) == protocol.Flowing,
		Granted: k.leases.granted, Queued: k.leases.queue.Len() + len(k.leases.parked),
		Admission: k.admissionProblem(now), Unlisted: k.ledger.Unlisted(),
	}
	if k.stream.state == open {
		status.Source = k.stream.member
	}
	for i := range k.config.Spec.Members {
		status.Members = append(status.Members, MemberStatus{
			Answering: k.answering(now, i), Primary: k.ledger.Member(i).Primary, Problem: k.memberProblem(now, i),
		})
	}
	return status
}

func (k *Keeper) primaryAnswers(now clock.Instant) bool {
	primary := k.ledger.Primary()
	return primary >= 0 && k.answering(now, primary)
}

const promotedWhileOut = "it is marked out and has been promoted, so it takes no writes; if it is the shard's one right primary, run freshet member in for it"

func (k *Keeper) memberProblem(now clock.Instant, member int) string {
	switch err := k.probes.members[member].err; {
	case k.ledger.Usurps(member):
		return proof.UsurperProblem
	case k.ledger.Apart(member) && !k.ledger.Rival(member):
		return proof.ApartProblem
	case k.ledger.PromotedWhileOut(member):
		return promotedWhileOut
	case k.config.Spec.Members[member].Out:
		return ""
	case err != nil:
		return err.Error()
	case !k.answering(now, member):
		return "it does not answer"
	case k.ledger.Member(member).Primary && k.probes.members[member].address.problem() != "":
		return k.probes.members[member].address.problem()
	case k.ledger.Discarded(member):
		return proof.DiscardedProblem
	case k.ledger.Unadmitted(member):
		return proof.UnadmittedProblem
	case k.ledger.History().System == 0:
		return "" // Too few members agree yet for any to be judged.
	case k.ledger.Reverted(member):
		return proof.RevertedProblem
	case k.ledger.ForkProblem() != "":
		return fmt.Sprintf("it is on timeline %d, and no member is seen to be the primary of the newest; run freshet doctor", k.ledger.Member(member).History.Timeline)
	case k.ledger.Rival(member):
		return k.ledger.RivalProblem(member)
	case k.ledger.Member(member).Primary && k.ledger.Member(member).History.Equal(k.ledger.History()) && !k.ledger.OnHistory(member):
		return "another member has been announced as the primary, and has not answered since; if that one is lost, run freshet promoted for this one"
	case k.ledger.Astray(member):
		return proof.AstrayProblem
	case !k.ledger.OnHistory(member):
		return "it is not on the newest timeline of this database system, which may be that of a mistaken promotion; run freshet doctor" + proof.MayHoldWrites
	case k.ledger.IsReplica(member) && !k.replicaCurrent(now, member):
		return "it replays more than a second late; check its disk and network, its long queries, and recovery_min_apply_delay"
	case !k.ledger.Verified(member) && !k.primaryAnswers(now):
		return "its log cannot be checked until a primary answers"
	case k.ledger.Quorum() && k.ledger.Adrift(member) && !k.primaryAnswers(now):
		return proof.AdriftProblem
	case !k.ledger.Verified(member):
		return "it has replayed nothing new from the primary, so its log may be another; make it follow the primary, or rebuild it" + proof.MayHoldWrites
	case k.ledger.Quorum() && !k.ledger.Witness(member):
		return "it has not caught up since it started"
	case k.ledger.IsPrimary(member) && k.ledger.Secures() && !k.ledger.Quorum():
		return "its commits have not yet been seen to wait for synchronous_standby_names, so reads need its answer; run CHECKPOINT if this lasts"
	case k.ledger.IsPrimary(member) && k.ledger.Newest().At.Sub(k.ledger.Within(k.ledger.Secure()).At) > currentLag:
		return "the replicas in its synchronous_standby_names are not seen to have all its log, so the rows that this may change are refused; " +
			"repair them, or change the list; if its commits do return, run the output of freshet setup again"
	case k.ledger.IsPrimary(member) && k.ledger.Downgraded() && k.ledger.Member(member).WeakCommits:
		return "synchronous_commit is neither on nor remote_apply, so it is treated as under acks: primary"
	case k.ledger.IsPrimary(member) && k.ledger.Downgraded() && k.ledger.NameBorrowed():
		return "a standby follows it under another member's name, so it is treated as under acks: primary; give each its own application_name"
	case k.ledger.IsPrimary(member) && k.ledger.Downgraded():
		return "synchronous_standby_names does not name only members in service, so it is treated as under acks: primary"
	}
	return ""
}
