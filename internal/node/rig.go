package node

import (
	"context"
	"log/slog"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/stream"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/reactor"
)

// Rig is a benchmark's stand-in for PostgreSQL, and its say over a node's messages. A node that serves has none.
type Rig interface {
	// Begin is called once, before the node follows its cluster. A message that is given to send leaves at once.
	Begin(c *cache.Cache, send func(to placement.NodeID, batch []protocol.Message))
	// Keeps reports whether a keeper that the map calls for is to run. It may change the keeper's Config.
	Keeps(m *placement.Map, cfg *keeper.Config) bool
	// Effects returns what a keeper acts through.
	Effects(shard keyspace.Shard, host Host) keeper.Effects
	// Stream takes the place of stream.Run.
	Stream(ctx context.Context, target postgres.Target, sink stream.Sink) error
	// HoldsSave reports whether a periodic save must wait just now, so that reads can be timed with and without it.
	HoldsSave() bool
	// Sends and Takes report whether a message goes on its way. They may replace its parts.
	Sends(to placement.NodeID, message protocol.Message) (protocol.Message, bool)
	Takes(from placement.NodeID, message *protocol.Message) bool
}

// Host is a keeper's place in its node, with the usual effects.
type Host interface {
	keeper.Effects
	// Do runs one of the keeper's events. It must not be called from an effect.
	Do(event func(now clock.Instant, k *keeper.Keeper))
	// Go starts a task, which must return once its context has ended.
	Go(work func(ctx context.Context, task *reactor.Task))
}

// RunInRig is Run for a benchmark.
func RunInRig(ctx context.Context, cfg *config.Node, logger *slog.Logger, rig Rig) error {
	return run(ctx, cfg, logger, rig)
}

func (n *node) beginRig() {
	if n.rig != nil {
		n.rig.Begin(n.cache, func(to placement.NodeID, batch []protocol.Message) {
			for _, message := range batch {
				n.send(to, message)
			}
			n.mesh.Flush()
		})
	}
}

// effects returns what the runner's keeper acts through.
func (r *runner) effects() keeper.Effects {
	if r.node.rig != nil {
		return r.node.rig.Effects(r.shard, host{r})
	}
	return r
}

func (n *node) runStream(ctx context.Context, target postgres.Target, sink stream.Sink) error {
	if n.rig != nil {
		return n.rig.Stream(ctx, target, sink)
	}
	return stream.Run(ctx, target, sink)
}

type host struct{ *runner }

func (h host) Do(event func(clock.Instant, *keeper.Keeper)) {
	h.do(func(now clock.Instant) { event(now, h.keeper) })
}

func (h host) Go(work func(context.Context, *reactor.Task)) {
	h.goTask(func(task *reactor.Task) {
		defer context.AfterFunc(h.ctx, task.Wake)()
		work(h.ctx, task)
	})
}
