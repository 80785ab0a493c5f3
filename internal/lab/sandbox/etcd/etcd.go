// Package etcd runs a server of a throwaway etcd cluster inside this process.
package etcd

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"

	"go.etcd.io/etcd/server/v3/embed"

	"github.com/freshet/freshet/internal/lab/sandbox/ports"
	"github.com/freshet/freshet/internal/lab/sandbox/proc"
)

// Member describes one server of a cluster. Addresses are host:port.
type Member struct {
	// Dir holds its data. Log is a file for its errors, or "stderr".
	Dir, Log string
	// Client is its address for clients, and Peer that for the other servers.
	Client, Peer string
	// Bind, if set, is the IP address to listen on in place of their host.
	Bind string
	// Peers has the Peer of every server, this one included.
	Peers []string
}

// Server is a running etcd.
type Server struct {
	// Addr is the host:port for clients.
	Addr string

	etcd    *embed.Etcd
	cleanUp func() error
}

// Start starts an empty etcd of one server on a free port of host, and logs its errors to the file log.
func Start(ctx context.Context, host, log string) (s *Server, err error) {
	dir, remove, err := proc.TempDir("", "freshet-etcd-")
	if err != nil {
		return nil, err
	}
	var claims ports.Claims
	cleanUp := func() error {
		claims.Release()
		return remove()
	}
	m := Member{Dir: dir, Log: log}
	if m.Client, err = claims.Free(host); err == nil {
		m.Peer, err = claims.Free("127.0.0.1")
	}
	if err == nil {
		m.Peers = []string{m.Peer}
		s, err = m.Start(ctx)
	}
	if err != nil {
		_ = cleanUp()
		return nil, err
	}
	s.cleanUp = cleanUp
	return s, nil
}

// Start starts the server, and returns once its cluster has a leader.
func (m Member) Start(ctx context.Context) (*Server, error) {
	server, err := embed.StartEtcd(m.config())
	if err != nil {
		return nil, fmt.Errorf("start etcd: %w", err)
	}
	select {
	case <-server.Server.ReadyNotify():
		return &Server{Addr: m.Client, etcd: server, cleanUp: func() error { return nil }}, nil
	case err = <-server.Err():
	case <-ctx.Done():
		err = ctx.Err()
	}
	server.Close()
	return nil, fmt.Errorf("start etcd: %w", err)
}

func (m Member) config() *embed.Config {
	clients, peers := []url.URL{{Scheme: "http", Host: m.Client}}, []url.URL{{Scheme: "http", Host: m.Peer}}
	var cluster []string
	for _, peer := range m.Peers {
		cluster = append(cluster, peer+"=http://"+peer)
	}
	config := embed.NewConfig()
	config.Name, config.Dir, config.InitialCluster = m.Peer, m.Dir, strings.Join(cluster, ",")
	config.ListenClientUrls, config.AdvertiseClientUrls = m.listenOn(m.Client), clients
	config.ListenPeerUrls, config.AdvertisePeerUrls = m.listenOn(m.Peer), peers
	config.LogLevel, config.LogOutputs = "error", []string{m.Log}
	if len(m.Peers) == 1 {
		// A lone server is never killed, and need only start quickly. Several keep etcd's defaults, which decide what a lost one costs.
		config.UnsafeNoFsync = true
		config.TickMs, config.ElectionMs = 20, 200
	}
	return config
}

func (m Member) listenOn(addr string) []url.URL {
	if _, port, err := net.SplitHostPort(addr); err == nil && m.Bind != "" {
		addr = net.JoinHostPort(m.Bind, port)
	}
	return []url.URL{{Scheme: "http", Host: addr}}
}

// Close stops the server, and returns once another can have its ports. If it came from the function Start, its data is deleted.
func (s *Server) Close() error {
	s.etcd.Close()
	config := s.etcd.Config()
	return errors.Join(ports.AwaitFree(config.ListenClientUrls[0].Host), ports.AwaitFree(config.ListenPeerUrls[0].Host), s.cleanUp())
}
