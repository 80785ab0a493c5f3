// Package edge serves a node's clients on one port: stock Redis Cluster clients in RESP, and the Go client
// in the protocol of package wire.
//
// It decides nothing about freshness. It notes the time after a request's last byte has arrived, and passes
// the read to the cache with that. A connection may read only once it has shown a secret, and all
// connections share a bounded amount of memory (budget.go).
//
// Besides reads, it answers what stock clients send as they connect: HELLO, AUTH, PING, ECHO, QUIT, SELECT 0, INFO,
// CONFIG GET, COMMAND, CLUSTER, CLIENT, READONLY, READWRITE and ASKING. It refuses client-side caching, since nodes
// send no invalidations and such a cache would go stale.
//
// A connection (connection.go) is one client's protocol state, with no I/O: bytes and the time go in, and bytes
// come out. A link moves those bytes. Usually it is one of many in an epoll loop (looplink_linux.go). For a TLS
// handshake, and on systems other than Linux, it has goroutines of its own (netlink.go).
package edge

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/cache/watch"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/edge/meter"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/column"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/reactor"
)

// Options configures a Server. Cache, Self and Topology are required.
type Options struct {
	Cache cache.Reader
	// Hits, if set, is the cache behind that, which answers usual hits more quickly.
	Hits *cache.Cache
	// Self is this node's name.
	Self string
	// Topology returns the current placement. It is called for each batch, so it must be cheap.
	Topology func() *placement.Map
	// Cluster, if set, returns what clients know the cluster by: the same pointer until that changes.
	Cluster func() *placement.Cluster
	// Types, if set, describes all tables' rows: the same pointer until that changes. It is called for each read of a Go client.
	Types func() *column.Type
	// Heard, if set, reports whether another node has been heard from lately. Stock clients are
	// steered around a silent one, which saves them waiting for its membership to expire.
	Heard func(placement.NodeID) bool
	// LostKeepers, if set, reports whether there is a shard none of whose keepers is heard.
	LostKeepers func(now clock.Instant) bool
	// Split, if set, returns the shards that have two primaries.
	Split func(now clock.Instant) []keyspace.Shard
	// ShardOf, if set, answers for the shard that owns a key.
	ShardOf func(now clock.Instant, key string) cache.Answer
	// ResolveTickets, if set, returns a token whose tickets merge as far as the node knows their commits.
	ResolveTickets func(now clock.Instant, token string) string
	// Primaries, if set, returns those that the node follows.
	Primaries func(now clock.Instant) []token.Primary
	// AfterMisses, if set, is called once some reads have begun to wait, so that what they made the cache send can leave together.
	AfterMisses func()
	// Loop, if set, is the node's own, on which most waiting reads get their answers. It must outlast the server.
	Loop *reactor.Loop
	// Forward serves the keys of a multi-get that other nodes hold. Without it they are an error.
	Forward Forward
	// ForwardSpans does that for a snapshot.
	ForwardSpans ForwardSpans
	// ForwardsAll, if set, reports whether single keys are forwarded too, for clients that show no sign of cluster mode.
	ForwardsAll func() bool
	// Auth defaults to none, which gives every client every right.
	Auth Auth
	// Meter, if set, counts the reads.
	Meter *meter.Meter
	// TLS, if set, is required of every client. Pass Serve a plain listener.
	TLS *tls.Config
	// WatchBytes bounds what watches are charged.
	WatchBytes int64
	// MaxConnections defaults to 10,000.
	MaxConnections int
	Logger         *slog.Logger

	// buffersBytes lets a test fill the pool quickly.
	buffersBytes int64
}

// Forward makes reads on other nodes, and returns one answer for each key by the time that ctx
// ends. The tokens of those that succeed cover them all together. It keeps the row of key i only if
// reserve allows that.
type Forward func(ctx context.Context, keys []string, token string, mode cache.Mode, behalf read.Behalf, reserve func(i, rowBytes int) bool) []cache.Answer

// phase is how far a server is from stopping.
type phase int32

const (
	serving phase = iota
	// warning tells Go clients to steer away, and still serves everything.
	warning
	// finishing lets no new read wait, and ends each connection once its own have answers.
	finishing
)

// link moves one connection's bytes. Its methods may be called from any goroutine, and do not block.
type link interface {
	// wake has the connection stepped soon.
	wake()
	// abort closes the connection, whatever is unsent.
	abort()
}

