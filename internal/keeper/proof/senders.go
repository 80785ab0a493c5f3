package proof

import (
	"slices"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// A primary lets any replication connection acknowledge commits whose name is on its list, and a clone or a subscription
// can have any name. So a connection with a member's name is only a claim, until that member's own answers bear it out.

// verdict is what has become of a claim.
type verdict uint8

const (
	unclaimed verdict = iota
	// undecided awaits the member's answer. The member is no witness meanwhile, so every proof has the primary's position.
	undecided
	// upheld is the member's own connection.
	upheld
	// borrowed may be another server's.
	borrowed
)

// claim is the primary's live connection with a member's name.
type claim struct {
	verdict
	sender process
	// since is when the primary first showed it.
	since clock.Instant
	// flushed is how far it has confirmed the log. confirmed is an earlier such position, which the member has yet to show.
	flushed   wal.LSN
	confirmed sighting
	// refutedAt is when the member last turned out to lack one.
	refutedAt clock.Instant
}

// learnClaims takes an answer of the primary. It reports whether a name on its list is borrowed.
func (r *roster) learnClaims(primary *Member) (anyBorrowed bool) {
	for i, member := range r.shard.Members {
		m := &r.members[i]
		wasOpen := m.claim.open()
		r.learnClaim(i, primary)
		if !slices.ContainsFunc(primary.SyncStandbys, member.Named) {
			continue
		}
		if wasOpen || m.claim.open() {
			m.suspect(r.now)
		}
		anyBorrowed = anyBorrowed || m.claim.verdict == borrowed
	}
	return anyBorrowed
}

// open reports whether commits may be acknowledged in the member's name without it.
func (c *claim) open() bool { return c.verdict == undecided || c.verdict == borrowed }

// upheldOn reports whether the connection is the member's own, to this run of a primary.
func (c *claim) upheldOn(primary *Member) bool {
	return c.verdict == upheld && c.sender.booted == primary.Booted
}

func (r *roster) learnClaim(i int, primary *Member) {
	m := &r.members[i]
	m.link.noteReceiver(r.now, process{m.Receiver, m.Booted})
	live := slices.DeleteFunc(slices.Clone(primary.Standbys), func(s origin.Standby) bool {
		return !r.shard.Members[i].Named(s.Name) || m.link.lingers(process{s.PID, primary.Booted})
	})
	switch {
	case len(live) > 1, r.hasNamed(primary.Subscribers, i), len(live) == 1 && m == primary:
		m.claim = claim{verdict: borrowed}
		return
	case len(live) == 0:
		m.claim = claim{verdict: unclaimed}
		return
	}
	c := &m.claim
	if sender := (process{live[0].PID, primary.Booted}); c.since == 0 || sender != c.sender {
		*c = claim{sender: sender, since: primary.Received}
	}
	c.learnFlushed(m, primary, live[0].Flushed)
	switch {
	case m.Sent < c.since:
		c.verdict = undecided
	case m.Receiver == 0, c.refutedAt != 0 && r.now.Sub(c.refutedAt) < lingerLimit, r.mayConnectOtherwise(i):
		c.verdict = borrowed
	default:
		c.verdict = upheld
		m.link.noteSender(min(m.Sent, primary.Sent), c.sender)
	}
}

// learnFlushed holds a connection's word against the member's next answer. A new one may still show its slot's old position.
func (c *claim) learnFlushed(m, primary *Member, flushed wal.LSN) {
	c.flushed = min(flushed, primary.Held)
	switch {
	case !m.link.steady || m.link.sender != c.sender || !m.History.Equal(primary.History):
		c.confirmed = sighting{}
	case m.Sent >= c.confirmed.at:
		if m.Held < c.confirmed.lsn {
			c.refutedAt = m.Received
		}
		c.confirmed = sighting{c.flushed, primary.Received}
	}
}

// mayConnectOtherwise reports whether a replica's connection may have another name than the member's, or lead to another replica.
func (r *roster) mayConnectOtherwise(i int) bool {
	m := &r.members[i]
	if m.ReceiverName != "" && !r.shard.Members[i].Named(m.ReceiverName) {
		return true
	}
	mayBeItsOwn := func(s origin.Standby) bool {
		listed := slices.ContainsFunc(r.shard.Members, func(member config.Member) bool { return member.Named(s.Name) })
		return m.ReceiverName == "" && !s.Backup && !listed
	}
	for j := range r.members {
		other := &r.members[j]
		if other.silentSince != 0 && other.Received < m.link.receiverAt {
			continue // Its list is from before that connection.
		}
		if !other.Primary && r.hasNamed(other.Standbys, i) || slices.ContainsFunc(other.Standbys, mayBeItsOwn) {
			return true
		}
	}
	return false
}

// hasNamed reports whether one of the connections has the name of member i.
func (r *roster) hasNamed(connections []origin.Standby, i int) bool {
	return slices.ContainsFunc(connections, func(s origin.Standby) bool { return r.shard.Members[i].Named(s.Name) })
}

// acknowledged returns how far a primary's connections have confirmed its log in the number that commits wait for, whoever they are.
func (m *Member) acknowledged() wal.LSN {
	flushed := make([]wal.LSN, 0, 8)
	for _, s := range m.Acknowledgers() {
		flushed = append(flushed, min(s.Flushed, m.Held))
	}
	return reachedBy(m.SyncRule.Needs(), flushed)
}

// checkAcknowledged ends the quorum's word for log that was acknowledged, and that members are not seen to hold:
//
//  1. B is silent, so nothing shows whether a new connection with its name is its own.
//  2. That connection acknowledges a write, which A lacks.
//  3. A is promoted. The writer must be told of the loss.
func (d *Durability) checkAcknowledged() {
	unquorate, held := &d.continuity.incarnation.Unquorate, make([]wal.LSN, 0, 8)
	for _, i := range d.policy.awaited {
		m := &d.members[i]
		if m.Sent < d.unchecked.at && !m.outOfReach {
			return
		}
		held = append(held, m.Held)
	}
	if max(d.secure, reachedBy(d.policy.needs, held)) < d.unchecked.lsn {
		*unquorate = max(*unquorate, d.unchecked.lsn)
	}
	if d.unchecked = (sighting{}); d.acknowledged > d.secure {
		d.unchecked = sighting{d.acknowledged, d.now}
	}
}

// reachedBy returns how far at least n of the positions go. It sorts them.
func reachedBy(n int, positions []wal.LSN) wal.LSN {
	if n == 0 || len(positions) < n {
		return 0
	}
	slices.Sort(positions)
	return positions[len(positions)-n]
}
