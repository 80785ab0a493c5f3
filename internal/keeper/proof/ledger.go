package proof

import (
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// Ledger takes one shard's answers, passes each to its layers, and keeps the proofs that they allow.
type Ledger struct {
	roster
	Leadership Leadership
	Continuity Continuity
	Durability Durability

	// hadQuorum is Quorum at the last sample.
	hadQuorum bool
	proofs    proofs
	// byReplicas is the At of the last proof that no answer of the primary's went into.
	byReplicas clock.Instant
	problem    string
	disputes   protocol.Disputes
	// partnerReaches is the primary that the other keeper hears, if a node has just said so.
	partnerReaches string
}

// NewLedger starts with no knowledge of the shard.
func NewLedger(shard config.Shard) *Ledger {
	l := &Ledger{problem: "no member has answered yet"}
	l.roster = roster{shard: shard, members: make([]Member, len(shard.Members)), servers: serversOf(shard)}
	l.Leadership = Leadership{roster: &l.roster, announced: -1}
	l.Continuity = Continuity{roster: &l.roster, leadership: &l.Leadership}
	l.Durability = Durability{roster: &l.roster, leadership: &l.Leadership, continuity: &l.Continuity}
	return l
}

// Within returns the newest proof that a stream or member at this position has reached.
func (l *Ledger) Within(reached wal.LSN) Proof { return l.proofs.within(reached) }

// Newest returns the newest proof, reached or not.
func (l *Ledger) Newest() Proof { return l.proofs.within(wal.Never) }

// ByReplicas returns an instant after which every proof rests on the primary's answer too. The replicas' answers cover
// each write that two members hold, and say nothing of a commit that has ended its wait in some other way.
func (l *Ledger) ByReplicas() clock.Instant { return l.byReplicas }

// Problem says why the last sample gave no proof.
func (l *Ledger) Problem() string { return l.problem }

// Observe records the answer to a probe, and any proof that it completes. It reports whether
// the shard starts over, because positions seen so far may now stand for other records.
func (l *Ledger) Observe(i int, sent, received clock.Instant, sample origin.Sample) (startOver bool) {
	l.now = received
	l.replaceAnswer(i, sent, received, &sample)
	m := &l.members[i]
	if i == l.Leadership.announced && sent >= l.Leadership.announcedAt {
		l.Leadership.announced = -1
	}
	if l.Leadership.heeded(i) {
		l.learnHistory(received, sample.History)
	}
	startOver = l.abandonHistory(received)
	if l.Leadership.IsPrimary(i) {
		if m.History.Equal(l.Leadership.history) && l.Continuity.learnIncarnation(i) {
			startOver = true
			l.forgetPositions(0)
		}
		l.learnFromPrimary(i)
		l.Durability.learnQuorum()
	} else if !m.Primary {
		l.Continuity.learnDescent(i)
	}
	l.Continuity.confirmSwitches()
	l.Continuity.learnOwned()
	quorum := l.Durability.Quorum()
	if quorum && !l.hadQuorum {
		// The settings, the declaration or a mark changed. What was acknowledged or served until
		// now may be on the primary alone.
		l.suspectAll()
	}
	l.hadQuorum = quorum
	for i := range l.members {
		if m := &l.members[i]; m.target != 0 && m.Held >= m.target && l.Leadership.OnHistory(i) {
			m.caughtUp = true
		}
	}
	if l.Durability.Secures() {
		l.Durability.learnCertain(i, l.Durability.learnSecure())
		l.Durability.checkAcknowledged()
	}
	l.prove()
	return startOver
}

// replaceAnswer stores a member's answer, once all that depends on how it differs from the last has been noted.
func (l *Ledger) replaceAnswer(i int, sent, received clock.Instant, sample *origin.Sample) {
	m := &l.members[i]
	if m.Sent == 0 || m.Started != sample.Started {
		m.suspect(received)
		m.firstAsked, m.firstHeard, m.addressAt, m.descent = sent, received, sent, m.descent.restarted()
		m.firstPrimary = sample.Primary
		m.divergence, m.supply = divergence{astray: m.divergence.astray, restarted: true}, supply{}
	}
	m.learnSupply(received, l.Leadership.gainedBy(i, sample), sample)
	l.Leadership.noteCommits(m, sample)
	l.Leadership.noteWritesApart(i, sample)
	l.Leadership.noteTenure(m, sent, sample)
	l.Leadership.noteActivity(i, sample)
	if !sample.Primary && m.descent.standing == verified && !sample.History.Equal(m.History) {
		if m.descent.switchedAt == 0 {
			m.descent.brought = min(m.Held, m.supply.sourced())
		}
		m.descent.switchedAt = received
	}
	promoted := m.Sent != 0 && !m.Primary && sample.Primary && sample.History.Descends(m.History)
	m.rose = promoted || m.rose && m.Interlock.Closed && m.Started == sample.Started
	m.Sample, m.Sent, m.Received = *sample, sent, received
	m.silentSince, m.outOfReach, m.absence = 0, false, absence{}
}

func (l *Ledger) learnFromPrimary(member int) {
	primary := &l.members[member]
	primary.descent = descent{standing: verified}
	l.Durability.learnPolicy(member)
	for i := range l.members {
		m := &l.members[i]
		if m.target == 0 && m.Sent != 0 && primary.Sent >= m.suspectSince {
			m.target = primary.Held
		}
	}
}

// count counts the members in service that match.
func (r *roster) count(match func(i int) bool) (n int) {
	for i := range r.members {
		if !r.shard.Members[i].Out && match(i) {
			n++
		}
	}
	return n
}

// RecordRead notes that a linearizable read, which left at sent, found no newer record or settings.
func (l *Ledger) RecordRead(now, sent clock.Instant) {
	l.now, l.Leadership.record.readAt = now, max(l.Leadership.record.readAt, sent)
	l.prove()
}
