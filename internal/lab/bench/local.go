package bench

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/bench/rig"
	"github.com/freshet/freshet/internal/lab/bench/traffic"
	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/bench/watch"
	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/workload"
	"github.com/freshet/freshet/internal/model/placement"
)

// Local describes a run in a new sandbox on this machine.
type Local struct {
	// Copies defaults to as many as the workload's memory allows.
	Copies placement.Copies
	// Workload is the text of a workload file.
	Workload      string
	Scale         float64
	Shards, Nodes int
	// LocalReads has application i read the memory of node i, modulo the nodes.
	LocalReads bool
	Driving
	Store rig.Store
	// Binary is the freshet program. It defaults to this one.
	Binary string
	// Dir receives the logs. By default they go to a temporary directory, kept only after a failure.
	Dir string
	// Null measures the bench itself: no node runs, and Connect defaults to ConnectNull.
	Null bool
	// Connect makes the clients. It defaults to ConnectFreshet.
	Connect Connector
	// Application, if set, is a command that calls RunApplication. Each of Apps is then a process of its own,
	// which writes a share of the rows and reads all. Such a run can have no fault, and no Ready.
	Application []string
	// Peer, if set, starts another cache in place of Freshet's nodes, once the rows are loaded. The
	// rig's Info gives each member's TierURL, through which origin reads are counted, and through
	// which streams are disturbed if their application_name is freshet:NAME:stream.
	Peer func(ctx context.Context, store *rig.Rig, scaled *workload.Workload) (Peer, error)
	// Ready, if set, is called before warm-up, when the cache is serving.
	Ready func(ctx context.Context, store *rig.Rig, peer Peer, cache traffic.Target) error
}

// Peer is another cache, with its own servers, to compare with.
type Peer interface {
	// Addrs lists its servers, for Setting.Peers.
	Addrs() []string
	// Nodes lists the processes whose time counts as the cache's.
	Nodes() []watch.Node
	// Fault runs a fault of the nodes or the coordinator. With node: hottest, hotKey says which.
	Fault(ctx context.Context, f workload.Fault, hotKey string) error
	Close()
}

// Run runs the workload and returns the verdict. An error means that there is none.
func (l Local) Run(ctx context.Context) (result *report.Result, err error) {
	r := &localRun{Local: l, progress: progress{out: l.Progress}}
	r.run = report.Run{Workload: l.Workload, Scale: l.Scale, Shards: l.Shards, Nodes: l.Nodes, Generators: 1, Local: l.LocalReads, Async: l.Store.Async}
	if r.workload, err = r.run.Scaled(); err != nil {
		return nil, err
	}
	r.run.Copies = cmp.Or(l.Copies, r.workload.CopiesThatFit(l.Nodes))
	if l.Peer != nil && r.workload.Lookups != nil {
		return nil, errors.New("the other caches read only by primary key; remove lookups from the workload")
	}
	if l.Application != nil {
		if len(r.workload.Timetable(l.Shards, l.Nodes)) > 0 || l.Ready != nil {
			return nil, errors.New("applications that are processes of their own run no fault, and cannot be prepared")
		}
		r.run.Generators = max(1, l.Apps)
	}
	if r.Connect == nil && l.Null {
		r.Connect = ConnectNull
	} else if r.Connect == nil {
		r.Connect = ConnectFreshet
	}
	if r.Binary == "" {
		if r.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if r.Dir == "" {
		if r.Dir, err = os.MkdirTemp("", "freshet-bench-"); err != nil {
			return nil, err
		}
		defer func() {
			if ctx.Err() != nil || result != nil && result.Pass {
				os.RemoveAll(r.Dir)
			} else {
				r.say("the logs are in %s", r.Dir)
			}
		}()
	}
	r.say("starting %d shards and loading %d rows", l.Shards, l.Shards*(r.workload.Data.Active+r.workload.Data.Cold))
	options := rig.Options{SharedCPUs: r.workload.SharedCPUs, Run: r.run, Dir: r.Dir, Binary: r.Binary, Zones: l.Zones, Store: l.Store, StoreOnly: l.Null || l.Peer != nil}
	if r.rig, err = rig.Start(ctx, options, func(event string) { r.say("%s", event) }); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.rig.Close()) }()
	r.origin = r.rig.OriginReads
	return r.measure(ctx)
}

type localRun struct {
	Local
	progress
	run       report.Run
	workload  *workload.Workload
	rig       *rig.Rig
	generator *traffic.Generator
	peer      Peer
}

// measure starts the peer, if any, and the applications.
func (r *localRun) measure(ctx context.Context) (_ *report.Result, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	setting := Setting{Driving: r.Driving, Dir: r.Dir}
	if setting.Sandbox, err = r.rig.Info(ctx); err != nil {
		return nil, err
	}
	if r.Peer != nil {
		if r.peer, err = r.Peer(ctx, r.rig, r.workload); err != nil {
			return nil, err
		}
		defer r.peer.Close()
		setting.Peers = r.peer.Addrs()
	}
	send := r.sendFromHere
	if r.Application != nil {
		send = r.sendFromProcesses
	}
	records, err := send(ctx, setting)
	if err != nil {
		return nil, err
	}
	whole, err := report.Merge(records)
	if err != nil {
		return nil, err
	}
	return report.Judge(whole)
}

