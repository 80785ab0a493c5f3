package keeper

import (
	"errors"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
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
	standbyPause = probeInterval
	reopenDelay  = 200 * time.Millisecond
	// A stream that we cannot validate makes its member retain WAL. After a promotion it cannot be
	// until another replica follows, which by default tries every 5 s.
	unvalidatedLimit = 10 * time.Second
	// Every forced record costs the primary a write, so one that does not help is repeated ever more slowly, up to
	// the pace at which a busy primary writes the same record unasked.
	forceInterval  = 200 * time.Millisecond
	slowestForcing = 15 * time.Second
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
	// catalog is what the member showed, at shownAt, when the stream was asked for.
	catalog *origin.Catalog
	shownAt wal.LSN
	// restart is its slot's first, which covers the time until a probe has looked at the slots.
	restart origin.Restart
	// failures counts the streams in a row that this run of the member ended at once.
	failures int

	confirmed wal.LSN
	// checkedAt is when the log's checked position was last seen to move, or to have nothing left to do.
	checkedAt   clock.Instant
	lastChecked wal.LSN
	// unmutedAt is when the stream was asked for, or was last seen to be free to confirm.
	unmutedAt clock.Instant
	// goodAt is when the source was last seen to be as good as any.
	goodAt   clock.Instant
	forcedAt clock.Instant
	// awaitedAt is when its slot last began to wait for records.
	awaitedAt clock.Instant

	// partner is the other keeper's source, as last told by a node.
	partner   protocol.Source
	partnerAt clock.Instant
}

var errOverheld = errors.New("the slot held more WAL than four times max_wal_size; " +
	"end the oldest open or prepared write transaction, or choose another limit with max_slot_wal_keep_size")

// StreamStarted says that the stream will deliver every commit that ends after a position.
func (k *Keeper) StreamStarted(now clock.Instant, id StreamID, start origin.StreamStart) {
	if s := &k.stream; id == s.id && s.state == opening {
		s.state, s.since, s.err = open, now, nil
		s.confirmed, s.checkedAt, s.goodAt = 0, now, now
		p := &k.probes.members[s.member]
		p.shunnedUntil, p.refuses = 0, false
		s.restart = origin.Restart{From: start.From, After: start.After}
		k.log = log{base: start.After, head: start.After}
		// A member that has restarted meanwhile may be replaying log from before that catalog.
		if start.Copied || start.After < s.shownAt {
			s.catalog = nil // nothing waited for its writers
		}
		k.trust.started(s.catalog, start.After)
		k.proven.At = 0
		k.probes.urgeRound(now)
	}
}

// StreamAwaitsRecords says that the stream's slot has begun a step which needs forced records, so they come fast again.
func (k *Keeper) StreamAwaitsRecords(now clock.Instant, id StreamID) {
	if id == k.stream.id {
		k.stream.awaitedAt = now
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
	k.log.append(now, k.trust.judge(commits), through)
	if flaw.On(flaw.Confirm) {
		k.effects.Confirm(id, k.log.head)
	}
	if k.trimLog(now); k.overfull() {
		k.StreamEnded(now, id, errors.New("too many commits were waiting for a probe"))
	}
}

// StreamPause says that the stream may be left unread until the clock's next multiple of it, so that
// its commits come in batches.
func (k *Keeper) StreamPause() time.Duration {
	switch {
	case k.nodes.waiting > 0 || k.leases.awaitReplay() && k.ledger.Member(k.stream.member).Primary:
		return 0
	case k.nodes.followers > 0:
		return feedTick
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
	k.probes.members[k.stream.member].slotAt = 0 // it may have been this stream's
	k.stream.state, k.stream.since = closed, now
	k.log = log{}
	for _, n := range k.nodes.list {
		n.follow, n.reportDue = 0, true
	}
}

// steerStream opens a stream on the best member, and leaves one that is unsafe or poor.
func (k *Keeper) steerStream(now clock.Instant) {
	s := &k.stream
	if k.ledger.AwaitsRecord() {
		k.forceRecordAtMostEvery(now, forceInterval)
	}
	best := k.bestSource(now)
	if s.state == closed {
		if best >= 0 && k.ledger.Member(best).Started != s.run {
			s.failures = 0
		}
		delay := k.reopenDelay(now)
		if now.Sub(k.probes.forkedAt) < shortLife {
			delay = 0 // a promotion ends any stream that it finds starting
		}
		if best >= 0 && now.Sub(s.since) >= delay && k.heardFromAll(now) && k.facts.Catalog != nil && !k.config.Trial {
			s.id++
			s.state, s.since, s.goodAt, s.unmutedAt = opening, now, now, now
			s.member, s.run = best, k.ledger.Member(best).Started
			s.catalog, s.shownAt = k.ledger.Member(best).Catalog, k.ledger.Member(best).Replayed
			k.effects.OpenStream(s.id, best)
			k.forceRecord(now)
		}
		return
	}
	if !k.couldChooseUs(s.member) {
		s.unmutedAt = now
	}
	grace, poor := k.grace(now, best)
	if !poor {
		s.goodAt = now
	}
	if s.state == opening || k.log.checked != s.lastChecked || k.log.checked >= k.log.head {
		s.lastChecked, s.checkedAt = k.log.checked, now
	}
	// A source that has just been promoted joins the history once it is named. Until then none of its commits is validated.
	source := k.ledger.Member(s.member)
	promoted := source.Primary && source.History.Descends(k.ledger.History()) && !k.config.Spec.Members[s.member].Out
	unsafe := source.Started != s.run || !k.ledger.OnHistory(s.member) && !promoted
	if unsafe || now.Sub(s.goodAt) > grace || now.Sub(s.checkedAt) > unvalidatedLimit {
		k.closeStream(now)
		return
	}
	k.forceRecord(now)
}

// forceRecord gets the primary to write a record: a replica needs one to create a slot, and a probed
// position inside an unfinished record needs one to be reached.
func (k *Keeper) forceRecord(now clock.Instant) {
	s, source := &k.stream, k.ledger.Member(k.stream.member)
	interval := forceInterval
	if s.state == opening {
		// A primary needs none, unless it was still a replica when the slot began to wait.
		if source.Primary && now.Sub(s.since) < stuckAge {
			return
		}
		interval = min(max(interval, now.Sub(max(s.since, s.awaitedAt))/4), slowestForcing)
	} else if k.log.head < source.Replayed && !source.Primary || k.ledger.Newest().At.Sub(k.proven.At) < stuckAge {
		return
	} else {
		interval = min(max(stuckAge, now.Sub(max(s.since, k.proven.At))/4), slowestForcing)
	}
	k.forceRecordAtMostEvery(now, interval)
}

// forceRecordAtMostEvery forces a record, unless the last time was less than an interval ago.
func (k *Keeper) forceRecordAtMostEvery(now clock.Instant, interval time.Duration) {
	if primary := k.ledger.Primary(); primary >= 0 && k.answering(now, primary) && now.Sub(k.stream.forcedAt) >= interval {
		k.stream.forcedAt = now
		k.effects.ForceRecord(primary)
	}
}
