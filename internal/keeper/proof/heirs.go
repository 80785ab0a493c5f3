package proof

import "github.com/freshet/freshet/internal/protocol"

// Heirs lets nodes remember which replicas were verified, for a promotion that only a later keeper sees.
func (c *continuity) Heirs() []protocol.Heir {
	heirs := make([]protocol.Heir, len(c.members))
	for i := range c.members {
		if m := &c.members[i]; c.IsReplica(i) && c.Verified(i) && !c.Astray(i) {
			heirs[i] = protocol.Heir{Booted: m.Booted, Held: min(c.holds(i), m.supply.sourced())}
		}
	}
	return heirs
}
