package prober

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
)

var errNoAnswer = errors.New("it does not answer")

// remedy names the command that ends the wait for a member, where one does.
func (pr *Prober) remedy(member int) string {
	members := pr.config.Spec.Members
	if !pr.ledger.Member(member).Tried() {
		return "" // The keeper has just started.
	}
	if pr.ledger.Leadership.LeadsOnRecord(member) {
		return pr.promotionRemedy(member)
	}
	last := !slices.ContainsFunc(members, func(m config.Member) bool { return !m.Out && m.Name != members[member].Name })
	quorumSparesIt := pr.ledger.Durability.Quorum() && !pr.ledger.Marked() && !pr.ledger.Leadership.Announced(member)
	if last || quorumSparesIt || pr.ledger.Leadership.IsPrimary(member) {
		return ""
	}
	if primary := pr.ledger.Leadership.NamedPrimary(); primary >= 0 && pr.config.Spec.Interlock.On() && pr.members[primary].err != nil {
		return "" // The primary is what is missing.
	}
	why := pr.ledger.Leadership.UncoveredProblem(member)
	if why == "" {
		why = fmt.Sprint("etcd cannot speak for it: ", cmp.Or(pr.recording.readErr, errNoAnswer))
	}
	return fmt.Sprintf("; its answer is needed because %s; if it will not be promoted, run: freshet member out %d %s", why, pr.config.Shard, members[member].Name)
}

// promotionRemedy is for a silent primary. It names the command that admits a promoted member, if just one awaits that.
func (pr *Prober) promotionRemedy(silent int) string {
	var waiting []string
	for i, member := range pr.config.Spec.Members {
		answers := !member.Out && pr.members[i].err == nil
		if i != silent && answers && pr.ledger.Member(i).Interlock.Closed {
			waiting = append(waiting, member.Name)
		}
	}
	if len(waiting) != 1 {
		return ""
	}
	return fmt.Sprintf("; it is the primary on record; if it has stopped for good and member %[2]s has taken its place, run: freshet promoted %[1]d %[2]s",
		pr.config.Shard, waiting[0])
}

// ProofProblem explains why there is no new proof, by the cause that the operator should see to first.
func (pr *Prober) ProofProblem(now clock.Instant) string {
	if problem := pr.ledger.Leadership.RivalsProblem(); problem != "" {
		return problem
	}
	if r := &pr.recording; r.naming && (r.writing || r.writeErr != nil) {
		return fmt.Sprintf("a member has been promoted, and etcd has not recorded that: %v; if this lasts, repair etcd", cmp.Or(r.writeErr, errNoAnswer))
	}
	for i, member := range pr.config.Spec.Members {
		if pr.ledger.PromotedWhileOut(i) && !pr.PrimaryAnswers(now) {
			return fmt.Sprintf("member %s: %s", member.Name, promotedWhileOut)
		}
	}
	if problem := pr.ledger.Leadership.UnseenPrimaryProblem(); problem != "" {
		return cmp.Or(pr.ledger.Continuity.ForkProblem(), problem)
	}
	for i, member := range pr.config.Spec.Members {
		if !pr.Answering(now, i) && pr.ledger.Awaits(i, now.Add(-CurrentLag)) {
			return fmt.Sprintf("member %s: %v%s", member.Name, cmp.Or(pr.members[i].err, errNoAnswer), pr.remedy(i))
		}
	}
	return cmp.Or(pr.ledger.Problem(), pr.addressProblem(now), "too few members answer")
}

const promotedWhileOut = "it is marked out and has been promoted, so it takes no writes; if it is the shard's one right primary, run freshet member in for it"

