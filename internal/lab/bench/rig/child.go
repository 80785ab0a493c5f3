package rig

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"net/rpc"
	"net/rpc/jsonrpc"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/lab/bench/check"
	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/bench/stops"
	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/bench/watch"
	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/sandbox/pgproxy"
	"github.com/freshet/freshet/internal/lab/workload"
)

// Serve is the child's side. It answers the parent on standard input and output until that closes.
func Serve(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A line of the log must not end this process when the parent has gone: it has servers to stop.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	c := &child{ctx: ctx, writes: map[int]func(){}}
	server := rpc.NewServer()
	if err := server.RegisterName("Sandbox", c); err != nil {
		return err
	}
	server.ServeCodec(hangUp{jsonrpc.NewServerCodec(pipes{os.Stdin, os.Stdout}), cancel})
	if c.sandbox == nil {
		return nil
	}
	return c.sandbox.Close()
}

// hangUp ends the calls in progress when the parent goes, since the server waits for them.
type hangUp struct {
	rpc.ServerCodec
	cancel func()
}

func (h hangUp) ReadRequestHeader(r *rpc.Request) error {
	err := h.ServerCodec.ReadRequestHeader(r)
	if err != nil {
		h.cancel()
	}
	return err
}

// child has one method for each call. Up comes first, and alone.
type child struct {
	ctx      context.Context
	workload *workload.Workload
	sandbox  *sandbox.Sandbox

	mu      sync.Mutex
	writes  map[int]func()
	tickets int
}

type none = struct{}

func (c *child) Up(o Order, info *sandbox.Info) (err error) {
	if c.workload, err = o.Run.Scaled(); err != nil {
		return err
	}
	w, shards := c.workload, o.Run.Shards
	opts := sandbox.Options{
		Dir: o.Dir, Binary: o.Binary, Shards: shards, Nodes: o.Run.Nodes, Zones: o.Zones, NodeCPUs: o.NodeCPUs,
		OriginLimit: w.OriginLimit, CacheMB: int(math.Ceil(w.CacheMB * float64(shards))), WatchMB: w.Watches.NodeMB(shards, o.Run.Nodes),
		Replicas: o.Store.Replicas, Async: o.Store.Async, Acks: o.Store.Acks,
		NoScouts: w.NoScouts, Settings: w.StoreSettings(), Copies: o.Run.Copies, PeerRoundTrip: workload.Seconds(w.PeerRoundTripMS / 1000).Duration(),
		Schema: sandbox.SchemaOf(w), Local: o.Run.Local, SaveRows: w.SaveRows, Prepare: c.load, Log: slog.New(slog.NewJSONHandler(os.Stderr, nil)),
	}
	if o.StoreOnly {
		opts.Nodes = 0
	}
	opts.ProxyClients = slices.ContainsFunc(w.Timetable(shards, o.Run.Nodes), func(f workload.Fault) bool {
		return slices.Contains(f.From, workload.Clients)
	}) && !sandbox.CanFilterClients()
	if c.sandbox, err = sandbox.Up(c.ctx, opts); err != nil {
		return err
	}
	for _, f := range w.Faults {
		if f.Do == workload.ZoneLoss {
			err = cmp.Or(err, c.sandbox.Check(f))
		}
	}
	return cmp.Or(err, c.Info(none{}, info))
}

func (c *child) load(ctx context.Context, s *sandbox.Sandbox) error {
	shards := s.Info().Shards
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(2, runtime.GOMAXPROCS(0)/4))
	for shard := range shards {
		group.Go(func() error {
			if err := stops.LoadWithTrips(ctx, s.PrimaryDSN(shard), c.workload, shard, len(shards)); err != nil {
				return err
			}
			var replicas []string
			for _, m := range shards[shard].Members[1:] {
				replicas = append(replicas, m.DSN)
			}
			return trips.AwaitLoad(ctx, replicas...)
		})
	}
	return group.Wait()
}

func (c *child) Info(_ none, info *sandbox.Info) error {
	*info = c.sandbox.Info()
	return nil
}

func (c *child) Fault(f workload.Fault, _ *none) error { return c.sandbox.Fault(c.ctx, f) }

func (c *child) HottestNode(key string, node *int) (err error) {
	*node, err = c.sandbox.HottestNode(c.ctx, key)
	return err
}

func (c *child) OriginReads(second int64, keys *int) error {
	for _, shard := range c.sandbox.OriginReads(time.Unix(second, 0), time.Unix(second+1, 0)) {
		for _, step := range shard {
			*keys += int(step)
		}
	}
	return nil
}

// Write asks the gate for a route.
type Write struct {
	ID trips.ID
	// Deadline is zero for none.
	Deadline time.Time
}

// Ticket is a write that has passed the gate.
type Ticket struct {
	Number int
	DSN    string
}

func (c *child) BeginWrite(w Write, ticket *Ticket) error {
	ctx := c.ctx
	if !w.Deadline.IsZero() {
		var cancel func()
		ctx, cancel = context.WithDeadline(ctx, w.Deadline)
		defer cancel()
	}
	route, err := c.sandbox.BeginWrite(ctx, int64(w.ID))
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tickets++
	c.writes[c.tickets], *ticket = route.Done, Ticket{c.tickets, route.DSN}
	return nil
}

func (c *child) EndWrite(ticket Ticket, _ *none) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writes[ticket.Number]()
	delete(c.writes, ticket.Number)
	return nil
}

func (c *child) Watch(zero time.Time, record *report.Record) error {
	o := watch.Options{Zero: zero, Duration: c.workload.Duration.Duration(), Nodes: func() (nodes []watch.Node) {
		for _, n := range c.sandbox.Info().Nodes {
			if n.State != sandbox.Down {
				nodes = append(nodes, watch.Node{Name: n.Name, PID: n.PID, HTTP: n.HTTP})
			}
		}
		return nodes
	}}
	for _, shard := range c.sandbox.Info().Shards {
		for _, m := range shard.Members {
			o.Members = append(o.Members, watch.Member{Name: m.Name, DSN: m.DSN})
		}
	}
	*record = *watch.Run(c.ctx, o)

	first, end := zero.Add(-c.workload.Warmup.Duration()).Truncate(time.Second), time.Now().Add(time.Second)
	for shard, keys := range c.sandbox.OriginReads(first, end) {
		record.Origin = append(record.Origin, report.OriginReads{
			Shard: shard, From: first.Sub(zero), Step: pgproxy.Step, Keys: keys, Surcharge: c.sandbox.OriginSurcharge(shard, first, end),
		})
	}
	ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
	defer cancel()
	signs, err := c.sandbox.TierWrites(ctx)
	for _, sign := range signs {
		record.Findings.Add(check.TierWrite, sign)
	}
	if err != nil {
		record.Problems = append(record.Problems, "the tier's rights could not be checked: "+err.Error())
	}
	return nil
}
