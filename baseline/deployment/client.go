package deployment

import (
	"context"
	"path/filepath"
	"slices"

	"github.com/freshet/freshet/baseline/aside"
	"github.com/freshet/freshet/baseline/origin"
	"github.com/freshet/freshet/baseline/pool"
	"github.com/freshet/freshet/baseline/valkey"
	"github.com/freshet/freshet/internal/lab/bench"
	"github.com/freshet/freshet/internal/lab/bench/traffic"
)

// Connect is the bench.Connector of a baseline that was started with the same options.
func (o Options) Connect(ctx context.Context, s bench.Setting, g *traffic.Generator) (_ traffic.Target, stop func(), err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		if err != nil {
			cancel()
		}
	}()
	shards, dial := s.Sandbox.Shards, Servers[o.Server].Dial
	rows, err := origin.New(ctx, shards, g.Workload.OriginLimit, filepath.Join(s.Dir, "origin-limit"))
	if err != nil {
		return nil, nil, err
	}
	writes := pool.New(ctx, pool.Options{Addrs: o.writable(s.Peers), Dial: dial})
	apps := make([]aside.Options, max(1, s.Driving.Apps))
	for i := range apps {
		apps[i] = aside.Options{Pool: writes, Writes: writes, Store: rows, Shards: len(shards), Linger: o.Linger, Copied: o.Replicas || o.ClientCache}
		if o.Replicas {
			home := (s.FirstApp + i) % len(s.Peers)
			addrs := slices.Concat(s.Peers[home:], s.Peers[:home])
			if o.Local {
				addrs[0] = socket(s.Dir, home)
			}
			apps[i].Pool = pool.New(ctx, pool.Options{Addrs: addrs, Dial: dial, Replicas: true})
		}
		if o.AutoPipeline {
			if apps[i].Pipelined, err = o.dialAll(ctx, apps[i].Pool.Addrs); err != nil {
				return nil, nil, err
			}
		}
	}
	return aside.New(apps...), cancel, nil
}

// writable returns those of the servers that take writes.
func (o Options) writable(servers []string) []string {
	if o.Replicas {
		return servers[:1]
	}
	return servers
}

// dialAll makes one application's connections for rueidis, which last as long as ctx.
func (o Options) dialAll(ctx context.Context, addrs []string) (conns []pool.Conn, err error) {
	dial := valkey.Dialer(o.Linger)
	if o.ClientCache {
		dial = valkey.CachingDialer(o.Linger)
	} else if o.Linger == 0 {
		dial = valkey.DialUntuned
	}
	for _, addr := range addrs {
		conn, err := dial(addr)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		conns = append(conns, conn)
	}
	return conns, nil
}
