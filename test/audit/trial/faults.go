package trial

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/test/audit/history"
	"github.com/freshet/freshet/test/audit/record"
)

// strike runs the lanes. A fault that runs alone must succeed. One of several may find its target
// gone, which the record notes.
func (r *run) strike(ctx context.Context) error {
	var lanes sync.WaitGroup
	errs := make([]error, len(r.Lanes))
	began := time.Now()
	for i, lane := range r.Lanes {
		random := rand.New(rand.NewPCG(r.Load.Seed, ^uint64(i)))
		lanes.Go(func() {
			for n := 0; ctx.Err() == nil && (time.Since(began) < r.For || r.For == 0 && n < len(lane)); n++ {
				if r.For == 0 {
					time.Sleep(3 * time.Second)
					errs[i] = errors.Join(errs[i], r.do(ctx, lane[n].draw(random)))
					continue
				}
				if n%len(lane) == 0 {
					lane = slices.Clone(lane)
					random.Shuffle(len(lane), func(a, b int) { lane[a], lane[b] = lane[b], lane[a] })
				}
				time.Sleep(time.Duration(random.Int64N(int64(6 * time.Second))))
				_ = r.do(ctx, lane[n%len(lane)].draw(random))
			}
		})
	}
	lanes.Wait()
	time.Sleep(4 * time.Second)
	return errors.Join(errs...)
}

func (r *run) do(ctx context.Context, step string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 100*time.Second)
	defer cancel()
	f := history.Fault{What: step, Start: r.log.Now()}
	switch {
	case strings.HasPrefix(step, "{"):
		err = r.fault(ctx, step)
	case strings.HasPrefix(step, "freshet "):
		err = r.freshet(ctx, strings.Fields(step)[1:]...)
	case strings.HasPrefix(step, duringMove):
		err = r.duringMove(ctx, strings.TrimPrefix(step, duringMove))
	case step == changeMembers:
		err = r.changeMembers(ctx)
	case step == leaveAllOut:
		err = r.leaveAllOut(ctx)
	case step == refuseFirst:
		err = r.refuseStreams(ctx, 1)
	case step == refuseSecond:
		err = r.refuseStreams(ctx, 2)
	case step == rollCall:
		err = r.rollCall()
	case step == snapshotEtcd:
		err = r.etcd.snapshot()
	case step == restoreEtcd:
		err = r.restoreEtcd(ctx)
	case step == crashAhead:
		err = r.crashAhead(ctx)
	case step == crashBackend:
		err = r.crashBackend(ctx)
	case step == promoteTwice:
		err = r.promoteTwice(ctx)
	case step == undoFailover:
		err = r.undoFailover(ctx)
	case step == leaveAlone:
		err = r.leaveAlone(ctx)
	case step == halfShowColumn:
		err = r.halfShowColumn(ctx)
	case step == restore:
		err = r.restore(ctx)
	case step == starveFirst:
		err = r.starve(ctx, 0, 0)
	case step == starveSecond:
		err = r.starve(ctx, 1, 0)
	case step == throttleFirst:
		err = r.starve(ctx, 0, 500*time.Microsecond)
	case step == install:
		err = r.install(r.audited)
	case step == restartUnguarded:
		err = r.restartWith(ctx, func(file []byte) []byte { return append(file, interlockOff...) })
	case step == addInterlock:
		err = r.addInterlock(ctx)
	case step == addColumn:
		err = r.addColumn(ctx)
	case step == anyStandby:
		err = r.anyStandby(ctx)
	case step == republish:
		err = r.republish(ctx, afterASecond)
	case step == publishYoung:
		err = r.republish(ctx, r.underNewSlots)
	case step == addColumnYoung:
		err = r.underNewSlots(ctx, func() error { return r.addColumn(ctx) })
	case step == spillSavepoint:
		err = r.spillSavepoint()
	case step == splitMultiGet:
		err = r.splitMultiGet(ctx)
	case step == moveEndpoint:
		err = r.moveEndpoint(ctx)
	case step == slipInMoves:
		err = r.slipInMoves(ctx)
	case step == truncate:
		err = r.recorder.Truncate(0)
	default:
		err = r.recorder.Exec(ctx, 0, step)
	}
	if f.End = r.log.Now(); err != nil {
		f.Error = err.Error()
	}
	r.log.Add(history.History{Faults: []history.Fault{f}})
	return err
}

func (r *run) fault(ctx context.Context, yaml string) error {
	return r.freshet(ctx, "sandbox", "fault", yaml)
}

func (r *run) freshet(ctx context.Context, args ...string) error {
	out, err := exec.CommandContext(ctx, r.binary, append(args, "--dir", r.dir)...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, strings.TrimSpace(string(out)))
	}
	return nil
}

