package node

import (
	"context"
	"fmt"
	"sync"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/edge/share"
)

// newMemory has no board, and private memory, unless the node is to have local readers.
func newMemory(cfg *config.Node) (*share.Shared, error) {
	if cfg.Local == "" {
		return &share.Shared{Memory: memory.New(cfg.Memory)}, nil
	}
	return share.New(cfg.Memory)
}

// share serves the local socket, if there is one, until stop is called.
func (n *node) share(cfg *config.Node, shared *share.Shared) (stop func(), err error) {
	if cfg.Local == "" {
		return func() {}, nil
	}
	listener, err := share.Listen(cfg.Local)
	if err != nil {
		return nil, fmt.Errorf("local: %w", err)
	}
	server := &share.Server{
		Shared: shared, Cache: n.cache, Node: n.id, Addr: cfg.Advertise, Other: n.edge.Admit, Logger: n.logger,
		MayRead: func(password string) bool { return n.config.Grants(password).Has(config.MayRead) },
	}
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(ctx, listener) })
	return func() {
		cancel()
		serving.Wait()
	}, nil
}