// Server serves clients. It is safe for concurrent use.
type Server struct {
	options   Options
	commands  map[string]*command
	loops     *loops
	wallClock func() time.Time
	// ctx ends on Close.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	phase     atomic.Int32
	stranded  atomic.Bool
	split     atomic.Pointer[[]keyspace.Shard]
	primaries atomic.Pointer[[]token.Primary]
	referral  referral
	counters  counters
	gauge     gauge
	watches   *watch.Hub
	// buffers and waits bound the memory of all connections together.
	buffers, waits pool
	// evicting comes before mu. doomed adds up the connections' fields of that name.
	evicting sync.Mutex
	doomed   atomic.Int64

	mu        sync.Mutex
	listeners []net.Listener
	links     map[*connection]link
	// passwords has the one that each connection logged in with.
	passwords map[*connection]string
}

// New returns a server, which must be closed.
func New(options Options) *Server {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.Meter == nil {
		options.Meter = new(meter.Meter)
	}
	if options.AfterMisses == nil {
		options.AfterMisses = func() {}
	}
	if options.Auth == nil {
		options.Auth = config.Auth{}
	}
	if options.Cluster == nil {
		none := new(placement.Cluster)
		options.Cluster = func() *placement.Cluster { return none }
	}
	if options.Types == nil {
		none := new(column.Type)
		options.Types = func() *column.Type { return none }
	}
	if options.MaxConnections == 0 {
		options.MaxConnections = MaxConnections
	}
	s := &Server{
		options:   options,
		commands:  commandTable(),
		wallClock: time.Now,
		loops:     newLoops(options.Loop, runtime.GOMAXPROCS(0)),
		links:     make(map[*connection]link),
		passwords: make(map[*connection]string),
	}
	s.options.TLS = new(turns).inTurns(options.TLS)
	s.buffers.limit, s.waits.limit = cmp.Or(options.buffersBytes, buffersBytes), waitingBytes
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.startWatches()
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
			s.Admit(conn)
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

// Admit serves a connection that was accepted elsewhere. One over a Unix socket needs no TLS.
func (s *Server) Admit(conn net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	excess := len(s.links) - s.options.MaxConnections
	var refusal string
	if excess >= 0 {
		s.counters.turnedAway.Add(1)
		refusal = fmt.Sprintf("ERR max number of clients reached: this node takes %d connections", s.options.MaxConnections)
	}
	if excess >= maxTurningAway && s.options.TLS == nil {
		_, _ = conn.Write([]byte("-" + refusal + "\r\n")) // a new socket takes it without waiting
	}
	if excess >= maxTurningAway || s.in(warning) {
		_ = conn.Close()
		return
	}
	connection := newConnection(s, clock.Now())
	if excess >= 0 {
		connection.fail(refusal)
	}
	if _, local := conn.(*net.UnixConn); s.options.TLS != nil && !local {
		conn = secure(conn, s.options.TLS, connection)
	}
	link, adopted := s.loops.adopt(conn, connection)
	if !adopted {
		link = startNetLink(conn, connection)
	}
	s.links[connection] = link
}

// handOver moves a connection whose TLS handshake is over into a loop, if it can.
func (s *Server) handOver(conn net.Conn, connection *connection) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	link, adopted := s.loops.adopt(conn, connection)
	if adopted {
		s.links[connection] = link
	}
	return adopted
}

func (s *Server) forget(connection *connection) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.links, connection)
	delete(s.passwords, connection)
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
	s.eachLink(func(_ *connection, l link) { l.abort() })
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

func (s *Server) eachLink(visit func(*connection, link)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for connection, link := range s.links {
		visit(connection, link)
	}
}

func (s *Server) wakeAll() { s.eachLink(func(_ *connection, l link) { l.wake() }) }

// keepHouse enforces every timeout, which spares requests the cost of timers, and has idle Go
// clients told of a new placement. It also spreads the connections over the loops.
func (s *Server) keepHouse() {
	ticker := time.NewTicker(housekeepingInterval)
	defer ticker.Stop()
	var told *placement.Map
	var stranding stranding
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
		}
		now := clock.Now()
		s.eachLink(func(connection *connection, l link) {
			if connection.overdue(now) {
				l.abort()
			} else if connection.sendBy.isSet() {
				// Linux reports room only once much of the socket's buffer is free. A slow client's
				// progress shows only in a write.
				l.wake()
			}
		})
		s.evictHoarders(now)
		stranding.check(s, now)
		s.reviewSplit(now)
		s.reviewPrimaries(now)
		s.mu.Lock()
		busy := s.loops.balance(now, s.links)
		s.mu.Unlock()
		s.gauge.note(now, s.counters.requests.Load(), busy)
		if current := s.options.Topology(); current != told {
			told = current
			s.wakeAll()
		}
	}
}
