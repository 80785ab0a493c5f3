package keeper

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/flaw"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/wal"
)

// StreamID tells a keeper's streams apart, so that the last words of a closed one are ignored.
type StreamID uint32

type streamState uint8

const (
	closed streamState = iota
	opening
	open
)

const (
	// standbyPause is the pace of a keeper that no node follows.
	standbyPause = 25 * time.Millisecond
	reopenDelay  = 200 * time.Millisecond
	// A replica is current while it has replayed a proof that is at most this much older than the newest.
	currentLag = time.Second
	// Leaving a source costs this keeper's log, so a poor one gets some time to recover.
	poorSourceGrace = 2 * time.Second
	// Leaving the shard's last stream costs every entry, which is as bad as several seconds of lag.
	lastSourceGrace = 6 * time.Second
	// A stream that we cannot confirm makes its member retain WAL.
	unconfirmedLimit = 4 * time.Second
	// The primary logs every nudge, so one that does not help is repeated ever more slowly, up to
	// the pace at which a busy primary writes the same record unasked.
	nudgeInterval = 200 * time.Millisecond
	slowestNudge  = 15 * time.Second
	// A stream that ends sooner than this after it was asked for, or began, doubles the delay before the next.
	shortLife = time.Second
	// A position that takes this long to arrive is probably inside an unfinished record.
	stuckAge = 500 * time.Millisecond
)

type stream struct {
	id     StreamID
	state  streamState
	since  clock.Instant // of the state
	member int
	run    origin.ServerTime // the member's Started
	err    error
	// failures counts the streams in a row that this run of the member ended at once.
	failures int

	confirmed wal.LSN
	// confirmedAt is when confirmed was last seen to move, or to have nothing left to do.
	confirmedAt   clock.Instant
	lastConfirmed wal.LSN
	// goodAt is when the source was last seen to be as good as any.
	goodAt   clock.Instant
	nudgedAt clock.Instant

	// partner is the other keeper's source, as last told by a node.
	partner   protocol.Source
	partnerAt clock.Instant
}

// StreamStarted says that the stream will deliver every commit that ends after a position.
func (k *Keeper) StreamStarted(now clock.Instant, id StreamID, at wal.LSN) {
	if s := &k.stream; id == s.id && s.state == opening {
		s.state, s.since, s.err = open, now, nil
		s.confirmed, s.confirmedAt, s.goodAt = 0, now, now
		k.log = log{base: at, head: at}
		k.proven.At = 0
		k.probes.urgeRound(now)
	}
}

// StreamProgress takes the next commits, after which none is missing up to through.
func (k *Keeper) StreamProgress(now clock.Instant, id StreamID, commits []origin.Commit, through wal.LSN) {
	if id != k.stream.id || k.stream.state != open {
		return
	}
	if through > k.log.head {
		k.probes.members[k.stream.member].stalledSince = now
	}
	k.log.append(now, commits, through)
	if flaw.On(flaw.Confirm) {
		k.effects.Confirm(id, k.log.head)
	}
	if k.log.bytes > 2*logBytes {
		if k.log.trim(now); k.log.bytes > 2*logBytes {
			k.StreamEnded(now, id, errors.New("too many commits were waiting for a probe"))
		}
	}
}

// StreamPause is how long the stream may now be left unread, so that its commits come in batches.
func (k *Keeper) StreamPause() time.Duration {
	switch {
	case k.nodes.waiting > 0 || k.leases.awaitReplay() && k.ledger.Member(k.stream.member).Primary:
		return 0
	case k.nodes.followers > 0:
		return heldGap
	}
	return standbyPause
}

// StreamEnded says that the stream failed.
func (k *Keeper) StreamEnded(now clock.Instant, id StreamID, err error) {
	if id == k.stream.id && k.stream.state != closed {
		if k.stream.failures++; now.Sub(k.stream.since) > shortLife {
			k.stream.failures = 0
		}
		k.closeStream(now)
		k.stream.err = err
	}
}

func (k *Keeper) closeStream(now clock.Instant) {
	if k.stream.state == closed {
		return
	}
	k.effects.CloseStream(k.stream.id)
	k.stream.state, k.stream.since = closed, now
	k.log = log{}
	for _, n := range k.nodes.list {
		n.follow, n.owed = 0, true
	}
}

// steerStream opens a stream on the best member, and leaves one that is unsafe or poor.
func (k *Keeper) steerStream(now clock.Instant) {
	s := &k.stream
	best := k.bestSource(now)
	if s.state == closed {
		if best >= 0 && k.ledger.Member(best).Started != s.run {
			s.failures = 0
		}
		if best >= 0 && now.Sub(s.since) >= reopenDelay<<min(s.failures, 5) && k.heardFromAll(now) {
			s.id++
			s.state, s.since, s.goodAt = opening, now, now
			s.member, s.run = best, k.ledger.Member(best).Started
			k.effects.OpenStream(s.id, best)
			k.nudge(now)
		}
		return
	}
	if best < 0 || !k.worthMoving(now, best) {
		s.goodAt = now
	}
	if s.state == opening || s.confirmed != s.lastConfirmed || s.confirmed >= k.log.head {
		s.lastConfirmed, s.confirmedAt = s.confirmed, now
	}
	grace := poorSourceGrace
	if s.state == open && !k.partnerWell(now) && k.answering(now, s.member) {
		grace = lastSourceGrace
	}
	if k.sourceUnsafe() || now.Sub(s.goodAt) > grace || now.Sub(s.confirmedAt) > unconfirmedLimit {
		k.closeStream(now)
		return
	}
	k.nudge(now)
}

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
	unfit fitness = iota
	laggingReplica
	primarySource
	sharedReplica // the other keeper reads it too, so one failure would end both streams
	ownReplica
)

func (k *Keeper) fitness(now clock.Instant, member int) fitness {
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

// nudge gets the primary to write a record: a replica needs one to create a slot, and a probed
// position inside an unfinished record needs one to be reached.
func (k *Keeper) nudge(now clock.Instant) {
	s, source := &k.stream, k.ledger.Member(k.stream.member)
	interval := nudgeInterval
	if s.state == opening {
		// A primary needs none, unless it was still a replica when the slot began to wait.
		if source.Primary && now.Sub(s.since) < stuckAge {
			return
		}
		interval = min(max(interval, now.Sub(s.since)/4), slowestNudge)
	} else if k.log.head < source.Replayed && !source.Primary || k.ledger.Newest().At.Sub(k.proven.At) < stuckAge {
		return
	} else {
		interval = min(max(stuckAge, now.Sub(max(s.since, k.proven.At))/4), slowestNudge)
	}
	k.nudgePrimary(now, interval)
}

// nudgePrimary nudges, unless the last time was less than an interval ago.
func (k *Keeper) nudgePrimary(now clock.Instant, interval time.Duration) {
	if primary := k.ledger.Primary(); primary >= 0 && k.answering(now, primary) && now.Sub(k.stream.nudgedAt) >= interval {
		k.stream.nudgedAt = now
		k.effects.Nudge(primary)
	}
}
