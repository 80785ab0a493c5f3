package dispatch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/freshet/freshet/internal/client/link"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/wake"
)

const (
	// A node that has accepted a connection gets handshakeTimeout. It may be working through a crowd
	// of them, and to give up would waste its work and join the back of that crowd.
	dialTimeout, handshakeTimeout = time.Second, 10 * time.Second
	// redialAfter is the mean pause between dials of one address. It doubles with each failure, maxDoublings times.
	redialAfter  = 150 * time.Millisecond
	maxDoublings = 2
	// A seed that led to a node which was connected already is left alone for longer.
	reseedAfter = 2 * time.Second
)

// address is the state of dialling one.
type address struct {
	dialing, wanted bool
	next            instant
	failures        int
	err             error
}

// connect dials every node that is not connected. While there is one, it also dials the seeds,
// because the cluster may have come back at addresses that no view has.
func (d *Dispatcher) connect() {
	if d.life.Err() != nil {
		return
	}
	for _, a := range d.addresses {
		a.wanted = false
	}
	connected := map[string]bool{}
	for _, n := range d.nodes {
		if n.main != nil {
			connected[n.addr] = true
			if n.wantsBulk && n.bulk == nil {
				d.want(n.addr)
			}
		}
	}
	incomplete := len(connected) == 0
	for _, v := range d.views {
		for i, n := range v.nodes {
			if n.main == nil {
				incomplete = true
				d.want(v.placement.Nodes[i].Addr)
			}
		}
	}
	for _, seed := range d.seeds() {
		if incomplete && !connected[seed] {
			d.want(seed)
		}
	}
	maps.DeleteFunc(d.addresses, func(_ string, a *address) bool { return !a.wanted && !a.dialing && d.now >= a.next })
}

// seeds are the addresses that the client was given.
func (d *Dispatcher) seeds() []string {
	if d.near.Addr == "" {
		return d.options.Seeds
	}
	return append([]string{d.near.Addr}, d.options.Seeds...)
}

func (d *Dispatcher) want(addr string) {
	a := d.addresses[addr]
	if a == nil {
		a = new(address)
		d.addresses[addr] = a
	}
	a.wanted = true
	if !a.dialing && d.now >= a.next {
		a.dialing = true
		options := d.options.Link
		// The machine's own node is cheaper to reach by its socket, and a container may have no other way.
		// Every other try goes by TCP, since the address may have passed to a node that has no socket.
		if addr == d.near.Addr && a.failures%2 == 0 {
			options.Socket = d.options.Socket
		}
		d.workers.Go(func() { d.dial(addr, a, options) })
	}
}

// dial makes a connection, and receives from it until it ends.
func (d *Dispatcher) dial(addr string, a *address, options link.Options) {
	ctx, cancel := context.WithTimeout(d.life, handshakeTimeout)
	l, topology, err := link.Dial(ctx, addr, options)
	cancel()

	var c *conn
	d.mu.Lock()
	d.tick()
	if err == nil {
		if err = d.recognize(addr, topology.Cluster); err != nil {
			l.Close()
		}
	}
	pause := redialAfter << min(a.failures, maxDoublings)
	a.err, a.next = err, d.now+pause/2+rand.N(pause)
	if err == nil {
		a.failures = 0
		if c = d.attach(addr, l, topology); c == nil {
			l.Close()
			a.next = d.now + reseedAfter
		}
	} else {
		a.failures++
		// A stranger is more likely to be why no node answers than the addresses at which nothing does.
		if errors.Is(err, errOtherCluster) || !d.stillStranger() {
			d.dialErr = err
		}
	}
	a.dialing = false
	d.mu.Unlock()
	wake.Up(d.dialed)
	if c != nil {
		d.receive(c)
	}
}

// attach gives a link to the node that it turned out to reach. It returns nil if that node has
// no use for it.
func (d *Dispatcher) attach(addr string, l *link.Link, topology wire.Topology) *conn {
	n := d.node(topology.Self)
	c := &conn{Link: l, node: n, window: window{size: firstWindow}}
	switch {
	case d.life.Err() != nil:
		return nil
	case n.main == nil:
		returns := n.silent
		*n = node{id: n.id, main: c, bulk: n.bulk, addr: addr, skew: n.skew, probation: n.probation, zone: n.zone, taste: n.taste, distance: n.distance}
		if returns {
			d.suspend(n) // It has a feed to catch up with.
		}
		d.adopt(n, topology)
	case n.wantsBulk && n.bulk == nil:
		n.bulk = c
	default:
		return nil
	}
	d.conns = append(d.conns, c)
	return c
}

// seedsOutcome reports whether a node is connected, or else the seeds' errors once all have one.
func (d *Dispatcher) seedsOutcome() (bool, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.conns) > 0 {
		return true, nil
	}
	var errs []error
	for _, seed := range d.seeds() {
		a := d.addresses[seed]
		if a == nil || a.err == nil {
			return false, nil
		}
		errs = append(errs, a.err)
	}
	err := errors.Join(errs...)
	if errors.Is(err, link.ErrRejected) {
		return false, err
	}
	return false, fmt.Errorf("%w: %w", ErrUnavailable, err)
}
