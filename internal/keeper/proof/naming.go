package proof

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	// evidenceAge is how old an answer may be for the record to be changed on it.
	evidenceAge = time.Second
	// deposeAfter is how long the named member must be silent before a promotion that does not continue its history is admitted.
	deposeAfter = time.Second
)

// NextRecord returns what the record should say, and whether that is a change. formerLists are as in keeper.Config.
//
// It goes only by answers that were asked for after the keeper had this version, and the write fails if there is a
// newer one. So a keeper that has been paused undoes nothing.
func (l *Ledger) NextRecord(now clock.Instant, formerLists [][]string) (protocol.Record, bool) {
	l.now = now
	next := l.record.Record
	if i := l.candidate(formerLists); i >= 0 {
		next = next.Name(l.servers[i], l.members[i].History)
	}
	if i := l.listed(next.Server); i >= 0 && !next.Ordered && l.current(i) && l.members[i].leads(next.History) {
		next = l.noteBehind(next, &l.members[i])
		next.Seal, next.Unsealed = l.members[i].Interlock.Seal, l.unsealed(l.members[i].Interlock.Seal)
		next = l.passOverLosers(next, &l.members[i])
		next.Successors = l.successors(i)
	}
	next = l.noteUsurpers(next)
	next.Rivals = l.rivalsUnder(next)
	next.Usurpers = slices.DeleteFunc(next.Usurpers, func(server string) bool { return !slices.Contains(next.Rivals, server) })
	changed := !next.Equal(l.record.Record)
	next.Count++
	return next, changed
}

// current reports whether a member's last answer may be used to change the record.
func (l *Ledger) current(i int) bool {
	m := &l.members[i]
	return !l.shard.Members[i].Out && !m.absence.marked && l.recent(m.Sent)
}

func (l *Ledger) recent(sent clock.Instant) bool {
	return sent >= l.record.seenAt && l.now.Sub(sent) < evidenceAge
}

// gone reports whether a member has been silent for long enough to be deposed.
func (l *Ledger) gone(i int) bool {
	since := l.members[i].silentSince
	return since != 0 && l.now.Sub(since) >= deposeAfter
}

// candidate returns the member to name, or -1. It must be in every list that is in use, because a keeper
// with a list that lacks it hears all of its own members, and so reads no record.
func (l *Ledger) candidate(formerLists [][]string) int {
	best := -1
	for i := range l.members {
		m := &l.members[i]
		omitted := slices.ContainsFunc(formerLists, func(list []string) bool { return !slices.Contains(list, l.servers[i]) })
		if !m.Primary || !l.current(i) || omitted && !flaw.On(flaw.Lists) || !l.mayName(i) {
			continue
		}
		if best < 0 || m.History.Timeline > l.members[best].History.Timeline {
			best = i
		}
	}
	return best
}

// mayName reports whether a member that answers as a primary is to take the place of the named one.
func (l *Ledger) mayName(i int) bool {
	r, m := &l.record, &l.members[i]
	switch believed := r.Server != "" && (!r.Doubted || flaw.On(flaw.Doubt)); {
	case believed && r.Ordered:
		return i == l.named() || l.supplants(i)
	case believed:
		return i != l.NamedPrimary() && l.succeeds(i)
	case m.Interlock.Closed && i != l.NamedPrimary() && !l.hasLost(i):
		// Whomever a lost record named, that one has answered or could be deposed.
		return l.count(func(j int) bool { return !l.current(j) && !l.gone(j) }) == 0 && l.leadsNewest(i)
	}
	// A lost record may have named any member that is silent.
	// If the named one has been upgraded, or has become this one's replica, the other replicas are apart from the record until that changes.
	replica := func(j int) bool { return j >= 0 && !l.members[j].Primary && l.members[j].History.Equal(m.History) }
	follows := func(j int) bool { return replica(j) && (i == l.named() || replica(l.named()) && l.current(l.named())) }
	contests := func(j int) bool { return l.Rival(j) || l.Reverted(j) || j != i && l.Apart(j) && !follows(j) }
	alone := l.allCurrent() && l.leadsAlone(i) && l.count(contests) == 0
	return alone && (r.Server == "" || r.Ordered && i == l.named() || i == l.NamedPrimary() || l.succeeds(i))
}

