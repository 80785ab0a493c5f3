package proof

import "slices"

// After a promotion, Patroni's strict mode lets any standby acknowledge commits until it has chosen one. A stranger could then
// hold a write with the new primary alone, so that must answer. But the old one waited for members when it was last seen,
// and so takes writes only with one that would show it. The others may go on without it, as they did before the promotion.

// excused reports whether proofs can do without a deposed primary that is silent, although the new one's list makes no quorum.
func (l *Ledger) excused(i int) bool {
	m := &l.members[i]
	deposed := m.Primary && m.Sent < l.historyAt && l.history.Descends(m.History)
	return deposed && m.WaitsForStandbys() && !slices.ContainsFunc(m.SyncStandbys, l.stranger) &&
		!l.Marked() && l.Primary() >= 0 && slices.Equal(l.policy.names, []string{"*"}) && l.strangersAbsent()
}
