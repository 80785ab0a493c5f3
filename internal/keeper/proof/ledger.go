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

// Member is the last that was heard from one server.
type Member struct {
	origin.Sample
	// Sent is when the probe left, and zero before the first answer.
	Sent     clock.Instant
	Received clock.Instant
	// firstHeard is when the server first answered since it started, and firstAsked when that probe left.
	firstAsked, firstHeard clock.Instant
	// silentSince is when it was found silent, or zero if it has answered since.
	silentSince clock.Instant
	// writesApart says that it has gained writes on another history than the record's, since that was named.
	writesApart bool
	// promotedAt is when it first answered as the primary of its history. commitsApart says that it has committed since its history was left.
	promotedAt   clock.Instant
	commitsApart bool
	// committed is past every commit that it has shown as a primary.
	committed wal.LSN
	// commitsInSight says that it has committed since its first answer, or its first after a silence.
	commitsInSight bool

	// rose says that it is a primary, and was a replica of an earlier timeline until it was last seen to take no writes.
	rose bool

	// A restart can lose what a replica had acknowledged. It counts again once it holds
	// target, a primary's position sampled after suspectSince.
	suspectSince clock.Instant
	target       wal.LSN
	caughtUp     bool

	// A connection that was made at dialed reached the primary that booted at reached.
	dialed  clock.Instant
	reached origin.ServerTime
	// addressAt is when a new connection last gave no sign that the address has left this server.
	addressAt clock.Instant

	descent descent
	supply  supply
	stray   stray
	absence absence
	tenure  tenure
	// inherited is how much it was known to have of the log of the primary's run before this one.
	inherited wal.LSN

	link link
	// idleSince is when the primary was first seen with a standby of its name, while it followed nobody.
	idleSince clock.Instant
}

// Ledger keeps one shard's samples, history and proofs.
type Ledger struct {
	shard   config.Shard
	members []Member
	// servers has each member's address, by which the record knows it.
	servers []string
	record  recorded
	turn    Turn
	// now is when the last answer came.
	now     clock.Instant
	history wal.History
	// historyAt is when the history was adopted.
	historyAt   clock.Instant
	incarnation protocol.Incarnation
	restart     restart
	succession  succession
	// lastHeld is how far the last primary of an earlier history was seen to have flushed.
	lastHeld wal.LSN
	// leader is the member that last answered as the history's primary, unless primarySince is zero.
	leader int
	// primarySince is when the log was last found to have a new primary, or zero if the history's has not answered.
	primarySince clock.Instant
	// watchedSince is the same for the history before, until this one's primary has answered.
	watchedSince clock.Instant
	// movedAt is when this run of the primary was last seen to have moved, or zero.
	movedAt clock.Instant
	proofs  proofs

	policy commitPolicy
	// The list is seen to be satisfied up to secure.
	secure wal.LSN
	// released is the highest bound of a fill that was served on one replica's word.
	released  wal.LSN
	certainty certainty
	// hadQuorum is Quorum at the last sample.
	hadQuorum bool
	// announced is a member that the operator has named and that has not answered since, or -1. No other counts as the primary meanwhile.
	announced   int
	announcedAt clock.Instant
	// markedAt is when a member was last marked out. It may have been the primary until then, so what
	// the others said earlier is no longer all that there is to know.
	markedAt clock.Instant
	problem  string
}

// NewLedger starts with no knowledge of the shard.
func NewLedger(shard config.Shard) *Ledger {
	return &Ledger{shard: shard, members: make([]Member, len(shard.Members)), servers: serversOf(shard), announced: -1,
		problem: "no member has answered yet"}
}

// Reconfigure takes a new declaration for the same list of members.
func (l *Ledger) Reconfigure(now clock.Instant, shard config.Shard) {
	for i, member := range shard.Members {
		if member.Out && !l.shard.Members[i].Out {
			l.markOut(now, &l.members[i])
		}
		if member.Out && l.announced == i {
			l.announced = -1
		}
	}
	l.shard = shard
}

// History is the newest that any member has shown.
func (l *Ledger) History() wal.History { return l.history }

// Member returns what is known of a member, until the next Observe.
func (l *Ledger) Member(i int) *Member { return &l.members[i] }

// Within returns the newest proof that a stream or member at this position has reached.
func (l *Ledger) Within(reached wal.LSN) Proof { return l.proofs.within(reached) }

// Newest returns the newest proof, reached or not.
func (l *Ledger) Newest() Proof { return l.proofs.within(wal.Never) }

// Problem says why the last sample gave no proof.
func (l *Ledger) Problem() string { return l.problem }

// Announced reports whether a member is said to be the primary, and has not answered since.
func (l *Ledger) Announced(i int) bool { return l.announced == i }

