package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/placement"
)

// Reconnect turns to other endpoints, credentials or certificates for etcd, if they work. Nothing tells an etcd from
// a copy of it, so any new endpoint counts as a move to another home.
func (c *Cluster) Reconnect(ctx context.Context, cfg *config.Etcd) error {
	c.reloading.Lock()
	defer c.reloading.Unlock()
	a := c.agent
	client, _, err := open(ctx, cfg)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(cfg.Endpoints, func(endpoint string) bool { return !slices.Contains(a.endpoints, endpoint) }) {
		_ = a.client.Swap(client).Close() // which ends its watch and its renewals; it reports only that
	} else if err := a.move(ctx, client); err != nil {
		_ = client.Close()
		return err
	}
	a.endpoints = cfg.Endpoints
	return nil
}

// move goes over to another client's etcd. After an error the node is where it was.
func (a *agent) move(ctx context.Context, client *clientv3.Client) error {
	var own kept
	a.state.read(func(*records) { own = a.state.kept })
	from, old := own.homes[len(own.homes)-1], a.client.Load()
	to, err := a.openHome(ctx, client, own)
	if err != nil {
		return err
	}
	// The watch brings all that was written to the old home before it brings its closing.
	var last home
	closing, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	closed := a.closeHome(closing, old, from, to) == nil && a.state.await(closing, func(r *records) bool {
		last = r.home
		return last.ClosedFor != "" || r.homeID() != from
	}) == nil
	if last.ID == to { // It is the same etcd.
		last = home{ClosedFor: to, Awaited: own.awaited, Forgotten: own.forgotten}
	}

	a.client.Store(client)
	a.lease.changeServer()
	a.running.Go(func() {
		defer old.Close()
		for tries := new(retries); !closed && tries.wait(a.ctx); {
			if err := a.closeHome(a.ctx, old, from, to); err == nil || refusesUser(err) {
				return
			}
		}
	})
	if a.startAfresh(ctx) == nil && closed && last.ClosedFor == to {
		a.takeOver(ctx, last)
	}
	return nil
}

// openHome returns the home at a client's etcd that replaces that of the kept records, and begins one if no node has.
func (a *agent) openHome(ctx context.Context, client *clientv3.Client, own kept) (id placement.HomeID, err error) {
	err = a.amendHomeAt(ctx, client, func(r *records) (*home, error) {
		if r.spec != nil && !r.spec.SharesDatabase(own.spec) {
			return nil, fmt.Errorf("%w: it caches none of this cluster's databases", ErrOtherCluster)
		}
		if id = r.home.ID; r.home.ClosedFor == "" && slices.Contains(r.home.Former, own.homes[len(own.homes)-1]) {
			return nil, nil
		}
		next := own.nextHome()
		id = next.ID
		return &next, nil
	})
	return id, err
}

// closeHome closes a home in favor of another, if a client's etcd still has it.
func (a *agent) closeHome(ctx context.Context, client *clientv3.Client, id, successor placement.HomeID) error {
	return a.amendHomeAt(ctx, client, func(r *records) (*home, error) {
		if r.homeID() != id || r.home.ClosedFor != "" {
			return nil, nil
		}
		r.home.ClosedFor = successor
		return &r.home, nil
	})
}

// amendHomeAt stores the home that a plan returns, if any, in an etcd that this node need not be following.
func (a *agent) amendHomeAt(ctx context.Context, client *clientv3.Client, plan func(*records) (*home, error)) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for {
		reply, err := client.Get(ctx, a.prefix, clientv3.WithPrefix())
		if err != nil {
			return err
		}
		s := newState(a.log)
		if err := s.reset(reply.Header.Revision, changesOf(a.prefix, reply)); err != nil {
			return err
		}
		next, err := plan(&s.records)
		if next == nil {
			return err
		}
		written, err := client.Txn(ctx).If(a.unchanged(homeKey, s.records.revisions[homeKey])).Then(a.operations(next.changes())...).Commit()
		if err != nil || written.Succeeded {
			return err
		}
	}
}

// takeOver ends the new home's wait for the nodes of one that this node has followed until it was closed.
// If that fails, each of them ends the wait for itself when it arrives.
func (a *agent) takeOver(ctx context.Context, closed home) {
	ctx, cancel := context.WithTimeout(ctx, reloadPatience)
	defer cancel()
	for tries := new(retries); ; {
		var incomplete error
		err := a.amendHome(ctx, func(r *records) (home, bool) {
			next := r.home.without(func(id placement.NodeID) bool { return !slices.Contains(closed.Awaited, id) })
			next.Forgotten = closed.Forgotten || next.Forgotten && len(closed.Awaited) > 0
			incomplete = a.state.incomplete()
			return next, incomplete == nil && next.ID == closed.ClosedFor && r.home.problem() != nil
		})
		if errors.Join(err, incomplete) == nil || !tries.wait(ctx) {
			return
		}
	}
}
