package sandbox

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/freshet/freshet/internal/sandbox/deafen"
	"github.com/freshet/freshet/internal/sandbox/relay"
	"github.com/freshet/freshet/internal/workload"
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

func (r *run) restartNode(n *node) error {
	stopErr := n.stop(r.life)
	r.report("%s has stopped", n.name)
	return errors.Join(stopErr, r.startNodes(r.life, []*node{n}))
}

func (r *run) joinNode() error {
	n, err := r.addNode()
	if err != nil {
		return err
	}
	return r.startNodes(r.life, []*node{n})
}

func (r *run) pauseNode(n *node) error {
	n.locked(func() {
		if n.pauses++; n.process.Alive() {
			n.process.Pause()
		}
	})
	r.report("%s is paused", n.name)
	r.last()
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
