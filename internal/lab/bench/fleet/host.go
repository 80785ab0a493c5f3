package fleet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/lab/bench/check"
	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/bench/watch"
	"github.com/freshet/freshet/internal/lab/workload"
)

// linger keeps a host's servers up after the end, for the calls that are still in flight.
const linger = 3 * time.Second

// Host is one machine's part of a run.
type Host struct {
	*Plan
	Name string
	// Dir receives the data and the logs, and Binary is the freshet program.
	Dir, Binary string
	Log         *slog.Logger

	etcd    []*etcdServer
	members []*member
	nodes   []*node
}

// Serve starts the host's servers, runs its faults on time, stops everything after the workload's
// end and returns what it saw.
func (h *Host) Serve(ctx context.Context) (*report.Record, error) {
	c := h.cluster
	if !slices.Contains(c.hosts(), h.Name) {
		return nil, fmt.Errorf("the cluster has no host named %q", h.Name)
	}
	var err error
	if h.Dir, err = filepath.Abs(h.Dir); err != nil {
		return nil, err
	} else if err := os.MkdirAll(h.Dir, 0o755); err != nil {
		return nil, err
	}
	h.layOut()
	defer h.stop()
	if err := h.start(ctx); err != nil {
		return nil, fmt.Errorf("host %s was not ready by the start time: %w", h.Name, err)
	}
	h.Log.Info("ready", "members", len(h.members), "nodes", len(h.nodes), "start_in", time.Until(h.Start()).Round(time.Second))
	record := h.observe(ctx)
	watch.Until(ctx, h.at(h.Workload.Duration).Add(h.Workload.Timeout()+linger))
	return record, ctx.Err()
}

func (h *Host) layOut() {
	for number, host := range h.cluster.Etcd {
		if host == h.Name {
			h.etcd = append(h.etcd, &etcdServer{host: h, number: number})
		}
	}
	for shard, hosts := range h.cluster.Shards {
		for number, host := range hosts {
			if host == h.Name {
				h.members = append(h.members, &member{host: h, shard: shard, number: number})
			}
		}
	}
	for number, host := range h.cluster.Nodes {
		if host == h.Name {
			h.nodes = append(h.nodes, &node{host: h, number: number})
		}
	}
}

func (h *Host) start(ctx context.Context) error {
	for _, n := range h.nodes {
		if err := n.startEcho(); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithDeadline(ctx, h.Start())
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for _, e := range h.etcd {
		group.Go(func() error { return e.start(ctx) })
	}
	for _, m := range h.members {
		group.Go(func() error { return m.start(ctx) })
	}
	group.Go(func() error {
		if len(h.nodes) == 0 {
			return h.checkClock(ctx)
		}
		// A node that streamed the load would not begin empty.
		if err := h.AwaitStore(ctx); err != nil {
			return err
		}
		for _, n := range h.nodes {
			group.Go(func() error { return n.start(ctx) })
		}
		return nil
	})
	return group.Wait()
}

func (h *Host) stop() {
	for _, n := range h.nodes {
		n.kill()
		if n.echo != nil {
			n.echo.Close()
		}
		_ = os.Remove(h.localSocket(n.number)) // It has one only in a run with local reads.
		_ = os.RemoveAll(n.dataDir())
	}
	for _, m := range h.members {
		m.stop()
	}
	for _, e := range h.etcd {
		e.stop()
	}
}

func (h *Host) observe(ctx context.Context) *report.Record {
	var all sync.WaitGroup
	var faults []report.FaultRun
	all.Go(func() {
		faults = watch.RunFaults(ctx, h.Zero(), h.timetable, func(f workload.Fault) bool { return len(h.parts(f)) > 0 }, h.fault)
	})
	origin := make([]report.OriginReads, len(h.members))
	o := watch.Options{Zero: h.Zero(), Duration: h.Workload.Duration.Duration(), Nodes: h.runningNodes}
	for i, m := range h.members {
		o.Members = append(o.Members, watch.Member{Name: m.server.Name, DSN: m.server.DSN})
		all.Go(func() { origin[i] = m.countReads(ctx) })
	}
	record := watch.Run(ctx, o)
	all.Wait()
	record.Run, record.Parts, record.Faults, record.Origin = h.Run, []string{"host " + h.Name}, faults, origin
	for _, m := range h.members {
		for _, statement := range m.audit.Writes() {
			record.Findings.Add(check.TierWrite, fmt.Sprintf("the tier ran %s on %s", statement, m.server.Name))
		}
	}
	return record
}

func (h *Host) runningNodes() (nodes []watch.Node) {
	for _, n := range h.nodes {
		if p := n.process.Load(); p.Alive() {
			_, http, _ := h.cluster.node(n.number)
			nodes = append(nodes, watch.Node{Name: n.name(), PID: p.PID(), HTTP: "freshet:" + h.cluster.password("read") + "@" + http.String()})
		}
	}
	return nodes
}

// parts returns this host's steps of a fault, which run side by side.
func (h *Host) parts(f workload.Fault) (steps []func(context.Context, workload.Fault) error) {
	for _, m := range h.members {
		switch lost, struck := h.lostMember(f, m.shard); {
		case slices.Contains(memberFaults, f.Do) && slices.Contains(f.Shards, m.shard):
			steps = append(steps, m.disturb)
		case struck && m.number == lost:
			steps = append(steps, m.lose)
		case struck:
			steps = append(steps, m.elect)
		}
	}
	inLostZone := func(number int) bool { return f.Do == workload.ZoneLoss && h.zoneOf(number) == f.Zone }
	for _, n := range h.nodes {
		switch isNamed := f.Do == workload.NodeKill && int(f.Node) == n.number; {
		case isNamed, f.Do == workload.AllNodesKill, inLostZone(n.number):
			steps = append(steps, n.lose)
		case f.Do == workload.AllNodesRestart:
			steps = append(steps, n.restart)
		}
	}
	for _, e := range h.etcd {
		if inLostZone(e.number) {
			steps = append(steps, e.lose)
		}
	}
	return steps
}

func (h *Host) fault(ctx context.Context, f workload.Fault) error {
	h.Log.Info(f.String() + " begins")
	steps := h.parts(f)
	errs := make([]error, len(steps))
	var all sync.WaitGroup
	for i, step := range steps {
		all.Go(func() { errs[i] = step(ctx, f) })
	}
	all.Wait()
	return errors.Join(errs...)
}

// outlast waits for a fault's end, and reports whether it is to be undone: if the run is over by
// then, the other hosts are stopping.
func (h *Host) outlast(ctx context.Context, f workload.Fault) bool {
	return f.For > 0 && f.At+f.For < h.Workload.Duration && watch.Until(ctx, h.at(f.At+f.For))
}