// Observe records the answer to a probe, and any proof that it completes. It reports whether
// the shard starts over, because positions seen so far may now stand for other records.
func (l *Ledger) Observe(i int, sent, received clock.Instant, sample origin.Sample) (startOver bool) {
	m := &l.members[i]
	if l.now = received; m.Sent == 0 || m.Started != sample.Started {
		m.suspect(received)
		m.firstAsked, m.firstHeard, m.addressAt, m.descent = sent, received, sent, m.descent.restarted()
		m.stray, m.supply = stray{astray: m.stray.astray, restarted: true}, supply{}
	}
	m.learnSupply(received, &sample)
	l.noteCommits(m, &sample)
	l.noteWritesApart(i, &sample)
	l.noteTenure(m, sent, &sample)
	l.noteReign(i, &sample)
	if !sample.Primary && m.descent.standing == verified && !sample.History.Equal(m.History) {
		m.descent.switchedAt = received
	}
	promoted := m.Sent != 0 && !m.Primary && sample.Primary && sample.History.Descends(m.History)
	m.rose = promoted || m.rose && m.Interlock.Closed && m.Started == sample.Started
	m.Sample, m.Sent, m.Received, m.silentSince, m.absence = sample, sent, received, 0, absence{}
	if i == l.announced && sent >= l.announcedAt {
		l.announced = -1
	}
	if l.heeded(i) {
		l.learnHistory(received, sample.History)
	}
	startOver = l.abandonHistory(received)
	if l.IsPrimary(i) {
		if m.History.Equal(l.history) && l.learnIncarnation(i) {
			startOver = true
			l.forgetPositions(0)
		}
		l.learnFromPrimary(i)
		l.learnQuorum()
	} else if !m.Primary {
		l.learnDescent(i)
	}
	l.confirmSwitches()
	quorum := l.Quorum()
	if quorum && !l.hadQuorum {
		// The settings, the declaration or a mark changed. What was acknowledged or served until
		// now may be on the primary alone.
		l.suspectAll()
	}
	l.hadQuorum = quorum
	for i := range l.members {
		if m := &l.members[i]; m.target != 0 && m.Held >= m.target && l.OnHistory(i) {
			m.caughtUp = true
		}
	}
	if l.Secures() {
		l.learnCertain(i, l.learnSecure())
	}
	l.prove()
	return startOver
}

func (l *Ledger) suspectAll() {
	for i := range l.members {
		l.members[i].suspect(l.now)
	}
}

func (m *Member) suspect(now clock.Instant) { m.suspectSince, m.target, m.caughtUp = now, 0, false }

func (l *Ledger) learnHistory(now clock.Instant, seen wal.History) {
	// A keeper that starts beside a dead member has to begin somewhere. Its proofs still need that member, or the record.
	votes := func(i int) bool { return l.heeded(i) && (l.history.System != 0 || !l.gone(i)) }
	if seen.System == l.history.System {
		if seen.Timeline <= l.history.Timeline {
			return
		}
	} else if 2*l.count(func(i int) bool { return votes(i) && l.members[i].History.System == seen.System }) <= l.count(votes) {
		return
	} else {
		// Members that answered before there was a majority may have shown a later timeline.
		for i := range l.members {
			if h := l.members[i].History; h.System == seen.System && h.Timeline > seen.Timeline && l.heeded(i) {
				seen = h
			}
		}
	}
	l.setHistory(now, seen)
}

func (l *Ledger) setHistory(now clock.Instant, history wal.History) {
	if history.Descends(l.history) {
		l.watchedSince = cmp.Or(l.watchedSince, l.primarySince)
	} else if l.history.System != 0 {
		l.watchedSince = 0
		l.forgetStrays()
	}
	l.forgetPositions(history.Shared(l.history))
	l.lastHeld = cmp.Or(l.incarnation.Held, l.lastHeld)
	l.history, l.historyAt, l.incarnation, l.primarySince = history, now, protocol.Incarnation{}, 0
}

// forgetPositions drops proofs and targets, whose numbers may now mean other records past shared.
func (l *Ledger) forgetPositions(shared wal.LSN) {
	l.proofs, l.secure, l.released = nil, min(l.secure, shared), min(l.released, shared)
	l.certainty = certainty{through: min(l.certainty.through, shared)}
	for i := range l.members {
		l.members[i].target = 0
	}
}

func (l *Ledger) learnFromPrimary(member int) {
	primary := &l.members[member]
	primary.descent = descent{standing: verified}
	l.learnPolicy(member)
	for i := range l.members {
		m := &l.members[i]
		if m.target == 0 && m.Sent != 0 && primary.Sent >= m.suspectSince {
			m.target = primary.Held
		}
	}
}

