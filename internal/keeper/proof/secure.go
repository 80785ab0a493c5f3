package proof

import (
	"cmp"
	"slices"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// A quorum declares that a promotion loses no acknowledged write. It may lose any other:
//
//  1. The primary waits for replica A. A commit reaches only replica B.
//  2. B shows it to a session.
//  3. The primary dies, A is promoted, and the session goes back.
//
// So rows are served only as far as the primary's synchronous_standby_names is seen to be satisfied. That the primary
// shows a commit is no evidence, since it also shows one whose wait was cancelled.

// Durability decides how much of the log no promotion can take back.
type Durability struct {
	*roster
	leadership *Leadership
	continuity *Continuity

	policy commitPolicy
	// The policy's list of standbys is seen to be satisfied up to secure.
	secure wal.LSN
	// acknowledged is how far the primary has shown it to be satisfied by any connections, members or not.
	acknowledged wal.LSN
	// unchecked is such a position past secure, which awaits the members' next answers.
	unchecked sighting
	// released is the highest bound of a fill that was served on one replica's word.
	released  wal.LSN
	certainty certainty
	// alone is the last news that ended the quorum, first heard at aloneAt. Nodes go on repeating it after the primary has answered.
	alone   protocol.Alone
	aloneAt clock.Instant
}

// commitPolicy is how the history's primary committed when it was last seen.
type commitPolicy struct {
	names   []string
	commits origin.CommitDefault
	// pending says that commits have not yet been seen to wait for the names.
	pending bool
	// borrowed says that a connection with one of the names may not be that member's.
	borrowed bool
	// stalled says that no connection has acknowledged anything since the answer before, though there was log to acknowledge. The primary has held.
	stalled bool
	held    wal.LSN
	// strangerConnected says that one has a name on the list that no member in service has.
	strangerConnected bool
	// awaited are the members that count, and needs is how many of them must hold a commit.
	awaited []int
	needs   int
}

// awaitedBy returns the members that count towards a primary's list of standbys.
func (d *Durability) awaitedBy(primary int) (awaited []int) {
	m := &d.members[primary]
	// Under a wildcard, any may be the one that commits wait for.
	wildcard := slices.Contains(m.SyncStandbys, "*")
	for _, name := range m.SyncStandbys {
		for i, member := range d.shard.Members {
			listed := member.Named(name) || (name == "*" && !member.Out)
			if listed && i != primary && !slices.Contains(awaited, i) {
				awaited = append(awaited, i)
			}
		}
	}
	if !m.SyncRule.InOrder || wildcard || len(awaited) <= m.SyncRule.Needs() {
		return awaited
	}
	absent := func(i int) int {
		if slices.ContainsFunc(m.Standbys, func(s origin.Standby) bool { return d.shard.Members[i].Named(s.Name) && !s.PassedOver }) {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(awaited, func(i, j int) int { return cmp.Compare(absent(i), absent(j)) })
	return awaited[:m.SyncRule.Needs()]
}

func (d *Durability) learnPolicy(primary int) {
	m, awaited := &d.members[primary], d.awaitedBy(primary)
	// The list may have changed at any time since the last probe, so what has been served may not satisfy it.
	// A replica that has been promoted is no longer awaited, but it vouched for nothing past the fork.
	dropped := func(i int) bool { return !slices.Contains(awaited, i) && (i != primary || !m.rose) }
	if m.SyncRule.Needs() > d.policy.needs || slices.ContainsFunc(d.policy.awaited, dropped) {
		d.continuity.incarnation.Unquorate = max(d.continuity.incarnation.Unquorate, d.secure, d.released)
	}
	stalled := m.acknowledged() <= d.acknowledged && d.acknowledged < min(d.policy.held, m.Held)
	if !flaw.On(flaw.SyncNames) {
		d.acknowledged = max(d.acknowledged, m.acknowledged())
	}
	d.policy = commitPolicy{
		names: m.SyncStandbys, commits: m.Commits, pending: m.SyncPending || d.predatesAlone(m), borrowed: d.learnClaims(m), awaited: awaited, needs: m.SyncRule.Needs(),
		stalled: stalled, held: m.Held,
		strangerConnected: slices.ContainsFunc(m.Acknowledgers(), func(s origin.Standby) bool { return d.stranger(s.Name) }),
	}
}

// NameBorrowed reports whether that was so when the primary was last seen.
func (d *Durability) NameBorrowed() bool { return d.policy.borrowed }

// learnSecure returns how far the present list is satisfied.
func (d *Durability) learnSecure() (satisfied wal.LSN) {
	held, primary := make([]wal.LSN, 0, 8), d.leadership.Primary()
	for _, i := range d.policy.awaited {
		lsn := d.continuity.holds(i)
		// The primary knows too, which helps if the replica is out of this keeper's reach.
		if c := &d.members[i].claim; primary >= 0 && c.upheldOn(&d.members[primary]) && !d.continuity.Astray(i) {
			lsn = max(lsn, c.flushed)
		}
		held = append(held, lsn)
	}
	satisfied = reachedBy(d.policy.needs, held)
	if d.namesStranger() {
		// The members may be too few for the list, but no promotion of one takes back what they all hold.
		satisfied = max(satisfied, d.everywhere())
	}
	if d.policy.strangerConnected && !d.policy.borrowed {
		satisfied = max(satisfied, d.acknowledged)
	}
	d.secure = max(d.secure, satisfied)
	return satisfied
}

// Secure returns how far rows may be served. Without a quorum that has no limit, and a session is told of what a failover takes back.
func (d *Durability) Secure() wal.LSN {
	if !d.Secures() || flaw.On(flaw.Secure) {
		return wal.Never
	}
	return d.secure
}

// Awaited reports whether a member's position counts towards Secure.
func (d *Durability) Awaited(i int) bool { return slices.Contains(d.policy.awaited, i) }

// Suffices reports whether all that a replica holds is secure under a quorum.
func (d *Durability) Suffices(i int) bool {
	return d.Quorum() && d.leadership.IsReplica(i) && (d.policy.needs == 1 && d.Awaited(i) || flaw.On(flaw.Secure))
}

// Release reports whether a replica's fill may be served at once, and if so notes its upper bound.
func (d *Durability) Release(i int, upper wal.LSN) bool {
	if !d.Suffices(i) {
		return false
	}
	d.released = max(d.released, min(upper, d.leadership.history.Shared(d.members[i].History)))
	return true
}

// ReleaseUnsecured is Release for a shard whose rows need be on no other member.
func (d *Durability) ReleaseUnsecured(i int, upper wal.LSN) bool {
	if d.Secures() || !d.leadership.IsReplica(i) {
		return false
	}
	d.released = max(d.released, min(upper, d.leadership.history.Shared(d.members[i].History)))
	return true
}

// Quorum reports whether two members are declared to hold every acknowledged write, and the
// primary's settings allow only members in service to be the second.
func (d *Durability) Quorum() bool {
	return d.Secures() && d.policy.undoubted() && (!d.namesStranger() || flaw.On(flaw.SyncNames))
}

// undoubted reports whether commits are known to wait, and for the very servers that the list names.
func (p *commitPolicy) undoubted() bool {
	return p.commits == origin.CommitsWait && !p.pending && !p.borrowed
}

func (d *Durability) namesStranger() bool { return slices.ContainsFunc(d.policy.names, d.stranger) }

// Secures reports whether rows are served only as far as the primary's list of standbys is satisfied. No doubt about the quorum
// ends that, since commits may well wait for the list, and a failover then takes back whatever falls short of it.
// Nor does a weaker default, since any session may still wait. It ends only when the list is empty.
func (d *Durability) Secures() bool {
	if d.shard.Acks != config.AcksQuorum || d.Solo() {
		return false
	}
	return len(d.policy.names) > 0 || flaw.On(flaw.SyncNames)
}

// Pending reports whether the primary has a list of members that its commits have yet to be seen to wait for.
func (d *Durability) Pending() bool { return d.Secures() && d.policy.pending && !d.namesStranger() }

// Downgraded reports whether a quorum is declared but cannot be relied on.
func (d *Durability) Downgraded() bool { return d.shard.Acks == config.AcksQuorum && !d.Quorum() }

// learnQuorum notes whether a quorum was in force at the primary's answer. A mark that comes after its death changes nothing.
func (d *Durability) learnQuorum() {
	if r := &d.continuity.incarnation; !d.Quorum() && !d.strangersAbsent() && !d.borrowersIdle() {
		r.Unquorate = wal.Never
	} else if r.Unquorate == wal.Never {
		r.Unquorate = max(r.Held, origin.LastWhole(d.released))
	}
}

// borrowersIdle reports whether a quorum lacks only that names seem borrowed, by connections which acknowledge nothing and have
// acknowledged nothing that members lack. So look the members' own, when they linger and the keeper never saw them alive.
func (d *Durability) borrowersIdle() bool {
	p := &d.policy
	return d.Secures() && p.commits == origin.CommitsWait && !p.pending && !p.strangerConnected && p.stalled && d.acknowledged <= d.secure
}

// HearAlone ends the quorum, until the primary next answers, if it has been without one since it last did:
//
//  1. This keeper is paused. The other sees the list of standbys emptied, and a write is acknowledged that no replica has.
//  2. The primary freezes, and this keeper wakes. The replicas would prove that it has every write.
func (d *Durability) HearAlone(now clock.Instant, alone protocol.Alone) {
	if alone.Booted != d.continuity.incarnation.Booted || alone.Before <= d.continuity.incarnation.Held {
		return
	}
	if alone != d.alone {
		d.alone, d.aloneAt = alone, now
	}
	if d.continuity.incarnation.Seen <= d.aloneAt {
		d.policy.pending = true
	}
}

// predatesAlone reports whether a primary's answer may have been under way throughout the time without a quorum.
func (d *Durability) predatesAlone(m *Member) bool {
	return m.Sent <= d.aloneAt && m.Booted == d.alone.Booted && m.Held < d.alone.Before
}

// strangersAbsent reports whether a quorum lacks only that the primary names servers out of service, of which none is connected.
func (d *Durability) strangersAbsent() bool {
	return d.shard.Acks == config.AcksQuorum && d.policy.undoubted() && len(d.policy.names) > 0 && !d.policy.strangerConnected
}
