package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/patroni"
	"github.com/freshet/freshet/internal/protocol"
)

// A shard's keepers ask Patroni at least this often, and less often while that fails or a change is held up.
// The longest pause is Patroni's default loop_wait, at which its own knowledge moves.
const (
	discoverEvery        = 2 * time.Second
	longestDiscoverPause = 10 * time.Second
)

// discovery has, for each shard that this node keeps, why its members are not those that Patroni lists.
type discovery struct {
	mu       sync.Mutex
	problems map[keyspace.Shard]string
}

func (d *discovery) problem(shard keyspace.Shard) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.problems[shard]
}

// note reports whether the shard had no problem before.
func (d *discovery) note(shard keyspace.Shard, problem string) (first bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.problems == nil {
		d.problems = map[keyspace.Shard]string{}
	}
	first, d.problems[shard] = d.problems[shard] == "", problem
	return first
}

// discovers reports whether this node is one of those that ask a shard's Patroni.
func (n *node) discovers(view *cluster.View, shard keyspace.Shard) bool {
	return view.Standing(shard).Spec.Patroni != nil && slices.Contains(view.Map.Keepers(shard), n.id)
}

func (n *node) startDiscovery() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	var followed sync.Map
	running.Go(func() {
		for pause(ctx, time.Second) {
			view := n.cluster.View()
			for shard := range keyspace.Shard(len(view.Spec.Shards)) {
				if !n.discovers(view, shard) {
					continue
				}
				if _, already := followed.LoadOrStore(shard, true); !already {
					running.Go(func() { n.discover(ctx, shard); followed.Delete(shard) })
				}
			}
		}
	})
	return func() { cancel(); running.Wait() }
}

// discover follows a shard's members for as long as this node keeps it.
func (n *node) discover(ctx context.Context, shard keyspace.Shard) {
	defer n.discovery.note(shard, "")
	var finder patroni.Finder
	for wait := time.Duration(0); pause(ctx, wait); {
		view := n.cluster.View()
		if !n.discovers(view, shard) {
			return
		}
		is := view.Standing(shard)
		members, err := finder.Next(ctx, n.config.Load(), is.Spec, is.Record)
		if members != nil {
			err = n.cluster.ChangeMembers(ctx, shard, is, members)
		} else if moved, failure := n.followMovedLeader(ctx, shard, is); moved {
			err = failure
		}
		switch {
		case err == nil && members != nil:
			var names []string
			for _, m := range members {
				names = append(names, m.Name+"="+m.Server())
			}
			n.logger.Info("took a change of members from Patroni", "shard", shard, "members", names)
			fallthrough
		case err == nil, errors.Is(err, cluster.ErrRecordChanged), ctx.Err() != nil:
			wait = discoverEvery
			n.discovery.note(shard, "")
		default:
			wait = min(max(2*wait, discoverEvery), longestDiscoverPause)
			if n.discovery.note(shard, err.Error()) {
				n.logger.Warn("the members do not follow Patroni", "shard", shard, "error", err)
			}
		}
	}
}

// followMovedLeader has the record follow the primary to a new address, and reports whether it needs to.
func (n *node) followMovedLeader(ctx context.Context, shard keyspace.Shard, is cluster.Standing) (moved bool, err error) {
	name, err := patroni.MovedLeader(ctx, n.config.Load(), is.Spec, is.Record)
	if name == "" || err != nil {
		return name != "", err
	}
	if err = n.cluster.OrderFrom(ctx, shard, is, name); errors.Is(err, cluster.ErrUnsettled) {
		return true, nil // Some node has yet to take the new address.
	} else if err == nil {
		n.logger.Info("named Patroni's leader in place of an address that the primary has left", "shard", shard, "member", name)
	}
	return true, err
}

// confirmMembers fails if the next record would vouch for a list from Patroni that may lack the primary.
func (n *node) confirmMembers(ctx context.Context, was cluster.Standing, next protocol.Record) error {
	if was.Spec.Patroni == nil || was.Record.Believed() || !next.Believed() {
		return nil
	}
	return patroni.Confirm(ctx, n.config.Load(), was.Spec, next.Server)
}

// pause waits for most of a time, so that shards do not ask together. It reports false if ctx ended first.
func pause(ctx context.Context, most time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(most - rand.N(most/4+1)):
		return true
	}
}
