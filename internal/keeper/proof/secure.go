package proof

import (
	"cmp"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// A quorum declares that a promotion loses no acknowledged write. It may lose any other:
//
//  1. The primary waits for replica A. A commit reaches only replica B.
//  2. B shows it to a session.
//  3. The primary dies, A is promoted, and the session goes back.
//
// So rows are served only as far as the primary's synchronous_standby_names is seen to be satisfied. That the primary
// shows a commit is no evidence, since it also shows one whose wait was cancelled.

// commitPolicy is how the history's primary committed when it was last seen.
type commitPolicy struct {
	names []string
	weak  bool
	// pending says that commits have not yet been seen to wait for the names.
	pending bool
	// borrowed says that a standby has connected under the name of another server, which is a member.
	borrowed bool
	// awaited are the members that count, and needs is how many of them must hold a commit.
	awaited []int
	needs   int
}

func (l *Ledger) learnPolicy(primary int) {
	m := &l.members[primary]
	var awaited []int
	for _, name := range m.SyncStandbys {
		i := slices.IndexFunc(l.shard.Members, func(listed config.Member) bool { return listed.Named(name) })
		if i >= 0 && i != primary && !slices.Contains(awaited, i) {
			awaited = append(awaited, i)
		}
	}
	if m.SyncRule.InOrder && len(awaited) > m.SyncRule.Needs() {
		absent := func(i int) int {
			if slices.ContainsFunc(m.Standbys, func(s origin.Standby) bool { return l.shard.Members[i].Named(s.Name) && !s.PassedOver }) {
				return 0
			}
			return 1
		}
		slices.SortStableFunc(awaited, func(i, j int) int { return cmp.Compare(absent(i), absent(j)) })
		awaited = awaited[:m.SyncRule.Needs()]
	}
	// The list may have changed at any time since the last probe, so what has been served may not satisfy it.
	// A replica that has been promoted is no longer awaited, but it vouched for nothing past the fork.
	dropped := func(i int) bool { return !slices.Contains(awaited, i) && (i != primary || !m.rose) }
	if m.SyncRule.Needs() > l.policy.needs || slices.ContainsFunc(l.policy.awaited, dropped) {
		l.incarnation.Unquorate = max(l.incarnation.Unquorate, l.secure, l.released)
	}
	l.policy = commitPolicy{
		names: m.SyncStandbys, weak: m.WeakCommits, pending: m.SyncPending, borrowed: l.borrowsName(m), awaited: awaited, needs: m.SyncRule.Needs(),
	}
}

// borrowTime is longer than a connection outlasts its standby's end, unless the network is cut.
const borrowTime = 300 * time.Millisecond

// borrowsName reports whether a member's name is on two of a primary's live connections, or on one while that member follows nobody.
func (l *Ledger) borrowsName(primary *Member) (borrowed bool) {
	for i, member := range l.shard.Members {
		m, connections := &l.members[i], 0
		link, last := &m.link, process{}
		link.noteReceiver(l.now, process{m.Receiver, m.Booted})
		for _, standby := range primary.Standbys {
			sender := process{standby.PID, primary.Booted}
			if member.Named(standby.Name) && slices.Contains(primary.SyncStandbys, standby.Name) && !link.lingers(sender) {
				connections, last = connections+1, sender
			}
		}
		if connections == 1 {
			link.noteSender(min(m.Sent, primary.Sent), last)
		}
		if connections == 0 || m.Receiver != 0 {
			m.idleSince = 0
		} else if m.idleSince == 0 {
			m.idleSince = l.now
		}
		borrowed = borrowed || connections > 1 || m.idleSince != 0 && min(m.Sent, primary.Sent).Sub(m.idleSince) > borrowTime
	}
	return borrowed
}

// NameBorrowed reports whether that was so when the primary was last seen.
func (l *Ledger) NameBorrowed() bool { return l.policy.borrowed }

// standbyOf returns the connection to a server that has the name of member i.
func (l *Ledger) standbyOf(server *Member, i int) (origin.Standby, bool) {
	for _, standby := range server.Standbys {
		if l.shard.Members[i].Named(standby.Name) {
			return standby, true
		}
	}
	return origin.Standby{}, false
}

// learnSecure returns how far the present list is satisfied.
func (l *Ledger) learnSecure() (satisfied wal.LSN) {
	held, primary := make([]wal.LSN, 0, 8), l.Primary()
	for _, i := range l.policy.awaited {
		lsn := l.holds(i)
		// The primary knows too, which helps if the replica is out of this keeper's reach.
		if primary >= 0 && !l.Astray(i) {
			standby, _ := l.standbyOf(&l.members[primary], i)
			lsn = max(lsn, min(standby.Flushed, l.members[primary].Held))
		}
		held = append(held, lsn)
	}
	if slices.Sort(held); l.policy.needs > 0 && len(held) >= l.policy.needs {
		satisfied = held[len(held)-l.policy.needs]
	}
	l.secure = max(l.secure, satisfied)
	return satisfied
}

// holds returns how much of the history a replica has on disk.
func (l *Ledger) holds(i int) wal.LSN {
	if !l.acknowledges(i) {
		return 0
	}
	return min(l.members[i].Held, l.history.Shared(l.members[i].History))
}

// Secure returns how far rows may be served. Without a quorum that has no limit, and a session is told of what a failover takes back.
func (l *Ledger) Secure() wal.LSN {
	if !l.Secures() || flaw.On(flaw.Secure) {
		return wal.Never
	}
	return l.secure
}

// Awaited reports whether a member's position counts towards Secure.
func (l *Ledger) Awaited(i int) bool { return slices.Contains(l.policy.awaited, i) }

// Suffices reports whether all that a replica holds is secure under a quorum.
func (l *Ledger) Suffices(i int) bool {
	return l.Quorum() && l.IsReplica(i) && (l.policy.needs == 1 && l.Awaited(i) || flaw.On(flaw.Secure))
}

// Release reports whether a replica's fill may be served at once, and if so notes its upper bound.
func (l *Ledger) Release(i int, upper wal.LSN) bool {
	if !l.Suffices(i) {
		return false
	}
	l.released = max(l.released, min(upper, l.history.Shared(l.members[i].History)))
	return true
}
