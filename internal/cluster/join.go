package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/cluster/peer"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
)

// greetedAtOnce bounds the connections that a starting node opens to learn whether it is welcome.
const greetedAtOnce = 32

// yieldFor is how long a node with another store's file lets the others join first. One that has not by then may be waiting for this one.
const yieldFor = 10 * time.Second

// join writes nothing to an existing cluster's records until it knows that they are this node's.
func (a *agent) join(ctx context.Context, reached func()) error {
	cfg := a.cluster.config.Load()
	var unreadable error
	err := a.persist(ctx, func() error {
		client, reply, err := open(ctx, cfg.Etcd)
		if err == nil {
			a.client.Store(client)
			a.noteEtcd(reply.Header)
			unreadable = a.state.reset(reply.Header.Revision, changesOf(a.prefix, reply))
		}
		return err
	})
	if err == nil && reached != nil {
		reached()
	}
	if err == nil {
		err = a.persist(ctx, func() error { return a.checkPrefix(ctx) })
	}
	if err = errors.Join(err, unreadable); err != nil {
		return err
	}
	if err := a.cluster.HomeProblem(); errors.Is(err, ErrMoved) {
		return err
	}
	a.connected.Store(true)
	a.running.Go(func() { a.follow(a.ctx) })
	a.running.Go(func() { a.checkWatch(a.ctx) })
	a.running.Go(func() { a.watchSpace(a.ctx) })
	a.running.Go(func() { a.serveConfirmations(a.ctx) })
	a.running.Go(func() { a.avoidSilentServers(a.ctx) })
	a.running.Go(func() { a.restoreRecords(a.ctx) })

	if err := a.cluster.findMembers(ctx); err != nil {
		return err
	}
	a.yieldsUntil = clock.Now().Add(yieldFor)
	var alone, waits bool
	for _, step := range []func() error{
		func() (err error) {
			if err = a.found(ctx); err == nil {
				alone, err = a.meet(ctx)
			}
			return err
		},
		func() error { return a.checkTripwire(ctx, alone) },
		func() error { return a.claimName(ctx) },
		func() error { return a.reviewDisplaced(ctx) },
		func() error { return a.arriveAnew(ctx) },
		func() (err error) {
			if waits {
				if err := cmp.Or(a.renew(ctx), a.defendName(ctx)); err != nil {
					return err
				}
			}
			defer a.keepRenewing(ctx)()
			if waits {
				if alone, err = a.meet(ctx); err != nil {
					return err
				}
			}
			file := &a.cluster.file
			err = a.cluster.offer(ctx, *file, occasion{cause: joining, alone: alone})
			// A node that is alone may bring any change, and would lose that right by joining first.
			waits = alone && errors.Is(err, errUntold)
			// Columns that the file leaves out must not be served meanwhile.
			_, hides := cfg.Spec.Hides(a.cluster.View().Spec)
			if file.postponed = errors.Is(err, ErrUnsettled) && !errors.Is(err, errBehind) && !hides && !waits; file.postponed {
				return nil
			}
			return err
		},
		func() error { a.joined = true; return a.announce(ctx) },
		func() error { return a.register(ctx) },
	} {
		if err := a.persist(ctx, step); err != nil {
			return err
		}
	}
	a.cluster.noteInForce()
	a.confirmed.Store(int64(clock.Now()))
	a.running.Go(func() { a.maintain(a.ctx) })
	a.running.Go(func() { a.watchDrift(a.ctx) })
	a.running.Go(func() { a.review(a.ctx) })
	a.running.Go(func() { a.keepTripwire(a.ctx) })
	return nil
}

// meet reports whether no other node runs. It fails if this one may not join, or cannot tell yet.
func (a *agent) meet(ctx context.Context) (alone bool, err error) {
	cfg := a.cluster.config.Load()
	running, err := a.greet(ctx)
	var sameSpec clientv3.Cmp
	a.state.read(func(r *records) {
		sameSpec = a.unchanged(specKey, r.revisions[specKey])
		// Nodes that do not answer may be dead, though their liveness keys have yet to lapse.
		err = cmp.Or(r.checkStore(cfg, len(running) > 0 && err == nil), err)
		if slices.ContainsFunc(running, func(id placement.NodeID) bool { return r.files[id].Digest == r.digest }) {
			a.cluster.replaces = len(running)
		}
		a.cluster.latecomer = slices.ContainsFunc(running, func(id placement.NodeID) bool { return r.nodes[id].State != placement.Joining })
	})
	if errors.Is(err, ErrOtherCluster) {
		// A node that has just joined may have brought the same file.
		err = cmp.Or(a.transact(ctx, []clientv3.Cmp{sameSpec}, nil), err)
	}
	return len(running) == 0, err
}

