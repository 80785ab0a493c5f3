package proof

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// A silent member may have been promoted. With the interlock it has then acknowledged nothing, unless the record
// named it first. So a read of the record stands in for its answer. A watch or an earlier read would not do:
//
//  1. The record names A, and this keeper knows that.
//  2. B is promoted out of its reach. The other keeper names and admits B, which takes a write.
//  3. A still answers, and the news of the record is late.

// recorded is the shard's record, with what the keeper knows of its age.
type recorded struct {
	protocol.Record
	// The keeper first had this version at seenAt, and one with this server and history at namedAt.
	seenAt, namedAt clock.Instant
	// readAt is when the last read left that found nothing newer.
	readAt clock.Instant
	activity
}

// Recall takes the shard's record, and reports whether it has changed.
func (l *Leadership) Recall(now clock.Instant, record protocol.Record) (changed bool) {
	r := &l.record
	if r.seenAt != 0 && r.Equal(record) {
		return false
	}
	ordered := record.Ordered && !record.Doubted && record.Count != r.Count
	namesAnother := record.Server != r.Server || !record.History.Equal(r.History)
	if r.seenAt == 0 || ordered || namesAnother {
		r.namedAt, r.readAt, r.activity = now, 0, activity{}
		for i := range l.members {
			l.members[i].writesApart, l.members[i].absence.broke = false, false
		}
	}
	r.Record, r.seenAt = record, now
	if ordered {
		l.announced, l.announcedAt = l.named(), now
	} else if l.announced != l.named() || record.Doubted {
		l.announced = -1 // Another member has been named since, or may have been.
	}
	return true
}

// named returns the member in service that the record names, or -1.
func (l *Leadership) named() int {
	if i := l.listed(l.record.Server); i >= 0 && !l.shard.Members[i].Out {
		return i
	}
	return -1
}

// NamedPrimary returns that member if it last answered as the primary of the record's history, or -1.
func (l *Leadership) NamedPrimary() int {
	if i := l.named(); i >= 0 && !l.record.Ordered && l.members[i].leads(l.record.History) {
		return i
	}
	return -1
}

// LeadsOnRecord reports whether the record names a member, and no other is seen to take writes.
func (l *Leadership) LeadsOnRecord(i int) bool {
	takesWrites := func(j int) bool {
		m := &l.members[j]
		return j != i && m.takesWrites() && m.silentSince == 0
	}
	return i == l.named() && !l.record.Ordered && l.count(takesWrites) == 0
}

// Admits returns the history under which a member may take writes, which is zero for all but the one that a believed record names.
func (l *Leadership) Admits(i int) wal.History {
	switch {
	case flaw.On(flaw.Unrecorded) && l.members[i].Primary:
		return l.members[i].History
	case i == l.named() && !l.record.Ordered && !l.record.Doubted, flaw.On(flaw.AnyMember):
		return l.record.History
	}
	return wal.History{}
}

// Sealed reports whether the record can speak for silent members.
func (l *Leadership) Sealed() bool {
	i := l.NamedPrimary()
	believed := !l.record.Doubted || flaw.On(flaw.Doubt)
	if i < 0 || !l.shard.Interlock.On() || !believed {
		return false
	}
	shown := l.members[i].Interlock
	soleCluster := shown.Company != origin.Claimed && !shown.HomeSlot.Foreign()
	sealOnRecord := shown.Seal != 0 && shown.Seal == l.record.Seal
	return soleCluster && sealOnRecord && (!shown.Leaky || flaw.On(flaw.Leaky))
}

// Covered reports whether the record can speak for this member.
func (l *Leadership) Covered(i int) bool {
	hasSeal := !slices.Contains(l.record.Unsealed, l.servers[i]) || l.record.OnlyBehind(l.servers[i]) || flaw.On(flaw.Seal)
	mayTakeWrites := i == l.named() || l.members[i].writesApart
	return hasSeal && l.Sealed() && !mayTakeWrites
}

// Discarded reports whether a member answers as a primary that takes writes, on a history that has lost to the named primary's.
func (l *Leadership) Discarded(i int) bool {
	m := &l.members[i]
	answers := m.silentSince == 0 || !l.Covered(i)
	writesOnDiscarded := m.takesWrites() && l.record.Discards(m.History)
	return writesOnDiscarded && !l.shard.Members[i].Out && answers
}

// DiscardedProblem explains Discarded to the operator.
const DiscardedProblem = "it is a second primary, on a timeline that was given up, and can acknowledge writes; " +
	"stop it, or if it is the right one, stop the other and run freshet promoted for this one" + MayHoldWrites

