//go:build freshet_flaws

package sim

import (
	"cmp"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/model/flaw"
)

var (
	staleRow   = symptom{check.ReadYourWrites, `though its session had v\d+ \(shard \d+, [^,)]*\)$`}
	heldTicket = symptom{check.Recovery, "a session still holds"}
)

// firstShowing returns the first failure with a symptom, or nil. A flaw may show in other ways too.
func firstShowing(s Scenario, shows symptom) *failure {
	const batch = 20
	for first := uint64(1); first < cmp.Or(*seedsFlag, 3000); first += batch {
		failures, _ := sweep(s, first, batch, batch)
		if i := slices.IndexFunc(failures, func(f failure) bool { return shows.matches(f.Violation) }); i >= 0 {
			return &failures[i]
		}
	}
	return nil
}

func TestEachFlawOfTicketsIsCaught(t *testing.T) {
	for _, c := range []struct {
		rule flaw.Flaw
		Scenario
		shows symptom
	}{
		{flaw.StatusAlone, ticketsAmidLosses, silentLoss},
		{flaw.ReachAlone, ticketsAmidLosses, silentLoss},
		{flaw.StoreOnce, ticketsOfQuorums, falseLoss},
		{flaw.ReplicaSnapshot, ticketsAmidLosses, staleRow},
		{flaw.UnfinishedKept, preparedTickets, silentLoss},
		{flaw.NoDone, ticketsOfQuorums, falseLoss},
		{flaw.PlainPosition, ticketsOfQuorums, falseLoss},
		{flaw.ProofResolves, carelessTickets, staleRow},
		{flaw.MergeByID, ticketsAmidLosses, staleRow},
		{flaw.NoMessage, ticketsAmidLosses, silentLoss},
		{flaw.ReachAhead, ticketsAmidLosses, silentLoss},
		{flaw.EarlyFlush, commitDuringAProbe, staleRow},
		{flaw.MergeByEnd, committedAgain, silentLoss},
		{flaw.OldEnd, committedAgain, heldTicket},
		{flaw.ProofBeforePage, committedAgainDuringARead, silentLoss},
		{flaw.FinalPage, ticketsOfQuorums, falseLoss},
		{flaw.PendingEpoch, takeAfterTheTicket, staleRow},
		{flaw.ListedDDL, ticketOfDDL, staleRow},
		{flaw.ReplicasProof, unacknowledgedTickets[0], staleRow},
		{flaw.AnyLull, readPastTheFork(true), silentLoss},
		{flaw.NoRemainder, replacedByALostTicket, staleRow},
	} {
		t.Run(string(c.rule), func(t *testing.T) {
			s := c.tolerating(check.Unwatched)
			flaw.Set(c.rule)
			failed := firstShowing(s, c.shows)
			flaw.Set("")
			if failed == nil {
				t.Fatalf("without the rule, no seed has a violation like %q", c.shows.detail)
			}
			t.Logf("seed %d: %v", failed.seed, failed.Violation)
			if violation := s.Run(failed.seed, nil).Violation; violation != nil {
				t.Errorf("the seed fails with the rule too: %v", violation)
			}
		})
	}
}
