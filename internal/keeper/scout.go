package keeper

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
	stream StreamID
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
	log    log
	// ahead is set if it reads log that no stream can reach. It then outlasts the stream.
	ahead *memberAhead

	neededAt, retryAt clock.Instant
	pause             time.Duration
}

func (s *scout) linger() time.Duration {
	read := max(s.log.head, s.after) - s.after
	return min(shortestLinger+time.Duration(read/lingerBytes)*time.Second, longestLinger)
}

// ScoutStarted says what the scout is about to read.
func (k *Keeper) ScoutStarted(now clock.Instant, id ScoutID, start origin.ScoutStart) {
	s := &k.scout
	switch {
	case id != s.id || s.state != opening:
	case start.Timeline != s.history.Timeline || start.Fingerprint != s.facts.Fingerprint:
		k.ScoutEnded(now, id) // the member changed meanwhile
	default:
		s.state, s.after, s.described, s.log = open, start.After, start.Described, log{base: start.After, head: start.After}
	}
}

// ScoutProgress takes the keys of the next commits, after which none is missing up to through.
func (k *Keeper) ScoutProgress(now clock.Instant, id ScoutID, commits []origin.Commit, through wal.LSN) {
	if s := &k.scout; id == s.id && s.state == open {
		s.log.append(now, commits, through)
		if !s.forGap {
			s.log.dropWhile(func(r *record) bool { return r.End <= k.log.checked })
		}
		if k.trimLog(now); k.overfull() {
			k.ScoutEnded(now, id)
		}
	}
}

// ScoutInside says that the log which the scout has read ends inside a record, which began at from.
func (k *Keeper) ScoutInside(id ScoutID, from, to wal.LSN) {
	if s := &k.scout; id == s.id && s.state == open {
		s.torn.from, s.torn.to = from, to
	}
}

// reached returns the newest proof that a position satisfies. If the primary dies in the middle of a record, the
// replicas hold log that they can never replay. A scout can tell that no commit lies in it.
func (k *Keeper) reached(lsn wal.LSN) proof.Proof {
	s := &k.scout
	if s.state != open || lsn < s.torn.from || lsn >= s.torn.to || !s.history.Equal(k.ledger.History()) {
		return k.ledger.Within(lsn)
	}
	reached := k.ledger.Within(s.torn.to)
	reached.Through = min(reached.Through, lsn)
	return reached
}

// ScoutEnded says that the scout failed.
func (k *Keeper) ScoutEnded(now clock.Instant, id ScoutID) {
	if s := &k.scout; id == s.id && s.state != closed {
		k.closeScout()
		s.pause = min(max(shortestScoutPause, 2*s.pause), longestScoutPause)
		if s.retryAt = now.Add(s.pause); s.forGap && !s.early {
			k.gaps.failedUnder = s.stream
		}
	}
}

func (k *Keeper) closeScout() {
	k.effects.CloseScout()
	k.scout.state, k.scout.log, k.scout.torn.to, k.scout.ahead = closed, log{}, 0, nil
}

func (k *Keeper) openScout(member int, request origin.ScoutRequest) {
	s := &k.scout
	s.id++
	s.state, s.stream, s.history, s.facts = opening, k.stream.id, k.ledger.History(), k.facts.Version()
	s.after, s.early, request.History = request.After, k.stream.state != open, s.history
	k.effects.OpenScout(s.id, member, request)
}

