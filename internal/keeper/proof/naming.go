package proof

import (
	"slices"
	"time"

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
	next := namer{l}.next(formerLists)
	changed := !next.Equal(l.Leadership.record.Record)
	next.Count++
	return next, changed
}

// namer has the rules for changing the record. It changes nothing in the ledger, and no proof depends on it until its record is written.
type namer struct{ *Ledger }

func (n namer) next(formerLists [][]string) protocol.Record {
	next := n.Leadership.record.Record
	candidate := n.candidate(formerLists)
	if n.Leadership.opposed() || n.Leadership.superseded(candidate) {
		next.Doubted, next.Contested = next.Server != "", true
		return next
	}
	if !next.Believed() {
		next.Contested = n.Leadership.contested() // The slot that shows it may be dropped, or its member fall silent.
	}
	if candidate >= 0 && n.Leadership.slotsAllow(candidate) {
		next = next.Name(n.servers[candidate], n.members[candidate].History)
	}
	if i := n.answeringPrimary(next); i >= 0 {
		next = n.noteBehind(next, &n.members[i])
		next.Seal, next.Unsealed = n.members[i].Interlock.Seal, n.unsealed(n.members[i].Interlock.Seal)
		next = n.passOverLosers(next, &n.members[i])
		next = n.strikeOff(next, i)
	}
	next = n.noteSilence(next)
	next = n.noteUsurpers(next)
	next.Rivals = n.rivalsUnder(next)
	next.Usurpers = slices.DeleteFunc(next.Usurpers, func(server string) bool { return !slices.Contains(next.Rivals, server) })
	return next
}

// answeringPrimary returns the member that a record names, if that has just answered as the primary of its history, or -1.
func (n namer) answeringPrimary(r protocol.Record) int {
	i := n.listed(r.Server)
	if i < 0 || r.Ordered {
		return -1
	}
	if !n.Leadership.current(i) || !n.members[i].leads(r.History) {
		return -1
	}
	return i
}

// candidate returns the member to name, or -1. It must be in every list that is in use, because a keeper
// with a list that lacks it hears all of its own members, and so reads no record.
func (n namer) candidate(formerLists [][]string) int {
	best := -1
	for i := range n.members {
		m := &n.members[i]
		omitted := slices.ContainsFunc(formerLists, func(list []string) bool { return !slices.Contains(list, n.servers[i]) })
		answersAsPrimary := m.Primary && n.Leadership.current(i)
		inEveryList := !omitted || flaw.On(flaw.Lists)
		if !answersAsPrimary || !inEveryList || n.Leadership.AwaitsDial(i) || !n.mayName(i) {
			continue
		}
		if best < 0 || m.History.Timeline > n.members[best].History.Timeline {
			best = i
		}
	}
	return best
}

// mayName reports whether a member that answers as a primary is to take the place of the named one.
func (n namer) mayName(i int) bool {
	r, m := &n.Leadership.record, &n.members[i]
	believed := r.Server != "" && (!r.Doubted || flaw.On(flaw.Doubt))
	named, namedPrimary := i == n.Leadership.named(), i == n.Leadership.NamedPrimary()
	switch {
	case believed && r.Ordered:
		return named || n.supplants(i)
	case believed:
		return !namedPrimary && n.succeeds(i)
	}
	newlyPromoted := m.promotedInThisRun() && !namedPrimary && !n.Leadership.hasLost(i)
	if newlyPromoted && !n.Leadership.contested() {
		// Whomever a lost record named, that one has answered or could be deposed.
		awaited := func(j int) bool { return !n.Leadership.current(j) && !n.gone(j) }
		return n.count(awaited) == 0 && (n.leadsNewest(i) || n.hasWonAfterAll(i))
	}
	// A lost record may have named any member that is silent.
	allHeard := n.allCurrent() && n.Leadership.vanished() == ""
	alone := allHeard && (n.leadsUncontested(i) || n.hasWonAfterAll(i))
	onRecord := namedPrimary || (r.Ordered && named)
	return alone && (r.Server == "" || onRecord || n.succeeds(i))
}

// leadsUncontested reports whether a member leads alone, and no other's answer speaks against it.
func (n namer) leadsUncontested(i int) bool {
	m, named := &n.members[i], n.Leadership.named()
	// If the named one has been upgraded, or has become this one's replica, the other replicas are apart from the record until that changes.
	replica := func(j int) bool { return j >= 0 && !n.members[j].Primary && n.members[j].History.Equal(m.History) }
	hasSucceeded := i == named || (replica(named) && n.Leadership.current(named))
	follows := func(j int) bool { return replica(j) && hasSucceeded }
	// A twin is a rival only from its second answer on, and the naming would outlast that.
	twin := func(j int) bool {
		other := &n.members[j]
		return other.Started != m.Started && other.leads(m.History) && n.Leadership.heeded(j)
	}
	contests := func(j int) bool {
		secondPrimary := twin(j) || n.Rival(j) || n.Continuity.Reverted(j)
		staysApart := j != i && n.Leadership.Apart(j) && !follows(j)
		return secondPrimary || staysApart
	}
	return n.leadsAlone(i) && n.count(contests) == 0
}

