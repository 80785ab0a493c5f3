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
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/cluster/peer"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/edge"
	"github.com/freshet/freshet/internal/edge/meter"
	"github.com/freshet/freshet/internal/edge/share"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/node/admin"
	"github.com/freshet/freshet/internal/node/datadir"
	"github.com/freshet/freshet/internal/node/forward"
	"github.com/freshet/freshet/internal/postgres/doctor"
	"github.com/freshet/freshet/internal/postgres/patroni"
	"github.com/freshet/freshet/internal/postgres/probe"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/reactor"
)

// stopTimeout bounds a clean stop: the handover, the referral of stock clients, then the last waiting reads.
const stopTimeout = 15*time.Second + edge.ReferTime

// lastFlush is how long the last nodes to stop go on sending the answers that they have.
const lastFlush = 10 * time.Millisecond

type node struct {
	id      placement.NodeID
	config  *config.Live
	logger  *slog.Logger
	started clock.Instant
	rig     Rig

	loop      *reactor.Loop
	memory    *memory.Memory
	shared    *share.Shared
	cache     *cache.Cache
	dataDir   *datadir.Dir
	keepers   keepers
	discovery discovery
	editions  editions
	login     login
	redials   probe.Redials
	turns     probe.Turns
	mesh      *peer.Mesh[protocol.Message]
	cluster   *cluster.Cluster
	edge      *edge.Server
	meter     meter.Meter

	// placement is the map that the cache has been configured with.
	placement    atomic.Pointer[placement.Map]
	losses       losses
	advice       atomic.Pointer[advised]
	ready        atomic.Bool
	takesClients atomic.Bool
	ticker       *ticker

	reloading sync.Mutex
	// needRestart lists the settings that the last reload could not take.
	needRestart atomic.Pointer[[]string]
}

// Run serves until ctx ends, then hands its slots and shards over and returns.
func Run(ctx context.Context, cfg *config.Node, logger *slog.Logger) error {
	return run(ctx, cfg, logger, nil)
}

