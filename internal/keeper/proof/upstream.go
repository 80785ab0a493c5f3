package proof

import "slices"

// A replica's answer does not say whom it follows, and twins show the same history. Only a primary's list of its
// connections can tell, and only by their names.

// Unverifiable reports whether a replica cannot be verified, because no connection to the primary is known to be its own.
func (c *Continuity) Unverifiable(i int) bool {
	return c.members[i].descent.unseen && !c.Verified(i)
}

// mayHaveTwin reports whether another member may lead the primary's history too. A connection under another name is then
// too little to show that a replica follows the primary:
//
//  1. A crashes. B is promoted and named, and has a standby that is not listed.
//  2. A is promoted again, with B's timeline and fork. C never left A, and takes its records.
//  3. B has one connection, and C has one.
func (c *Continuity) mayHaveTwin(follower *Member) bool {
	history := c.leadership.history
	for i := range c.members {
		m := &c.members[i]
		following := m.Receiver != 0 && m.silentSince == 0
		mayRise := len(history.Forks) > 0 && !following && !m.History.Equal(history)
		if m != follower && (mayRise || m.leads(history) && !c.leadership.IsPrimary(i)) {
			return true
		}
	}
	return false
}

// mayHoldTwinsLog reports whether a replica's position may stand for other records than the primary's:
//
//  1. A crashes. B is promoted out of reach, and C follows it. The two acknowledge a write.
//  2. A is promoted again, with B's timeline and fork, and logs as much.
//  3. A and C would prove that every write lies in A's log, where a scout finds none.
func (c *Continuity) mayHoldTwinsLog(i int) bool {
	m, history := &c.members[i], c.leadership.history
	pastFork := m.History.Equal(history) && m.Held > history.Began()
	if m.Primary || !pastFork || c.Verified(i) || c.leadership.Primary() < 0 {
		return false
	}
	unheard := func(j int) bool {
		other := &c.members[j]
		return j != i && !c.leadership.IsPrimary(j) && (other.Sent < c.leadership.historyAt || other.outOfReach || other.silentSince != 0)
	}
	return c.count(unheard) > 0 && c.mayHaveTwin(m) && c.followsUnseen(i)
}

// mayFollowAnother reports whether a replica with a primary's history may have that from another member:
//
//  1. B is the primary, and A is its twin. C is promoted beside them, and is named.
//  2. C is rewound to follow B, which is out of reach. A is the only primary that answers.
func (n namer) mayFollowAnother(replica, primary int) bool {
	mayLead := func(i int) bool {
		hasLed := slices.Contains(n.Leadership.record.Deposed, n.servers[i])
		return i != primary && (n.members[i].Primary || hasLed && !n.Leadership.current(i))
	}
	return n.Continuity.sender(&n.members[primary], replica) == 0 && n.count(mayLead) > 0
}

// namedIsFollowed reports whether a replica takes the record's history from another server than a candidate that does not continue it.
// The named primary is then alive, for all that its silence shows.
func (n namer) namedIsFollowed(candidate int) bool {
	history, rival := n.Leadership.record.History, &n.members[candidate]
	followsNamed := func(i int) bool {
		m := &n.members[i]
		mayFollowRival := rival.leads(history) && len(rival.Standbys) > 0 && m.Held <= rival.Held
		return n.Leadership.current(i) && m.Receiver != 0 && m.History.Equal(history) && !mayFollowRival
	}
	// A keeper with a new list or record may hear the candidate first.
	awaited := func(i int) bool { return !n.Leadership.current(i) && n.members[i].silentSince == 0 }
	return !rival.History.Descends(history) && n.count(followsNamed)+n.count(awaited) > 0
}

// hasWonAfterAll reports whether every other member follows a history that the record has given up, as a restored one may have.
func (n namer) hasWonAfterAll(primary int) bool {
	history := n.members[primary].History
	follows := func(i int) bool {
		m := &n.members[i]
		return !m.Primary && m.Receiver != 0 && m.History.Equal(history)
	}
	followers := n.count(follows)
	return n.Leadership.record.Discards(history) && followers > 0 && followers == n.inService()-1
}