// leadsNewest reports whether a member is the primary of the newest history, or would be once it is named.
func (l *Ledger) leadsNewest(i int) bool {
	switch history := l.members[i].History; {
	case !l.Unadmitted(i):
		return i == l.Primary()
	case history.System != l.record.History.System:
		return l.supplants(i)
	default:
		return !l.doubles(i) && (history.Timeline > l.history.Timeline || history.Equal(l.history))
	}
}

// leadsAlone is leadsNewest, but one that is not admitted must be the only primary. The others may be following its twin.
func (l *Ledger) leadsAlone(i int) bool {
	return l.leadsNewest(i) && (!l.Unadmitted(i) || l.count(func(j int) bool { return l.members[j].Primary }) == 1)
}

func (l *Ledger) allCurrent() bool { return l.count(l.current) == l.inService() }

// succeeds reports whether a primary has been promoted from the record's history, or supplants the named member.
func (l *Ledger) succeeds(i int) bool {
	return l.members[i].History.Descends(l.record.History) && !l.hasLost(i) || l.supplants(i)
}

// hasLost reports whether a primary has been deposed, passed over or outlived. Only a new promotion may take the place of
// a named member that is merely silent, or else a restart of that one would bring an older log back.
func (l *Ledger) hasLost(i int) bool {
	primary := protocol.Primary{Server: l.servers[i], History: l.members[i].History}
	return l.record.History.Descends(primary.History) || slices.ContainsFunc(l.record.PassedOver, primary.Equal) || l.admittedItself(i) || l.outlived(i)
}

// admittedItself reports whether a deposed primary takes writes under the record's history. That is not the named one at a new address:
//
//  1. A crashes. B is promoted, is named, and takes a write.
//  2. B is removed from the list by mistake.
//  3. A starts as a standby and is promoted again, with the same timeline and fork as B.
func (l *Ledger) admittedItself(i int) bool {
	m := &l.members[i]
	return m.leads(l.record.History) && !m.Interlock.Closed && slices.Contains(l.record.Deposed, l.servers[i])
}

// passOverLosers notes the other primaries that the named one has outlasted, as when two replicas are promoted at once.
func (l *Ledger) passOverLosers(next protocol.Record, named *Member) protocol.Record {
	for i := range l.members {
		m := &l.members[i]
		if m.Primary && l.current(i) && named.Sent > m.promotedAt && !m.History.Descends(next.History) {
			next = next.PassOver(protocol.Primary{Server: l.servers[i], History: m.History})
		}
	}
	return next
}

// supplants reports whether a primary of any history is to be named, because the named member no longer leads.
func (l *Ledger) supplants(i int) bool {
	r, m := &l.record, &l.members[i]
	listed := l.listed(r.Server)
	promoted := m.Interlock.Closed && !l.hasLost(i)
	if listed < 0 {
		// The server may have a new address, or the shard another database system.
		moved := m.History.Equal(r.History) || m.History.System != r.History.System
		return promoted || moved && l.allCurrent() && !l.hasLost(i) && !l.Apart(i)
	}
	switch named := &l.members[listed]; {
	case l.shard.Members[listed].Out:
		// It may be marked because a server that no keeper sees has taken its place.
		return !l.hasLost(i)
	case l.gone(listed):
		return promoted
	case !l.current(listed) || !named.reachedSince(r.namedAt):
		return false
	case named.Primary:
		return i == listed && !r.Ordered // It has been restored, upgraded or replaced.
	default:
		// Patroni restarts a primary as a standby that follows nobody.
		follows := named.Receiver != 0 && (m.History.Equal(named.History) || m.History.Descends(named.History))
		return promoted || follows
	}
}

