package keeper

import "github.com/freshet/freshet/internal/model/clock"

// awaitsBound settles the upper bound of an origin.Fill that is Archived, and reports whether that still needs a probe.
//
// A replica with an archive and no receiver looks the same while it replays a commit from there as while its
// primary is dead. In the second case no log will reach the bound, so that rows could be refused, and a promotion would drop them.
// The bound therefore goes back to the replay LSN if no member that answers after the fill has any more log.
func (k *Keeper) awaitsBound(now clock.Instant, g *grant) bool {
	if !g.fill.Archived {
		return false
	}
	waits := false
	for i, member := range k.config.Spec.Members {
		m := k.ledger.Member(i)
		if m.Sent >= g.filledAt && k.ledger.OnHistory(i) && m.Held >= g.fill.Upper {
			g.fill.Archived = false
			return false
		}
		waits = waits || m.Sent < g.filledAt && (i == g.member || !member.Out && k.answering(now, i))
	}
	if !waits {
		g.fill.Upper, g.fill.Archived = g.fill.Upper-1, false
	}
	return waits
}
