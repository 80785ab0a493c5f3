package proof

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/wal"
)

// After a restore, a replica may hold other records than its primary under the same timeline and positions. Once the
// primary has written as much again, no number shows that. So a replica's rows count only when its log has been shown
// to be the primary's: it has replayed a record that it received while this run of the primary was up, and each
// record names the one before. It is also enough that it is first seen at the very byte where an idle primary stays.

// standing is how much is known of a member's log.
type standing uint8

const (
	unknown standing = iota
	// plausible is no longer than the primary's, so the primary takes its acknowledgements.
	plausible
	// verified is the primary's.
	verified
)

// descent is the evidence of one member's standing. The zero descent has none.
type descent struct {
	standing
	// base is all that the replica had at first, and passed is a later position that it has replayed.
	base, passed sighting
	// A replica that was verified before the primary restarted is so again if it has no more than kept.
	kept wal.LSN
	// former says that it was verified before it restarted, and has had no primary to be verified by since.
	former bool
	// unseen says that it last followed a server which does not answer or is not in service.
	unseen bool
	// switchedAt is when a verified replica showed a new history, until it is seen to have that from the primary.
	switchedAt clock.Instant
	// brought is how much of the verified log it had before that.
	brought wal.LSN
}

type sighting struct {
	lsn wal.LSN
	at  clock.Instant
}

const (
	// checkpointBytes is the most that the record of a shutdown takes, which replicas get before the primary stops.
	checkpointBytes = 160
	// verifyTime is ample for a replica that follows its primary to be verified.
	verifyTime = time.Second
)

// Verified reports whether a member's log has been shown to be that of the history's primary. That outlasts the primary.
// None is while the primary awaits a follower, so that nothing of its log meets the entries of the last.
func (c *Continuity) Verified(i int) bool {
	d := &c.members[i].descent
	shown := d.standing == verified && d.switchedAt == 0 && !c.awaitsFollower()
	return shown || (flaw.On(flaw.Verify) && !c.Astray(i))
}

// AwaitsRecord reports whether a replica has caught up, and lacks only a new record by which to be verified.
func (c *Continuity) AwaitsRecord() bool {
	return c.count(func(i int) bool {
		m := &c.members[i]
		verifiable := m.descent.standing == plausible && !m.descent.unseen
		return verifiable && m.descent.passed.at == 0 && m.Replayed == c.incarnation.Held
	}) > 0
}

// acknowledges reports whether a member is a replica whose position may stand for commits of the primary.
func (c *Continuity) acknowledges(i int) bool {
	return c.leadership.IsReplica(i) && c.members[i].descent.standing != unknown
}

// restarted returns the descent of a member's next run.
func (d descent) restarted() descent { return descent{former: d.former || d.standing == verified} }

// doubtAll starts the verification anew, for a primary that may have another log from a position on.
func (c *Continuity) doubtAll(from wal.LSN) {
	for i := range c.members {
		d := &c.members[i].descent
		if d.standing == verified {
			d.kept = c.members[i].supply.sourced()
		}
		*d = descent{kept: min(d.kept, from)}
	}
}

// learnDescent takes the answer of a replica.
func (c *Continuity) learnDescent(i int) {
	m := &c.members[i]
	d := &m.descent
	if d.standing == verified || c.primarySince == 0 || m.Sent < c.primarySince {
		return
	}
	// What it has received since its last answer came from the server that it followed then, or follows now.
	unseen := d.unseen
	if m.Receiver != 0 {
		d.unseen = c.followsUnseen(i)
	}
	gainedFromUnseen := (unseen || d.unseen) && m.Held > d.base.lsn
	switch {
	case m.Held <= d.kept:
		d.standing = verified
	case m.Backlog:
		d.kept = 0
	case d.base.at == 0, gainedFromUnseen && d.passed.at == 0:
		d.base, d.kept = sighting{m.Held, m.Received}, 0
	case d.passed.at == 0 && m.Replayed > max(d.base.lsn, c.relayed(m)):
		d.passed = sighting{m.Replayed, m.Received}
	}
}

// confirmSwitches settles whom the replicas follow that have shown a new history. It may be a double of the primary.
func (c *Continuity) confirmSwitches() {
	for i := range c.members {
		switch d := &c.members[i].descent; {
		case d.switchedAt == 0:
		case c.leadership.Primary() >= 0 && !c.followsUnseen(i):
			d.switchedAt = 0
		case c.now.Sub(d.switchedAt) > verifyTime:
			*d = descent{brought: d.brought}
		}
	}
}

// followsUnseen reports whether no connection to the primary, or to a verified replica that answers, is known to be a replica's.
// One is if it has the replica's name, or if there are as many such connections as receivers and no member may be a twin.
func (c *Continuity) followsUnseen(follower int) bool {
	unexplained := 1
	for i := range c.members {
		m := &c.members[i]
		answersAsReplica := !m.Primary && m.silentSince == 0
		maySupply := c.leadership.IsPrimary(i) || answersAsReplica
		if i == follower || c.shard.Members[i].Out || !maySupply {
			continue
		}
		if m.Receiver != 0 {
			unexplained++
		}
		if answersAsReplica && !c.Verified(i) {
			continue
		}
		for _, standby := range m.Standbys {
			if standby.Backup {
				continue
			}
			if c.shard.Members[follower].Named(standby.Name) {
				return false
			}
			unexplained--
		}
	}
	return unexplained > 0 || c.mayHaveTwin(&c.members[follower])
}

// relayed returns how far a replica may have got by following another that is not verified.
func (c *Continuity) relayed(follower *Member) (lsn wal.LSN) {
	for i := range c.members {
		m := &c.members[i]
		unverifiedRelay := !m.Primary && len(m.Standbys) > 0 && !c.Verified(i)
		if m != follower && unverifiedRelay && m.History.Equal(follower.History) {
			lsn = max(lsn, m.Held)
		}
	}
	return lsn
}

// verify takes an answer of the primary, which shows that it was up through all that a replica answered earlier.
// It reports whether that replica has received more than the primary has.
func (c *Continuity) verify(m, primary *Member) (ahead bool) {
	d := &m.descent
	if d.standing == verified || m.Sent < c.primarySince || primary.Sent < m.firstHeard {
		return false
	}
	d.former = d.former && primary.Sent.Sub(m.firstHeard) < verifyTime
	before := func(s sighting) bool { return s.at != 0 && s.at <= primary.Sent }
	sameHistory := m.History.Equal(c.leadership.history)
	replayedAll := sameHistory && !m.Backlog && m.Replayed == m.Held
	atRest := replayedAll && primary.EndsAt(m.Held) && c.movedAt <= m.firstHeard
	// One that follows nobody may itself have been a twin. It may then have logged as much, or have committed what the primary still has as prepared.
	mayHaveBeenTwin := m.Receiver == 0 && (c.pastFork(m) || primary.Promotion.Inherits)
	mayFollowTwin := mayHaveBeenTwin || (d.unseen && c.mayHaveTwin(m))
	switch {
	case before(d.base) && !primary.Explains(d.base.lsn):
		*d = descent{}
		return sameHistory
	case before(d.passed) && primary.Explains(d.passed.lsn), atRest && !mayFollowTwin:
		d.standing = verified
	case before(d.base):
		d.standing = plausible
	}
	return false
}