// leadsNewest reports whether a member is the primary of the newest history, or would be once it is named.
func (n namer) leadsNewest(i int) bool {
	switch history := n.members[i].History; {
	case !n.Leadership.Unadmitted(i):
		return i == n.Leadership.Primary()
	case history.System != n.Leadership.record.History.System:
		return n.supplants(i)
	default:
		return !n.Leadership.doubles(i) && (history.Timeline > n.Leadership.history.Timeline || history.Equal(n.Leadership.history))
	}
}

// leadsAlone is leadsNewest, but one that is not admitted must be the only primary. The others may be following its twin.
func (n namer) leadsAlone(i int) bool {
	return n.leadsNewest(i) && (!n.Leadership.Unadmitted(i) || n.count(func(j int) bool { return n.members[j].Primary }) == 1)
}

func (n namer) allCurrent() bool { return n.count(n.Leadership.current) == n.inService() }

// succeeds reports whether a primary has been promoted from the record's history, or supplants the named member.
func (n namer) succeeds(i int) bool {
	promoted := n.members[i].History.Descends(n.Leadership.record.History) && !n.Leadership.hasLost(i)
	return promoted || n.supplants(i)
}

// passOverLosers notes the other primaries that the named one has outlasted, as when two replicas are promoted at once.
func (n namer) passOverLosers(next protocol.Record, named *Member) protocol.Record {
	for i := range n.members {
		m := &n.members[i]
		outlasted := named.Sent > m.promotedAt && !m.History.Descends(next.History)
		if m.Primary && n.Leadership.current(i) && outlasted {
			next = next.PassOver(protocol.Primary{Server: n.servers[i], History: m.History})
		}
	}
	return next
}

// supplants reports whether a primary is to be named because the named member no longer leads. Silence does not show that,
// so it lets in only one that continues the record's log:
//
//  1. A is promoted, and crashes before its first write. B is promoted at the same position, and is named.
//  2. The keepers lose B, which goes on taking writes.
//  3. A restarts and promotes itself again. To admit it would give the shard two writers.
func (n namer) supplants(i int) bool {
	r, m := &n.Leadership.record, &n.members[i]
	listed, contends := n.listed(r.Server), !n.Leadership.hasLost(i)
	// A replica that was started as a primary has the named one's admission in its log, and a twin has none.
	continues := m.History.Descends(r.History) || (m.History.Equal(r.History) && m.Interlock.Lapsed)
	promoted := contends && continues && n.Leadership.awaitsNaming(i)
	// The operator has left no other member in service, or has given the shard another database system.
	chosen := contends && (n.Solo() || m.History.System != r.History.System)
	if listed < 0 && !n.Leadership.awaitsNaming(i) {
		// The server may have a new address.
		moved := m.History.Equal(r.History) || m.History.System != r.History.System
		unopposed := n.allCurrent() && !n.Leadership.Apart(i)
		return moved && contends && unopposed
	} else if listed < 0 || n.shard.Members[listed].Out {
		return (promoted || chosen) && !n.namedIsFollowed(i)
	}
	switch named := &n.members[listed]; {
	case n.gone(listed):
		return promoted && !n.namedIsFollowed(i)
	case !n.Leadership.current(listed) || !named.reachedSince(r.namedAt):
		return false
	case named.Primary:
		return i == listed && !r.Ordered // It has been restored, upgraded or replaced.
	default:
		// Patroni restarts a primary as a standby that follows nobody.
		follows := named.Receiver != 0 && (m.History.Equal(named.History) || m.History.Descends(named.History))
		return promoted || (follows && !n.mayFollowAnother(listed, i))
	}
}

// unsealed lists the members that have not been seen with the primary's seal. One that is added later is not among them: like
// a standby that is not listed, it is taken for a copy from after the set-up.
func (n namer) unsealed(seal origin.Seal) (servers []string) {
	for i, server := range n.servers {
		lacks := seal != n.Leadership.record.Seal || slices.Contains(n.Leadership.record.Unsealed, server)
		if n.Leadership.current(i) {
			lacks = n.members[i].Interlock.Seal != seal
		}
		if lacks && seal != 0 {
			servers = append(servers, server)
		}
	}
	return servers
}

// rivalsUnder returns the rivals for the next record. Silence clears none, since it may only be cut off.
func (n namer) rivalsUnder(next protocol.Record) []string {
	rivals := slices.DeleteFunc(slices.Clone(next.Rivals), func(server string) bool {
		i := n.listed(server)
		if i < 0 {
			return false
		}
		disowned := n.shard.Members[i].Out && !slices.Contains(next.Usurpers, server)
		hasReturned := n.Leadership.current(i) && !apart(&n.members[i].Sample, next)
		return server == next.Server || disowned || hasReturned
	})
	for i, server := range n.servers {
		m := &n.members[i]
		stillApart := m.writesApart && n.Leadership.current(i) && apart(&m.Sample, next)
		if stillApart && server != next.Server && !slices.Contains(rivals, server) {
			rivals = append(rivals, server)
		}
	}
	return rivals
}
