// Package prober decides when each of a shard's members is asked how much log it has, and enters the answers in
// a proof.Ledger. It also reads and writes the shard's record, and dials each address anew to see if it has moved.
//
// Each member has at most one probe under way, so an answer is always dated by when its own question left.
// The prober knows nothing of streams, nodes or fills: those say what they wait for through Needs.
package prober

import (
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// Effects is how a prober acts. No method may block or call the keeper.
type Effects interface {
	// Probe must lead to exactly one Probed or ProbeFailed.
	Probe(member int, question origin.Question)
	// Redial asks for a new connection to a member that leaves no earlier than since. It leads to Redialed, with a sent between the two.
	Redial(member int, since clock.Instant)
	// ForceRecord makes the primary log a record of the running transactions.
	ForceRecord(primary int)
	Recording
}

// Config is the part of a keeper's that the prober goes by.
type Config struct {
	Shard         keyspace.Shard
	Spec          config.Shard
	Record        protocol.Record
	FormerLists   [][]string
	SharesAddress bool
}

// Needs is what the keeper's other parts want of the probes.
type Needs interface {
	// Haste says what waits for a member's next answer.
	Haste(member int) Haste
	// Question is called once for each probe, as it leaves.
	Question(now clock.Instant, member int) origin.Question
	// Record reports whether they rely on the record, which must then be read again and again.
	Record() bool
	// Spare reports whether the nodes take all their feed from the other keeper.
	Spare(now clock.Instant) bool
}

// Haste is how soon a member should be asked again.
type Haste uint8

const (
	// Regular says that nothing waits, so the next round will do.
	Regular Haste = iota
	// Young says that commits wait which the stream's source has replayed since its last answer, and no read waits for them.
	Young
	// Held says that older commits wait, and no read waits for them.
	Held
	// Awaited says that reads wait for commits which the stream has brought.
	Awaited
	// Urgent says that a fill or new facts wait for the member to replay or flush more.
	Urgent
)

// Prober schedules the questions to the members, one at a time for each.
type Prober struct {
	// Tick is the shortest that any node's feed has.
	Tick time.Duration

	config  Config
	effects Effects
	alarm   *clock.Alarm
	ledger  *proof.Ledger
	started clock.Instant

	members   []probe
	recording recording
	// round is the latest instant for which someone wants a proof.
	round clock.Instant
	// The history last changed at forkedAt, and the primary was last made to log a record at forcedAt.
	forkedAt, forcedAt clock.Instant
	writer             Writer
	leftovers          Leftovers
	// loneUntil is when no node relies any more on a keeper that had no other member.
	loneUntil clock.Instant
}

// New returns a prober that enters its answers in a ledger.
func New(now clock.Instant, config Config, effects Effects, alarm *clock.Alarm, ledger *proof.Ledger) *Prober {
	ledger.Leadership.Recall(now, config.Record)
	return &Prober{Tick: Tick, config: config, effects: effects, alarm: alarm, ledger: ledger, started: now, members: make([]probe, len(config.Spec.Members))}
}

// Reconfigure takes new settings or a new record. The list of members must stay the same.
func (pr *Prober) Reconfigure(now clock.Instant, config Config) {
	pr.noteLoneEnd(now)
	pr.config = config
	pr.ledger.Leadership.Reconfigure(now, config.Spec)
	if pr.ledger.Leadership.Recall(now, config.Record) {
		pr.recording.retryAt = 0
		pr.UrgeRound(now)
	}
}

// Step sends the probes, the calls to etcd and the dials that are due.
func (pr *Prober) Step(now clock.Instant, needs Needs) {
	pr.sendProbes(now, needs)
	pr.readRecord(now, needs)
	pr.writeRecord(now)
	pr.redial(now, needs)
}

// UrgeRound has every member asked again soon.
func (pr *Prober) UrgeRound(now clock.Instant) { pr.round = now }

// Urge has one member asked again soon.
func (pr *Prober) Urge(now clock.Instant, member int) { pr.members[member].urged = now }

// WantProof has every member asked again soon, unless it has been since an instant.
func (pr *Prober) WantProof(since clock.Instant) { pr.round = max(pr.round, since) }

// Probed takes a member's answer. If that changes the history, it returns how far the new one shares the old one's log.
func (pr *Prober) Probed(now clock.Instant, member int, sample *origin.Sample) (shared wal.LSN, forked bool) {
	p := &pr.members[member]
	p.inFlight, p.err, pr.recording.due = false, nil, true
	if pr.config.Spec.Members[member].Out {
		pr.ledger.ObserveOut(member, p.sent, now, *sample)
		return 0, false
	}
	if sample.Replayed != pr.ledger.Member(member).Replayed {
		p.stalledSince = now
	}
	p.roundTrip.note(now.Sub(p.sent))

	before := pr.ledger.Leadership.History()
	forked = pr.ledger.Observe(member, p.sent, now, *sample)
	if history := pr.ledger.Leadership.History(); !forked && !history.Equal(before) {
		shared, forked = history.Shared(before), true
	}
	if forked {
		pr.forkedAt = now
		pr.UrgeRound(now)
	}
	p.address.noteNaming(now, pr.ledger.Leadership.AwaitsDial(member))
	if pr.ledger.Leadership.IsPrimary(member) && sample.OldestWriter != pr.writer.XID {
		pr.writer = Writer{sample.OldestWriter, now}
	}
	if len(pr.config.Spec.Members) == 1 {
		pr.leftovers.observe(p.sent, sample, pr.config.FormerLists)
	}
	return shared, forked
}

// ProbeOverdue has a member count as failing until its probe ends. It ignores news that an answer has overtaken.
func (pr *Prober) ProbeOverdue(now clock.Instant, member int, err error) {
	if p := &pr.members[member]; p.inFlight && now.Sub(p.sent) >= AnswerAge {
		p.err = err
	}
}

// ProbeFailed takes the failure of a probe.
func (pr *Prober) ProbeFailed(now clock.Instant, member int, err error) {
	p := &pr.members[member]
	p.inFlight, p.err = false, err
	p.address.probeFailed(err)
	pr.ledger.ProbeFailed(now, p.sent, member)
	pr.noteSilence(now, member)
	pr.ledger.OutOfReach(now, member)
}
