package sandbox

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/lab/workload"
)

const pollInterval = 20 * time.Millisecond

var errClosed = errors.New("the sandbox is stopping")

// Fault runs one fault now, whatever its At, and returns when it has ended: when what it killed
// is serving again, and a replaced primary has rejoined. A fault that is never undone ends as
// soon as it is in place. Faults may overlap.
//
// If ctx ends first, Fault returns at once. The fault then skips its remaining waits and
// finishes in the background, so that it leaves nothing broken.
func (s *Sandbox) Fault(ctx context.Context, f workload.Fault) error {
	if err := s.Check(f); err != nil {
		return fmt.Errorf("%s: %w", f.Do, err)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	waits, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.life, cancel)()

	r := &run{Sandbox: s, Fault: f, waits: waits, began: time.Now(), notices: new(sync.WaitGroup)}
	outcome := make(chan error, 1)
	started := s.background(func() {
		s.report("%s begins", f)
		err := r.execute()
		r.notices.Wait()
		if s.life.Err() != nil {
			err = errClosed
		} else if err == nil {
			s.report("%s has ended", f)
		} else {
			s.report("%s failed: %v", f, err)
		}
		outcome <- err
	})
	if !started {
		return errClosed
	}
	select {
	case err := <-outcome:
		if err != nil {
			return fmt.Errorf("%s: %w", f, err)
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Check says why the sandbox, as it is now, cannot run a fault.
func (s *Sandbox) Check(f workload.Fault) error {
	for _, shard := range append([]int{f.Shard, f.ToShard}, f.Shards...) {
		if shard < 0 || shard >= len(s.shards) {
			return fmt.Errorf("there is no shard %d; this sandbox has 0 to %d", shard, len(s.shards)-1)
		}
	}
	promotes := f.PromoteAfter != nil || f.Do == workload.PrimaryZombie || f.Do == workload.Switchover
	switch nodes := len(s.allNodes()); {
	case f.OnNode() && f.Node == workload.Hottest:
		return errors.New("node: hottest needs a key; resolve it with HottestNode")
	case f.OnNode() && (f.Node < 0 || int(f.Node) >= nodes):
		return fmt.Errorf("there is no node %d; this sandbox has %d, numbered from 0", f.Node, nodes)
	case slices.Contains(f.From, workload.Clients) && !s.opts.ProxyClients && !CanFilterClients():
		return errors.New("this user may not filter a node's sockets here; start the sandbox with --proxy-clients")
	case s.opts.Nodes == 0 && (f.Do == workload.NodeAdd || f.Do == workload.ZoneLoss):
		return errors.New("this sandbox has only a store; start one with nodes")
	case f.Do == workload.ZoneLoss && s.opts.Zones <= s.opts.Replicas:
		return fmt.Errorf("a zone has several members of a shard; use --zones %d", s.opts.Replicas+1)
	case f.Zone < 0 || int(f.Zone) >= s.opts.Zones:
		return fmt.Errorf("there is no zone %d; this sandbox has 0 to %d", f.Zone, s.opts.Zones-1)
	case s.opts.Application != nil && needsOwnTables(f.Do):
		return errors.New("it works on the sandbox's own tables; start one without --schema")
	case f.Do == workload.AppsRestart:
		return errors.New("a sandbox has no applications; use it in a workload of freshet bench")
	case promotes && s.opts.Replicas == 0:
		return errors.New("this sandbox has no replica to promote")
	}
	return nil
}

// run is one fault in progress. Its steps use the sandbox's life as their context.
type run struct {
	*Sandbox
	workload.Fault
	// waits ends when the fault is to hurry to its end.
	waits   context.Context
	began   time.Time
	notices *sync.WaitGroup
}

func (r *run) execute() error {
	sh := r.shards[r.Shard]
	switch r.Do {
	case workload.PrimaryCrash:
		return r.crashPrimary(sh)
	case workload.PrimaryPause:
		return r.isolatePrimary(sh, sh.pause)
	case workload.PrimaryCutoff:
		return r.isolatePrimary(sh, func(m *member) func() { return m.everyone.Shut() })
	case workload.PrimaryZombie:
		return r.leaveZombie(sh)
	case workload.Switchover:
		return r.switchOver(sh)
	case workload.ReplicaLoss:
		return r.loseReplica(sh, func(*member) bool { return true })
	case workload.ReplicaLag:
		return r.delayReplicas(sh)
	case workload.ReplayLag:
		return r.onShards(r.delayReplicas)
	case workload.ReplayPause:
		return r.onShards(r.pauseReplay)
	case workload.ReplayBlock:
		return r.onShards(r.blockReplay)
	case workload.DecodeStall:
		return r.onShards(r.stallDecoding)
	case workload.WriteFlood:
		return r.flood(sh)
	case workload.OpenTxn:
		return r.leaveOpen(sh)
	case workload.AddColumn:
		return r.onShards(r.addColumn)
	case workload.StreamDelay:
		return r.delayStreams()
	case workload.StreamCut:
		return r.cutStreams()
	case workload.BulkTxn:
		return r.updateInBulk(sh)
	case workload.RangeMove:
		return r.moveRange()
	case workload.NodeKill:
		return r.killNodes(r.node())
	case workload.KeepersKill:
		return r.killKeepers()
	case workload.AllNodesKill:
		return r.killNodes(r.allNodes()...)
	case workload.AllNodesRestart:
		return r.restartAllNodes()
	case workload.NodeRestart:
		return r.restartNode(r.node())
	case workload.NodePause:
		return r.pauseNode(r.node())
	case workload.NodeThrottle:
		return r.throttleNode(r.node())
	case workload.NodePartition:
		return r.partitionNode(r.node())
	case workload.NodeAdd:
		return r.joinNode()
	case workload.ZoneLoss:
		return r.loseZone()
	case workload.CoordinatorDown:
		defer r.coordinator.Shut()()
		r.last()
		return nil
	default:
		return errors.New("the sandbox does not know this fault")
	}
}

// onShards runs the fault on each of its shards, side by side.
func (r *run) onShards(strike func(*shard) error) error {
	var group errgroup.Group
	for _, number := range r.Shards {
		group.Go(func() error { return strike(r.shards[number]) })
	}
	return group.Wait()
}

func (r *run) node() *node { return r.allNodes()[r.Node] }

// wait waits, unless the fault is to hurry.
func (r *run) wait(d time.Duration) { _ = sleep(r.waits, d) }

// fromNow returns the fault with its times counted anew, for one that had to wait for its target.
func (r *run) fromNow() *run {
	later := *r
	later.began = time.Now()
	return &later
}

// until waits for a time that counts from the fault's beginning.
func (r *run) until(at workload.Seconds) { r.wait(at.Duration() - time.Since(r.began)) }

// last waits for the end of the fault's own length.
func (r *run) last() { r.until(r.For) }

// notify tells the tier of a change of ownership after notify_after_s, while the fault goes on.
func (r *run) notify(shard int, event, body string) {
	r.notices.Go(func() {
		r.wait(r.NotifyAfter.Duration())
		r.post(shard, event, body)
	})
}

// post tells every node that is running, because any of them may be cut off from the rest.
func (r *run) post(shard int, event, body string) {
	path := fmt.Sprintf("/v1/shards/%d/%s", shard, event)
	var calls sync.WaitGroup
	for _, n := range r.allNodes() {
		if n.info().State != Running {
			continue
		}
		calls.Go(func() {
			if err := n.call(r.life, http.MethodPost, path, body); err != nil && r.life.Err() == nil {
				r.opts.Log.Warn(n.name+" did not take POST "+path, "error", err)
			}
		})
	}
	calls.Wait()
}

func sleep(ctx context.Context, d time.Duration) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
