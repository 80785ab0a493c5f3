package keeper

import (
	"slices"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// A shard's two streams should fail differently. A replica's outlives the primary, and the primary's
// outlives late replay, so one keeper takes each. Which takes which follows from what the other
// has: a promotion turns a replica's stream into the primary's. See journal/two-streams.md.
const (
	// A replica is current while it has replayed a proof that is at most this much older than the newest.
	currentLag = time.Second
	// A write transaction that has been open for longWriter would hold up a new slot.
	longWriter = time.Second
	// Probes look at the slots once a second. One that they saw is taken to be there for slotLife.
	slotLife = 2500 * time.Millisecond

	// Leaving a source costs this keeper's log, so a poor one gets some time to recover.
	poorSourceGrace = 2 * time.Second
	// Leaving the shard's last stream costs every entry, which is as bad as several seconds of lag.
	lastSourceGrace = 6 * time.Second
	// But while no replica is current, not even a fill can be had without the primary's stream.
	lateReplayGrace = 500 * time.Millisecond
	// A muted stream is kept for mutedLife, which lets Patroni name a standby after a promotion. It then
	// leaves once a replica has been current for mutedGrace. The first keeper waits twice as long for both.
	mutedLife, mutedGrace = 3 * time.Second, time.Second
)

// heardFromAll keeps the first answer at start-up from deciding the source. A keeper that is to relieve another also waits to hear of its partner.
func (k *Keeper) heardFromAll(now clock.Instant) bool {
	late := now.Sub(k.started) > time.Second
	if k.config.Rank >= placement.Owners && k.stream.partnerAt == 0 {
		return late
	}
	for i, member := range k.config.Spec.Members {
		if !member.Out && k.ledger.Member(i).Sent == 0 && k.probes.members[i].err == nil {
			return late
		}
	}
	return true
}

// couldChooseUs reports whether a member might count our stream as a synchronous replica. Such a
// stream is muted: it confirms seldom, and only what is unawaited.
func (k *Keeper) couldChooseUs(member int) bool {
	m := k.ledger.Member(member)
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
	// The best source is of another kind than the partner's: the primary if that reads a replica, and a replica if
	// that reads the primary.
	sameKind
	otherKind
)

func (k *Keeper) fitness(now clock.Instant, member int) fitness {
	s, p, f := &k.stream, &k.probes.members[member], k.fitnessByProbes(now, member)
	// A slot that was merely seen is reason to try a member, but none to leave a stream that works.
	seen := s.state != open && now.Sub(p.slotAt) < slotLife
	switch hasSlot := seen || s.state == open && s.member == member || s.partner.Member == member; {
	case !hasSlot && k.partnerWell(now) && k.probes.writer != 0 && now.Sub(k.probes.writerSince) > longWriter:
		return min(f, blocked)
	case now >= p.shunnedUntil:
		return f
	case p.refuses:
		return min(f, refusing)
	}
	return min(f, shunned)
}

func (k *Keeper) fitnessByProbes(now clock.Instant, member int) fitness {
	m, partner, wantsPrimary := k.ledger.Member(member), k.stream.partner, k.config.Rank == 1
	if k.stream.partnerAt != 0 {
		wantsPrimary = !partner.Primary // even if it is late, as both are while there are no proofs
	}
	shared := k.partnerWell(now) && partner.Member == member
	switch {
	case !k.answering(now, member) || !k.ledger.OnHistory(member):
		return unfit
	case m.Primary && len(m.SyncStandbys) > 0 && !k.anyReplica(now, k.replicaReceives):
		return unfit // none of its commits could be released
	case m.Primary && shared:
		return sharedPrimary
	case k.couldChooseUs(member):
		return mutedPrimary
	case !m.Primary && !k.replicaCurrent(now, member):
		return laggingReplica
	case shared:
		return sharedReplica
	case m.Primary == wantsPrimary:
		return otherKind
	}
	return sameKind
}

func (k *Keeper) bestSource(now clock.Instant) int {
	best, bestFitness := -1, unfit
	for i := range k.config.Spec.Members {
		// Among equals the two keepers start from opposite ends.
		if f := k.fitness(now, i); f > bestFitness || f == bestFitness && f != unfit && k.config.Rank%2 == 1 {
			best, bestFitness = i, f
		}
	}
	return best
}

// grace returns for how long another member must have been better before the source is given up
// for it, and false if it is not to be. The two keepers never leave working sources together.
func (k *Keeper) grace(now clock.Instant, best int) (time.Duration, bool) {
	s, first := &k.stream, k.config.Rank == 0
	switch have := k.fitness(now, s.member); {
	case best < 0 || k.fitness(now, best) <= have:
		return 0, false
	case have == blocked:
		return 0, true
	case k.couldChooseUs(s.member) && have != unfit:
		if first {
			return 2 * mutedGrace, now.Sub(s.unmutedAt) > 2*mutedLife
		}
		return mutedGrace, now.Sub(s.unmutedAt) > mutedLife
	case have == sharedPrimary || have > laggingReplica:
		return poorSourceGrace, !first && k.partnerWell(now)
	case have == laggingReplica && k.ledger.Member(best).Primary && (!first || k.config.Nodes == 1):
		return lateReplayGrace, true
	case s.state == open && !k.partnerWell(now) && k.answering(now, s.member):
		return lastSourceGrace, true
	}
	return poorSourceGrace, true
}

// source describes the stream, for nodes and through them for the other keeper.
func (k *Keeper) source() *protocol.Source {
	return &protocol.Source{Member: k.stream.member, Primary: k.ledger.Member(k.stream.member).Primary,
		Timeline: k.ledger.History().Timeline, Fingerprint: k.facts.Version().Fingerprint, WritersEnded: k.trust.straddled}
}

func (k *Keeper) heardOfPartner(now clock.Instant, partner *protocol.Source) {
	k.stream.partner, k.stream.partnerAt = *partner, now
	if k.ledger.History().Timeline != partner.Timeline {
		return
	}
	if catalog := k.trust.catalog; catalog != nil && catalog.Fingerprint == partner.Fingerprint {
		k.trust.writersEnded(catalog, nil, partner.WritersEnded)
	}
}

func (k *Keeper) partnerWell(now clock.Instant) bool { return now.Sub(k.stream.partnerAt) < answerAge }

func (k *Keeper) replicaCurrent(now clock.Instant, member int) bool {
	return k.replicaAt(now, member, k.ledger.Member(member).Replayed)
}

func (k *Keeper) replicaReceives(now clock.Instant, member int) bool {
	return k.replicaAt(now, member, k.ledger.Member(member).Held)
}

// replicaAt reports whether a member is a replica that answers, and one of its positions is current.
func (k *Keeper) replicaAt(now clock.Instant, member int, position wal.LSN) bool {
	behind := k.ledger.Newest().At.Sub(k.ledger.Within(position).At)
	// Until there are proofs to go by, a replica has the benefit of the doubt.
	young := now.Sub(max(k.started, k.probes.forkedAt)) < currentLag
	return k.answering(now, member) && k.ledger.IsReplica(member) && (behind < currentLag || young)
}

func (k *Keeper) anyReplica(now clock.Instant, is func(clock.Instant, int) bool) bool {
	for i := range k.config.Spec.Members {
		if is(now, i) {
			return true
		}
	}
	return false
}
