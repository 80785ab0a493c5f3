package sim

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/keeper"
	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// The pace of a node's upkeep.
const (
	busyTick      = 4 * ms
	idleTick      = 20 * ms
	choreInterval = time.Second
	decayInterval = memory.DecayInterval
	readyPatience = 2 * time.Second
	// restartStagger is how long the second keeper goes on with an old list of members.
	restartStagger = 3 * time.Second
)

// node is a machine, which runs one process after another.
type node struct {
	id      placement.NodeID
	seat    uint16
	process *process // nil while it is down
	// awake is shut while the machine is paused or suspended. Its clock goes on counting.
	awake virtual.Gate
	etcd  virtual.Gate
	// watchDelay is how much later than its own reads the node hears of changes in etcd.
	watchDelay time.Duration
	uplink     uplink
	// lastArrival is when the last message that keeps its order gets here.
	lastArrival virtual.Time
	// Before ownersLateUntil, it does not hear what etcd has of the buckets' owners.
	ownersLateUntil virtual.Time
}

// process does for one cache and its keepers what package node does.
type process struct {
	world *World
	node  *node
	clock virtual.Clock
	store *memory.Memory
	cache *cache.Cache
	// runners is ordered by shard.
	runners []*runner
	// believed has the latest entry that it has seen of each shard, and settings the settings that it follows.
	believed []entry
	settings []int

	// view is the map that it follows.
	view *placement.Map

	notified                    bool
	changedAt, choreAt, decayAt virtual.Time
	unanswered                  int
	// loading has the shards whose saved rows are being loaded.
	loading map[keyspace.Shard]bool
}

func (w *World) addNode() *node {
	n := &node{id: placement.NodeID("node" + strconv.Itoa(len(w.nodes))), seat: uint16(len(w.nodes))}
	w.nodes, w.network.nodes[n.id] = append(w.nodes, n), n
	w.start(n)
	return n
}

func (w *World) start(n *node) {
	if n.process != nil {
		return
	}
	p := &process{world: w, node: n, clock: virtual.NewClock(w.Loop), store: memory.NewSeeded(w.setup.StoreBytes, w.Uint64())}
	p.cache = cache.New(cache.Options{Self: n.id, Memory: p.store, Seed: w.Uint64(), Send: p.Send, Audit: w.audit})
	p.cache.Recall(w.owners)
	p.cache.RecallRemains(w.accounts)
	p.believed, p.settings = make([]entry, len(w.entries)), make([]int, len(w.entries))
	w.keepTripwire()
	n.process, p.changedAt = p, w.Now()
	w.register(n, placement.Joining)
	p.after(w.Between(0, idleTick), p.tick)
	p.startSaving()
}

// kill ends a node's process. Its connections close, if the members can hear of it.
func (w *World) kill(n *node) {
	if p := n.process; p != nil {
		n.process = nil
		w.unanswered -= p.unanswered
		for _, r := range p.runners {
			r.stop()
		}
	}
}

func (p *process) now() clock.Instant { return clock.Instant(p.clock.Read(p.world.Now())) }

// do runs something in the process, once it is awake and if it still lives.
func (p *process) do(f func()) {
	if !p.node.awake.IsOpen() {
		// Whatever piled up during a pause is handled in no particular order.
		p.node.awake.Pass(func() { p.after(p.world.Between(0, ms), f) })
	} else if p.node.process == p {
		f()
	}
}

func (p *process) after(d time.Duration, f func()) { p.world.After(d, func() { p.do(f) }) }

// Send implements part of keeper.Effects, and serves the cache too.
func (p *process) Send(to placement.NodeID, message protocol.Message) {
	p.world.send(p.node, to, message)
}

func (p *process) receive(from placement.NodeID, message protocol.Message) {
	if p.world.tracing() {
		p.world.logf("%s <- %s %s", p.node.id, from, p.describe(message))
	}
	if !message.ForKeeper() {
		p.cache.Receive(p.now(), from, message)
	} else if r := p.runner(message.Shard); r != nil {
		r.keeper.Receive(p.now(), from, message)
		r.step()
	}
}

func (p *process) runner(shard keyspace.Shard) *runner {
	if i := slices.IndexFunc(p.runners, func(r *runner) bool { return r.shard.Number == shard }); i >= 0 {
		return p.runners[i]
	}
	return nil
}