// MemberProblem says why a member is of no use, or of less than it should be.
func (pr *Prober) MemberProblem(now clock.Instant, member int) string {
	switch err := pr.members[member].err; {
	case pr.ledger.Leadership.Usurps(member):
		return proof.UsurperProblem
	case pr.ledger.Leadership.Apart(member) && !pr.ledger.Rival(member):
		return proof.ApartProblem
	case pr.ledger.PromotedWhileOut(member):
		return promotedWhileOut
	case pr.config.Spec.Members[member].Out:
		return ""
	case err != nil:
		return err.Error()
	case !pr.Answering(now, member):
		return "it does not answer"
	case pr.ledger.Member(member).Primary && pr.members[member].address.problem() != "":
		return pr.members[member].address.problem()
	case pr.ledger.Leadership.Discarded(member):
		return proof.DiscardedProblem
	case pr.ledger.Leadership.Unadmitted(member):
		return proof.UnadmittedProblem
	case pr.ledger.Leadership.History().System == 0:
		return "" // Too few members agree yet for any to be judged.
	case pr.ledger.Continuity.Reverted(member):
		return proof.RevertedProblem
	case pr.ledger.Continuity.ForkProblem() != "":
		return fmt.Sprintf("it is on timeline %d, and no member is seen to be the primary of the newest; run freshet doctor", pr.ledger.Member(member).History.Timeline)
	case pr.ledger.Rival(member):
		return pr.ledger.Leadership.RivalProblem(member)
	case pr.ledger.Disputes(member):
		return proof.DisputeProblem
	case pr.ledger.Member(member).Primary && pr.ledger.Member(member).History.Equal(pr.ledger.Leadership.History()) && !pr.ledger.Leadership.OnHistory(member):
		return "another member has been announced as the primary, and has not answered since; if that one is lost, run freshet promoted for this one"
	case pr.ledger.Continuity.Astray(member):
		return proof.AstrayProblem
	case !pr.ledger.Leadership.OnHistory(member):
		return "it is not on the newest timeline of this database system, which may be that of a mistaken promotion; run freshet doctor" + proof.MayHoldWrites
	case pr.ledger.Leadership.IsReplica(member) && !pr.ReplicaCurrent(now, member):
		return "it replays more than a second late; check its disk and network, its long queries, and recovery_min_apply_delay"
	case !pr.ledger.Continuity.Verified(member) && !pr.PrimaryAnswers(now):
		return "its log cannot be checked until a primary answers"
	case pr.ledger.Durability.Quorum() && pr.ledger.Continuity.Adrift(member) && !pr.PrimaryAnswers(now):
		return proof.AdriftProblem
	case !pr.ledger.Continuity.Verified(member):
		return "it has replayed nothing new from the primary, so its log may be another; make it follow the primary, with its member's name as application_name, or rebuild it" + proof.MayHoldWrites
	case pr.ledger.Durability.Quorum() && !pr.ledger.Witness(member):
		return "it has not caught up since it started"
	case pr.ledger.Leadership.IsPrimary(member) && pr.ledger.Durability.Downgraded() && pr.ledger.Durability.NameBorrowed():
		return "a standby or a subscription may be following it under another member's name, so it is treated as under acks: primary; " +
			"see pg_stat_replication, give each its own application_name, and end any lost connection with pg_terminate_backend"
	case pr.ledger.Leadership.IsPrimary(member) && pr.ledger.Durability.Pending():
		return "its commits have not yet been seen to wait for synchronous_standby_names, so reads need its answer; if this lasts, run CHECKPOINT twice and make some writes, or set the shard up as a superuser"
	case pr.ledger.Leadership.IsPrimary(member) && pr.ledger.Newest().At.Sub(pr.ledger.Within(pr.ledger.Durability.Secure()).At) > CurrentLag:
		return "the replicas in its synchronous_standby_names are not seen to have all its log, so the rows that this may change are refused; " +
			"repair them, or change the list; if its commits do return, give the members the names on that list, or run the output of freshet setup again"
	case pr.ledger.Leadership.IsPrimary(member) && pr.ledger.Durability.Downgraded() && pr.ledger.Member(member).Commits != origin.CommitsWait:
		return pr.ledger.Member(member).Commits.Problem()
	case pr.ledger.Leadership.IsPrimary(member) && pr.ledger.Durability.Downgraded():
		return "synchronous_standby_names does not name only members in service, so it is treated as under acks: primary"
	}
	return ""
}
