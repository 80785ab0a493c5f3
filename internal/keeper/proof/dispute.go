package proof

import "github.com/freshet/freshet/internal/protocol"

// A deposed primary may first be found with a few writes past the fork: those that no replica got, and those that were on
// their way when it froze. If its log names their keys, proofs go on for all others. A later write makes it a rival.

// Disputes reports whether proofs leave out some keys for a member's writes.
func (l *Ledger) Disputes(i int) bool {
	m := &l.members[i]
	return m.Dispute != nil && len(m.Dispute.Keys) > 0 && l.Leadership.heeded(i)
}

// DisputeProblem explains Disputes to the operator.
const DisputeProblem = "it is a second primary, with writes that the new one lacks, so their keys are refused; " +
	"stop it or make it a replica, or if it is the right one, stop the other and run freshet promoted for this one" + MayHoldWrites

// Disputed must go with every proof.
func (l *Ledger) Disputed() protocol.Disputed { return l.disputes.Keys }

func (l *Ledger) noteDisputes() {
	var keys []string
	for i := range l.members {
		if l.Disputes(i) {
			keys = append(keys, l.members[i].Dispute.Keys...)
		}
	}
	l.disputes.Note(l.now, l.Newest().At, keys)
}

// missesKeys reports whether a member's dispute may be incomplete. Its keys may be others under the primary's catalog. And only
// the last named primary is known to share the log up to the fork: any other may be its twin.
func (l *Ledger) missesKeys(i int) bool {
	dispute, deposed := l.members[i].Dispute, l.Leadership.record.Deposed
	if dispute == nil {
		return false
	} else if len(deposed) == 0 || deposed[len(deposed)-1] != l.servers[i] {
		return true
	}
	primary := l.Leadership.Primary()
	return primary < 0 || l.members[primary].Catalog == nil || l.members[primary].Catalog.Fingerprint != dispute.Fingerprint
}
