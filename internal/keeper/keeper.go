// Package keeper looks after one shard on behalf of all cache nodes. It probes the members,
// reads the stream, feeds the nodes, and, while it is the guard, grants the shard's fills.
//
// A Keeper is a state machine without I/O, and is not safe for concurrent use. Its owner passes
// it events, each with a clock reading taken after the event, then calls Step, which acts
// through Effects. Any number of keepers may run for a shard at once: each is right on its own,
// and at most one spends each share of the budget.
package keeper

import (
	"time"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/placement"
	"github.com/freshet/freshet/internal/proof"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/wal"
)

// Effects is how a keeper acts. No method may block or call the keeper.
type Effects interface {
	Send(to placement.NodeID, message protocol.Message)
	// Probe must lead to exactly one Probed or ProbeFailed. Locks are the budget locks to
	// hold on the member.
	Probe(member int, locks origin.Locks)
	// OpenStream leads to StreamStarted, StreamProgress and StreamEnded.
	OpenStream(id StreamID, member int)
	CloseStream(id StreamID)
	// Confirm sets the position that the stream may acknowledge to its member.
	Confirm(id StreamID, lsn wal.LSN)
	// Nudge makes the primary log a record of the running transactions.
	Nudge(primary int)
	// Fill reads a leased key, and leads to Filled.
	Fill(lease origin.Lease)
	Scouting
}

// Config is what a keeper is told. All but Shard and the list of members may change.
type Config struct {
	Shard keyspace.Shard
	Spec  config.Shard
	// Rank is this keeper's place among the shard's keepers, from zero.
	Rank int
	// Nodes is the number of cache nodes.
	Nodes int
	// Superseded says that other keepers have a newer list of members, and may need none of this one's locks.
	Superseded bool
}

// Keeper is one keeper of one shard.
type Keeper struct {
	config  Config
	effects Effects
	started clock.Instant

	ledger *proof.Ledger
	probes probes
	facts  protocol.Facts
	// factsThrough is the last position at which facts were seen to hold.
	factsThrough wal.LSN

	stream stream
	log    log
	// proven is the newest proof that the log has reached.
	proven proof.Proof
	scout  scout

	nodes  nodes
	guard  guard
	leases leases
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
	return &Keeper{
		config: config, effects: effects, started: now,
		ledger: proof.NewLedger(config.Spec),
		probes: probes{members: make([]probe, members)},
		nodes:  nodes{byID: map[placement.NodeID]*node{}},
		guard:  newGuard(now, members, config.Rank),
		leases: newLeases(seed),
	}
}

// Reconfigure changes the limit, the declaration, the marks, the rank or the node count.
func (k *Keeper) Reconfigure(config Config) {
	k.config = config
	k.ledger.Reconfigure(config.Spec)
}

// Receive takes a message from a node.
func (k *Keeper) Receive(now clock.Instant, from placement.NodeID, message protocol.Message) {
	switch {
	case message.Poll != nil:
		k.polled(now, k.nodes.hear(now, from, message.Registration, message.Poll.Sent), message.Poll)
	case message.Want != nil:
		k.wanted(now, k.nodes.hear(now, from, message.Registration, message.Want.Sent), message.Want)
	case message.Filled != nil:
		k.Filled(now, message.Filled.Lease, message.Filled.Fill)
	case message.Notice != nil:
		if message.Notice.Promoted != "" {
			k.ledger.Announce(now, message.Notice.Promoted)
		}
		k.probes.urgeRound(now)
	}
}

// Step acts on the events so far, and returns when it should next be called if none come.
func (k *Keeper) Step(now clock.Instant) clock.Instant {
	if now >= k.nextSweep {
		k.nextSweep = now.Next(sweepInterval)
		k.log.trim(now)
		k.nodes.forgetSilent(now)
		k.sweepLeases(now)
		k.yieldIfIsolated(now)
		k.offerShare(now)
		k.steerStream(now)
	}
	k.wake = k.nextSweep
	k.vet()
	k.stepScout(now)
	k.stepGuard(now)
	k.stepLeases(now)
	k.report(now)
	k.sendProbes(now)
	return k.wake
}

func (k *Keeper) wakeAt(at clock.Instant) { k.wake = min(k.wake, at) }

func (k *Keeper) send(to *node, message protocol.Message) {
	message.Shard, message.Registration = k.config.Shard, to.registration
	k.effects.Send(to.id, message)
}