// Quorum reports whether two members are declared to hold every acknowledged write, and the
// primary's settings allow only members in service to be the second.
func (l *Ledger) Quorum() bool { return l.Secures() && !l.policy.pending }

// Secures reports whether rows are served only as far as the primary's list of standbys is satisfied. That begins before
// commits are seen to wait for the list, since they most likely do, and a failover then takes back whatever falls short of it.
func (l *Ledger) Secures() bool {
	if l.shard.Acks != config.AcksQuorum || l.Solo() || l.policy.weak || l.policy.borrowed {
		return false
	}
	return len(l.policy.names) > 0 && !slices.ContainsFunc(l.policy.names, l.stranger) || flaw.On(flaw.SyncNames)
}

func (l *Ledger) stranger(name string) bool { return !l.shard.InService(name) }

// Downgraded reports whether a quorum is declared but cannot be relied on.
func (l *Ledger) Downgraded() bool { return l.shard.Acks == config.AcksQuorum && !l.Quorum() }

// Solo reports whether only one member is in service.
func (l *Ledger) Solo() bool { return l.inService() == 1 }

func (l *Ledger) inService() int { return l.count(func(int) bool { return true }) }

// count counts the members in service that match.
func (l *Ledger) count(match func(i int) bool) (n int) {
	for i := range l.members {
		if !l.shard.Members[i].Out && match(i) {
			n++
		}
	}
	return n
}

// OnHistory reports whether all that a member in service has replayed is part of the newest
// history, so that its positions compare as plain numbers.
func (l *Ledger) OnHistory(i int) bool {
	m := &l.members[i]
	if m.Sent == 0 || l.shard.Members[i].Out || m.History.System != l.history.System {
		return false
	}
	if m.Primary {
		return m.History.Equal(l.history) && (l.announced < 0 || l.announced == i) && l.eligible(i) || flaw.On(flaw.Zombie) && l.heeded(i)
	}
	return m.Replayed <= l.history.Shared(m.History) && !m.stray.astray
}

// eligible reports whether the record lets a member that answers as a primary count as the history's.
func (l *Ledger) eligible(i int) bool {
	return !l.Unadmitted(i) && !l.doubles(i) && !l.record.Discards(l.members[i].History)
}

// IsPrimary reports whether the member is a primary of the newest history.
func (l *Ledger) IsPrimary(i int) bool { return l.members[i].Primary && l.OnHistory(i) }

// IsReplica reports whether the member is a replica on the newest history.
func (l *Ledger) IsReplica(i int) bool { return !l.members[i].Primary && l.OnHistory(i) }

// Primary returns the primary that answered last, or -1.
func (l *Ledger) Primary() int {
	primary := -1
	for i := range l.members {
		if l.IsPrimary(i) && l.heeded(i) && (primary < 0 || l.members[i].Sent > l.members[primary].Sent) {
			primary = i
		}
	}
	return primary
}

// Replayed returns how far some replica has replayed.
func (l *Ledger) Replayed() (lsn wal.LSN) {
	for i := range l.members {
		if l.IsReplica(i) && l.Verified(i) {
			lsn = max(lsn, l.members[i].Replayed)
		}
	}
	return lsn
}

// Replicated returns how far commits no longer depend on a replica's acknowledgement: as far as
// one has replayed, or as far as the primary has flushed if it waits for none.
func (l *Ledger) Replicated() (lsn wal.LSN) {
	for i := range l.members {
		if m := &l.members[i]; l.acknowledges(i) || l.IsPrimary(i) && len(m.SyncStandbys) == 0 {
			lsn = max(lsn, m.Replayed)
		}
	}
	return lsn
}

// Received is like Replicated, but counts what a replica has on disk and has yet to replay.
func (l *Ledger) Received() wal.LSN {
	lsn := l.Replicated()
	for i := range l.members {
		lsn = max(lsn, l.holds(i))
	}
	return lsn
}

// Durable returns a position that no promotion can lose and that every later proof covers.
func (l *Ledger) Durable() wal.LSN {
	if l.Quorum() {
		return min(l.Replicated(), l.secure)
	}
	lsn := wal.Never
	for i := range l.members {
		if m := &l.members[i]; !l.shard.Members[i].Out {
			if lsn = min(lsn, m.Replayed, l.history.Shared(m.History)); !l.Verified(i) {
				return 0
			}
		}
	}
	if lsn == wal.Never {
		return 0
	}
	// Commits that wait for a replica are not acknowledged. Once marks are withdrawn, a quorum's proof may leave them out.
	if len(l.members) > 1 {
		lsn = min(lsn, l.Replicated())
	}
	return lsn
}
