// Package relay forwards TCP connections through valves, which imitate a network that
// silently drops packets.
//
// While a valve is shut, nothing passes in either direction, not even a close. When it opens,
// what was sent meanwhile arrives in order, as it would after TCP's retransmissions. A connection
// that was begun and given up meanwhile never arrives.
package relay

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/ports"
)

// Valve stops traffic. The zero value is open, and safe for concurrent use.
type Valve struct {
	mu       sync.Mutex
	shutters int
	reopened atomic.Pointer[chan struct{}] // nil while open
}

// Shut closes the valve until this and every overlapping call have been undone.
func (v *Valve) Shut() (undo func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.shutters++; v.shutters == 1 {
		v.reopened.Store(new(make(chan struct{})))
	}
	return sync.OnceFunc(func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		if v.shutters--; v.shutters == 0 {
			close(*v.reopened.Swap(nil))
		}
	})
}

// IsShut reports whether the valve is shut.
func (v *Valve) IsShut() bool { return v.reopened.Load() != nil }

// Path is the valves that one connection passes through.
type Path []*Valve

// Wait returns once all the valves are open, or with an error if ctx ends first.
func (p Path) Wait(ctx context.Context) error {
	for i := 0; i < len(p); i++ {
		if reopened := p[i].reopened.Load(); reopened != nil {
			select {
			case <-*reopened:
				i = -1 // an earlier one may have shut meanwhile
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}

func (p Path) isShut() bool { return slices.ContainsFunc(p, (*Valve).IsShut) }

// admit holds up a new connection until the path is open, and returns what the client sent
// meanwhile. It fails if the client gives up first.
func (p Path) admit(ctx context.Context, client net.Conn) (early []byte, err error) {
	if !p.isShut() {
		return nil, nil
	}
	opened := make(chan error, 1)
	go func() { opened <- errors.Join(p.Wait(ctx), client.SetReadDeadline(time.Now())) }()
	const room = 1 << 20 // as in a socket's buffer
	early, err = io.ReadAll(io.LimitReader(client, room))
	if len(early) < room && !errors.Is(err, os.ErrDeadlineExceeded) && p.isShut() {
		return nil, net.ErrClosed
	}
	return early, errors.Join(<-opened, client.SetReadDeadline(time.Time{}))
}

// Pump carries one direction of a connection, until either end fails.
type Pump func(ctx context.Context, to io.Writer, from io.Reader)

// Copy is the Pump that changes nothing.
func Copy(_ context.Context, to io.Writer, from io.Reader) { _, _ = io.Copy(to, from) }

// Route says what to do with one accepted connection.
type Route struct {
	// Upstream is the address to forward to.
	Upstream string
	Path     Path
	// Greeting is what the Router has read from the client. It is forwarded first.
	Greeting []byte
	// Up carries what the client sends, and Down the replies. Both default to Copy.
	Up, Down Pump
}

// Router chooses a connection's route, reading its first bytes if need be. An error closes the
// connection. Calling hangUp closes it later, at any time.
type Router func(ctx context.Context, client net.Conn, hangUp func()) (Route, error)

// To is the Router that sends everything one way.
func To(upstream string, path ...*Valve) Router {
	return func(context.Context, net.Conn, func()) (Route, error) {
		return Route{Upstream: upstream, Path: path}, nil
	}
}

// Relay is a listening proxy.
type Relay struct {
	listener net.Listener
	cancel   context.CancelFunc
	running  sync.WaitGroup
}

// Listen starts a relay on addr.
func Listen(addr string, router Router) (*Relay, error) {
	listener, err := ports.Listen(addr)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	r := &Relay{listener: listener, cancel: cancel}
	r.running.Go(func() {
		for {
			client, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err != nil {
				time.Sleep(10 * time.Millisecond) // out of descriptors, until some connection ends
				continue
			}
			r.running.Go(func() { forward(ctx, client, router) })
		}
	})
	return r, nil
}

// Addr returns the host:port that the relay listens on.
func (r *Relay) Addr() string { return r.listener.Addr().String() }

// Close ends the relay and all its connections.
func (r *Relay) Close() {
	r.listener.Close()
	r.cancel()
	r.running.Wait()
}

func forward(ctx context.Context, client net.Conn, router Router) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { client.Close() })

	route, err := router(ctx, client, hangUp)
	if err != nil {
		return
	}
	early, err := route.Path.admit(ctx, client)
	if err != nil {
		return
	}
	server, err := new(net.Dialer).DialContext(ctx, "tcp", route.Upstream)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { server.Close() })
	if _, err := server.Write(route.Greeting); err != nil {
		return
	}

	carry := func(pump Pump, to net.Conn, from io.Reader) {
		if pump == nil {
			pump = Copy
		}
		pump(ctx, valved{ctx, route.Path, to}, from)
		_ = route.Path.Wait(ctx) // a close is a packet too
		hangUp()
	}
	var up sync.WaitGroup
	up.Go(func() { carry(route.Up, server, io.MultiReader(bytes.NewReader(early), client)) })
	carry(route.Down, client, server)
	up.Wait()
}

// valved is a connection whose writes wait for a path to be open.
type valved struct {
	ctx  context.Context
	path Path
	conn net.Conn
}

func (v valved) Write(data []byte) (int, error) {
	if err := v.path.Wait(v.ctx); err != nil {
		return 0, err
	}
	return v.conn.Write(data)
}