// doubles reports whether a member leads the record's history beside the named one. Two servers that are
// promoted at one position show the same history, and have different logs.
func (l *Leadership) doubles(i int) bool {
	r, named := &l.record, l.named()
	if l.servers[i] == r.Server || !l.members[i].leads(r.History) {
		return false
	} else if named < 0 {
		return l.hasLost(i) // Any other may be the named one at a new address.
	}
	// The named one may only be restarting. A record that is believed speaks for it until it names another.
	// Neither a doubt nor an order brings back one that has lost to it, unless it is seen to follow.
	m := &l.members[named]
	recordSpeaks := !r.Doubted && !r.Ordered
	namedStillLeads := m.leads(r.History) && m.silentSince == 0
	lostToNamed := m.Receiver == 0 && l.hasLost(i)
	return recordSpeaks || namedStillLeads || lostToNamed
}

// Unadmitted reports whether a member has been promoted beside the named one, and takes no writes. It may never be named, as when
// it was split off on purpose, so it gives no proof or fill until then. A replica with its history shows nothing: it may follow a twin.
func (l *Leadership) Unadmitted(i int) bool {
	anotherIsNamed := l.record.History.System != 0 && l.servers[i] != l.record.Server
	return l.members[i].Primary && l.awaitsNaming(i) && anotherIsNamed
}

// awaitsNaming reports whether a member is a primary that takes no writes, and has taken none that the record does not know of.
// A mere crash closes some servers, and a record that is not believed may have lost their naming.
func (l *Leadership) awaitsNaming(i int) bool {
	shown := l.members[i].Interlock
	return shown.Closed && (!shown.Lapsed || l.record.Believed())
}

// UnadmittedProblem explains Unadmitted to the operator.
const UnadmittedProblem = "it has been promoted and is not admitted, so it takes no writes"

// heardAt returns an instant since which a member has answered, or the record has been read in its place.
// One that may be a primary is awaited until it counts as silent, since writes in plain sight must not pass for lost.
func (l *Leadership) heardAt(i int) clock.Instant {
	m := &l.members[i]
	if l.Unadmitted(i) && m.silentSince == 0 {
		// The other keeper may have named it. Nodes that have heard so would take this one's word for a failover that was undone.
		return min(m.Sent, l.recordReadAt())
	}
	if replica := m.Sent != 0 && !m.Primary; l.Covered(i) && (replica || m.silentSince != 0) {
		if m.silentSince != 0 && m.History.Timeline > l.history.Timeline {
			return l.recordReadAt() // Its last answer showed a history that has been given up only for its silence.
		}
		return max(m.Sent, l.recordReadAt())
	}
	return m.Sent
}

func (l *Leadership) recordReadAt() clock.Instant {
	if flaw.On(flaw.Watch) {
		return l.now
	}
	return l.record.readAt
}

// Naming is a time in which the record of a sealed shard has named one member.
type Naming struct {
	Member int
	// The keeper has known of it since an instant, and a read that left at another confirmed it.
	Since, Read clock.Instant
}

// Naming returns the present one, and false unless the shard is sealed.
func (l *Leadership) Naming() (Naming, bool) {
	return Naming{Member: l.named(), Since: l.record.namedAt, Read: l.record.readAt}, l.Sealed()
}

// recordProblem says why the record forbids proofs on the ledger's history, if it does. It binds even while all members answer:
//
//  1. B is promoted and admitted, and takes a write.
//  2. B is removed from the list, while A still runs as a primary.
func (l *Leadership) recordProblem() string {
	r := &l.record
	if problem := l.RivalsProblem(); problem != "" {
		return problem
	}
	if l.shard.Patroni != nil && !r.Believed() {
		return cmp.Or(l.CompanyProblem(), l.HomeSlotProblem(), unconfirmedProblem)
	}
	if server := l.vanished(); server != "" {
		return fmt.Sprintf(vanishedProblem, server)
	}
	if l.awaitsRecord() && !flaw.On(flaw.Record) {
		return fmt.Sprintf("no primary of timeline %d is on record yet; if this lasts, see that etcd answers, and run freshet promoted for the member that is the primary", l.history.Timeline)
	}
	bothKnown := r.History.System != 0 && l.history.System != 0
	if !bothKnown || r.Allows(l.history) || flaw.On(flaw.Record) {
		return ""
	}
	return fmt.Sprintf("the last primary on record is %s, on timeline %d, and timeline %d does not continue that; "+
		"bring it back, or see that it has stopped and run freshet promoted for the member that is the primary"+MayHoldWrites,
		l.describe(r.Server), r.History.Timeline, l.history.Timeline)
}

