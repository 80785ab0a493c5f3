package keeper

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
)

var errNoAnswer = errors.New("it does not answer")

// remedy names the command that ends the wait for a member, where one does.
func (k *Keeper) remedy(member int) string {
	members := k.config.Spec.Members
	last := !slices.ContainsFunc(members, func(m config.Member) bool { return !m.Out && m.Name != members[member].Name })
	if last || k.ledger.Quorum() && !k.ledger.Marked() && !k.ledger.Announced(member) || k.ledger.IsPrimary(member) {
		return ""
	}
	if primary := k.ledger.NamedPrimary(); primary >= 0 && k.config.Spec.Interlock.On() && k.probes.members[primary].err != nil {
		return "" // The primary is what is missing.
	}
	why := k.ledger.UncoveredProblem(member)
	if why == "" {
		why = fmt.Sprint("etcd cannot speak for it: ", cmp.Or(k.recording.readErr, errNoAnswer))
	}
	return fmt.Sprintf("; its answer is needed because %s; if it will not be promoted, run: freshet member out %d %s", why, k.config.Shard, members[member].Name)
}

// proofProblem explains why there is no new proof, by the cause that the operator should see to first.
func (k *Keeper) proofProblem(now clock.Instant) string {
	if problem := k.ledger.RivalsProblem(); problem != "" {
		return problem
	}
	for i, member := range k.config.Spec.Members {
		if k.ledger.PromotedWhileOut(i) && !k.primaryAnswers(now) {
			return fmt.Sprintf("member %s: %s", member.Name, promotedWhileOut)
		}
	}
	if problem := k.ledger.UnseenPrimaryProblem(); problem != "" {
		return cmp.Or(k.ledger.ForkProblem(), problem)
	}
	for i, member := range k.config.Spec.Members {
		if !k.answering(now, i) && k.ledger.Awaits(i, now.Add(-currentLag)) {
			return fmt.Sprintf("member %s: %v%s", member.Name, cmp.Or(k.probes.members[i].err, errNoAnswer), k.remedy(i))
		}
	}
	return cmp.Or(k.ledger.Problem(), "too few members answer")
}

// problem explains a stale horizon.
func (k *Keeper) problem(now clock.Instant) string {
	if now.Sub(k.ledger.Newest().At) > currentLag {
		return "no proof of freshness: " + k.proofProblem(now)
	}
	const starting = "the stream is starting; an open write transaction delays that"
	switch {
	case k.probes.leftovers.open && now.Sub(k.probes.writerSince) > longWriter:
		return fmt.Sprintf("a transaction that is open on the primary may have stalled in its commit, which a former replica may have shown; "+
			"until write transaction %d has ended or is seen to be doing something else, the tables that it has changed cannot be read", k.probes.writer)
	case k.stream.state == open:
		return "the stream is behind"
	case k.stream.state == opening && k.probes.writer != 0 && now.Sub(max(k.stream.since, k.probes.writerSince)) > longWriter:
		return fmt.Sprintf("the stream cannot start until write transaction %d has ended on the primary; "+
			"until then, a table that an open transaction has changed can be read only from a current replica", k.probes.writer)
	case k.stream.state == opening && k.stream.err != nil && now.Sub(k.stream.since) > shortLife:
		return fmt.Sprintf("%s (the stream before ended with: %v)", starting, k.stream.err)
	case k.stream.err != nil && k.bestSource(now) >= 0:
		return fmt.Sprintf("no stream: %v", k.stream.err)
	case k.stream.state == opening:
		return starting
	}
	return "no stream: no member is safe to stream from"
}
