// Package node runs one cache node: it connects the cache and the keepers, which hold the logic,
// to sockets, PostgreSQL, etcd and the clock.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/admin"
	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/edge"
	"github.com/freshet/freshet/internal/edge/forward"
	"github.com/freshet/freshet/internal/peer"
	"github.com/freshet/freshet/internal/placement"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/reactor"
	"github.com/freshet/freshet/internal/store"
)

// stopTimeout bounds a clean stop: the handover, then the last waiting reads.
const stopTimeout = 15 * time.Second

type node struct {
	id      placement.NodeID
	config  *config.Node
	logger  *slog.Logger
	started clock.Instant

	loop    *reactor.Loop
	store   *store.Store
	cache   *cache.Cache
	keepers keepers
	mesh    *peer.Mesh[protocol.Message]
	cluster *cluster.Cluster
	edge    *edge.Server

	// placement is the map that the cache has been configured with.
	placement atomic.Pointer[placement.Map]
	ready     atomic.Bool
	ticker    *ticker
}

// Run serves until ctx ends, then hands its slots and shards over and returns.
func Run(ctx context.Context, cfg *config.Node, logger *slog.Logger) error {
	var listeners [3]net.Listener
	// Go would listen with Multipath TCP, whose sockets lack options such as packet filters.
	var plainTCP net.ListenConfig
	plainTCP.SetMultipathTCP(false)
	for i, addr := range []string{cfg.Listen, cfg.Peer, cfg.HTTP} {
		listener, err := plainTCP.Listen(ctx, "tcp", addr)
		if err != nil {
			return fmt.Errorf("listen: %w", err)
		}
		defer listener.Close()
		listeners[i] = listener
	}
	failed := make(chan error, len(listeners))
	serve := func(serve func(net.Listener) error, listener net.Listener) {
		go func() {
			if err := serve(listener); err != nil {
				failed <- err
			}
		}()
	}

	loop, err := reactor.Start()
	if err != nil {
		return err
	}
	n := &node{id: placement.NodeID(cfg.Name), config: cfg, logger: logger, started: clock.Now(),
		store: store.New(cfg.Memory), loop: loop}
	defer n.store.Close()
	defer loop.Close()
	n.ticker = newTicker(n)
	n.mesh = peer.New(peer.Options[protocol.Message]{
		Self: n.id, Secret: cfg.Auth.Peer.Reveal(), TLS: cfg.TLS, Loop: loop, Receive: n.receive,
		Size: protocol.Message.Size, CanWait: protocol.Message.CanWait, Logger: logger,
	})
	n.cache = cache.New(cache.Options{Self: n.id, Store: n.store, Seed: rand.Uint64(), Send: n.ask})
	defer n.mesh.Close()
	serve(n.mesh.Serve, listeners[1])

	if n.cluster, err = cluster.Join(ctx, cluster.Options{Config: cfg, Heard: n.mesh.Heard, Logger: logger}); err != nil {
		return fmt.Errorf("join the cluster: %w", err)
	}
	defer n.cluster.Close()
	go n.cluster.ReloadOnHangup(ctx)
	defer n.keepers.stopAll()
	n.follow(n.cluster.View())

	forwarder := forward.New(forward.Options{Addr: cfg.Advertise, Password: cfg.Auth.Read.Reveal(), TLS: cfg.TLS})
	defer forwarder.Close()
	n.edge = edge.New(edge.Options{
		Cache: reader{n.cache, n.ticker}, Loop: loop, Self: cfg.Name, Topology: n.placement.Load, Forward: forwarder.Read, Heard: n.mesh.Heard, AfterBatch: n.mesh.Flush,
		Auth: edge.Auth{Read: cfg.Auth.Read.Reveal(), Fill: cfg.Auth.Fill.Reveal()}, TLS: cfg.TLS, Logger: logger,
	})
	defer n.edge.Close()
	serve(n.edge.Serve, listeners[0])
	http := admin.NewServer(admin.Options{Config: cfg, Backend: n, Cluster: n.cluster, Heard: n.mesh.Heard, Logger: logger})
	defer http.Close()
	serve(http.Serve, listeners[2])
	logger.Info("node started", "listen", cfg.Listen, "http", cfg.HTTP, "peer", cfg.Peer)

	defer n.startUpkeep()()
	select {
	case err := <-failed:
		return err
	case err := <-n.cluster.Failed():
		return err
	case <-ctx.Done():
		n.leave(context.WithoutCancel(ctx))
		return nil
	}
}

func (n *node) leave(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	n.logger.Info("handing over before stopping")
	if err := n.cluster.Leave(ctx); err != nil && !errors.Is(err, context.Canceled) {
		n.logger.Warn("the handover did not finish; the other holders will carry this node's slots", "error", err)
	}
	n.edge.Drain(ctx)
}

// ask sends the cache's messages. The answer to one that hurries a keeper is not left to wait.
func (n *node) ask(to placement.NodeID, message protocol.Message) {
	if message.Poll != nil && message.Poll.Need != 0 {
		n.loop.Expect()
	}
	n.mesh.Send(to, message)
}

// receive passes a batch of messages from one node to the keepers and the cache.
func (n *node) receive(from placement.NodeID, batch []protocol.Message) {
	now := clock.Now()
	for len(batch) > 0 {
		run := 1
		if first := batch[0]; !first.ForKeeper() {
			n.cache.Receive(now, from, first)
		} else {
			for run < len(batch) && batch[run].ForKeeper() && batch[run].Shard == first.Shard {
				run++
			}
			if r := n.keepers.get(first.Shard); r != nil {
				r.receive(from, batch[:run])
			}
		}
		batch = batch[run:]
	}
}