func (r *run) connectPrimary(ctx context.Context) (*pgx.Conn, error) {
	c, err := r.cluster()
	if err != nil {
		return nil, err
	}
	members := c.Shards[0].Members
	return pgx.Connect(ctx, members[slices.IndexFunc(members, func(m record.Member) bool { return m.Role == record.Primary })].DSN)
}

// crashBackend makes shard 0's primary recover in place, on the same timeline and under the same
// postmaster, and waits until it is back.
func (r *run) crashBackend(ctx context.Context) error {
	conn, err := r.connectPrimary(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	var pid int
	if err := conn.QueryRow(ctx, "SELECT pg_backend_pid()").Scan(&pid); err != nil {
		return err
	}
	if err := syscall.Kill(pid, syscall.SIGKILL); err != nil {
		return err
	}
	for ctx.Err() == nil {
		time.Sleep(time.Second)
		if again, err := r.connectPrimary(ctx); err == nil {
			return again.Close(ctx)
		}
	}
	return ctx.Err()
}

// crashAhead freezes the senders to shard 0's replicas, and then crashes its primary. The failover
// thus erases commits that the primary has shown: acknowledged ones if replication is asynchronous,
// and otherwise those whose writers gave up waiting.
func (r *run) crashAhead(ctx context.Context) error {
	_, err := r.stopReplication(ctx)
	time.Sleep(4 * time.Second)
	return errors.Join(err, r.fault(ctx, "{do: primary_crash, shard: 0, promote_after_s: 0.2, for_s: 1}"))
}

// leaveAlone keeps shard 0's log from its replicas for longer than the bound.
func (r *run) leaveAlone(ctx context.Context) error {
	resume, err := r.stopReplication(ctx)
	if resume != nil {
		time.Sleep(5 * time.Second)
		resume()
	}
	return err
}

// stopReplication freezes the senders to shard 0's replicas.
func (r *run) stopReplication(ctx context.Context) (resume func(), err error) {
	conn, err := r.connectPrimary(ctx)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	var senders []int
	err = conn.QueryRow(ctx, "SELECT ARRAY(SELECT pid FROM pg_stat_replication WHERE usename <> 'freshet')").Scan(&senders)
	for _, pid := range senders {
		err = errors.Join(err, syscall.Kill(pid, syscall.SIGSTOP))
	}
	return func() {
		for _, pid := range senders {
			_ = syscall.Kill(pid, syscall.SIGCONT) // A replica may have given it up.
		}
	}, err
}

// promoteTwice fails shard 0 over twice by hand, without pointing the last replica at the first
// successor. Both then choose timeline 2, at the same fork, for different logs.
func (r *run) promoteTwice(ctx context.Context) error {
	c, err := r.cluster()
	if err != nil {
		return err
	}
	members := c.Shards[0].Members
	for i, old := range members[:2] {
		err = errors.Join(err, syscall.Kill(old.PID, syscall.SIGQUIT))
		r.gone = append(r.gone, old.Name)
		time.Sleep(time.Second)
		err = errors.Join(err, execute(ctx, members[i+1], "SELECT pg_promote()"))
		time.Sleep(12 * time.Second)
	}
	return err
}

// shutDown times a fast shutdown of each member: for shard 0 while the nodes run, and for the rest
// while they are frozen.
func (r *run) shutDown(ctx context.Context) error {
	c, err := r.cluster()
	if err != nil {
		return err
	}
	var pauses errgroup.Group
	for i, shard := range c.Shards {
		shard.Members = slices.DeleteFunc(shard.Members, func(m record.Member) bool { return slices.Contains(r.gone, m.Name) })
		slices.SortFunc(shard.Members, func(a, b record.Member) int { return strings.Compare(a.Role, b.Role) })
		for _, m := range shard.Members {
			// The shutdown's own checkpoint is not the tier's doing.
			if err := execute(ctx, m, "CHECKPOINT"); err != nil {
				return err
			}
		}
		if i > 0 {
			for node := range c.Nodes {
				pauses.Go(func() error { return r.fault(ctx, fmt.Sprintf("{do: node_pause, node: %d, for_s: 7}", node)) })
			}
			time.Sleep(500 * time.Millisecond)
		}
		for _, m := range shard.Members {
			began := time.Now()
			if err := syscall.Kill(m.PID, syscall.SIGINT); err != nil {
				return err
			}
			for syscall.Kill(m.PID, 0) == nil && time.Since(began) < 15*time.Second {
				time.Sleep(10 * time.Millisecond)
			}
			r.log.Add(history.History{Shutdowns: []history.Shutdown{{Member: m.Name, Took: time.Since(began)}}})
		}
	}
	return pauses.Wait()
}
