package guard

import (
	"fmt"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/stream"
	"github.com/freshet/freshet/internal/model/clock"
)

// awaitsBound settles the upper bound of an origin.Fill that is Archived, and reports whether that still needs a probe.
//
// The row may be of a commit that the replica was replaying from its archive, and that no position of the replica covers yet.
// Nor then need a proof, which satisfies any token. So the row waits until later proofs must cover the bound, or until it is
// known that there was no such commit. The bound then goes back to the replay LSN, since while the primary is dead no log would reach it.
func (gd *Guard) awaitsBound(g *grant) bool {
	if !g.fill.Archived {
		return false
	}
	answered := func(i int) bool {
		return i >= 0 && gd.ledger.Member(i).Sent >= g.filledAt && gd.ledger.Leadership.OnHistory(i)
	}
	replica, primary := gd.ledger.Member(g.member), gd.ledger.Leadership.Primary()
	switch {
	case answered(g.member) && replica.Replayed >= g.fill.Upper: // what it has received may end inside the commit
	case answered(g.member) && replica.Started == g.run && replica.After < g.fill.Upper,
		answered(primary) && gd.ledger.Member(primary).Held < g.fill.Upper:
		g.fill.Upper--
	case answered(primary) && gd.config.Spec.Acks != config.AcksQuorum: // every proof has the primary's position
	default:
		return true
	}
	g.fill.Archived = false
	return false
}

// BoundProblem explains a fill that has waited long for its bound, if there is one.
func (gd *Guard) BoundProblem(now clock.Instant) string {
	for _, g := range gd.leases.unconfirmed {
		if g.fill.Archived && now.Sub(g.filledAt) > stream.SecurePatience {
			return fmt.Sprintf("member %s may be replaying a commit from its archive; if this lasts, run the output of freshet setup again on a primary",
				gd.config.Spec.Members[g.member].Name)
		}
	}
	return ""
}
