package cluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
)

const (
	renewEvery = 500 * time.Millisecond
	// objectionTime is the least that a starting node waits for a running one to defend its name.
	objectionTime = 300 * time.Millisecond
	// evictAfter counts the renewals for which a node must stay unheard. Counting, rather than
	// reading a clock, keeps a pause of this node from condemning the others.
	evictAfter = 4
	// driftAfter, and a check, are shorter than the least time in which a liveness key lapses.
	driftAfter      = 1500 * time.Millisecond
	driftCheckEvery = 200 * time.Millisecond
)

// agent deals with etcd for a node: it mirrors the records, and keeps the node's own up to date.
type agent struct {
	cluster *Cluster
	state   *state
	log     *slog.Logger
	peers   Peers
	prefix  string
	process string
	client  atomic.Pointer[clientv3.Client]
	// endpoints are those that the client was made with. Cluster.reloading guards them.
	endpoints []string

	ctx       context.Context // ends with close
	cancel    context.CancelFunc
	running   sync.WaitGroup
	connected atomic.Bool
	full      atomic.Bool // etcd is out of space
	// confirmed is a clock.Instant at which this node was still a member.
	confirmed atomic.Int64
	loads     atomic.Uint64 // counts the times that the records were read whole
	asked     atomic.Bool   // for the name, since the records were last read whole
	wake      chan struct{} // the wish has changed, or the records were read whole
	startOver chan struct{} // the watch may have missed something
	failed    chan error

	// mu keeps a round of upkeep from undoing deregister.
	mu sync.Mutex

	// The rest belongs to join, and then to maintain.
	lease lease
	// yieldsUntil ends the wait of a node that goes last.
	yieldsUntil clock.Instant
	// warmAt is when the node, while none was in service, first wished to be Active.
	warmAt clock.Instant
	// renewed is the last renewal that succeeded.
	renewed renewal
	// holder is the lease of a process at another address that had this node's name.
	holder clientv3.LeaseID
	// unheard counts each node's silent rounds.
	unheard map[placement.NodeID]int
	// overdue counts those for which it could have been removed.
	overdue map[placement.NodeID]int
	// choiceOverdue counts the rounds for which the copies could have been changed.
	choiceOverdue int
	// ownChores concern this node's records, and sharedChores are any node's to do.
	ownChores, sharedChores Chores
	// calm counts the renewals in a row that found every node in touch, by the revision of a key in formerDir.
	calm map[int64]int
	// harmless does the same for displacedKey.
	harmless map[int64]int
	// joined is the opposite of aliveRecord.Starting.
	joined bool
	// founder says that this process found etcd empty, and began the records.
	founder bool
	// silent says that the log last had etcd as not answering.
	silent bool
}

func newAgent(c *Cluster, peers Peers) *agent {
	a := &agent{
		cluster: c, state: c.state, log: c.log, peers: peers,
		prefix:    c.config.Load().Etcd.Prefix + "/",
		endpoints: c.config.Load().Etcd.Endpoints,
		process:   rand.Text(),
		wake:      make(chan struct{}, 1),
		startOver: make(chan struct{}, 1),
		failed:    make(chan error, 1),
	}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	return a
}

// maintain keeps this node's records as they should be, and removes those of dead nodes.
func (a *agent) maintain(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	renewals := make(chan renewal, 1)
	a.running.Go(func() { a.keepLease(ctx, renewals) })
	var updated <-chan struct{}
	for {
		var due *renewal
		select {
		case <-ctx.Done():
			return
		case latest := <-renewals:
			due = &latest
		case <-updated:
		case <-a.wake:
		}
		updated = a.state.read(func(*records) {})
		err := a.upkeep(ctx, due)
		switch {
		case ctx.Err() != nil:
			return
		case errors.Is(err, ErrNameInUse), errors.Is(err, ErrOtherCluster):
			a.failed <- fmt.Errorf("node %q: %w", a.cluster.self, err)
			return
		case isFailure(err):
			a.setConnected(err)
			updated = nil // try again after the next renewal
			// After an outage, the others need time to restore their liveness keys.
			clear(a.unheard)
			clear(a.overdue)
			clear(a.calm)
			clear(a.harmless)
		case due != nil:
			a.setConnected(nil)
		}
	}
}

// upkeep is one round of maintain. due is nil unless it follows a renewal.
func (a *agent) upkeep(ctx context.Context, due *renewal) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, gone := a.cluster.wished(); gone {
		return nil
	}
	var foreign bool
	a.state.read(func(*records) { foreign = a.state.foreign })
	if foreign {
		return ErrOtherCluster
	}
	if err := a.cluster.HomeProblem(); errors.Is(err, ErrMoved) {
		return err
	}
	if due != nil {
		if err := a.replaceIfLapsed(ctx, *due); err != nil {
			a.ownChores, a.sharedChores = Chores{}, Chores{} // they have no cause to wait once etcd is back
			return err
		}
		a.renewed = *due
	}
	// After a gap the renewal counts as soon as the records have been read again. A node that waited for the next would be adrift.
	trusted := a.renewed.began != 0 && a.loads.Load() >= a.renewed.loadsDue
	if err := a.ownChores.Run(ctx, a.putBackIfBehind, a.defendName, a.reviewDisplaced, a.publishRecord, a.announce, a.leaveCopy, a.arrive, a.doubtForgotten); err != nil {
		return err
	}
	if trusted && a.cluster.HomeProblem() == nil {
		a.confirmed.Store(int64(a.renewed.began))
	}
	if due == nil {
		return nil
	}
	return a.sharedChores.Run(ctx, a.evict, a.settle, a.forgetDisplaced, a.forgetNames, a.chooseCopies)
}

func (a *agent) putBackIfBehind(ctx context.Context) error {
	if !a.own().behind {
		return nil
	}
	clear(a.unheard)
	return a.putBack(ctx)
}

// watchDrift sets View.Adrift. The others remove a node once neither they nor etcd hear from it. So a node that has lost
// touch with etcd, and also with some node, must assume that it was removed until etcd tells it otherwise.
func (a *agent) watchDrift(ctx context.Context) {
	var since clock.Instant
	for last := clock.Now(); sleep(ctx, driftCheckEvery); {
		now, confirmed := clock.Now(), clock.Instant(a.confirmed.Load())
		paused := now.Sub(last) > driftAfter
		unheard := func(n placement.Node) bool { return n.ID != a.cluster.self && !a.peers.KnownBy(n.ID) }
		// The first recent renewal that left after the drift began ends it.
		view := a.cluster.View()
		begins := since <= confirmed && (view.Adrift || slices.ContainsFunc(view.Map.Nodes, unheard))
		if now.Sub(confirmed) > driftAfter && (paused || begins) {
			since = now
		}
		a.state.setAdrift(since > confirmed)
		last = now
	}
}

func (a *agent) setConnected(err error) {
	// A full etcd answers, and fails only the rounds that write. watchSpace logs that.
	silent := err != nil && !errors.Is(err, rpctypes.ErrNoSpace)
	if silent && !a.silent {
		a.log.Warn("etcd does not answer; serving with the last known cluster", "error", err)
	} else if !silent && a.silent {
		a.log.Info("etcd answers again")
	}
	a.silent = silent
	if a.connected.Swap(err == nil) != (err == nil) {
		a.state.notify()
	}
}

func (a *agent) close() {
	a.cancel()
	a.running.Wait()
	if client := a.client.Load(); client != nil {
		_ = client.Close() // it reports only its own cancellation
	}
}
