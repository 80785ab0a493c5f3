package admin

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/placement"
)

const (
	maxConnections = 1024
	maxHeaderBytes = 16 << 10
	maxBodyBytes   = 64 << 10
)

// Options configures NewServer.
type Options struct {
	Config  *config.Live
	Backend Backend
	Cluster Cluster
	// Heard reports whether a node has given a recent sign of life.
	Heard  func(placement.NodeID) bool
	Logger *slog.Logger
}

// Server is a node's HTTP interface.
type Server struct {
	options Options
	started time.Time
	sampler sampler
	http    http.Server
}

// NewServer returns a server that must be closed.
func NewServer(options Options) *Server {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	s := &Server{options: options, started: time.Now()}
	s.http = http.Server{
		Handler:        s.routes(),
		ReadTimeout:    5 * time.Second,
		WriteTimeout:   30 * time.Second,
		IdleTimeout:    2 * time.Minute,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
	}
	return s
}

// Serve answers requests until Close. It adds TLS to the listener if the node has it.
func (s *Server) Serve(listener net.Listener) error {
	ctx, cancel := context.WithCancel(context.Background())
	var sampling sync.WaitGroup
	defer sampling.Wait()
	defer cancel()
	sampling.Go(func() { s.sampler.run(ctx, s.options.Backend) })

	listener = netutil.LimitListener(listener, maxConnections)
	if secure := s.options.Config.ServerTLS(); secure != nil {
		listener = tls.NewListener(listener, secure)
	}
	if err := s.http.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Close stops the server and closes its connections.
func (s *Server) Close() { _ = s.http.Close() }

func (s *Server) routes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { plain(w, http.StatusOK, "ok") })
	mux.HandleFunc("GET /readyz", s.readiness)

	look := func(pattern string, h http.HandlerFunc) { mux.Handle(pattern, s.require(config.MayWatch, h)) }
	look("GET /{$}", s.page)
	look("GET /static/", http.FileServerFS(assets).ServeHTTP)
	look("GET /metrics", s.metrics().ServeHTTP)
	look("GET /v1/status", func(w http.ResponseWriter, _ *http.Request) { reply(w, http.StatusOK, s.status()) })
	mux.Handle("GET /v1/explain", s.require(config.MayExplain, http.HandlerFunc(s.explain)))

	operate := func(pattern string, h http.HandlerFunc) { mux.Handle(pattern, s.require(config.MayOperate, h)) }
	operate("POST /v1/shards/{shard}/promoted", shardAction(s, s.promoted))
	operate("POST /v1/shards/{shard}/moved", shardAction(s, s.moved))
	operate("POST /v1/shards/{shard}/members/{member}", shardAction(s, s.markOut))
	operate("POST /v1/drop", action(s, s.drop))
	operate("POST /v1/bypass", action(s, s.setBypass))
	operate("POST /v1/reload", s.reload)
	operate("GET /debug/pprof/", pprof.Index)
	operate("GET /debug/pprof/profile", pprof.Profile)
	operate("GET /debug/pprof/trace", pprof.Trace)

	// Any site can make a browser post to loopback, or post with a password it remembers.
	return secureHeaders(http.NewCrossOriginProtection().Handler(mux))
}

func (s *Server) readiness(w http.ResponseWriter, _ *http.Request) {
	if s.options.Backend.Ready() {
		plain(w, http.StatusOK, "ready")
	} else {
		plain(w, http.StatusServiceUnavailable, "not ready")
	}
}
