package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/reactor"
)

const (
	// busyTick paces the cache's timeouts while reads are waiting.
	busyTick = 4 * time.Millisecond
	// choreTick paces the checks of readiness and of the keepers' configuration.
	choreTick      = 100 * time.Millisecond
	sampleInterval = time.Second
	// readyPatience is how long a sick shard may keep this node from taking over its slots.
	readyPatience = 5 * time.Second
)

// startUpkeep runs the node's timers until the returned function is called. They outlast the
// signal to stop, because the node serves until it has handed over.
func (n *node) startUpkeep() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	n.ticker.timer.Reset(0)
	running.Go(func() { n.doChores(ctx) })
	running.Go(func() { n.tryLogins(ctx) })
	running.Go(func() { n.followRecords(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}

// ticker calls the cache's Tick: often while reads are waiting, and otherwise for each poll.
type ticker struct {
	timer   *reactor.Timer
	ticking atomic.Bool
	// busy says that the timer is set to busyTick. The lock keeps the two together.
	mu   sync.Mutex
	busy bool
}

func newTicker(n *node) *ticker {
	t := new(ticker)
	tick := func() {
		if t.ticking.Swap(true) {
			return // The Tick under way sets the timer.
		}
		now := clock.Now()
		t.mu.Lock()
		t.busy = false
		t.mu.Unlock()
		waiting := n.cache.Tick(now)
		t.ticking.Store(false)
		t.mu.Lock()
		next := now.Next(n.cache.TickInterval()).Sub(clock.Now())
		if t.busy = t.busy || waiting; t.busy {
			next = busyTick
		}
		t.timer.Reset(next)
		t.mu.Unlock()
		n.mesh.Flush()
	}
	// A Tick waits for every shard's lock. On a swamped loop, the keepers' timers would wait with it.
	t.timer = n.loop.NewTimer(func() { n.loop.Do(tick) })
	return t
}

func (t *ticker) hasten() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.busy {
		t.busy = true
		t.timer.Reset(busyTick)
	}
}

// reader is the cache, with the ticker that a waiting read needs.
type reader struct {
	*cache.Cache
	ticker *ticker
}

func (r reader) Await(now clock.Instant, read *cache.Read, deadline clock.Instant, caller cache.Caller) {
	r.Cache.Await(now, read, deadline, caller)
	r.ticker.hasten()
}

// relayMisses has the node's loop take over the misses that found their shard locked.
func (n *node) relayMisses() {
	n.loop.Soon(func() {
		n.cache.AwaitRelayed(clock.Now)
		n.ticker.hasten()
		n.mesh.Flush()
	})
}

func (n *node) doChores(ctx context.Context) {
	chores, samples, decays := time.Tick(choreTick), time.Tick(sampleInterval), time.Tick(memory.DecayInterval)
	view, changedAt, settled := n.cluster.View(), clock.Now(), false
	ownership := n.cache.Ownership()
	n.follow(view)
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.cluster.Changed():
			view, changedAt, settled = n.cluster.View(), clock.Now(), false
			n.follow(view)
		case <-chores:
			now := clock.Now()
			n.compareEdition(now, protocol.Edition{})
			n.keepers.review(n, now)
			n.makeUpForLosses(now)
			ownership = n.watchBuckets(ownership)
			if n.rig != nil {
				settled = true // Its keepers may wait for all nodes to be active.
			} else if !settled && n.cache.Warm() {
				settled = now.Sub(changedAt) > readyPatience || n.keepers.feeding() && n.cache.Serving(now)
			}
			if settled && (n.active(view.Map) || n.unwelcome(view.Map) == "") {
				n.cluster.Warm(view.Map.Target)
				n.ready.Store(n.ready.Load() || n.worthTraffic(now))
			}
		case <-samples:
			n.reviewRoom(view.Map)
			if key := n.cache.Sample(clock.Now()); key != "" {
				n.logger.Error("an entry differed from the store, and was removed", "key", key)
			}
		case <-decays:
			n.memory.Decay()
		}
	}
}

// worthTraffic reports whether clients would do no worse with this node than without it. Nodes that start together must first
// be able to serve a shard. A latecomer need not: it shares the others' outage, and a roll may be what ends that.
func (n *node) worthTraffic(now clock.Instant) bool {
	return n.cluster.Latecomer() || n.cache.AnyProven(now)
}

// follow brings the node into line with a view of the cluster.
func (n *node) follow(view *cluster.View) {
	if was := n.editions.own.Load(); view.Dispute != "" && (was == nil || was.dispute != view.Dispute) {
		n.logger.Error("this node " + view.Dispute)
	}
	n.editions.follow(clock.Now(), view)
	n.mesh.SetCluster(view.Cluster.ID)
	n.mesh.SetPeers(view.Map.Nodes)
	n.keepers.configure(n, view)
	n.place(view)
	n.cache.TakeDrops(clock.Now(), view.Drops)
	n.cluster.Following(view)
	n.mesh.Flush()
	var tables []string
	for _, table := range view.Spec.Tables {
		tables = append(tables, table.Name)
	}
	n.meter.SetTables(tables)
}
