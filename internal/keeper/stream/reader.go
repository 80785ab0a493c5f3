// Package stream reads a shard's logical replication into a short log, from which nodes are fed.
//
// A commit counts only once a probe has found its source past it, on the same history and with the same
// facts: up to Log.Checked the log names every key that changed. A Reader chooses the source (source.go), adopts
// new facts (facts.go), validates (validate.go), and runs a scout where the stream is late or has a gap (scout.go).
package stream

import (
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/prober"
	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// Effects is how a Reader acts. No method may block or call the keeper.
type Effects interface {
	// OpenStream leads to Started, Progress and Ended.
	OpenStream(id ID, member int)
	// CloseStream says why, for the log.
	CloseStream(id ID, why error)
	// Confirm sets the position that the stream may acknowledge to its member. Zero is none.
	Confirm(id ID, lsn wal.LSN)
	Scouting
	Surveying
}

// Config is the part of a keeper's that the Reader goes by.
type Config struct {
	Spec        config.Shard
	Rank, Nodes int
	Zones       placement.KeeperZones
	Trial, Sole bool
}

// Subscribers are the nodes that take the log.
type Subscribers interface {
	// Following reports whether any of them has this keeper as its source.
	Following() bool
	// Gaps returns those that they ask to have closed.
	Gaps() []Gap
	// ReportToAll says that there is news for all of them.
	ReportToAll()
	// LogLost says that the log has been emptied, so they must ask for their feeds anew.
	LogLost()
	// Forked says that the history has changed, so their positions and gaps are void.
	Forked()
}

// Reader keeps one stream open, and holds the log and the facts that come of it.
type Reader struct {
	config      Config
	effects     Effects
	alarm       *clock.Alarm
	ledger      *proof.Ledger
	prober      *prober.Prober
	subscribers Subscribers
	started     clock.Instant

	members []candidate
	facts   protocol.Facts
	// factsThrough is the last position at which facts were seen to hold.
	factsThrough wal.LSN
	// borrowed says that the facts came from a replica, and the source has yet to show them.
	borrowed bool
	// received is what proof.Ledger.Received was when the stream's primary was last probed.
	received wal.LSN
	// besideLone says that the last validation, of a replica's stream, went by primaryShows too.
	besideLone bool

	stream    stream
	log       Log
	trust     trust
	retention retention
	unawaited unawaited
	showing   showing
	// proven is the newest proof that the log has reached.
	proven  proof.Proof
	scout   scout
	gaps    gaps
	surveys surveys
	// charged is how much of memory the two logs held when it was last told.
	memory  *Memory
	charged int
}

// candidate is what is known of a member as a source of streams and facts.
type candidate struct {
	// slotAt is when it last showed a slot of the tier, which a new stream can copy.
	slotAt clock.Instant
	// shunnedUntil is when a member that refused streams is worth another try.
	shunnedUntil clock.Instant
	// refuses says that it has refused refuseAfter streams in a row, and started none since.
	refuses  bool
	sighting sighting
	// firstHeld is how much log it had when the probes' connection was new.
	connection origin.ConnectionID
	firstHeld  wal.LSN
	// witness is its latest sample that showed the keeper's facts.
	witness proof.Member
}

// New returns a Reader with no stream yet. It counts against memory until it is closed.
func New(now clock.Instant, config Config, effects Effects, alarm *clock.Alarm, ledger *proof.Ledger, prober *prober.Prober, subscribers Subscribers, memory *Memory) *Reader {
	memory.keepers.Add(1)
	return &Reader{
		config: config, effects: effects, alarm: alarm, ledger: ledger, prober: prober, subscribers: subscribers,
		started: now, memory: memory, members: make([]candidate, len(config.Spec.Members)),
	}
}

// Reconfigure takes new settings. The list of members must stay the same.
func (rd *Reader) Reconfigure(config Config) { rd.config = config }

// Log returns the log, at an address that never changes. Only the Reader writes to it.
func (rd *Reader) Log() *Log { return &rd.log }

// Proven is the newest proof that the log has reached.
func (rd *Reader) Proven() proof.Proof { return rd.proven }

// Late reports whether that proof is older than a working stream would leave it.
func (rd *Reader) Late(now clock.Instant) bool { return now.Sub(rd.proven.At) > prober.StuckAge }

// Sweep does the work that need not follow every event.
func (rd *Reader) Sweep(now clock.Instant) {
	rd.trimLog(now)
	rd.steer(now)
	rd.releaseLog(now)
}

// Step validates and confirms what the stream has brought, and runs a scout if one would help.
func (rd *Reader) Step(now clock.Instant) {
	rd.validate(now)
	rd.confirm(now)
	rd.stepScout(now)
	rd.stepSurveys(now)
}

// Probed takes the answer of a member in service, with what prober.Prober.Probed made of it.
func (rd *Reader) Probed(now clock.Instant, member int, sample *origin.Sample, shared wal.LSN, forked bool) {
	if sample.Restart.After != 0 {
		rd.members[member].slotAt = now
	}
	if m := &rd.members[member]; sample.Connection != m.connection {
		m.connection, m.firstHeld = sample.Connection, sample.Held
	}
	if forked {
		rd.forked(now, shared)
	}
	rd.learnFacts(now, member)
	rd.learnDoubts(member)
	if member == rd.ledger.Leadership.Primary() {
		rd.noteShown(now, member, sample)
	}
	if sample.Primary && member == rd.stream.member {
		rd.trust.unsettled(sample.Unsettled, sample.Replayed)
	}
	if rd.ledger.Leadership.OnHistory(member) && rd.ledger.Continuity.Verified(member) {
		// A replica that is replaying a writer's commit shows it as ended, and cannot say where that record ends.
		if sample.Primary || sample.After <= sample.Replayed {
			rd.trust.writersEnded(sample.Catalog, sample.Straddled, sample.After)
		}
		if s := &rd.stream; s.state == open && member == s.member && sample.Started == s.run && rd.ledger.Member(member).Sent >= s.since {
			rd.slotWaited()
		}
		rd.noteRestart(sample.Restart)
	}
	if sample.Overheld && member == rd.stream.member {
		rd.Ended(now, rd.stream.id, errOverheld)
	}
	if rd.stream.state == closed || member == rd.stream.member {
		rd.steer(now)
	}
}

// forked takes back whatever was believed about the log beyond the point where the new history
// leaves the old. Commits beyond it stay in the log, and go out again if the source turns out
// to have followed the new timeline.
func (rd *Reader) forked(now clock.Instant, shared wal.LSN) {
	if shared == 0 || rd.facts.Since > shared {
		// The new timeline may reach the same epoch by other moves, so the version would not tell.
		rd.facts, rd.trust.renew = protocol.Facts{}, true
	}
	rd.trust.forked(shared)
	rd.forgetSightings()
	rd.surveys, rd.showing = surveys{}, showing{}
	rd.factsThrough = min(rd.factsThrough, shared)
	rd.proven.Through = min(rd.proven.Through, shared)
	// What a scout put in front of the log cannot be cut in the middle.
	// A stream that is still opening may be in a database that has since been replaced.
	if rd.gaps.forked(shared); shared == 0 || shared < max(rd.log.Base, rd.trust.scouted) {
		rd.closeStream(now, errPastFork)
		rd.log = Log{}
	}
	rd.log.Checked = min(rd.log.Checked, shared)
	rd.subscribers.Forked()
}

// FeedState describes the stream for a report. It has no piece of the feed yet.
func (rd *Reader) FeedState(now clock.Instant) protocol.FeedState {
	scoutFailed := rd.gaps.failedUnder == rd.stream.id && now < rd.scout.retryAt
	state := protocol.FeedState{Restart: rd.gaps.offered, CannotBridge: scoutFailed}
	if rd.log.Ready() {
		state.Source, state.Base, state.Head, state.Began = rd.source(), rd.log.Base, rd.log.Checked, rd.stream.since
		state.Landmark, state.Surveying = rd.Landmark(rd.log.Checked), rd.surveying()
	}
	return state
}