// stepScout opens a scout when it could help, closes it when it cannot, and validates what it has found.
func (k *Keeper) stepScout(now clock.Instant) {
	if k.scoutAhead(now) {
		return
	}
	s := &k.scout
	source, usable := k.scoutingSample()
	gap := k.widestGap()
	// Nodes leave a keeper that lags alone, and need no scout from it. But the primary's keeper has
	// none for late decoding, so one must be ready for when both lag.
	late := usable && !source.Primary && k.log.ready() && k.proven.At != 0 &&
		k.ledger.Within(source.Replayed).At.Sub(k.proven.At) > scoutLag &&
		(k.nodes.followers > 0 || k.stream.partner.Primary || s.state != closed && !k.partnerWell(now))
	primary := k.ledger.Primary()
	torn := usable && !source.Primary && source.Held > source.Replayed &&
		k.ledger.Newest().At.Sub(k.ledger.Within(source.Replayed).At) > scoutLag && (primary < 0 || !k.answering(now, primary))
	needed := late || torn || usable && gap.From != 0
	if needed {
		s.neededAt = now
	}
	if s.state != closed && gap.From != 0 {
		if s.forGap = true; gap.After < max(s.after, s.log.base) {
			k.closeScout() // it would not reach back far enough
		}
	}
	switch {
	case s.state == closed:
		if needed && (now >= s.retryAt || gap.From != 0 && (s.stream != k.stream.id || s.early && k.stream.state == open)) {
			if s.forGap = gap.From != 0; !s.forGap {
				gap.After = k.log.checked
			}
			k.openScout(k.stream.member, origin.ScoutRequest{Restart: gap})
		}
	case !usable || s.stream != k.stream.id || !s.history.Equal(source.History) || s.facts != k.facts.Version():
		k.closeScout()
	case now.Sub(s.neededAt) > s.linger():
		k.closeScout()
		s.pause = 0
	case flaw.On(flaw.ScoutValidation):
		s.log.checked = s.log.head
	case source.Primary || min(s.log.head, source.Replayed) < s.described && !flaw.On(flaw.ScoutSummary):
		// What a primary has flushed may be neither shown nor durable.
		s.log.checked = 0
	default:
		// As for the stream, the probe speaks for the catalog, the ownership and the timeline.
		s.log.checked = min(s.log.head, source.Replayed)
	}
	if s.state == open && s.forGap {
		k.splice(now)
	}
}

// scoutingSample returns the last sample of the stream's source, if it speaks for a scout there. The
// stream itself may still be waiting to start.
func (k *Keeper) scoutingSample() (*proof.Member, bool) {
	m := k.ledger.Member(k.stream.member)
	return m, k.stream.state != closed && m.Started == k.stream.run && k.speaksForScout(k.stream.member)
}

// speaksForScout reports whether a member's last sample shows the keeper's history and facts.
func (k *Keeper) speaksForScout(member int) bool {
	m := k.ledger.Member(member)
	// A member that fails its probe may be shutting down, and would first send a scout all its log.
	return k.probes.members[member].err == nil && k.ledger.Verified(member) &&
		k.ledger.OnHistory(member) && m.History.Equal(k.ledger.History()) && factsOf(m).Version() == k.facts.Version()
}

// scoutCovers reports whether the scout has named every key that changed from one position to another.
func (k *Keeper) scoutCovers(from, to wal.LSN) bool {
	s := &k.scout
	return s.log.base <= from && to <= s.log.checked && s.history.Equal(k.ledger.History()) && s.facts == k.facts.Version()
}

// scouted answers a node's last poll, once, if the scout is ahead of the stream.
func (k *Keeper) scouted(n *node) *protocol.Scouted {
	l, asked := &k.scout.log, n.scoutFrom
	from := max(asked, l.base)
	if n.scoutFrom = 0; asked == 0 || n.slots == nil || l.checked <= k.log.checked || l.checked < from {
		return nil
	}
	piece, size := &protocol.Scouted{From: from, To: l.checked}, 0
	for _, r := range l.between(from, l.checked) {
		if commit := r.forSlots(n); !commit.Empty() {
			piece.Commits = append(piece.Commits, commit)
			if size += protocol.CommitSize(commit); size > feedWindow {
				piece.To = r.End
				break
			}
		}
	}
	horizon := k.reached(piece.To).At
	if ahead := k.scout.ahead; ahead != nil {
		horizon = min(horizon, ahead.probed)
	}
	piece.Horizon = n.arrivals.before(horizon)
	return piece
}
