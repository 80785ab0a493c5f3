//go:build linux

package main

import (
	"crypto/tls"
	"fmt"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/lab/sandbox/cpus"
	"github.com/freshet/freshet/internal/reactor"
)

// clients are the whole node's. They speak the Go client's protocol, and leave its own costs out.
type clients struct {
	threads []*thread
	// rate is the reads of active rows a second, as the bits of a float64.
	rate    atomic.Uint64
	stopped atomic.Bool
	// nodeStops says that the node may send them elsewhere, and hang up.
	nodeStops atomic.Bool
	running   sync.WaitGroup
	failed    chan error
	wrong     atomic.Pointer[string]
	// connectedIn is how long it took for all to be connected.
	connectedIn time.Duration
}

// tally is what clients have seen.
type tally struct {
	// answered reads had a row. Of those, waited were no hits and wrong failed the check.
	answered, waited, wrong, refused int64
	// hits and waits have latencies in microseconds, from when a read was due. late has the part of that before its batch was sent.
	hits, waits, late *hdrhistogram.Histogram
	// clearHits leaves out the hits whose own thread was held up, as it is on a crowded machine.
	clearHits *hdrhistogram.Histogram
}

func newTally() tally {
	const longest = 60_000_000
	histogram := func() *hdrhistogram.Histogram { return hdrhistogram.New(1, longest, 2) }
	return tally{hits: histogram(), waits: histogram(), late: histogram(), clearHits: histogram()}
}

func record(h *hdrhistogram.Histogram, d time.Duration) {
	_ = h.RecordValue(min(d.Microseconds(), h.HighestTrackableValue())) // it is in range
}

// connect makes all connections at once.
func connect(c *cluster) (*clients, error) {
	cs, began := &clients{failed: make(chan error, c.Threads)}, time.Now()
	conns, err := c.dialAll()
	if err != nil {
		return nil, err
	}
	cs.connectedIn = time.Since(began)
	for i := range c.Threads {
		t, err := newThread(c, cs, i, conns[i*c.Clients/c.Threads:(i+1)*c.Clients/c.Threads])
		if err != nil {
			cs.close()
			return nil, err
		}
		cs.threads = append(cs.threads, t)
		cs.running.Go(func() {
			var own cpus.Set
			if c.forThreads != nil {
				own = c.forThreads[i:][:1]
			}
			if err := own.Confine(t.run); err != nil && !cs.nodeStops.Load() {
				cs.failed <- fmt.Errorf("a client failed: %w", err)
			}
		})
	}
	return cs, nil
}

func dial(addr, password string, secure *tls.Config) (c conn, err error) {
	socket, err := net.DialTimeout("tcp", addr, patience)
	if err != nil {
		return c, err
	}
	defer socket.Close()
	stream := socket
	if secure != nil {
		c.tls = &records{Conn: socket}
		c.tls.secured = tls.Client(c.tls, secure)
		stream = c.tls.secured
	}
	reply := make([]byte, len(wire.Reply))
	if err = socket.SetDeadline(time.Now().Add(patience)); err == nil {
		_, err = stream.Write(wire.AppendUpgrade(nil, password))
	}
	if err == nil {
		_, err = io.ReadFull(stream, reply)
	}
	if err != nil {
		return c, err
	}
	if string(reply) != wire.Reply {
		return c, fmt.Errorf("the node replied %q", reply)
	}
	if secure != nil {
		c.tls.detached = true
	}
	c.socket, err = reactor.Steal(socket)
	return c, err
}

// dialAll makes a connection for each client, all at once.
func (c *cluster) dialAll() ([]conn, error) {
	secure, err := c.clientTLS()
	if err != nil {
		return nil, err
	}
	conns := make([]conn, c.Clients)
	var dialing errgroup.Group
	for i := range conns {
		dialing.Go(func() (err error) {
			conns[i], err = dial(c.addr, c.password("read"), secure)
			return err
		})
	}
	if err := dialing.Wait(); err != nil {
		return nil, fmt.Errorf("connect a client: %w", err)
	}
	return conns, nil
}

func (cs *clients) setRate(reads float64) { cs.rate.Store(math.Float64bits(reads)) }

// take returns the tally since the last call.
func (cs *clients) take() tally {
	sum := newTally()
	for _, t := range cs.threads {
		next := newTally()
		t.mu.Lock()
		part := t.tally
		t.tally = next
		t.mu.Unlock()
		sum.answered, sum.waited, sum.wrong, sum.refused = sum.answered+part.answered, sum.waited+part.waited, sum.wrong+part.wrong, sum.refused+part.refused
		sum.hits.Merge(part.hits)
		sum.waits.Merge(part.waits)
		sum.clearHits.Merge(part.clearHits)
		sum.late.Merge(part.late)
	}
	return sum
}

func (cs *clients) firstWrong() string {
	if first := cs.wrong.Load(); first != nil {
		return *first
	}
	return ""
}

func (cs *clients) close() {
	cs.stopped.Store(true)
	cs.running.Wait()
}
