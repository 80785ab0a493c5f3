// Package keeper does all the talking to one shard's PostgreSQL servers (its members) for all cache
// nodes. Two nodes run a keeper for each shard. It has three jobs:
//
//   - Probe. It keeps asking each member how much log it has (probes.go). Package proof turns the answers
//     into proofs: "every write acknowledged before this time lies at or below this LSN". The keeper also
//     names the primary in the shard's record (record.go), and its probes admit that one to take writes.
//   - Feed. It reads logical replication (stream.go) into a short log (log.go), holds each commit back
//     until a probe has confirmed its source (validate.go), and then sends it to the nodes (feed.go).
//   - Fill. A node that misses sends a want. All wants for one key make one demand (demand.go). The demand
//     waits for a permit, which is one read of the shard's origin limit (allowance.go), and then gets a
//     lease, which is one query on one member (lease.go). Only a keeper that holds an advisory lock may
//     give out permits, and it is then called a guard (guard.go).
//
// A Keeper is a state machine without I/O, and is not safe for concurrent use. Its owner passes
// it events, each with a clock reading taken after the event, then calls Step, which acts
// through Effects. Any number of keepers may run for a shard at once: each is right on its own,
// and at most one spends each share of the limit.
package keeper

import (
	"cmp"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// Effects is how a keeper acts. No method may block or call the keeper.
type Effects interface {
	Send(to placement.NodeID, message protocol.Message)
	// Probe must lead to exactly one Probed or ProbeFailed.
	Probe(member int, question origin.Question)
	// Redial makes a new connection to a member, and leads to Redialed with the same sent.
	Redial(member int, sent clock.Instant)
	// OpenStream leads to StreamStarted, StreamProgress and StreamEnded.
	OpenStream(id StreamID, member int)
	CloseStream(id StreamID)
	// Confirm sets the position that the stream may acknowledge to its member. Zero is none.
	Confirm(id StreamID, lsn wal.LSN)
	// ForceRecord makes the primary log a record of the running transactions.
	ForceRecord(primary int)
	// Fill reads a leased key, and leads to Filled.
	Fill(lease origin.Lease)
	Scouting
	Recording
}

// Config is what a keeper is told. All but Shard and the list of members may change.
type Config struct {
	Shard keyspace.Shard
	Spec  config.Shard
	// Rank is this keeper's place among the shard's keepers, from zero.
	Rank int
	// Nodes is the number of cache nodes.
	Nodes int
	// Trial says that the keeper only probes, to find out whether it could stand in for the others.
	Trial bool
	// Superseded says that other keepers have a newer list of members, and may need none of this one's locks.
	Superseded bool
	// Record is the shard's, from the same view of etcd as Spec.
	Record protocol.Record
	// FormerLists has the servers in service under each earlier Spec that some node may still be using.
	FormerLists [][]string
	// Memory, if set, is shared with the node's other keepers. Only the first Config's counts.
	Memory *Memory
	// Adrift says that this node may have been removed from the cluster, so that the members could have
	// changed without its knowing. It then spends only with the lock of every member. Contested says that
	// some other node may be in that state, and this one then needs the lock of every member that answers.
	Adrift, Contested bool
}

// Keeper is one keeper of one shard.
type Keeper struct {
	config  Config
	effects Effects
	started clock.Instant

	ledger    *proof.Ledger
	probes    probes
	recording recording
	facts     protocol.Facts
	// factsThrough is the last position at which facts were seen to hold.
	factsThrough wal.LSN

	stream    stream
	log       log
	trust     trust
	retention retention
	unawaited unawaited
	// proven is the newest proof that the log has reached.
	proven proof.Proof
	scout  scout
	gaps   gaps
	// charged is how much of memory the two logs held when it was last told.
	memory  *Memory
	charged int

	nodes  nodes
	guard  guard
	leases leases
	locked lockedTables
	fits   fits
	// fillProblem is why the last fill failed, if it did.
	fillProblem string

	// wake is when Step wants to run next.
	wake      clock.Instant
	nextSweep clock.Instant
}

// sweepInterval is how often expired things are cleared away.
const sweepInterval = 100 * time.Millisecond

// New returns a keeper that knows nothing yet. The seed keeps its lease ids apart from other keepers'.
func New(now clock.Instant, config Config, seed uint64, effects Effects) *Keeper {
	members := len(config.Spec.Members)
	memory := cmp.Or(config.Memory, new(Memory))
	memory.keepers.Add(1)
	ledger := proof.NewLedger(config.Spec)
	ledger.Recall(now, config.Record)
	return &Keeper{
		config: config, effects: effects, started: now, memory: memory,
		ledger: ledger,
		probes: probes{members: make([]probe, members)},
		nodes:  nodes{byID: map[placement.NodeID]*node{}},
		guard:  newGuard(now, members, config.Rank),
		leases: newLeases(seed),
	}
}

// Reconfigure changes the limit, the declaration, the marks, the rank or the node count.
func (k *Keeper) Reconfigure(now clock.Instant, config Config) {
	if config.Spec.Acks != k.config.Spec.Acks || len(k.config.FormerLists) > 0 {
		k.guard.settingsAt = now
	}
	k.config = config
	k.ledger.Reconfigure(now, config.Spec)
	if k.ledger.Recall(now, config.Record) {
		k.recording.retryAt = 0
		k.probes.urgeRound(now)
	}
}

// Receive takes a message from a node.
func (k *Keeper) Receive(now clock.Instant, from placement.NodeID, message protocol.Message) {
	switch {
	case message.Poll != nil:
		k.polled(now, k.hear(now, from, message.Registration, message.Poll.Sent), message.Poll)
	case message.Want != nil:
		k.fits.wantedAt = now
		k.wanted(now, k.hear(now, from, message.Registration, message.Want.Sent), message.Want)
	case message.Notice != nil:
		k.probes.urgeRound(now)
	}
}

// hear notes a node's message. The first of a registration starts a round of probes, since no earlier proof can be dated on
// that node's clock. Until the next round, its reads would wait and its fills would be repeated in vain.
func (k *Keeper) hear(now clock.Instant, from placement.NodeID, registration protocol.Registration, sent clock.Instant) *node {
	n := k.nodes.hear(now, from, registration, sent)
	if n.firstSent == sent {
		k.probes.urgeRound(now)
	}
	return n
}

// Step acts on the events so far, and returns when it should next be called if none come.
func (k *Keeper) Step(now clock.Instant) clock.Instant {
	k.fits.judge(now)
	if now >= k.nextSweep {
		k.nextSweep = now.Next(sweepInterval)
		k.trimLog(now)
		k.nodes.forgetSilent(now)
		k.sweepLeases(now)
		k.yieldIfIsolated(now)
		k.offerShare(now)
		k.steerStream(now)
		k.releaseLog(now)
	}
	k.wake = k.nextSweep
	k.validate(now)
	k.confirmStream(now)
	k.stepScout(now)
	k.stepGuard(now)
	k.stepLeases(now)
	k.report(now)
	k.sendProbes(now)
	k.stepRecord(now)
	k.redial(now)
	return k.fits.expect(now, k.wake)
}

func (k *Keeper) wakeAt(at clock.Instant) { k.wake = min(k.wake, at) }

func (k *Keeper) send(to *node, message protocol.Message) {
	message.Shard, message.Registration = k.config.Shard, to.registration
	k.effects.Send(to.id, message)
}
