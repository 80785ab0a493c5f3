package proof

import "github.com/freshet/freshet/internal/protocol"

// Heirs lets nodes remember which replicas were verified, for a promotion that only a later keeper sees.
func (l *Ledger) Heirs() []protocol.Heir {
	heirs := make([]protocol.Heir, len(l.members))
	for i := range l.members {
		if m := &l.members[i]; l.IsReplica(i) && l.Verified(i) && !l.Astray(i) {
			heirs[i] = protocol.Heir{Booted: m.Booted, Held: min(l.holds(i), m.supply.sourced())}
		}
	}
	return heirs
}