// vanished returns a successor of a doubted record that has left the list, if the named server has not:
//
//  1. B is promoted, is named, and takes a write. A runs on.
//  2. While no node runs, etcd is restored to before that, and B is taken off the list.
//  3. Every member answers, and A is the only primary among them.
//
// Under Patroni, its own addresses must answer for the list.
func (l *Leadership) vanished() string {
	r := &l.record
	inDoubt := r.Doubted && !r.Ordered
	if !inDoubt || l.shard.Patroni != nil || l.listed(r.Server) < 0 {
		return ""
	}
	for _, server := range slices.Concat(r.Successors, r.Struck) {
		if l.listed(server) < 0 {
			return server
		}
	}
	return ""
}

const vanishedProblem = "the record of the primary is in doubt, and %s, which is no longer listed, may have been promoted; " +
	"list it again, or run freshet promoted for the member that is the primary"

// awaitsRecord reports whether the history has gone past the record's, and no primary of it is seen to take writes.
// It may be given up yet, and a session that had read on it would then be told of a loss.
func (l *Leadership) awaitsRecord() bool {
	if !l.record.Believed() || !l.history.Descends(l.record.History) {
		return false
	}
	primary := l.Primary()
	return l.record.Seal != 0 && (primary < 0 || l.members[primary].Interlock.Closed)
}

// No operator has said that a list from Patroni is whole. A believed record stands for that: see patroni.Confirm.
const unconfirmedProblem = "no record shows that the members include the primary, so each of them and every address under patroni must answer once; " +
	"if one cannot, run freshet promoted for the member that is the primary"

// RivalsProblem names a rival that is on record, if there is one.
func (l *Leadership) RivalsProblem() string {
	if len(l.record.Rivals) == 0 || flaw.On(flaw.Apart) {
		return ""
	}
	rival := l.record.Rivals[0]
	if i := l.listed(rival); i >= 0 && l.shard.Members[i].Out && slices.Contains(l.record.Usurpers, rival) {
		return l.describe(rival) + ": " + UsurperProblem
	}
	return l.describe(rival) + ": " + ApartProblem
}

// UncoveredProblem says why proofs need a member's own answer, or is empty if the record can speak for it.
func (l *Leadership) UncoveredProblem(i int) string {
	switch primary := l.NamedPrimary(); {
	case l.Covered(i):
		return ""
	case !l.shard.Interlock.On():
		return "the shard has interlock: off"
	case l.record.Server == "":
		return "no primary is on record yet"
	case l.record.Doubted && l.record.Contested:
		return "another cluster has used this shard, and may have admitted another primary"
	case l.record.Doubted:
		return "etcd may have been restored, and its record of the primary is in doubt"
	case primary < 0 || primary == i:
		return "the primary on record has not answered as one"
	case l.members[i].writesApart:
		return "it has shown writes on another history"
	case l.members[primary].Interlock.Leaky:
		return "the primary has a prepared transaction, or has taken no write since it was upgraded or restored"
	}
	return "it has not been seen with the present set-up"
}

// current reports whether a member's last answer may be used to change the record.
func (l *Leadership) current(i int) bool {
	m := &l.members[i]
	return !l.shard.Members[i].Out && !m.absence.marked && l.recent(m.Sent)
}

func (l *Leadership) recent(sent clock.Instant) bool {
	return sent >= l.record.seenAt && l.now.Sub(sent) < evidenceAge
}

// hasLost reports whether a primary has been deposed, passed over or outlived. Only a new promotion may take the place of
// a named member that is merely silent, or else a restart of that one would bring an older log back.
func (l *Leadership) hasLost(i int) bool {
	primary := protocol.Primary{Server: l.servers[i], History: l.members[i].History}
	deposed := l.record.History.Descends(primary.History) || l.admittedItself(i)
	passedOver := slices.ContainsFunc(l.record.PassedOver, primary.Equal)
	return deposed || passedOver || l.outlived(i)
}

// admittedItself reports whether a deposed primary takes writes under the record's history. That is not the named one at a new address:
//
//  1. A crashes. B is promoted, is named, and takes a write.
//  2. B is removed from the list by mistake.
//  3. A starts as a standby and is promoted again, with the same timeline and fork as B.
func (l *Leadership) admittedItself(i int) bool {
	m := &l.members[i]
	return m.leads(l.record.History) && !m.Interlock.Closed && slices.Contains(l.record.Deposed, l.servers[i])
}

// heardAllAt returns an instant since which every member in service has answered or been excused.
// It is zero if that was before the last mark.
func (l *Leadership) heardAllAt() clock.Instant {
	at := clock.Never
	for i, member := range l.shard.Members {
		if !member.Out {
			at = min(at, l.heardAt(i))
		}
	}
	if at < l.markedAt {
		return 0
	}
	return at
}
