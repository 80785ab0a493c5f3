package guard

import (
	"fmt"

	"github.com/freshet/freshet/internal/keeper/prober"
	"github.com/freshet/freshet/internal/model/clock"
)

// AsksForShown reports whether nothing but a look at a primary's locks can lead to a fill.
func (gd *Guard) AsksForShown(now clock.Instant, member int) bool {
	if gd.stream.MissesWriters(member) {
		return true
	} else if len(gd.config.Spec.Members) == 1 {
		return gd.prober.Leftovers().Any()
	}
	streamless := !gd.stream.Open() && !gd.prober.AnyReplica(now, gd.prober.ReplicaCurrent)
	// A replica that is not known to have the primary's log neither fills nor validates a stream.
	// The other keeper must be well on the primary, which may otherwise be a deposed one whose readers would be told of a loss.
	usable := func(now clock.Instant, i int) bool {
		return gd.prober.Answering(now, i) && gd.ledger.Leadership.IsReplica(i) && gd.ledger.Continuity.Verified(i)
	}
	unverified := gd.stream.Late(now) && gd.stream.OnlyPartnerReadsPrimary(now) && !gd.prober.AnyReplica(now, usable)
	return gd.ledger.Leadership.IsPrimary(member) && (streamless || unverified || gd.replicasFailFills(now) || gd.prober.FeedMayPassDDL(now))
}

// LeftoverProblem names a writer among prober.Leftovers once it has held up fills for long, and is otherwise empty.
func (gd *Guard) LeftoverProblem(now clock.Instant) string {
	if gd.prober.Leftovers().Open && now.Sub(gd.prober.OldestWriter().Since) > prober.LongWriter {
		return fmt.Sprintf("a transaction that is open on the primary may have stalled in its commit, which a former replica may have shown; "+
			"until write transaction %d has ended or is seen to be doing something else, the tables that it has changed cannot be read", gd.prober.OldestWriter().XID)
	}
	return ""
}
