package stream

import (
	"slices"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/keeper/prober"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// A shard's two streams should fail differently. A replica's outlives the primary, and the primary's
// outlives late replay, so one keeper takes each. Which takes which follows from what the other
// has: a promotion turns a replica's stream into the primary's. See journal/two-streams.md.
const (
	// Probes look at the slots once a second. One that they saw is taken to be there for slotLife.
	slotLife = 2500 * time.Millisecond

	// Leaving a source costs this keeper's log, so a poor one gets some time to recover.
	poorSourceGrace = 2 * time.Second
	// Leaving the shard's last stream costs every entry, which is as bad as several seconds of lag.
	lastSourceGrace = 6 * time.Second
	// But while no replica is current, not even a fill can be had without the primary's stream.
	lateReplayGrace = 500 * time.Millisecond
	// A source and a partner that fall silent within zoneSpan of each other are given up after zoneGrace. A new stream
	// and a scout then have the rest of the staleness bound to start.
	zoneSpan, zoneGrace = time.Second, 200 * time.Millisecond
	// A muted stream is kept for mutedLife, which lets Patroni name a standby after a promotion. It then
	// leaves once a replica has been current for mutedGrace. The first keeper waits twice as long for both.
	mutedLife, mutedGrace = 3 * time.Second, time.Second
)

// heardFromAll keeps the first answer at start-up from deciding the source. A keeper that is to relieve another also waits to hear of its partner.
func (rd *Reader) heardFromAll(now clock.Instant) bool {
	late := now.Sub(rd.started) > time.Second
	if rd.config.Rank >= placement.Owners && rd.stream.partnerAt == 0 {
		return late
	}
	for i, member := range rd.config.Spec.Members {
		if !member.Out && rd.ledger.Member(i).Sent == 0 && rd.prober.Err(i) == nil {
			return late
		}
	}
	return true
}

// couldChooseUs reports whether a member might count our stream as a synchronous replica. Such a
// stream is muted: it confirms seldom, and only what is unawaited.
func (rd *Reader) couldChooseUs(member int) bool {
	m := rd.ledger.Member(member)
	return m.Primary && slices.ContainsFunc(m.SyncStandbys, func(name string) bool {
		return name == "*" || strings.HasPrefix(name, "freshet:")
	})
}

// fitness orders the members as sources of a stream, worst first. The partner is the shard's other keeper.
type fitness uint8

const (
	unfit fitness = iota
	// On a blocked member a new slot would wait for a long transaction. On the partner's, its slot can be copied at once.
	blocked
	// A refusing member has ended many streams in a row at once, even after a rest.
	refusing
	// sharedPrimary is read by the partner too, so a failover would end both streams.
	sharedPrimary
	laggingReplica
	mutedPrimary
	// A shunned member has lately ended a few streams at once, and gets a rest.
	shunned
	sharedReplica
	// An exposed member is in the partner's zone.
	exposed
	// The best source is of another kind than the partner's: the primary if that reads a replica, and a replica if
	// that reads the primary.
	sameKind
	otherKind
)

func (f fitness) String() string {
	return [...]string{
		unfit: "silent or unusable", blocked: "blocked by a long transaction", refusing: "refusing streams", sharedPrimary: "the other keeper's primary",
		laggingReplica: "a lagging replica", mutedPrimary: "a primary that could wait for the stream", shunned: "resting",
		sharedReplica: "the other keeper's replica", exposed: "in the other keeper's zone", sameKind: "of the other keeper's kind", otherKind: "the best source",
	}[f]
}

func (rd *Reader) fitness(now clock.Instant, member int) fitness {
	s, p, f := &rd.stream, &rd.members[member], rd.fitnessByProbes(now, member)
	// A slot that was merely seen is reason to try a member, but none to leave a stream that works.
	seen := s.state != open && now.Sub(p.slotAt) < slotLife
	switch hasSlot := seen || s.state == open && s.member == member || s.partner.Member == member; {
	case !hasSlot && rd.PartnerWell(now) && rd.prober.OldestWriter().XID != 0 && now.Sub(rd.prober.OldestWriter().Since) > prober.LongWriter:
		return min(f, blocked)
	case now >= p.shunnedUntil:
		return f
	case p.refuses:
		return min(f, refusing)
	}
	return min(f, shunned)
}

func (rd *Reader) fitnessByProbes(now clock.Instant, member int) fitness {
	m, partner, wantsPrimary := rd.ledger.Member(member), rd.stream.partner, rd.config.Rank == 1
	if rd.stream.partnerAt != 0 {
		wantsPrimary = !partner.Primary // even if it is late, as both are while there are no proofs
	}
	if ours, decided := rd.primaryByZones(now); decided {
		wantsPrimary = ours
	}
	shared := rd.PartnerWell(now) && partner.Member == member
	switch {
	case !rd.prober.Answering(now, member) || !rd.ledger.Leadership.OnHistory(member):
		return unfit
	case m.Primary && len(m.SyncStandbys) > 0 && !rd.prober.AnyReplica(now, rd.prober.ReplicaReceives):
		return unfit // none of its commits could be released
	case m.Primary && shared:
		return sharedPrimary
	case rd.couldChooseUs(member):
		return mutedPrimary
	case !m.Primary && !rd.prober.ReplicaCurrent(now, member):
		return laggingReplica
	case rd.ledger.Continuity.Unverifiable(member):
		return laggingReplica // its stream is of no use until it is verified, which may be never
	case shared:
		return sharedReplica
	case rd.liesIn(member, rd.config.Zones.Partner):
		return exposed
	case m.Primary == wantsPrimary:
		return otherKind
	}
	return sameKind
}

func (rd *Reader) bestSource(now clock.Instant) int {
	best, bestFitness := -1, unfit
	for i := range rd.config.Spec.Members {
		// Among equals the two keepers start from opposite ends.
		if f := rd.fitness(now, i); f > bestFitness || f == bestFitness && f != unfit && rd.config.Rank%2 == 1 {
			best, bestFitness = i, f
		}
	}
	return best
}

// grace returns for how long another member must have been better before the source is given up
// for it, and false if it is not to be. The two keepers never leave working sources together.
func (rd *Reader) grace(now clock.Instant, best int) (time.Duration, bool) {
	s, first := &rd.stream, rd.config.Rank == 0
	switch have := rd.fitness(now, s.member); {
	case best < 0 || rd.fitness(now, best) <= have:
		return 0, false
	case have == blocked:
		return 0, true
	case rd.couldChooseUs(s.member) && have != unfit:
		if first {
			return 2 * mutedGrace, now.Sub(s.unmutedAt) > 2*mutedLife
		}
		return mutedGrace, now.Sub(s.unmutedAt) > mutedLife
	case have >= exposed && rd.FromPrimary() != s.partner.Primary:
		if rd.FromPrimary() {
			return 2 * exposedGrace, rd.PartnerWell(now)
		}
		return exposedGrace, rd.PartnerWell(now)
	case have == sharedPrimary || have > laggingReplica:
		return poorSourceGrace, rd.givesWay(now) && rd.PartnerWell(now)
	case have == laggingReplica && rd.ledger.Member(best).Primary && (!first || rd.config.Nodes == 1):
		return lateReplayGrace, true
	case rd.lostWithPartner(now):
		return zoneGrace, true
	case s.state == open && !rd.PartnerWell(now) && rd.prober.Answering(now, s.member):
		return lastSourceGrace, true
	}
	return poorSourceGrace, true
}

// lostWithPartner reports whether the source and the partner seem to have been in one lost zone, and a scout could
// close the gap. Where members have no zone, that befalls about two shards in nine.
func (rd *Reader) lostWithPartner(now clock.Instant) bool {
	s := &rd.stream
	bothSilent := s.state == open && !rd.PartnerWell(now) && !rd.prober.Answering(now, s.member)
	together := s.partnerAt.Sub(rd.ledger.Member(s.member).Received).Abs() < zoneSpan
	proving := rd.prober.PrimaryAnswers(now) && now.Sub(rd.ledger.Newest().At) < prober.AnswerAge
	return bothSilent && together && proving && rd.gaps.logReadable
}

// source describes the stream, for nodes and through them for the other keeper.
func (rd *Reader) source() *protocol.Source {
	return &protocol.Source{Member: rd.stream.member, Primary: rd.ledger.Member(rd.stream.member).Primary, Reaches: rd.ledger.ReachedPrimary(),
		Timeline: rd.ledger.Leadership.History().Timeline, Fingerprint: rd.facts.Version().Fingerprint, WritersEnded: rd.trust.straddled}
}

// HeardOfPartner takes the other keeper's source, as a node has told it.
func (rd *Reader) HeardOfPartner(now clock.Instant, partner *protocol.Source) {
	rd.stream.partner, rd.stream.partnerAt = *partner, now
	if rd.ledger.Leadership.History().Timeline != partner.Timeline {
		return
	}
	if catalog := rd.trust.catalog; catalog != nil && catalog.Fingerprint == partner.Fingerprint {
		rd.trust.writersEnded(catalog, nil, partner.WritersEnded)
	}
}

// PartnerWell reports whether a node has lately said that the other keeper is doing well.
func (rd *Reader) PartnerWell(now clock.Instant) bool {
	return now.Sub(rd.stream.partnerAt) < prober.AnswerAge
}

// OnlyPartnerReadsPrimary reports whether the other keeper is well and streams from the primary, and this one does not.
func (rd *Reader) OnlyPartnerReadsPrimary(now clock.Instant) bool {
	s := &rd.stream
	return rd.PartnerWell(now) && s.partner.Primary && (s.state == closed || s.member != s.partner.Member)
}