// follow brings the process into line with the membership.
func (p *process) follow() {
	w := p.world
	view := w.membership.view()
	p.view, p.notified, p.changedAt = view, false, w.Now()
	var runners []*runner
	for _, shard := range w.store.Shards {
		p.believe(shard, w.entries[shard.Number])
		p.settings[shard.Number] = w.entries[shard.Number].settings
		if r := p.keep(shard, view); r != nil {
			runners = append(runners, r)
		}
	}
	p.runners = runners
	w.logf("%s follows a view of %d nodes", p.node.id, len(view.Nodes))
	p.cache.Configure(p.now(), cache.Config{Map: view, Spec: w.spec, BypassShards: w.membership.bypass})
}

// keep starts, reconfigures or stops the process's keeper of a shard, and returns the one that runs.
func (p *process) keep(shard *pgmodel.Shard, view *placement.Map) *runner {
	r, e := p.runner(shard.Number), p.believed[shard.Number]
	cfg := keeper.Config{Shard: shard.Number, Spec: p.world.spec.Shards[shard.Number], Nodes: len(view.Nodes), Map: view, Zones: view.KeeperZones(shard.Number, p.node.id)}
	cfg.SharesAddress = p.world.setup.SharedAddress
	cfg.Rank, cfg.Record, cfg.FormerLists = slices.Index(view.Keepers(shard.Number), p.node.id), e.record, e.formerLists()
	switch {
	case r == nil && cfg.Rank < 0:
	case r == nil:
		r = startRunner(p, shard, cfg, e)
	case cfg.Rank < 0:
		r.stop()
		r = nil
	case cfg.Spec.SameMembers(r.config.Spec):
		r.config, r.entry, r.settings, r.staleAt = cfg, e, e.settings, 0
		r.keeper.Reconfigure(p.now(), cfg)
	default:
		r.successor, r.staleAt = cfg, cmp.Or(r.staleAt, p.world.Now()+time.Duration(cfg.Rank)*restartStagger)
		r.config.Superseded = r.config.Superseded || !cluster.Overlap(r.config.Spec, cfg.Spec)
		r.take(e)
	}
	return r
}

// replaceStaleKeepers replaces those whose list of members has changed, when their turn has come.
func (p *process) replaceStaleKeepers() {
	for i, r := range p.runners {
		if r.staleAt != 0 && p.world.Now() >= r.staleAt {
			due := p.now().Add(r.staleAt - p.world.Now())
			last := r.keeper.Status(p.now())
			r.successor.Turn = proof.Turn{Listed: due.Add(-time.Duration(r.successor.Rank) * restartStagger), Due: due, WroteAfter: last.WroteAfter, VacantSince: last.VacantSince}
			r.stop()
			r.successor.Record, r.successor.FormerLists = r.config.Record, r.config.FormerLists
			p.runners[i] = startRunner(p, r.shard, r.successor, r.entry)
		}
	}
}

func (p *process) tick() {
	w, next := p.world, idleTick
	if p.cache.Tick(p.now()) {
		next = busyTick
	}
	p.after(next, p.tick)
	for _, r := range p.runners {
		r.timeOutProbes()
	}
	p.keepRegistered()
	p.replaceStaleKeepers()
	if w.Now() >= p.node.ownersLateUntil {
		w.owners = p.cache.Recall(w.owners)
	}
	if w.Now() >= p.decayAt {
		p.decayAt = w.Now() + decayInterval
		p.store.Decay()
	}
	if w.Now() >= p.choreAt {
		p.choreAt = w.Now() + choreInterval
		p.shareAccounts()
		p.reviewRoom()
		if key := p.cache.Sample(p.now()); key != "" && !w.membersDiffer {
			w.checker.Failf(check.Answers, "%s found that its entry for %s differed from the store", p.node.id, key)
		}
	}
}

// keepRegistered joins again after etcd has given the node up, and turns Active once it is warm.
func (p *process) keepRegistered() {
	w := p.world
	if !p.node.etcd.IsOpen() || p.notified {
		return
	}
	entry := w.membership.find(p.node)
	if entry == nil {
		w.register(p.node, placement.Joining)
	} else if entry.State == placement.Joining && p.cache.Warm() && (w.Now()-p.changedAt > readyPatience || p.cache.Serving(p.now())) {
		w.register(p.node, placement.Active)
	}
}