// reachedSince reports whether a connection that was made since an instant has led to the server that gave the member's last
// answer. An older one may be to a server that the address has left.
func (m *Member) reachedSince(at clock.Instant) bool {
	var expected origin.ServerTime
	if m.Primary {
		expected = m.Booted
	}
	return m.firstAsked >= at || m.dialed >= at && m.reached == expected
}

// unsealed lists the members that have not been seen with the primary's seal. One that is added later is not among them: like
// a standby that is not listed, it is taken for a copy from after the set-up.
func (l *Ledger) unsealed(seal origin.Seal) (servers []string) {
	for i, server := range l.servers {
		lacks := seal != l.record.Seal || slices.Contains(l.record.Unsealed, server)
		if l.current(i) {
			lacks = l.members[i].Interlock.Seal != seal
		}
		if lacks && seal != 0 {
			servers = append(servers, server)
		}
	}
	return servers
}

// rivalsUnder returns the rivals for the next record. Silence clears none, since it may only be cut off.
func (l *Ledger) rivalsUnder(next protocol.Record) []string {
	rivals := slices.DeleteFunc(slices.Clone(next.Rivals), func(server string) bool {
		i := l.listed(server)
		if i < 0 {
			return false
		}
		disowned := l.shard.Members[i].Out && !slices.Contains(next.Usurpers, server)
		return server == next.Server || disowned || l.current(i) && !apart(&l.members[i].Sample, next)
	})
	for i, server := range l.servers {
		m := &l.members[i]
		if m.writesApart && l.current(i) && server != next.Server && apart(&m.Sample, next) && !slices.Contains(rivals, server) {
			rivals = append(rivals, server)
		}
	}
	return rivals
}

// apart reports whether a member that is not the named one is a primary that takes writes, or follows one past the fork.
func apart(s *origin.Sample, record protocol.Record) bool {
	if s.Primary {
		return !s.Interlock.Closed
	}
	return s.Receiver != 0 && s.Replayed > record.History.Shared(s.History) && !record.Allows(s.History)
}

// noteWritesApart takes a member's next answer, and remembers whether it has gained writes that the named primary lacks.
func (l *Ledger) noteWritesApart(i int, next *origin.Sample) {
	r, m := &l.record, &l.members[i]
	if r.History.System == 0 || r.Ordered || i == l.named() || !apart(next, r.Record) {
		m.writesApart = false
		return
	}
	sameRun := m.Sent >= r.namedAt && m.Started == next.Started && m.Primary == next.Primary && m.History.Equal(next.History)
	// An idle primary logs too, so a replica's gain counts only while its primary cannot show for itself whether it commits.
	heard := func(j int) bool { return l.members[j].leads(next.History) && l.members[j].silentSince == 0 }
	gained := next.Held > m.Held && !m.Backlog && l.count(heard) == 0
	if next.Primary {
		gained = next.Snapshot.Next != m.Snapshot.Next && l.mayAcknowledge(*next)
	}
	m.writesApart = m.writesApart || sameRun && apart(&m.Sample, r.Record) && gained
}

// mayAcknowledge is CanAcknowledge, less a quorum's standbys that answer from a later timeline. Their connections may linger:
//
//  1. A is cut off. B is promoted, and C follows it.
//  2. The cut heals. A still lists both until its senders time out, and ends transactions that nobody acknowledges.
func (l *Ledger) mayAcknowledge(primary origin.Sample) bool {
	if l.shard.Acks != config.AcksQuorum || primary.SyncPending {
		return primary.CanAcknowledge()
	}
	primary.Standbys = slices.DeleteFunc(slices.Clone(primary.Standbys), func(standby origin.Standby) bool {
		return l.count(func(j int) bool {
			m := &l.members[j]
			return l.shard.Members[j].Named(standby.Name) && m.silentSince == 0 && m.History.Descends(primary.History)
		}) > 0
	})
	return primary.CanAcknowledge()
}
