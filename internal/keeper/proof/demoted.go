package proof

// restsOnDemoted reports whether a replica's connection is to the last primary, which is now a standby that follows nobody.
// Patroni leaves it so while it has no etcd. Its log must end at the replica's very byte, which a restored one would not.
func (c *Continuity) restsOnDemoted(i int) bool {
	m, former := &c.members[i], &c.members[c.leader]
	demoted := c.primarySince != 0 && !former.Primary && former.Receiver == 0 && former.History.Equal(m.History)
	sameEnd := former.Replayed == former.Held && former.Held == m.Held
	return demoted && sameEnd && former.Sent >= m.supply.connectedAt && c.sender(former, i) != 0
}
