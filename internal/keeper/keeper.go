// Package keeper does all the talking to one shard's PostgreSQL servers (its members) for all cache
// nodes. Two nodes run a keeper for each shard. Its parts are packages, each of which uses only those before it:
//
//   - proof turns the members' answers into proofs: "every write acknowledged before this time lies at or below this LSN".
//   - prober keeps asking each member how much log it has. It also names the primary in the shard's record,
//     and its probes admit that one to take writes.
//   - stream reads logical replication into a short log, and holds each commit back until a probe has confirmed its source.
//   - feed answers the nodes' polls, and sends them that log.
//   - guard grants the fills of their misses, within the shard's origin limit.
//
// A Keeper is a state machine without I/O, and is not safe for concurrent use. Its owner passes
// it events (events.go), each with a clock reading taken after the event, then calls Step, which acts
// through Effects. Any number of keepers may run for a shard at once: each is right on its own,
// and at most one spends each share of the limit.
package keeper

import (
	"cmp"
	"time"

	"github.com/freshet/freshet/internal/keeper/feed"
	"github.com/freshet/freshet/internal/keeper/guard"
	"github.com/freshet/freshet/internal/keeper/prober"
	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/keeper/stream"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
)

// Effects is how a keeper acts. No method may block or call the keeper.
type Effects interface {
	prober.Effects
	stream.Effects
	feed.Effects
	guard.Effects
}

// These let a keeper's owner do without the packages of its parts.
type (
	// Recording is the part of Effects that reaches the shard's record.
	Recording = prober.Recording
	// StreamID tells a keeper's streams apart.
	StreamID = stream.ID
	// ScoutID tells its scouts apart.
	ScoutID = stream.ScoutID
	// Memory is shared by the logs of one node's keepers.
	Memory = stream.Memory
)

// Keeper is one keeper of one shard. It passes each event to the parts that it concerns, and steps them in order.
type Keeper struct {
	config Config
	ledger *proof.Ledger

	prober *prober.Prober
	stream *stream.Reader
	nodes  *feed.Nodes
	feed   *feed.Feed
	guard  *guard.Guard
	needs  needs

	stalls stalls
	pace   pace
	// alarm is when Step wants to run next.
	alarm     clock.Alarm
	nextSweep clock.Instant
}

// sweepInterval is how often expired things are cleared away.
const sweepInterval = 100 * time.Millisecond

// New returns a keeper that knows nothing yet. The seed keeps its lease ids apart from other keepers'.
func New(now clock.Instant, config Config, seed uint64, effects Effects) *Keeper {
	k := &Keeper{config: config, ledger: proof.NewLedger(config.Spec), nodes: feed.NewNodes(config.Shard, effects)}
	k.ledger.Leadership.TakeTurn(config.Turn)
	k.prober = prober.New(now, config.forProber(), effects, &k.alarm, k.ledger)
	k.stream = stream.New(now, config.forStream(), effects, &k.alarm, k.ledger, k.prober, k.nodes, cmp.Or(config.Memory, new(Memory)))
	k.feed = feed.New(&k.alarm, k.ledger, k.prober, k.stream, k.nodes)
	k.guard = guard.New(now, config.forGuard(), seed, effects, &k.alarm, k.ledger, k.prober, k.stream, k.nodes)
	k.needs = needs{spec: &k.config.Spec, ledger: k.ledger, stream: k.stream, nodes: k.nodes, guard: k.guard}
	return k
}

// Reconfigure changes the limit, the declaration, the marks, the rank or the node count.
func (k *Keeper) Reconfigure(now clock.Instant, config Config) {
	k.config = config
	k.prober.Reconfigure(now, config.forProber())
	k.stream.Reconfigure(config.forStream())
	k.guard.Reconfigure(now, config.forGuard())
}

// Step acts on the events so far, and returns when it should next be called if none come.
func (k *Keeper) Step(now clock.Instant) clock.Instant {
	k.stalls.judge(now)
	if now >= k.nextSweep {
		k.nextSweep = now.Next(sweepInterval)
		k.nodes.ForgetSilent(now)
		partner := k.nodes.Opinion(now, k.config.Nodes)
		k.pace.judge(now, partner)
		k.guard.Sweep(now, k.pace.aside, partner)
		k.stream.Sweep(now)
	}
	k.alarm.At = k.nextSweep
	k.stream.Step(now)
	k.feed.StepPages(now)
	k.guard.Step(now)
	k.feed.Step(now, k.describe)
	k.prober.Step(now, &k.needs)
	return k.stalls.expect(now, k.alarm.At)
}

// Catalog returns what the stream should decode under. It is nil until a member has answered.
func (k *Keeper) Catalog() *origin.Catalog { return k.stream.Catalog() }

// StreamPause says that the stream may be left unread until the clock's next multiple of it, so that
// its commits come in batches.
func (k *Keeper) StreamPause() time.Duration {
	switch {
	case k.nodes.Waiting() || k.guard.AwaitsReplay() && k.stream.FromPrimary():
		return 0
	case k.nodes.Following():
		return k.prober.Tick
	}
	return prober.Interval
}

// StreamChoked says that the stream should be left unread until a probe has let its commits go.
func (k *Keeper) StreamChoked() bool { return k.stream.Choked() }

// Close gives the keeper's memory back. It must not be used afterwards.
func (k *Keeper) Close() { k.stream.Close() }
