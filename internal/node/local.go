package node

import (
	"context"
	"fmt"
	"sync"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/edge/share"
	"github.com/freshet/freshet/internal/model/placement"
)

// newMemory has private memory, and no board or socket, unless the node is to have local readers.
func newMemory(cfg *config.Node, bytes int64) (*share.Shared, error) {
	if cfg.Local == "" {
		return &share.Shared{Memory: memory.New(bytes)}, nil
	}
	shared, err := share.New(cfg.Local, bytes)
	if err != nil {
		return nil, fmt.Errorf("local: %w", err)
	}
	return shared, nil
}

// share serves the local socket, if there is one, until stop is called.
func (n *node) share(cfg *config.Node) (stop func()) {
	if cfg.Local == "" {
		return func() {}
	}
	server := &share.Server{
		Shared: n.shared, Node: n.id, Addr: cfg.Advertise, Other: n.edge.Admit, Logger: n.logger,
		Cluster: func() placement.ClusterID { return n.cluster.View().Cluster.ID },
		Types:   (&rowTypes{facts: n.cache.Facts}).tables,
		MayRead: func(password string) bool {
			// As over TCP, a password for a node that has none was meant for another cluster.
			return n.config.Grants(password).Has(config.MayRead) && (password == "" || !n.config.Off())
		},
		Count: func(key []byte, uses uint32, hits uint64) {
			n.cache.CountLocal(key, uses, hits)
			n.meter.HitLocally(key, hits)
		},
	}
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(ctx) })
	return func() {
		cancel()
		serving.Wait()
	}
}