func run(ctx context.Context, cfg *config.Node, logger *slog.Logger, rig Rig) error {
	// A reload that is asked for while the node is joining is done once it has joined.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)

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

	dataDir, err := datadir.Open(cfg.DataDir)
	if err != nil {
		return err
	}
	defer dataDir.Close()
	budget := budgetOf(cfg)
	shared, err := newMemory(cfg, budget.rows)
	if err != nil {
		return err
	}
	defer shared.Close()
	loop, err := reactor.Start()
	if err != nil {
		return err
	}
	n := &node{id: placement.NodeID(cfg.Name), config: config.NewLive(cfg), logger: logger, started: clock.Now(),
		memory: shared.Memory, shared: shared, loop: loop, dataDir: dataDir, rig: rig}
	defer n.memory.Close()
	defer loop.Close()
	defer boundHeap(budget)()
	n.keepers.memory.Extra = int(budget.logs)
	n.ticker, n.keepers.standIns = newTicker(n), map[keyspace.Shard]standIn{}
	n.mesh = peer.New(peer.Options[protocol.Message]{
		Self: n.id, Credentials: peerCredentials(cfg), Starting: true, Loop: loop, Receive: n.receive, Discarded: n.noteEdition,
		Size: protocol.Message.Size, Shared: protocol.Message.Shared, Payload: protocol.Message.Payload, Patience: protocol.Message.Patience,
		Overtakes: protocol.Message.Overtakes, LongestBacklog: protocol.Message.LongestBacklog, Logger: logger,
	})
	n.cache = cache.New(cache.Options{Self: n.id, Memory: n.memory, Board: shared.Board, Seed: rand.Uint64(), Send: n.send, Lose: n.logLoss, Relay: n.relayMisses})
	defer n.mesh.Close()
	n.beginRig()
	serve(n.mesh.Serve, listeners[1])

	var joining waiting
	options := cluster.Options{
		Config: cfg, Peers: peers{n, cfg}, Logger: logger, ReachedEtcd: func() { joining.reachedEtcd.Store(true) },
		CheckChange: doctor.CheckChange, CheckReach: doctor.CheckReach, OtherPrimary: doctor.OtherPrimary, Complete: patroni.Complete,
		Seat: dataDir.SavedSeating().Seat,
	}
	stopWaiting := joining.serve(listeners[2].(*net.TCPListener), n.config.ServerTLS(), logger)
	n.cluster, err = cluster.Join(ctx, options)
	if stopWaiting(); err != nil {
		return err
	}
	defer n.cluster.Close()
	n.mesh.SetCluster(n.cluster.View().Cluster.ID)
	n.mesh.Joined()
	defer n.keepers.stopAll()
	defer n.shareOwners()()
	defer n.sharePasts()()
	n.keepers.resumeFrom(dataDir.SavedSeating().Nodes, n.id, n.cluster.View().Map)
	n.follow(n.cluster.View())
	n.startSaving()
	defer dataDir.Close()

	forwarder := forward.New(forward.Options{Addr: cfg.Advertise, Topology: n.placement.Load, Config: n.config})
	defer forwarder.Close()
	n.edge = edge.New(edge.Options{
		Cache: reader{n.cache, n.ticker}, Hits: n.cache, Loop: loop, Self: cfg.Name, Topology: n.placement.Load, Forward: forwarder.Read, ForwardSpans: forwarder.ReadSpans, Heard: n.serves, LostKeepers: n.cache.LostKeepers, AfterMisses: n.mesh.FlushSmall,
		Cluster: func() *placement.Cluster { return n.cluster.View().Cluster },
		Split:   n.cache.Split, Primaries: n.cache.Primaries,
		ShardOf: n.cache.ShardOf, ResolveTickets: n.cache.ResolveTickets, ForwardsAll: n.servesPlainClients,
		Types: (&rowTypes{facts: n.cache.Facts}).tables,
		Meter: &n.meter, WatchBytes: budget.watches, MaxConnections: clientLimit(cfg.Spec), Auth: n.config, TLS: n.config.ServerTLS(), Logger: logger,
	})
	defer n.edge.Close()
	go n.reloadOnHangup(ctx, hangups)
	http := admin.NewServer(admin.Options{Config: n.config, Backend: n, Cluster: withStandIns{n.cluster, &n.losses}, Heard: n.mesh.Heard, Logger: logger})
	defer http.Close()
	serve(http.Serve, listeners[2])
	logger.Info("node started", "listen", cfg.Listen, "http", cfg.HTTP, "peer", cfg.Peer)

	defer n.startUpkeep()()
	defer n.startDiscovery()()
	stopKeepingDrops := sync.OnceFunc(n.keepDrops())
	defer stopKeepingDrops()
	n.holdClients(ctx)
	serve(n.edge.Serve, listeners[0])
	defer n.share(cfg)()
	n.takesClients.Store(true)
	select {
	case err := <-failed:
		return err
	case err := <-n.cluster.Failed():
		return err
	case <-ctx.Done():
		stopKeepingDrops()
		n.saveLast()
		n.leave(context.WithoutCancel(ctx))
		return nil
	}
}

func (n *node) leave(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	n.logger.Info("handing over before stopping")
	n.edge.Refer(ctx, func() {
		if err := n.cluster.Leave(ctx); err != nil && !errors.Is(err, context.Canceled) {
			n.logger.Warn("the handover did not finish; the other holders will carry this node's slots", "error", err)
		}
	})
	if n.cluster.Gone() && n.config.Load().Etcd != nil && allLeave(n.cluster.View().Map) {
		// The keepers are gone, so no waiting read can be answered, and clients have no other node to turn to.
		ctx, cancel = context.WithTimeout(ctx, lastFlush)
		defer cancel()
	}
	n.edge.Drain(ctx)
}

// receive passes a batch of messages from one node to the keepers and the cache.
func (n *node) receive(from placement.NodeID, batch []protocol.Message) {
	now, accepted := clock.Now(), 0
	for i := range batch {
		if n.accept(now, from, &batch[i]) && (n.rig == nil || n.rig.Takes(from, &batch[i])) {
			if batch[i].Congested() {
				n.mesh.NoteCongestion(from)
			}
			batch[accepted] = batch[i]
			accepted++
		}
	}
	for batch = batch[:accepted]; len(batch) > 0; {
		run := 1
		if first := batch[0]; !first.ForKeeper() {
			for run < len(batch) && !batch[run].ForKeeper() {
				run++
			}
			n.cache.ReceiveAll(now, from, batch[:run])
		} else {
			for run < len(batch) && batch[run].ForKeeper() && batch[run].Shard == first.Shard {
				run++
			}
			if r := n.keepers.get(first.Shard); r != nil && !n.losses.onTrial(first.Shard) {
				r.receive(from, batch[:run])
			}
		}
		batch = batch[run:]
	}
}
