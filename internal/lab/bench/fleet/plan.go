package fleet

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/workload"
)

// hostFaults are the kinds that hosts can run with any keys.
var hostFaults = slices.Concat(memberFaults, []workload.Kind{workload.PrimaryCrash, workload.ZoneLoss, workload.AllNodesKill, workload.AllNodesRestart})

// Plan is all that the machines of a run agree on beforehand.
type Plan struct {
	Run report.Run
	// Workload is scaled.
	Workload *workload.Workload

	cluster   *Cluster
	timetable []workload.Fault
}

// Plan checks that a workload can run on the cluster, with warm-up beginning at start.
func (c *Cluster) Plan(workloadText string, scale float64, start time.Time) (*Plan, error) {
	p := &Plan{cluster: c, Run: report.Run{
		Workload: workloadText, Scale: scale, Shards: len(c.Shards), Nodes: len(c.Nodes), Hosts: len(c.hosts()), ClockError: c.clockError(),
	}}
	var err error
	if p.Workload, err = p.Run.Scaled(); err != nil {
		return nil, err
	}
	if late := time.Since(start); late > 0 {
		return nil, fmt.Errorf("the start time passed %v ago; choose one that leaves time to load the rows", late.Round(time.Second))
	}
	p.Run.Zero = start.Add(p.Workload.Warmup.Duration() + time.Second - 1).Unix()
	p.timetable = p.Workload.Timetable(len(c.Shards), len(c.Nodes))
	for i, f := range p.timetable {
		if err := p.checkFault(f, p.timetable[:i]); err != nil {
			return nil, fmt.Errorf("%s at %g s %w", f, f.At, err)
		}
	}
	return p, nil
}

func (p *Plan) checkFault(f workload.Fault, earlier []workload.Fault) error {
	switch {
	case f.Do == workload.ZoneLoss && p.Zones() < max(membersPerShard, int(f.Zone)+1):
		return fmt.Errorf("needs %d zones; list a host of each under etcd", max(membersPerShard, int(f.Zone)+1))
	case slices.Contains(hostFaults, f.Do), f.Do == workload.NodeKill && f.Node != workload.Hottest:
	default:
		return fmt.Errorf("needs a sandbox; several machines can run %v, and node_kill of a numbered node", hostFaults)
	}
	for shard := range p.Run.Shards {
		_, struck := p.lostMember(f, shard)
		for _, e := range earlier {
			switch lost, before := p.lostMember(e, shard); {
			case !struck || !before:
			case f.Do == workload.PrimaryCrash && lost == 0:
				return fmt.Errorf("needs a sandbox, since shard %d has failed over before", shard)
			case e.For == 0 || f.At <= e.At+e.For+zombieTime:
				return fmt.Errorf("needs a sandbox, since shard %d may still lack a member", shard)
			}
		}
	}
	return nil
}

// Zero returns the end of warm-up.
func (p *Plan) Zero() time.Time { return time.Unix(p.Run.Zero, 0) }

// Start returns the beginning of warm-up, by which every machine must be ready.
func (p *Plan) Start() time.Time { return p.at(-p.Workload.Warmup) }

func (p *Plan) at(t workload.Seconds) time.Time { return p.Zero().Add(t.Duration()) }

// AwaitStore waits until every member holds its rows, and then checks this machine's clock.
func (p *Plan) AwaitStore(ctx context.Context) error {
	for shard, hosts := range p.cluster.Shards {
		for number, host := range hosts {
			if err := trips.AwaitLoad(ctx, p.cluster.dsn(shard, number)); err != nil {
				return fmt.Errorf("shard %d on %s: %w", shard, host, err)
			}
		}
	}
	return p.checkClock(ctx)
}

// checkClock fails if this machine's clock is certainly further from the reference than the
// cluster file allows. The reference reads its clock somewhere within a round trip.
func (p *Plan) checkClock(ctx context.Context) error {
	reference := p.cluster.dsn(0, 0)
	if err := trips.AwaitLoad(ctx, reference); err != nil {
		return err
	}
	conn, err := pgx.Connect(ctx, reference)
	if err != nil {
		return fmt.Errorf("compare clocks: %w", err)
	}
	defer conn.Close(ctx)
	for range 10 {
		var theirs time.Time
		before := time.Now()
		if err := conn.QueryRow(ctx, "SELECT clock_timestamp()").Scan(&theirs); err != nil {
			return fmt.Errorf("compare clocks: %w", err)
		}
		if off := max(before.Truncate(time.Microsecond).Sub(theirs), time.Until(theirs)); off > p.Run.ClockError {
			return fmt.Errorf("this machine's clock is at least %v from that of %s; set it, or raise clock_error_ms", off, p.cluster.Shards[0][0])
		}
	}
	return nil
}
