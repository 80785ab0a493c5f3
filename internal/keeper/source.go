package keeper

import (
	"slices"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/clock"
)

// A replica is current while it has replayed a proof that is at most this much older than the newest.
const currentLag = time.Second

// heardFromAll keeps the first answer at start-up from deciding the source.
func (k *Keeper) heardFromAll(now clock.Instant) bool {
	for i, member := range k.config.Spec.Members {
		if !member.Out && k.ledger.Member(i).Sent == 0 && k.probes.members[i].err == nil {
			return now.Sub(k.started) > time.Second
		}
	}
	return true
}

func (k *Keeper) sourceUnsafe() bool {
	m := k.ledger.Member(k.stream.member)
	return m.Started != k.stream.run || !k.ledger.OnHistory(k.stream.member) || m.Primary && couldChooseUs(m.SyncStandbys)
}

// couldChooseUs reports whether a primary might count our stream as a synchronous replica.
func couldChooseUs(syncStandbys []string) bool {
	return slices.ContainsFunc(syncStandbys, func(name string) bool {
		return name == "*" || strings.HasPrefix(name, "freshet:")
	})
}

// fitness orders the members as sources.
type fitness uint8

const (
	unfit    fitness = iota
	refusing         // it went on refusing streams while it was shunned
	laggingReplica
	shunned // it has lately refused streams
	primarySource
	sharedReplica // the other keeper reads it too, so one failure would end both streams
	ownReplica
)

func (k *Keeper) fitness(now clock.Instant, member int) fitness {
	switch p, f := &k.probes.members[member], k.fitnessByProbes(now, member); {
	case now >= p.shunnedUntil:
		return f
	case p.refuses:
		return min(f, refusing)
	default:
		return min(f, shunned)
	}
}

func (k *Keeper) fitnessByProbes(now clock.Instant, member int) fitness {
	m := k.ledger.Member(member)
	switch {
	case !k.answering(now, member) || !k.ledger.OnHistory(member):
		return unfit
	case m.Primary:
		if couldChooseUs(m.SyncStandbys) || len(m.SyncStandbys) > 0 && !k.anyReplicaCurrent(now) {
			return unfit
		}
		return primarySource
	case !k.replicaCurrent(now, member):
		return laggingReplica
	case k.partnerWell(now) && k.stream.partner.Member == member:
		return sharedReplica
	}
	return ownReplica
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

// worthMoving reports whether to give up the source for a better member. A working source is
// left only while the other keeper can carry the nodes, and never by both keepers at once.
func (k *Keeper) worthMoving(now clock.Instant, best int) bool {
	have, better := k.fitness(now, k.stream.member), k.fitness(now, best)
	switch {
	case better <= have:
		return false
	case have <= laggingReplica:
		return true
	case better != ownReplica || !k.partnerWell(now):
		return false
	}
	return k.config.Rank > 0 || k.stream.partner.Member != k.stream.member
}

func (k *Keeper) partnerWell(now clock.Instant) bool { return now.Sub(k.stream.partnerAt) < answerAge }

func (k *Keeper) replicaCurrent(now clock.Instant, member int) bool {
	newest := k.ledger.Newest()
	behind := newest.At.Sub(k.ledger.Within(k.ledger.Member(member).Replayed).At)
	// Until there are proofs to go by, a replica has the benefit of the doubt.
	young := now.Sub(max(k.started, k.probes.forkedAt)) < currentLag
	return k.answering(now, member) && k.ledger.IsReplica(member) && (behind < currentLag || young)
}

func (k *Keeper) anyReplicaCurrent(now clock.Instant) bool {
	for i := range k.config.Spec.Members {
		if k.replicaCurrent(now, i) {
			return true
		}
	}
	return false
}
