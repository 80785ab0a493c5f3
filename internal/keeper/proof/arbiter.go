package proof

import (
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
)

// Without a quorum, a proof must know of every member that it has not been promoted, or it might be acknowledging
// writes. One that does not answer can be excused in two ways. The operator may have declared it never_primary.
// Or the shard has patroni, which writes a member's name to the leader key in etcd before it promotes it. Then a
// member that answered as a replica, and whose name has not been in that key since, is still no primary.

// standing is what Patroni's key can say for a member.
type standing uint8

const (
	// unseen has not answered since the readings became complete. It may have been promoted before.
	unseen standing = iota
	// claimant has held the key, and has not been seen as a primary since. It may yet finish its
	// promotion, even after it has lost the key and answered as a replica.
	claimant
	// accounted has not been promoted since it was last seen.
	accounted
)

// candidacy is a member's standing, which only a probe sent after since can improve.
type candidacy struct {
	standing
	since clock.Instant
	// led is set once such a probe has found a primary, which ends every earlier claim.
	led bool
}

// Arbitrate records a reading of Patroni's key, and any proof that it completes.
func (l *Ledger) Arbitrate(sent, received clock.Instant, reading origin.Leadership) {
	takers := reading.Takers
	if reading.Doubtful {
		takers = append(slices.Clip(takers), reading.Leader)
	}
	for i, member := range l.shard.Members {
		switch c := &l.members[i].candidacy; {
		case slices.ContainsFunc(takers, member.Named) && !flaw.On(flaw.Claimant):
			*c = candidacy{standing: claimant, since: received}
		case reading.Doubtful && c.standing != claimant && (c.standing == unseen || !flaw.On(flaw.Pause)):
			*c = candidacy{standing: unseen, since: received}
		}
	}
	l.leadership, l.leadershipAt = reading, sent
	l.prove(received)
}

// account takes note of the member's last answer.
func (m *Member) account() {
	if c := &m.candidacy; c.since != 0 && m.Sent >= c.since && (c.standing == unseen || m.Primary) {
		c.standing, c.led = accounted, m.Primary
	}
}

// leader returns the member in service that Patroni's key names, or -1.
func (l *Ledger) leader() int {
	return slices.IndexFunc(l.shard.Members, func(m config.Member) bool { return !m.Out && m.Named(l.leadership.Leader) })
}

// unpromotedAt returns an instant at which a member had not been promoted since its last answer, or zero.
func (l *Ledger) unpromotedAt(i int) clock.Instant {
	m := &l.members[i]
	switch leader := l.leader(); {
	case l.IsPrimary(i):
	case l.shard.Members[i].NeverPrimary:
		return clock.Never
	case m.candidacy.standing == accounted && leader >= 0 && l.IsPrimary(leader):
		return max(m.Sent, l.leadershipAt)
	}
	return m.Sent
}

// Awaits reports whether a proof as new as an instant lacks an answer of the member's.
func (l *Ledger) Awaits(i int, since clock.Instant) bool {
	return !l.shard.Members[i].Out && l.unpromotedAt(i) < since
}

// strangeLeader says so if Patroni has made a server its leader that proofs do not ask.
func (l *Ledger) strangeLeader() string {
	if name := l.leadership.Leader; name != "" && l.leader() < 0 {
		return fmt.Sprintf("Patroni's leader is %q, which is not a member in service; list it under that name", name)
	}
	return ""
}

// Trust returns what another keeper may take over. It could not learn that by itself of a member
// that was already down when it started.
func (l *Ledger) Trust() protocol.Trust {
	trust := protocol.Trust{Revision: l.leadership.Revision}
	for i, member := range l.shard.Members {
		if l.members[i].candidacy.standing == accounted {
			trust.Accounted = append(trust.Accounted, member.Name)
		}
	}
	return trust
}

// Claimants names the members that may yet finish a promotion.
func (l *Ledger) Claimants() (names []string) {
	for i, member := range l.shard.Members {
		if l.members[i].candidacy.standing == claimant {
			names = append(names, member.Name)
		}
	}
	return names
}

// Beware takes over another keeper's Claimants.
func (l *Ledger) Beware(now clock.Instant, claimants []string) {
	for i, member := range l.shard.Members {
		if c := &l.members[i].candidacy; c.standing != claimant && !c.led && slices.Contains(claimants, member.Name) {
			*c = candidacy{standing: claimant, since: now}
		}
	}
}

// Inherit takes another keeper's Trust, if that rests on the same writes. It must be of the same timeline.
func (l *Ledger) Inherit(trust protocol.Trust) {
	if l.leader() < 0 || l.leadership.Doubtful || trust.Revision != l.leadership.Revision {
		return
	}
	for i, member := range l.shard.Members {
		if c := &l.members[i].candidacy; c.standing == unseen && slices.Contains(trust.Accounted, member.Name) {
			c.standing = accounted
		}
	}
}