// keepRenewing keeps the liveness key of a node that has yet to join, until the returned function is called.
func (a *agent) keepRenewing(ctx context.Context) (stop func()) {
	wanted, cancel := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for sleep(wanted, renewEvery) {
			_ = a.renew(ctx) // a key that lapses is put back
		}
	})
	return func() { cancel(); renewing.Wait() }
}

// checkStore refuses a cluster whose store has nothing to do with the file's. A name that the cluster has known does not show that
// the file is an edit, rather than another cluster's. It is taken for one only if all nodes have stopped, and this one is where it was.
func (r *records) checkStore(cfg *config.Node, othersRun bool) error {
	last, file := r.files[cfg.Self().ID], loadedFile(cfg)
	edited := last.Digest != "" && last.Digest != file.digest
	switch {
	case edited && !othersRun && last.Home == file.home, r.spec.SharesDatabase(r.following(file).spec), slices.Contains(r.earlier, file.digest):
		return nil
	case edited && othersRun:
		return fmt.Errorf("%w: the running nodes cache none of the databases in this file; if they have moved, first reload one of those with it; or else %w",
			ErrInvalid, ErrOtherCluster)
	}
	return fmt.Errorf("%w: it caches none of the databases in this file; if they have moved, first reload a running node with this file, "+
		"or stop all nodes and give them a new etcd.prefix", ErrOtherCluster)
}

// goesLast reports whether this node waits for those that are starting too. Its file names another store, and may be another cluster's,
// so theirs come first. One that has its own liveness key waits no more, or two could wait for each other.
func (a *agent) goesLast(r *records) bool {
	replacesStore := r.checkStore(a.cluster.config.Load(), true) != nil
	return replacesStore && r.alive[a.cluster.self].Process != a.process && clock.Now() < a.yieldsUntil
}

// greet returns the nodes that run. It fails if there are some and none of them accepts this node.
func (a *agent) greet(ctx context.Context) (running []placement.NodeID, err error) {
	var others []placement.Node
	var alive map[placement.NodeID]aliveRecord
	var goesLast bool
	a.state.read(func(r *records) {
		goesLast = a.goesLast(r)
		others = slices.DeleteFunc(r.members(), func(n placement.Node) bool { return n.ID == a.cluster.self || (r.alive[n.ID].Starting && !goesLast) })
		alive = maps.Clone(r.alive)
	})
	answers := make([]error, len(others))
	var greeting errgroup.Group
	greeting.SetLimit(greetedAtOnce)
	for i, node := range others {
		greeting.Go(func() error { answers[i] = a.peers.Greet(ctx, node); return nil })
	}
	_ = greeting.Wait()

	accepted := slices.Contains(answers, nil)
	for i, node := range others {
		// A process that is starting at a node's address, under its name, shows that the liveness key is a dead one's.
		_, hasKey := alive[node.ID]
		keyIsStale := errors.Is(answers[i], peer.ErrStarting) && !goesLast
		inTouch := hasKey && !keyIsStale
		if answers[i] == nil || inTouch {
			running = append(running, node.ID)
		}
		// A dead node's address may be another's by now, and one that leaves may have the secret before this one.
		if accepted || !inTouch || node.State == placement.Leaving || errors.Is(err, ErrOtherCluster) {
			continue
		}
		err = fmt.Errorf("reach the running node %q at %s: %w", node.ID, node.Peer, answers[i])
		if errors.Is(err, peer.ErrRejected) && a.renews(ctx, node.ID) {
			err = fmt.Errorf("%w, or this node has the wrong auth.peer or tls: %w", ErrOtherCluster, answers[i])
		}
	}
	return running, err
}

// persist repeats a step of joining until it works, or cannot.
func (a *agent) persist(ctx context.Context, step func() error) error {
	var logged time.Time
	for tries := new(retries); ; {
		err := step()
		switch {
		case err == nil, errors.Is(err, ErrNameInUse), errors.Is(err, ErrOtherCluster), errors.Is(err, ErrMoved), errors.Is(err, ErrInvalid), refusesUser(err):
			return err
		case errors.Is(err, errRaced):
		case errors.Is(err, errBehind):
			_ = a.putBack(ctx) // the next try shows whether it worked
		case time.Since(logged) > 10*time.Second && ctx.Err() == nil:
			logged = time.Now()
			a.log.Warn("waiting to join the cluster", "error", err)
		}
		if !tries.wait(ctx) {
			return errors.Join(ctx.Err(), err)
		}
	}
}
