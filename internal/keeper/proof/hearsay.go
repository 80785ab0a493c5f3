package proof

import (
	"fmt"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
)

// A keeper that is new, or cannot reach a member, must not prove what another knows to be in doubt. So a second primary
// that one keeper has seen binds them all, until its own answer, a promotion or the operator settles the matter.

// suspicionAge is how long another keeper's suspicion counts after it was last told.
const suspicionAge = time.Second

type hearsay struct {
	rivals protocol.Rivals
	// suspectedAt is when the list was last told of a Suspect.
	suspectedAt clock.Instant
}

// HearOfRivals takes those that other keepers have reported.
func (l *Ledger) HearOfRivals(now clock.Instant, told protocol.Rivals) {
	if len(told) == 0 {
		return
	}
	h, before := &l.hearsay, l.hearsayProblem()
	if h.rivals = h.rivals.With(told...); len(told.Lasting()) < len(told) {
		h.suspectedAt = now
	}
	if l.settleRivals(now); before == "" && l.hearsayProblem() != "" {
		l.proofs = nil
	}
}

// Rivals returns what other keepers should hear. The ledger's own time stands still while no member answers.
func (l *Ledger) Rivals(now clock.Instant) protocol.Rivals {
	rivals := l.hearsay.rivals.Lasting()
	for i, member := range l.shard.Members {
		r, a := protocol.Rival{Name: member.Name, Leads: l.members[i].History, Against: l.history}, &l.members[i].absence
		switch {
		case l.Usurps(i) && a.broke && !l.history.Descends(a.leads):
			r = protocol.Rival{Name: member.Name, Server: member.Server(), Leads: a.leads, Kind: protocol.Usurper}
		case l.Usurps(i) && now.Sub(a.sent) < usurperSilence && l.census.taken: // By then it has been told whom the operator has disowned.
			r = protocol.Rival{Name: member.Name, Server: member.Server(), Leads: a.leads, Kind: protocol.Suspect}
		case l.Reverted(i):
			r.Kind = protocol.Reverted
		case l.Rival(i):
			r.Kind = protocol.Second
		default:
			continue
		}
		rivals = rivals.With(r)
	}
	return rivals.With(l.unfollowed()...)
}

// unfollowed has the history's primary as a rival of each other history that members show, if it can do without them.
// A keeper that reached only those could take them for a quorum.
func (l *Ledger) unfollowed() (rivals protocol.Rivals) {
	i := l.Primary()
	if i < 0 || l.shard.Acks != config.AcksQuorum || !l.acknowledgesUnseen(&l.members[i]) {
		return nil
	}
	for j, member := range l.shard.Members {
		if h := l.members[j].History; !member.Out && h.System == l.history.System && !h.Equal(l.history) {
			rivals = rivals.With(protocol.Rival{Name: l.shard.Members[i].Name, Leads: l.history, Kind: protocol.Second, Against: h})
		}
	}
	return rivals
}

// followed reports whether a replica in service has shown the history, so that any quorum would show it too.
func (l *Ledger) followed() bool {
	return l.count(func(i int) bool { return !l.members[i].Primary && l.members[i].History.Equal(l.history) }) > 0
}

// claimant returns the member that a claim is about, or -1 if that is no longer listed.
func (l *Ledger) claimant(r protocol.Rival) int {
	return slices.IndexFunc(l.shard.Members, func(m config.Member) bool {
		return m.Name == r.Name && (r.Server == "" || m.Server() == r.Server)
	})
}

// settleRivals forgets the claims that have ended, and squares the others with what this keeper knows to be disowned.
func (l *Ledger) settleRivals(now clock.Instant) {
	h := &l.hearsay
	h.rivals = h.rivals.Without(func(r protocol.Rival) bool { return l.settled(now, r) })
	for _, r := range h.rivals {
		i := l.claimant(r)
		if i < 0 || !r.Marked() {
			continue
		}
		if a := &l.members[i].absence; r.Leads.Equal(a.disowned) {
			l.disown(r)
		} else if r.Kind == protocol.Disowned && r.Leads.Equal(a.leads) {
			a.disowned = r.Leads
		}
	}
}

func (l *Ledger) disown(r protocol.Rival) {
	r.Kind = protocol.Disowned
	l.hearsay.rivals = l.hearsay.rivals.With(r)
}

func (l *Ledger) settled(now clock.Instant, r protocol.Rival) bool {
	i := l.claimant(r)
	inService := i >= 0 && !l.shard.Members[i].Out
	answers := i >= 0 && now.Sub(l.members[i].attachment.received) < censusAge && l.members[i].attachment.sent != 0
	switch {
	case r.Kind == protocol.Suspect && now.Sub(l.hearsay.suspectedAt) > suspicionAge:
		return true
	case !inService && !r.Marked(), inService && r.Kind == protocol.Suspect:
		return true
	case answers && !l.members[i].attachment.leads.Equal(r.Leads):
		return true
	case l.history.System == 0:
		return false
	case r.Kind == protocol.Second && l.history.Equal(r.Leads) && !l.history.Equal(r.Against) && !l.followed():
		return false // What it has acknowledged alone is on no other member, whatever its settings are now.
	case !r.Marked() && !l.history.Equal(r.Against):
		return len(l.proofs) > 0 // Until then, this keeper may only have yet to hear of that history.
	case !r.Marked():
		return r.Kind == protocol.Second && answers && l.members[i].Sent > l.historyAt // Its own answer tells.
	case l.history.System != r.Leads.System:
		return true
	case inService && answers && l.members[i].Sent == l.members[i].attachment.sent:
		return true // Only an answer since it was marked in shows its history to the ledger.
	}
	// A marked member that is taken off the list may still be taking writes, unless it is there under another name.
	return r.Kind == protocol.Usurper && l.history.Descends(r.Leads) || (i < 0 || inService) && l.history.Equal(r.Leads)
}

// hearsayProblem names a claim that stops proofs, if there is one.
func (l *Ledger) hearsayProblem() string {
	for _, r := range l.hearsay.rivals {
		if problem := l.claimProblem(r); problem != "" {
			return fmt.Sprintf("member %s: %s", r.Name, problem)
		}
	}
	return ""
}

// ClaimProblem says what keepers have seen of a member, if that stops proofs.
func (l *Ledger) ClaimProblem(i int) string {
	for _, r := range l.hearsay.rivals {
		if problem := l.claimProblem(r); problem != "" && l.claimant(r) == i {
			return problem
		}
	}
	return ""
}

func (l *Ledger) claimProblem(r protocol.Rival) string {
	const otherwise = "otherwise stop it, and run freshet promoted for the member that is"
	switch i := l.claimant(r); {
	case r.Kind == protocol.Disowned, !r.Marked() && !l.history.Equal(r.Against):
		return ""
	case r.Kind == protocol.Second:
		return rivalProblem(r.Leads, r.Against)
	case r.Kind == protocol.Reverted:
		return RevertedProblem
	case i < 0:
		return "the server that had this name has been promoted, and is no longer listed; " +
			"if it is the shard's one right primary, list it again; " + otherwise
	case !l.shard.Members[i].Out:
		return "it has been promoted, and has not answered since it was marked in; " +
			"if it is the shard's one right primary, make it reachable; " + otherwise
	}
	return usurperProblem(r.Kind == protocol.Usurper)
}
