package sandbox

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/lab/sandbox/deafen"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
	"github.com/freshet/freshet/internal/lab/workload"
)

// killNodes kills nodes for the length of the fault. Without one they stay down until another
// fault starts them.
func (r *run) killNodes(nodes ...*node) error {
	for _, n := range nodes {
		n.locked(func() { n.downs++ })
		n.kill()
		r.report("%s is killed", n.name)
	}
	r.last()
	for _, n := range nodes {
		n.locked(func() { n.downs-- })
	}
	if r.For == 0 {
		return nil
	}
	return r.startNodes(r.life, nodes)
}

// killKeepers kills the shard's keepers, as the first node that answers knows them.
func (r *run) killKeepers() error {
	err := errors.New("there is no node")
	for _, asked := range r.allNodes() {
		var status struct{ Shards []struct{ Keepers []string } }
		if err = asked.fetch(r.life, "/v1/status", &status); err == nil && r.Shard < len(status.Shards) {
			return r.killNodes(slices.DeleteFunc(slices.Clone(r.allNodes()), func(n *node) bool {
				return !slices.Contains(status.Shards[r.Shard].Keepers, n.name)
			})...)
		}
	}
	return errors.Join(errors.New("no node names the shard's keepers"), err)
}

func (r *run) restartNode(n *node) error {
	stopErr := n.stop(r.life)
	r.report("%s has stopped", n.name)
	return errors.Join(stopErr, r.startNodes(r.life, []*node{n}))
}

func (r *run) restartAllNodes() error {
	var group errgroup.Group
	for _, n := range r.allNodes() {
		group.Go(func() error { return r.restartNode(n) })
	}
	return group.Wait()
}

func (r *run) joinNode() error {
	n, err := r.addNode()
	if err != nil {
		return err
	}
	return r.startNodes(r.life, []*node{n})
}

func (r *run) pauseNode(n *node) error {
	return n.pauseDuring(func() {
		r.report("%s is paused", n.name)
		r.last()
	})
}

// throttleNode lets a node run for a share of every period, as a CPU quota does.
func (r *run) throttleNode(n *node) error {
	const period = 100 * time.Millisecond
	running := time.Duration(r.Share * float64(period))
	r.report("%s runs for %v in every %v", n.name, running, period)
	lasting, end := context.WithCancel(r.life)
	var err error
	var throttle sync.WaitGroup
	throttle.Go(func() {
		for err == nil && lasting.Err() == nil {
			err = n.pauseDuring(func() { _ = sleep(lasting, period-running) })
			_ = sleep(lasting, running)
		}
	})
	r.last()
	end()
	throttle.Wait()
	return err
}

func (n *node) pauseDuring(wait func()) error {
	n.locked(func() {
		if n.pauses++; n.process.Alive() {
			n.process.Pause()
		}
	})
	wait()
	n.locked(func() {
		if n.pauses--; n.pauses == 0 && n.process.Alive() {
			n.process.Resume()
		}
	})
	if !n.clients.IsShut() {
		return nil
	}
	return n.syncClientFilter() // for the connections that it could not accept meanwhile
}

func (r *run) partitionNode(n *node) (err error) {
	valves := map[workload.Side]*relay.Valve{
		workload.Clients: &n.clients, workload.Store: &n.store,
		workload.Nodes: &n.nodes, workload.Coordinator: &n.coordinator,
	}
	var undos []func()
	for _, side := range r.From {
		undos = append(undos, valves[side].Shut())
	}
	fromClients := slices.Contains(r.From, workload.Clients)
	if fromClients {
		err = n.syncClientFilter()
	}
	if err == nil {
		r.last()
	}
	for _, undo := range undos {
		undo()
	}
	if fromClients && err == nil {
		err = n.syncClientFilter()
	}
	return err
}

// CanFilterClients reports whether a node can be cut off from its clients without Options.ProxyClients.
func CanFilterClients() bool { return deafen.Available() }

// syncClientFilter makes the node's client port, which has no relay, obey the valve.
func (n *node) syncClientFilter() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.sandbox.opts.ProxyClients || !n.process.Alive() {
		return nil
	}
	port := netip.MustParseAddrPort(n.listen).Port()
	if err := deafen.Set(n.process, port, n.clients.IsShut()); err != nil && n.process.Alive() {
		return fmt.Errorf("filter the client port: %w", err)
	}
	return nil
}
