package node

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/fill"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/reactor"
)

// runner carries out one keeper's effects. The keeper has no goroutine of its own: whichever
// goroutine has an event takes the lock and runs it, which saves a wake-up on every miss.
type runner struct {
	node   *node
	spec   config.Spec
	shard  keyspace.Shard
	logger *slog.Logger
	// tables replaces those of spec. A change costs no stream, which takes its catalog from the probes.
	tables atomic.Pointer[[]config.Table]
	// config is what keepers last told it, and staleAt, if set, when to replace it. They belong to keepers.
	config  keeper.Config
	staleAt clock.Instant
	// listedAt is when keepers set staleAt.
	listedAt clock.Instant

	ctx           context.Context //nolint:containedctx // the keeper's effects outlive the calls that start them
	cancel        context.CancelCauseFunc
	workers       sync.WaitGroup
	probes        []*requests
	filled        filledLeases
	filler        *fill.Filler
	forcingRecord atomic.Bool
	// catalog is the keeper's, for its stream.
	catalog atomic.Pointer[origin.Catalog]
	// streamFailure was logged last. A stream that cannot start is tried several times a second.
	streamFailure atomic.Pointer[string]
	// accompaniedAt is where the records were when a member last showed keepers of another home.
	accompaniedAt atomic.Pointer[cluster.Homes]

	mu     sync.Mutex
	keeper *keeper.Keeper
	// told is the keeper's Config, whose record is that of the view with toldSerial.
	told       keeper.Config
	toldSerial cluster.Serial
	timer      *reactor.Timer
	timerAt    clock.Instant
	// probed is what each member was at its last probe.
	probed   map[int]postgres.Identity
	stream   *streamSink
	scouting scouting
	queries  queries
}

func startRunner(n *node, view *cluster.View, cfg keeper.Config) *runner {
	spec := view.Spec
	r := &runner{node: n, spec: spec, shard: cfg.Shard, config: cfg, told: cfg, toldSerial: view.Serial, logger: n.logger.With("shard", cfg.Shard)}
	r.tables.Store(&spec.Tables)
	r.ctx, r.cancel = context.WithCancelCause(context.Background())
	targets := map[string]postgres.Target{}
	for i, member := range cfg.Spec.Members {
		target := postgres.Target{Spec: spec, Shard: cfg.Shard, Member: i, Node: string(n.id), Logins: n.cluster.Logins}
		targets[member.URL], targets[member.FillURL] = target, target
	}
	r.filler = fill.New(fill.Options{
		Run:     func(work func(postgres.Task)) { n.loop.Run(func(task *reactor.Task) { work(task) }) },
		Targets: targets, ApplicationName: "freshet:" + string(n.id) + ":fill", Logins: n.cluster.Logins,
	})
	r.probed, r.queries = map[int]postgres.Identity{}, queries{}
	r.keeper = keeper.New(clock.Now(), cfg, rand.Uint64(), r.effects())
	for member := range cfg.Spec.Members {
		requests := newRequests()
		r.probes = append(r.probes, requests)
		r.goTask(func(task *reactor.Task) { r.probeLoop(task, member, requests) })
	}
	r.timer = n.loop.NewTimer(func() { r.do(func(clock.Instant) { r.timerAt = 0 }) })
	r.timer.Reset(0)
	return r
}

// reconfigure takes a Config that was made from a view. The keeper keeps a record that it has from a later one.
func (r *runner) reconfigure(view *cluster.View, cfg keeper.Config) {
	r.config = cfg
	r.do(func(now clock.Instant) {
		if view.Serial < r.toldSerial {
			cfg.Record, cfg.FormerLists, cfg.Outgoing = r.told.Record, r.told.FormerLists, r.told.Outgoing
		}
		r.told, r.toldSerial = cfg, max(r.toldSerial, view.Serial)
		r.keeper.Reconfigure(now, cfg)
	})
}

func (r *runner) rank() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.told.Rank
}

func (r *runner) goTask(work func(*reactor.Task)) {
	r.workers.Go(func() { r.node.loop.Run(work) })
}

// do runs one event, and sends what it leads to.
func (r *runner) do(event func(now clock.Instant)) {
	r.step(event)
	r.node.mesh.Flush()
}

// step runs one event. The caller must flush the mesh, once it holds no lock.
func (r *runner) step(event func(now clock.Instant)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ctx.Err() != nil {
		return
	}
	now := clock.Now()
	event(now)
	r.catalog.Store(r.keeper.Catalog())
	if wake := r.keeper.Step(now); r.timerAt == 0 || wake < r.timerAt {
		r.timerAt = wake
		r.timer.Reset(wake.Sub(now))
	}
	if r.stream != nil {
		r.stream.setPause(r.keeper.StreamPause())
	}
}

// receive is called by the mesh, which flushes afterwards.
func (r *runner) receive(from placement.NodeID, batch []protocol.Message) {
	r.step(func(now clock.Instant) {
		for _, message := range batch {
			r.keeper.Receive(now, from, message)
		}
	})
}

func (r *runner) status() keeper.Status {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.keeper.Status(clock.Now())
}

var errStopped = errors.New("the keeper has stopped")

// stop waits for the workers, which run events themselves, so it must not be called from one.
func (r *runner) stop() {
	r.mu.Lock()
	r.cancel(errStopped)
	r.timer.Stop()
	r.keeper.Close()
	r.mu.Unlock()
	r.workers.Wait()
	r.filler.Close()
}

func (r *runner) target(member int) postgres.Target {
	spec := r.spec
	spec.Tables = *r.tables.Load()
	return postgres.Target{Spec: spec, Shard: r.shard, Member: member, Node: string(r.node.id), Pending: &r.node.keepers.pending,
		Logins: r.node.cluster.Logins}
}
