// Package edge serves a node's clients: stock Redis Cluster clients in RESP, and the Go client
// in the protocol of package wire, on one port.
//
// It adds no freshness logic. Every row that it sends is the cache's answer to a read stamped
// after the request's last byte arrived. A connection has no right until it shows a secret, can
// store only under a lease that it was sent, and costs bounded memory whatever it does.
//
// A session is one connection's protocol state: bytes and the time go in, and bytes come out. A
// link moves those bytes, either in an epoll loop shared with other links or, for a TLS
// handshake and on other systems, with goroutines of its own.
package edge

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/placement"
	"github.com/freshet/freshet/internal/reactor"
)

// Options configures a Server. Cache, Self and Topology are required.
type Options struct {
	Cache cache.Reader
	// Self is this node's name.
	Self string
	// Topology returns the current placement. It is called for each batch, so it must be cheap.
	Topology func() *placement.Map
	// Heard, if set, reports whether another node has been heard from lately. Stock clients are
	// steered around a silent one, which saves them waiting for its membership to expire.
	Heard func(placement.NodeID) bool
	// AfterBatch, if set, is called after each batch of requests, so that what they made the
	// cache send can leave together.
	AfterBatch func()
	// Loop, if set, serves clients for as long as it can keep up. It must outlast the server.
	Loop *reactor.Loop
	// Forward serves the keys of an MGET that other nodes hold. Without it they are an error.
	Forward Forward
	Auth    Auth
	// TLS, if set, is required of every client. Pass Serve a plain listener.
	TLS *tls.Config
	// MaxConnections defaults to 10,000.
	MaxConnections int
	Logger         *slog.Logger
}

// Forward makes bounded reads on other nodes, and returns one answer for each key by the time
// that ctx ends.
type Forward func(ctx context.Context, keys []string) []cache.Answer

// phase is how far a server is from stopping.
type phase int32

const (
	serving phase = iota
	// warning tells Go clients to steer away, and still serves everything.
	warning
	// finishing lets no new read wait, and ends each connection once its own have answers.
	finishing
)

// link moves one session's bytes. Its methods may be called from any goroutine, and do not block.
type link interface {
	// wake has the session stepped soon.
	wake()
	// abort closes the connection, whatever is unsent.
	abort()
}

// Server serves clients. It is safe for concurrent use.
type Server struct {
	options  Options
	secrets  secrets
	commands map[string]*command
	loops    *loops
	// ctx ends on Close.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	phase    atomic.Int32
	counters counters

	mu        sync.Mutex
	listeners []net.Listener
	links     map[*session]link
}

// New returns a server, which must be closed.
func New(options Options) *Server {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.MaxConnections == 0 {
		options.MaxConnections = defaultMaxConnections
	}
	s := &Server{
		options:  options,
		secrets:  newSecrets(options.Auth),
		commands: commandTable(),
		loops:    newLoops(options.Loop),
		links:    make(map[*session]link),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.tasks.Go(s.keepHouse)
	return s
}

// Serve accepts clients until Drain or Close, and then returns nil. It closes the listener.
func (s *Server) Serve(listener net.Listener) error {
	s.mu.Lock()
	s.listeners = append(s.listeners, listener)
	s.mu.Unlock()
	if s.in(warning) {
		s.stopAccepting()
	}
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			s.admit(conn)
		case s.in(warning):
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept clients: %w", err)
		default:
			// The process is short of descriptors or memory, which may pass.
			s.options.Logger.Warn("cannot accept a client", "error", err)
			time.Sleep(housekeepingInterval)
		}
	}
}

func (s *Server) admit(conn net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	excess := len(s.links) - s.options.MaxConnections
	if excess >= 0 {
		s.counters.turnedAway.Add(1)
	}
	if excess >= maxTurningAway || s.in(warning) {
		_ = conn.Close()
		return
	}
	session := newSession(s, clock.Now())
	if excess >= 0 {
		session.fail(fmt.Sprintf("ERR max number of clients reached: this node takes %d connections", s.options.MaxConnections))
	}
	if s.options.TLS != nil {
		conn = secure(conn, s.options.TLS)
	}
	link, adopted := s.loops.adopt(conn, session)
	if !adopted {
		link = startNetLink(conn, session)
	}
	s.links[session] = link
}

// handOver moves a connection whose TLS handshake is over into a loop, if it can.
func (s *Server) handOver(conn net.Conn, session *session) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	link, adopted := s.loops.adopt(conn, session)
	if adopted {
		s.links[session] = link
	}
	return adopted
}

func (s *Server) forget(session *session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.links, session)
}

// Drain stops accepting, tells Go clients to go elsewhere, and closes each connection once its
// waiting reads have been answered. It returns when none is left, or when ctx ends.
func (s *Server) Drain(ctx context.Context) {
	s.stopAccepting()
	s.wakeAll()
	if s.awaitNoLinks(ctx, drainWarning) {
		return
	}
	s.phase.Store(int32(finishing))
	s.wakeAll()
	s.awaitNoLinks(ctx, maxWait+stallTimeout)
}

// Close closes the listeners and every connection at once.
func (s *Server) Close() {
	s.stopAccepting()
	s.cancel()
	s.eachLink(func(_ *session, l link) { l.abort() })
	s.awaitNoLinks(context.Background(), stallTimeout)
	s.tasks.Wait()
	s.loops.close()
}

func (s *Server) in(p phase) bool { return phase(s.phase.Load()) >= p }

func (s *Server) stopAccepting() {
	s.phase.CompareAndSwap(int32(serving), int32(warning))
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, listener := range s.listeners {
		_ = listener.Close()
	}
	s.listeners = nil
}

func (s *Server) awaitNoLinks(ctx context.Context, limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for s.Stats().Connections > 0 {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(2 * time.Millisecond):
		}
	}
	return true
}

func (s *Server) eachLink(visit func(*session, link)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for session, link := range s.links {
		visit(session, link)
	}
}

func (s *Server) wakeAll() { s.eachLink(func(_ *session, l link) { l.wake() }) }

// keepHouse enforces every timeout, which spares requests the cost of timers, and has idle Go
// clients told of a new placement. It also spreads the connections over the loops.
func (s *Server) keepHouse() {
	ticker := time.NewTicker(housekeepingInterval)
	defer ticker.Stop()
	var told *placement.Map
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
		}
		now := clock.Now()
		s.eachLink(func(session *session, l link) {
			if session.overdue(now) {
				l.abort()
			} else if session.sendBy.isSet() {
				// Linux reports room only once a third of the socket's buffer is free, which can be
				// over a megabyte. A slow client's progress shows only in a write.
				l.wake()
			}
		})
		s.mu.Lock()
		s.loops.balance(now, s.links)
		s.mu.Unlock()
		if current := s.options.Topology(); current != told {
			told = current
			s.wakeAll()
		}
	}
}
