package fleet

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/bench/traffic"
	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/bench/watch"
	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/workload"
)

// ClientOptions connects the Go client to the cluster, with the right to fill.
func (p *Plan) ClientOptions() freshet.Options {
	c := p.cluster
	o := freshet.Options{Password: c.password("read")}
	for number := range c.Nodes {
		clients, _, _ := c.node(number)
		o.Addrs = append(o.Addrs, clients.String())
	}
	return o
}

// localSocket is where a node's machine, and so any generator on it, finds that node's socket.
func (p *Plan) localSocket(node int) string {
	return fmt.Sprintf("/tmp/freshet-%d-%d-node%d.sock", p.cluster.PortBase, p.Run.Zero, node)
}

// LocalSockets returns those of the nodes that have started on this machine.
func (p *Plan) LocalSockets() (sockets []string) {
	for node := range p.cluster.Nodes {
		if _, err := os.Stat(p.localSocket(node)); err == nil {
			sockets = append(sockets, p.localSocket(node))
		}
	}
	return sockets
}

// Router sends writes to each shard's primary, and follows the timetable's failovers while ctx lasts.
func (p *Plan) Router(ctx context.Context) traffic.Router {
	primaries := make([]atomic.Pointer[string], len(p.cluster.Shards))
	for shard := range primaries {
		primaries[shard].Store(new(p.cluster.dsn(shard, 0)))
	}
	for _, f := range p.timetable {
		for shard := range primaries {
			if lost, struck := p.lostMember(f, shard); struck {
				go p.findPrimary(ctx, p.at(f.At+*f.PromoteAfter), shard, lost, &primaries[shard])
			}
		}
	}
	return func(_ context.Context, id trips.ID) (traffic.Route, error) {
		return traffic.Route{DSN: *primaries[int(id)%len(primaries)].Load(), Done: func() {}}, nil
	}
}

// findPrimary asks a shard's members but the lost one, from a time on, until one is the primary.
func (p *Plan) findPrimary(ctx context.Context, from time.Time, shard, lost int, found *atomic.Pointer[string]) {
	for next := from; watch.Until(ctx, next); next = time.Now().Add(50 * time.Millisecond) {
		for number := range membersPerShard {
			if dsn := p.cluster.dsn(shard, number); number != lost && isPrimary(ctx, dsn) {
				found.Store(&dsn)
				return
			}
		}
	}
}

// WatchColumns tells a checker of each add_column, which a host runs: that it is due, and when a
// primary has shown it. It returns a problem for each shard whose primary never did.
func (p *Plan) WatchColumns(ctx context.Context, g *traffic.Generator) (problems []string) {
	const added = "SELECT count(*) = 1 FROM pg_attribute WHERE attrelid = '" + sandbox.Table + "'::regclass AND attname = '" + sandbox.AddedColumn + "'"
	ctx, cancel := context.WithDeadline(ctx, p.at(p.Workload.Duration))
	defer cancel()
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, f := range p.timetable {
		for _, shard := range f.Shards {
			if f.Do != workload.AddColumn {
				continue
			}
			g.Checker.Widening(shard, f.At.Duration()-2*p.Run.ClockError)
			all.Go(func() {
				for next := p.at(f.At); watch.Until(ctx, next); next = time.Now().Add(100 * time.Millisecond) {
					if route, err := g.Router(ctx, trips.ID(shard)); err == nil && holds(ctx, route.DSN, added) {
						g.Checker.Widened(shard, g.Now())
						return
					}
				}
				mu.Lock()
				defer mu.Unlock()
				problems = append(problems, fmt.Sprintf("shard %d never showed the added column", shard))
			})
		}
	}
	all.Wait()
	return problems
}

func isPrimary(ctx context.Context, dsn string) bool {
	return holds(ctx, dsn, "SELECT NOT pg_is_in_recovery()")
}

// holds reports whether a server answers a query with true.
func holds(ctx context.Context, dsn, sql string) (yes bool) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return false
	}
	defer conn.Close(ctx)
	return conn.QueryRow(ctx, sql).Scan(&yes) == nil && yes
}