// sendFromHere runs all the applications in this process.
func (r *localRun) sendFromHere(ctx context.Context, setting Setting) ([]*report.Record, error) {
	r.generator = newGenerator(r.Driving, r.run, r.workload, 0, r.rig.Route)
	defer r.generator.Close()
	target, stop, err := r.Connect(ctx, setting, r.generator)
	if err != nil {
		return nil, err
	}
	defer stop()
	if err := r.generator.Connect(ctx, target); err != nil {
		return nil, err
	}
	if r.Ready != nil {
		if err := r.Ready(ctx, r.rig, r.peer, target); err != nil {
			return nil, err
		}
	}
	records, err := r.observe(ctx, func(ctx context.Context, run report.Run) ([]*report.Record, error) {
		sent, err := drive(ctx, r.Driving, r.generator, run, &r.progress)
		return []*report.Record{sent}, err
	})
	if err != nil {
		return nil, err
	}
	info, err := r.rig.Info(ctx)
	if err == nil {
		conclude(ctx, records[0], r.generator, info)
	}
	return records, err
}

// observe watches the servers and runs the faults while the load is sent. The senders' records come first.
func (r *localRun) observe(ctx context.Context, send func(context.Context, report.Run) ([]*report.Record, error)) ([]*report.Record, error) {
	w := r.workload
	// Warm-up ends on a whole second, which is how the shards count origin reads.
	r.run.Zero = time.Now().Add(w.Warmup.Duration() + 1200*time.Millisecond).Unix()
	zero := time.Unix(r.run.Zero, 0)
	if r.generator != nil {
		r.generator.SetZero(zero)
	}
	r.say("warming up for %g s, then measuring for %g s", w.Warmup, w.Duration)
	seen, peerSeen := &report.Record{}, &report.Record{}
	var sent []*report.Record
	var faults []report.FaultRun
	group, running := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		sent, err = send(running, r.run)
		return err
	})
	group.Go(func() (err error) {
		seen, err = r.rig.Watch(running, zero)
		return err
	})
	group.Go(func() error {
		faults = watch.RunFaults(running, zero, w.Timetable(r.Shards, r.Nodes), nil, r.fault)
		return nil
	})
	if r.peer != nil {
		peerSeen = watch.Run(running, watch.Options{Nodes: r.peer.Nodes, Zero: zero, Duration: w.Duration.Duration()})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	seen.Run, peerSeen.Run, seen.Faults = r.run, r.run, faults
	return append(sent, seen, peerSeen), nil
}

func (r *localRun) fault(ctx context.Context, f workload.Fault) (err error) {
	var hotKey string
	if f.OnNode() && f.Node == workload.Hottest {
		hotKey = r.generator.Hottest(f.Shard).CacheKey()
	}
	switch {
	case f.Do == workload.BulkTxn:
		info, err := r.rig.Info(ctx)
		if err != nil {
			return err
		}
		r.say("%s begins", f)
		defer r.say("%s has ended", f)
		return r.generator.Bulk(ctx, f, func(id trips.ID) bool { return owner(info, id) == f.Shard })
	case f.Do == workload.AddColumn:
		return r.addColumn(ctx, f)
	case f.Do == workload.AppsRestart:
		r.say("%s begins", f)
		return restartApps(ctx, r.generator.Target())
	case r.peer != nil && f.OnTier():
		return r.peer.Fault(ctx, f, hotKey)
	case hotKey != "":
		if f.Node, err = r.rig.NodeServing(ctx, hotKey); err != nil {
			return err
		}
	}
	return r.rig.Fault(ctx, f)
}

// addColumn tells the checker of the column. A row whose range moves may show it once any shard that
// it visits has it, and must if they all get it from this fault.
func (r *localRun) addColumn(ctx context.Context, f workload.Fault) error {
	var whole []int
	for shard := range r.Shards {
		homes := []int{shard}
		for _, move := range r.workload.Timetable(r.Shards, r.Nodes) {
			if move.Do == workload.RangeMove && move.Shard == shard {
				homes = append(homes, move.ToShard)
			}
		}
		count := len(homes)
		if homes = slices.DeleteFunc(homes, func(home int) bool { return slices.Contains(f.Shards, home) }); len(homes) < count {
			r.generator.Checker.Widening(shard, r.generator.Now())
		}
		if len(homes) == 0 {
			whole = append(whole, shard)
		}
	}
	if err := r.rig.Fault(ctx, f); err != nil {
		return err
	}
	for _, shard := range whole {
		r.generator.Checker.Widened(shard, r.generator.Now())
	}
	return nil
}

func owner(info sandbox.Info, id trips.ID) int {
	if shard, moved := info.Moved[int(id)%info.Buckets]; moved {
		return shard
	}
	return int(id) % len(info.Shards)
}
