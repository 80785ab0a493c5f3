package sim

import (
	"slices"
	"strconv"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/keeper"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

// The pace of a node's upkeep.
const (
	busyTick      = 4 * ms
	idleTick      = 20 * ms
	choreInterval = time.Second
	decayInterval = 5 * time.Second
	readyPatience = 2 * time.Second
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
	// lastArrival is when the last message that keeps its order gets here.
	lastArrival virtual.Time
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

	notified                    bool
	changedAt, choreAt, decayAt virtual.Time
	unanswered                  int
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
	p.cache = cache.New(cache.Options{Self: n.id, Memory: p.store, Seed: w.Uint64(), Send: p.Send})
	p.cache.Recall(w.owners)
	n.process, p.changedAt = p, w.Now()
	w.register(n, placement.Joining)
	p.after(w.Between(0, idleTick), p.tick)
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
	p.notified, p.changedAt = false, w.Now()
	var runners []*runner
	for _, shard := range w.store.Shards {
		r, rank := p.runner(shard.Number), slices.Index(view.Keepers(shard.Number), p.node.id)
		cfg := keeper.Config{Shard: shard.Number, Spec: w.spec.Shards[shard.Number], Rank: rank, Nodes: len(view.Nodes)}
		e := w.entries[shard.Number]
		cfg.Record, cfg.FormerLists = e.record, e.formerLists
		switch {
		case rank < 0 && r != nil:
			r.stop()
		case rank < 0:
		case r == nil:
			runners = append(runners, startRunner(p, shard, cfg, e))
		default:
			r.config, r.entry = cfg, e
			r.keeper.Reconfigure(p.now(), cfg)
			runners = append(runners, r)
		}
	}
	p.runners = runners
	w.logf("%s follows a view of %d nodes", p.node.id, len(view.Nodes))
	p.cache.Configure(p.now(), cache.Config{Map: view, Spec: w.spec, BypassShards: w.membership.bypass})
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
	w.owners = p.cache.Recall(w.owners)
	if w.Now() >= p.decayAt {
		p.decayAt = w.Now() + decayInterval
		p.store.Decay()
	}
	if w.Now() >= p.choreAt {
		p.choreAt = w.Now() + choreInterval
		if key := p.cache.Sample(p.now()); key != "" {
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
