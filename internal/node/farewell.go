package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/probe"
)

const (
	// firstPosters nodes take the keepers' place after a briefSilence of theirs, which leaves them time to tell the rest.
	firstPosters = 3
	briefSilence = 600 * time.Millisecond
)

// farewells are the notices that this node has left on former members. Each takes a WAL sender.
type farewells []departure

type departure struct {
	shard  keyspace.Shard
	member config.Member
	end    context.CancelFunc
	ended  <-chan struct{}
}

// undone reports whether the shard lists the server, whose notices are then the keepers' job.
func (d departure) undone(spec config.Spec) bool {
	return int(d.shard) < len(spec.Shards) && slices.ContainsFunc(spec.Shards[d.shard].Members, func(m config.Member) bool {
		return m.URL == d.member.URL || m.Server() == d.member.Server()
	})
}

// follow tells the nodes that still use servers which a new view has left. A server
// that comes back has its farewell ended, so they never pile up.
func (f *farewells) follow(n *node, was, is *cluster.View) {
	if was.Settings == is.Settings || n.config.Load().Etcd == nil {
		return
	}
	*f = slices.DeleteFunc(*f, func(d departure) bool {
		if d.undone(is.Spec) {
			d.end()
		}
		select {
		case <-d.ended:
			return true
		default:
			return false
		}
	})
	for shard := range keyspace.Shard(min(len(was.Spec.Shards), len(is.Spec.Shards))) {
		for member, left := range was.Spec.Shards[shard].Members {
			d := departure{shard: shard, member: left}
			if d.undone(is.Spec) {
				continue
			}
			ctx, end := context.WithCancel(context.Background())
			d.end, d.ended = end, ctx.Done()
			*f = append(*f, d)
			go func() {
				defer end()
				n.bidFarewell(ctx, is, postgres.Target{Spec: was.Spec, Shard: shard, Member: member, Node: string(n.id), Logins: n.cluster.Logins})
			}()
		}
	}
}

// bidFarewell posts a notice if it falls to this node. The shard's keepers always do.
func (n *node) bidFarewell(ctx context.Context, view *cluster.View, target postgres.Target) {
	notice := cluster.Farewell{Server: target.Config().Server(), Decisions: view.Decisions}
	if slices.Contains(view.Map.Keepers(target.Shard), n.id) || n.awaitTurn(ctx, view.Map, target.Shard, notice) {
		n.postFarewell(ctx, target, notice)
	}
}

// awaitTurn reports whether a node that does not keep the shard must post the notice, since it hears no keeper.
//
// A few go first, and the rest only if fewer than two notices are on record by staleSigns. To rely on a node just
// because it is heard could leave no notice at all: it may have missed the change, or be cut off from the server.
func (n *node) awaitTurn(ctx context.Context, m *placement.Map, shard keyspace.Shard, notice cluster.Farewell) bool {
	keepers := m.Keepers(shard)
	heardJustNow := func(id placement.NodeID) bool { return n.mesh.HeardWithin(id, briefSilence) }
	lastCall, ticks := time.After(staleSigns), time.Tick(lookEvery/4)
	for n.cluster.Farewells(notice) < placement.Owners {
		select {
		case <-ctx.Done():
			return false
		case <-lastCall:
			return !slices.ContainsFunc(keepers, n.mesh.Heard)
		case <-ticks:
		}
		if !slices.ContainsFunc(keepers, heardJustNow) && n.goesFirst(m, heardJustNow) {
			return true
		}
	}
	return false
}

// goesFirst reports whether this node is among the first few of those that it hears.
func (n *node) goesFirst(m *placement.Map, heard func(placement.NodeID) bool) bool {
	ahead := 0
	for _, other := range m.Nodes {
		if other.ID < n.id && heard(other.ID) {
			ahead++
		}
	}
	return ahead < firstPosters
}

func (n *node) postFarewell(ctx context.Context, target postgres.Target, notice cluster.Farewell) {
	ctx, cancel := context.WithTimeout(ctx, farewell)
	defer cancel()
	prober := probe.New(target)
	defer prober.Close()
	note := sync.OnceFunc(func() {
		go n.cluster.NoteFarewell(ctx, notice, n.id, farewell) //nolint:errcheck // without it, more nodes post
	})
	for notices := new(probe.Notices); ctx.Err() == nil; {
		if _, err := prober.Ask(ctx, origin.Question{}); err == nil {
			if posted, err := notices.Exchange(ctx, prober, n.edition(), false); err == nil && posted.Decisions >= notice.Decisions {
				note()
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(lookEvery):
		}
	}
}
