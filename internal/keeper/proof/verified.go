package proof

import "github.com/freshet/freshet/internal/protocol"

// VerifiedRuns lets nodes remember which replicas were verified, for a promotion that only a later keeper sees.
func (c *Continuity) VerifiedRuns() []protocol.VerifiedRun {
	runs := make([]protocol.VerifiedRun, len(c.members))
	for i := range c.members {
		if m := &c.members[i]; c.leadership.IsReplica(i) && c.Verified(i) && !c.Astray(i) {
			runs[i] = protocol.VerifiedRun{Booted: m.Booted, Held: min(c.holds(i), m.supply.sourced())}
		}
	}
	return runs
}
