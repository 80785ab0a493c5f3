// Package etcd runs a throwaway, one-member etcd inside this process.
package etcd

import (
	"context"
	"fmt"
	"net/url"

	"go.etcd.io/etcd/server/v3/embed"

	"github.com/freshet/freshet/internal/lab/sandbox/ports"
	"github.com/freshet/freshet/internal/lab/sandbox/proc"
)

// Server is a running etcd.
type Server struct {
	// Addr is the host:port for clients.
	Addr string

	etcd       *embed.Etcd
	ports      ports.Claims
	removeData func() error
}

// Start starts an empty etcd on a free port of host, and logs its errors to the file log.
func Start(ctx context.Context, host, log string) (*Server, error) {
	dir, remove, err := proc.TempDir("", "freshet-etcd-")
	if err != nil {
		return nil, err
	}
	s := &Server{removeData: remove}
	if err := s.start(ctx, host, dir, log); err != nil {
		s.Close()
		return nil, fmt.Errorf("start etcd: %w", err)
	}
	return s, nil
}

func (s *Server) start(ctx context.Context, host, dir, log string) (err error) {
	if s.Addr, err = s.ports.Free(host); err != nil {
		return err
	}
	peerAddr, err := s.ports.Free("127.0.0.1")
	if err != nil {
		return err
	}
	clients, peers := []url.URL{{Scheme: "http", Host: s.Addr}}, []url.URL{{Scheme: "http", Host: peerAddr}}

	config := embed.NewConfig()
	config.Dir = dir
	config.ListenClientUrls, config.AdvertiseClientUrls = clients, clients
	config.ListenPeerUrls, config.AdvertisePeerUrls = peers, peers
	config.InitialCluster = config.InitialClusterFromName(config.Name)
	config.LogLevel, config.LogOutputs = "error", []string{log}
	config.UnsafeNoFsync = true // its data ends with this process anyway
	config.TickMs, config.ElectionMs = 20, 200
	if s.etcd, err = embed.StartEtcd(config); err != nil {
		return err
	}
	select {
	case <-s.etcd.Server.ReadyNotify():
		return nil
	case err := <-s.etcd.Err():
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close stops the server and deletes its data.
func (s *Server) Close() error {
	if s.etcd != nil {
		s.etcd.Close()
	}
	s.ports.Release()
	return s.removeData()
}
