package stream

import (
	"time"

	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// While the stream is behind its source's replay, a scout on the same replica names the keys that
// the stream has yet to bring. Nodes can then go on serving all the others. A scout also closes gaps.
//
// Scouts are off until pg_hba.conf lets the tier's role make physical replication connections.
// Through 10 s of late decoding they take the refusals from 1.4 s of traffic to none. They need
// that consent because they read every database's log, and managed services rarely give it. Allow
// them wherever bulk writes can make decoding late. See journal/lag.md.
const (
	// scoutLag is how far behind the stream must be. The scout has the rest of the staleness bound to catch up.
	scoutLag = 400 * time.Millisecond
	// A new scout reads up to 30 s of log again, from the slot's restart point. So one that is no
	// longer needed stays for the next burst, a second longer for each lingerBytes that it has read.
	shortestLinger, longestLinger = 3 * time.Second, 30 * time.Second
	lingerBytes                   = 32 << 20
	// A scout that fails doubles the pause before the next, so that a member which refuses
	// them all logs about one line a minute.
	shortestScoutPause = 250 * time.Millisecond
	longestScoutPause  = time.Minute
)

// ScoutID tells a keeper's scouts apart, so that the last words of a closed one are ignored.
type ScoutID uint32

// Scouting is the part of Effects that runs a scout. There is at most one at a time.
type Scouting interface {
	// OpenScout leads to ScoutStarted, ScoutProgress and ScoutEnded.
	OpenScout(id ScoutID, member int, request origin.ScoutRequest)
	CloseScout()
}

type scout struct {
	id    ScoutID
	state streamState
	// A scout lasts only as long as the stream, the history and the facts that it was opened under.
	stream ID
	// early says that the stream had yet to start, so that a failure may be the outage's.
	early   bool
	history wal.History
	facts   protocol.FactsVersion
	// after is where it started, and described where its word begins to count.
	after, described wal.LSN
	// No record ends after torn.from and at or before torn.to.
	torn struct{ from, to wal.LSN }
	// forGap says that what it finds has yet to go in front of the log.
	forGap bool
	log    Log
	// ahead is set if it reads log that no stream can reach. It then outlasts the stream.
	ahead *memberAhead

	// heardAt is when it was opened, or last said anything.
	heardAt           clock.Instant
	neededAt, retryAt clock.Instant
	pause             time.Duration
}

func (s *scout) linger() time.Duration {
	read := max(s.log.Head, s.after) - s.after
	return min(shortestLinger+time.Duration(read/lingerBytes)*time.Second, longestLinger)
}

// ScoutStarted says what the scout is about to read.
func (rd *Reader) ScoutStarted(now clock.Instant, id ScoutID, start origin.ScoutStart) {
	s := &rd.scout
	switch {
	case id != s.id || s.state != opening:
	case start.Timeline != s.history.Timeline || start.Fingerprint != s.facts.Fingerprint:
		rd.ScoutEnded(now, id) // the member changed meanwhile
	default:
		s.heardAt = now
		s.state, s.after, s.described, s.log = open, start.After, start.Described, Log{Base: start.After, Head: start.After}
	}
}

// ScoutProgress takes the keys of the next commits, after which none is missing up to through.
func (rd *Reader) ScoutProgress(now clock.Instant, id ScoutID, commits []origin.Commit, through wal.LSN) {
	if s := &rd.scout; id == s.id && s.state == open {
		s.heardAt = now
		s.log.Append(now, commits, through)
		if !s.forGap {
			s.log.dropWhile(func(r *Record) bool { return r.End <= rd.log.Checked })
		}
		if rd.trimLog(now); rd.overfull() {
			rd.ScoutEnded(now, id)
		}
	}
}

// ScoutInside says that the log which the scout has read ends inside a record, which began at from.
func (rd *Reader) ScoutInside(id ScoutID, from, to wal.LSN) {
	if s := &rd.scout; id == s.id && s.state == open {
		s.torn.from, s.torn.to = from, to
	}
}

// Reached returns the newest proof that a position satisfies. If the primary dies in the middle of a record, the
// replicas hold log that they can never replay. A scout can tell that no commit lies in it.
func (rd *Reader) Reached(lsn wal.LSN) proof.Proof {
	s := &rd.scout
	if s.state != open || lsn < s.torn.from || lsn >= s.torn.to || !s.history.Equal(rd.ledger.Leadership.History()) {
		return rd.ledger.Within(lsn)
	}
	reached := rd.ledger.Within(s.torn.to)
	reached.Through = min(reached.Through, lsn)
	return reached
}

// ScoutEnded says that the scout failed.
func (rd *Reader) ScoutEnded(now clock.Instant, id ScoutID) {
	if s := &rd.scout; id == s.id && s.state != closed {
		rd.closeScout()
		s.pause = min(max(shortestScoutPause, 2*s.pause), longestScoutPause)
		s.retryAt = now.Add(s.pause)
		if s.forGap && !s.early {
			rd.gaps.failedUnder = s.stream
		}
	}
}

func (rd *Reader) closeScout() {
	rd.effects.CloseScout()
	rd.scout.state, rd.scout.log, rd.scout.torn.to, rd.scout.ahead = closed, Log{}, 0, nil
}

func (rd *Reader) openScout(now clock.Instant, member int, request origin.ScoutRequest) {
	s := &rd.scout
	s.id++
	s.heardAt = now
	s.state, s.stream, s.history, s.facts = opening, rd.stream.id, rd.ledger.Leadership.History(), rd.facts.Version()
	s.after, s.early, request.History = request.After, rd.stream.state != open, s.history
	rd.effects.OpenScout(s.id, member, request)
}

// stepScout opens a scout when it could help, closes it when it cannot, and validates what it has found.
func (rd *Reader) stepScout(now clock.Instant) {
	if rd.scoutAhead(now) {
		return
	}
	s := &rd.scout
	source, usable := rd.scoutingSample()
	gap := rd.widestGap()
	// Nodes leave a keeper that lags alone, and need no scout from it. But the primary's keeper has
	// none for late decoding, so one must be ready for when both lag.
	late := usable && !source.Primary && rd.log.Ready() && rd.proven.At != 0 &&
		rd.ledger.Within(source.Replayed).At.Sub(rd.proven.At) > scoutLag &&
		(rd.subscribers.Following() || rd.stream.partner.Primary || s.state != closed && !rd.PartnerWell(now))
	needed := late || usable && (rd.torn(now, source) || gap.From != 0)
	if needed {
		s.neededAt = now
	}
	if s.state != closed && gap.From != 0 {
		s.forGap = true
		if gap.After < max(s.after, s.log.Base) {
			rd.closeScout() // it would not reach back far enough
		}
	}
	switch {
	case s.state == closed:
		if needed && (now >= s.retryAt || gap.From != 0 && (s.stream != rd.stream.id || s.early && rd.stream.state == open)) {
			s.forGap = gap.From != 0
			if !s.forGap {
				gap.After = rd.log.Checked
			}
			rd.openScout(now, rd.stream.member, origin.ScoutRequest{Restart: gap})
		}
	case !usable || s.stream != rd.stream.id || !s.history.Equal(source.History) || s.facts != rd.facts.Version():
		rd.closeScout()
	case now.Sub(s.neededAt) > s.linger():
		rd.closeScout()
		s.pause = 0
	case flaw.On(flaw.ScoutValidation):
		s.log.Checked = s.log.Head
	case source.Primary || min(s.log.Head, source.Replayed) < s.described && !flaw.On(flaw.ScoutSummary):
		// What a primary has flushed may be neither shown nor durable.
		s.log.Checked = 0
	default:
		// As for the stream, the probe speaks for the catalog, the ownership and the timeline.
		s.log.Checked = min(s.log.Head, source.Replayed)
	}
	if s.state == open && s.forGap {
		rd.splice(now)
	}
	rd.giveUpGap(now)
}

// torn reports whether proofs wait for log that a replica holds and may never replay, now that its primary is silent.
func (rd *Reader) torn(now clock.Instant, m *proof.Member) bool {
	stuck := !m.Primary && m.Held > m.Replayed && rd.ledger.Newest().At.Sub(rd.ledger.Within(m.Replayed).At) > scoutLag
	return stuck && !rd.prober.PrimaryAnswers(now)
}

// scoutingSample returns the last sample of the stream's source, if it speaks for a scout there. The
// stream itself may still be waiting to start.
func (rd *Reader) scoutingSample() (*proof.Member, bool) {
	m := rd.ledger.Member(rd.stream.member)
	return m, rd.stream.state != closed && m.Started == rd.stream.run && rd.speaksForScout(rd.stream.member)
}

// speaksForScout reports whether a member's last sample shows the keeper's history and facts.
func (rd *Reader) speaksForScout(member int) bool {
	m := rd.ledger.Member(member)
	// A member that fails its probe may be shutting down, and would first send a scout all its log.
	return rd.prober.Err(member) == nil && rd.ledger.Continuity.Verified(member) &&
		rd.ledger.Leadership.OnHistory(member) && m.History.Equal(rd.ledger.Leadership.History()) && factsOf(m).Version() == rd.facts.Version()
}

// scoutCovers reports whether the scout has named every key that changed from one position to another.
func (rd *Reader) scoutCovers(from, to wal.LSN) bool {
	s := &rd.scout
	return s.log.Base <= from && to <= s.log.Checked && s.history.Equal(rd.ledger.Leadership.History()) && s.facts == rd.facts.Version()
}

// ScoutLog holds the keys that the scout has named. It is empty while there is none.
func (rd *Reader) ScoutLog() *Log { return &rd.scout.log }

// ScoutHorizon returns an instant before which every acknowledged write lies at or below a position of the scout's log.
func (rd *Reader) ScoutHorizon(through wal.LSN) clock.Instant {
	horizon := rd.Reached(through).At
	if ahead := rd.scout.ahead; ahead != nil {
		horizon = min(horizon, ahead.probed)
	}
	return horizon
}
