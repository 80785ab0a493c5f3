package proof

// TwoPrimaries reports whether two members in service answer as primaries. That may be no harm to proofs, but an application's pool can lead to either.
func (l *Ledger) TwoPrimaries() bool {
	answers := func(i int) bool {
		return l.members[i].Primary && l.members[i].silentSince == 0 && !l.shard.Members[i].Out
	}
	for i := range l.members {
		for j := range i {
			// In a plain failover the old one's last answer is from before the new one's first.
			if a, b := &l.members[i], &l.members[j]; answers(i) && answers(j) && a.Started != b.Started && a.Sent > b.promotedAt && b.Sent > a.promotedAt {
				return true
			}
		}
	}
	return false
}
