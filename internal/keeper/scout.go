package keeper

import (
	"time"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/flaw"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/wal"
)

// While the stream is behind its source's replay, a scout on the same replica names the keys that
// the stream has yet to bring. Nodes can then go on serving all the others.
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
	// OpenScout leads to ScoutStarted, ScoutProgress and ScoutEnded. No commit up to after is wanted.
	OpenScout(id ScoutID, member int, after wal.LSN)
	CloseScout()
}

type scout struct {
	id    ScoutID
	state streamState
	// A scout lasts only as long as the stream, the history and the facts that it was opened under.
	stream  StreamID
	history wal.History
	facts   protocol.FactsVersion
	// after is where it started.
	after wal.LSN
	log   log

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
		s.state, s.after, s.log = open, start.After, log{base: start.After, head: start.After}
	}
}

// ScoutProgress takes the keys of the next commits, after which none is missing up to through.
func (k *Keeper) ScoutProgress(now clock.Instant, id ScoutID, commits []origin.Commit, through wal.LSN) {
	if s := &k.scout; id == s.id && s.state == open {
		s.log.append(now, commits, through)
		if s.log.dropThrough(k.log.checked); s.log.bytes > logBytes {
			k.ScoutEnded(now, id)
		}
	}
}

// ScoutEnded says that the scout failed.
func (k *Keeper) ScoutEnded(now clock.Instant, id ScoutID) {
	if s := &k.scout; id == s.id && s.state != closed {
		k.closeScout()
		s.pause = min(max(shortestScoutPause, 2*s.pause), longestScoutPause)
		s.retryAt = now.Add(s.pause)
	}
}

func (k *Keeper) closeScout() {
	k.effects.CloseScout()
	k.scout.state, k.scout.log = closed, log{}
}

// stepScout opens a scout when it could help, closes it when it cannot, and vets what it has found.
func (k *Keeper) stepScout(now clock.Instant) {
	s := &k.scout
	source, usable := k.vettingSample()
	// A member that fails its probe may be shutting down, and would first send a scout all its log.
	usable = usable && k.probes.members[k.stream.member].err == nil &&
		!source.Primary && k.log.ready() && source.History.Equal(k.ledger.History())
	// Nodes leave a keeper that lags alone, and need no scout from it.
	needed := usable && k.ledger.Within(source.Replayed).At.Sub(k.proven.At) > scoutLag && k.proven.At != 0 &&
		(k.nodes.followers > 0 || s.state != closed && !k.partnerWell(now))
	if needed {
		s.neededAt = now
	}
	switch {
	case s.state == closed:
		if needed && now >= s.retryAt {
			s.id++
			s.state, s.stream, s.history, s.facts = opening, k.stream.id, k.ledger.History(), k.facts.Version()
			k.effects.OpenScout(s.id, k.stream.member, k.log.checked)
		}
	case !usable || s.stream != k.stream.id || !s.history.Equal(source.History) || s.facts != k.facts.Version():
		k.closeScout()
	case now.Sub(s.neededAt) > s.linger():
		k.closeScout()
		s.pause = 0
	case flaw.On(flaw.ScoutVetting):
		s.log.checked = s.log.head
	default:
		// As for the stream, the probe speaks for the catalog, the ownership and the timeline.
		s.log.checked = min(s.log.head, source.Replayed)
	}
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
		if commit := r.forSlots(n); len(commit.Changes) > 0 {
			piece.Commits = append(piece.Commits, commit)
			if size += protocol.CommitSize(commit); size > feedWindow {
				piece.To = r.End
				break
			}
		}
	}
	piece.Horizon = n.clock.before(k.ledger.Within(piece.To).At)
	return piece
}

// dropThrough forgets the commits that end no later than a position.
func (l *log) dropThrough(lsn wal.LSN) {
	n := l.count(lsn)
	for i := range l.records[:n] {
		l.base, l.bytes = l.records[i].End, l.bytes-l.records[i].size
	}
	clear(l.records[:n])
	l.records = l.records[n:]
}
