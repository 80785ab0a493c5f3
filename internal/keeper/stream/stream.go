package stream

import (
	"errors"
	"fmt"
	"time"

	"github.com/freshet/freshet/internal/keeper/prober"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// ID tells a keeper's streams apart, so that the last words of a closed one are ignored.
type ID uint32

type streamState uint8

const (
	closed streamState = iota
	opening
	open
)

const (
	reopenDelay = 200 * time.Millisecond
	// A stream that we cannot validate makes its member retain WAL. After a promotion it cannot be
	// until another replica follows, which by default tries every 5 s.
	unvalidatedLimit = 10 * time.Second
	// Every forced record costs the primary a write, so one that does not help is repeated ever more slowly, up to
	// the pace at which a busy primary writes the same record unasked.
	slowestForcing = 15 * time.Second
	// A stream that ends sooner than this after it was asked for, or began, doubles the delay before the next.
	shortLife = time.Second
	// After ShunAfter such streams in a row, other members are preferred for ShunTime. After
	// refuseAfter, even lagging ones are.
	ShunAfter   = 3
	refuseAfter = 5
	ShunTime    = time.Minute
)

type stream struct {
	id     ID
	state  streamState
	since  clock.Instant // of the state
	member int
	run    origin.ServerTime // the member's Started
	err    error
	// catalog is what the member showed, at shownAt, when the stream was asked for.
	catalog *origin.Catalog
	shownAt wal.LSN
	// began is where its slot did. flushed is how much log the primary had when it was asked for, or Never if that was unknown.
	began, flushed wal.LSN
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
	goodAt clock.Instant
	// awaitedAt is when its slot last began to wait for records.
	awaitedAt clock.Instant

	// partner is the other keeper's source, as last told by a node.
	partner   protocol.Source
	partnerAt clock.Instant
}

var errOverheld = errors.New("the slot held more WAL than four times max_wal_size; " +
	"end the oldest open or prepared write transaction, or choose another limit with max_slot_wal_keep_size")

var (
	errRestarted   = errors.New("the member has restarted")
	errOffHistory  = errors.New("the member is not on the primary's history")
	errUnvalidated = fmt.Errorf("none of its commits could be validated for %v", unvalidatedLimit)
	errPastFork    = errors.New("the log has forked before the position at which it began")
)

// Open reports whether a stream has started, and not ended.
func (rd *Reader) Open() bool { return rd.stream.state == open }

// Member is the source of the present stream, or of the last.
func (rd *Reader) Member() int { return rd.stream.member }

// FromPrimary reports whether that member is a primary.
func (rd *Reader) FromPrimary() bool { return rd.ledger.Member(rd.stream.member).Primary }

// slotWaited ends the doubts about the tables of the catalog that was shown before the slot was asked for. PostgreSQL creates a slot
// only after all open writers have ended. A promotion on the side ends them only there, so a replica must first have answered again.
func (rd *Reader) slotWaited() {
	rd.trust.writersEnded(rd.stream.catalog, nil, rd.stream.began)
	rd.stream.catalog = nil
}

// Started says that the stream will deliver every commit that ends after a position.
func (rd *Reader) Started(now clock.Instant, id ID, start origin.StreamStart) {
	if s := &rd.stream; id == s.id && s.state == opening {
		s.state, s.since, s.err = open, now, nil
		s.confirmed, s.checkedAt, s.goodAt = 0, now, now
		p := &rd.members[s.member]
		p.shunnedUntil, p.refuses = 0, false
		s.restart = origin.Restart{From: start.From, After: start.After}
		rd.log = Log{Base: start.After, Head: start.After}
		// A member that has restarted meanwhile may be replaying log from before that catalog.
		if start.Copied || start.After < s.shownAt {
			s.catalog = nil // nothing waited for its writers
		}
		s.began = start.After
		rd.trust.started()
		if s.member == rd.ledger.Leadership.Primary() {
			rd.slotWaited()
		}
		rd.proven.At = 0
		rd.prober.UrgeRound(now)
	}
}

// AwaitsRecords says that the stream's slot has begun a step which needs forced records, so they come fast again.
func (rd *Reader) AwaitsRecords(now clock.Instant, id ID) {
	if id == rd.stream.id {
		rd.stream.awaitedAt = now
	}
}

// Progress takes the next commits, after which none is missing up to through.
func (rd *Reader) Progress(now clock.Instant, id ID, commits []origin.Commit, through wal.LSN) {
	if id != rd.stream.id || rd.stream.state != open {
		return
	}
	if through > rd.log.Head {
		rd.prober.Moved(now, rd.stream.member)
	}
	rd.log.Append(now, rd.trust.judge(commits), through)
	if flaw.On(flaw.Confirm) {
		rd.effects.Confirm(id, rd.log.Head)
	}
	if rd.trimLog(now); rd.overfull() {
		rd.Ended(now, id, errors.New("too many commits were waiting for a probe"))
	} else if rd.Choked() {
		rd.prober.UrgeRound(now)
	}
}

// Ended says that the stream failed.
func (rd *Reader) Ended(now clock.Instant, id ID, err error) {
	if id == rd.stream.id && rd.stream.state != closed {
		if rd.stream.failures++; now.Sub(rd.stream.since) > shortLife {
			rd.stream.failures = 0
		} else if rd.stream.failures >= ShunAfter {
			p := &rd.members[rd.stream.member]
			p.shunnedUntil, p.refuses = now.Add(ShunTime), p.refuses || rd.stream.failures >= refuseAfter
		}
		rd.closeStream(now, err)
		rd.stream.err = err
	}
}

func (rd *Reader) closeStream(now clock.Instant, why error) {
	if rd.stream.state == closed {
		return
	}
	rd.effects.CloseStream(rd.stream.id, why)
	rd.members[rd.stream.member].slotAt = 0 // it may have been this stream's
	rd.stream.state, rd.stream.since = closed, now
	rd.keepUnshown()
	rd.log = Log{}
	rd.subscribers.LogLost()
}

// steer opens a stream on the best member, and leaves one that is unsafe or poor.
func (rd *Reader) steer(now clock.Instant) {
	s := &rd.stream
	if rd.ledger.Continuity.AwaitsRecord() {
		rd.prober.ForceRecordAtMostEvery(now, prober.ForceInterval)
	}
	best := rd.bestSource(now)
	if s.state == closed {
		if best >= 0 && rd.ledger.Member(best).Started != s.run {
			s.failures = 0
		}
		delay := rd.reopenDelay(now)
		if now.Sub(rd.prober.ForkedAt()) < shortLife {
			delay = 0 // a promotion ends any stream that it finds starting
		}
		if best >= 0 && now.Sub(s.since) >= delay && rd.heardFromAll(now) && rd.facts.Catalog != nil && !rd.config.Trial {
			s.id++
			s.state, s.since, s.goodAt, s.unmutedAt = opening, now, now, now
			s.member, s.run = best, rd.ledger.Member(best).Started
			s.catalog, s.shownAt = rd.ledger.Member(best).Catalog, rd.ledger.Member(best).Replayed
			s.flushed = rd.primarysLog()
			rd.effects.OpenStream(s.id, best)
			rd.forceRecord(now)
		}
		return
	}
	if !rd.couldChooseUs(s.member) {
		s.unmutedAt = now
	}
	grace, poor := rd.grace(now, best)
	if !poor {
		s.goodAt = now
	}
	if s.state == opening || rd.log.Checked != s.lastChecked || rd.log.Checked >= rd.log.Head {
		s.lastChecked, s.checkedAt = rd.log.Checked, now
	}
	switch {
	case rd.ledger.Member(s.member).Started != s.run:
		rd.closeStream(now, errRestarted)
	case !rd.ledger.Leadership.OnHistory(s.member) && !rd.justPromoted(s.member):
		rd.closeStream(now, errOffHistory)
	case now.Sub(s.goodAt) > grace:
		rd.closeStream(now, fmt.Errorf("for %v the member has been %v, and %s is %v",
			grace, rd.fitness(now, s.member), rd.config.Spec.Members[best].Name, rd.fitness(now, best)))
	case now.Sub(s.checkedAt) > unvalidatedLimit:
		rd.closeStream(now, errUnvalidated)
	default:
		rd.forceRecord(now)
	}
}

// justPromoted reports whether a member will be on the history once it is named. Until then none of its commits is validated.
// The history may be its own already, if a replica that follows it has answered sooner.
func (rd *Reader) justPromoted(member int) bool {
	m, l := rd.ledger.Member(member), &rd.ledger.Leadership
	followed := m.History.Equal(l.History()) && l.Unadmitted(member) && l.Primary() < 0
	return m.Primary && !rd.config.Spec.Members[member].Out && (m.History.Descends(l.History()) || followed)
}

// forceRecord gets the primary to write a record: a replica needs one to create a slot, and a probed
// position inside an unfinished record needs one to be reached.
func (rd *Reader) forceRecord(now clock.Instant) {
	s, source := &rd.stream, rd.ledger.Member(rd.stream.member)
	interval := prober.ForceInterval
	if s.state == opening {
		// A primary needs none, unless it was still a replica when the slot began to wait.
		if source.Primary && now.Sub(s.since) < prober.StuckAge {
			return
		}
		interval = min(max(interval, now.Sub(max(s.since, s.awaitedAt))/4), slowestForcing)
	} else if rd.log.Head < source.Replayed && !source.Primary || rd.ledger.Newest().At.Sub(rd.proven.At) < prober.StuckAge {
		return
	} else {
		interval = min(max(prober.StuckAge, now.Sub(max(s.since, rd.proven.At))/4), slowestForcing)
	}
	rd.prober.ForceRecordAtMostEvery(now, interval)
}
