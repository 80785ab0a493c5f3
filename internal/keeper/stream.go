package keeper

import (
	"errors"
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
	// After shunAfter such streams in a row, other members are preferred for shunTime. After
	// refuseAfter, even lagging ones are.
	shunAfter   = 3
	refuseAfter = 5
	shunTime    = time.Minute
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
		p := &k.probes.members[s.member]
		p.shunnedUntil, p.refuses = 0, false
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
		} else if k.stream.failures >= shunAfter {
			p := &k.probes.members[k.stream.member]
			p.shunnedUntil, p.refuses = now.Add(shunTime), p.refuses || k.stream.failures >= refuseAfter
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
