package node

import (
	"context"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/probe"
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

// follow tells the nodes that still use servers which a new view has left. A shard's keepers do that, and any
// other node that turns out not to hear them. A server that comes back has its farewell ended, so they never pile up.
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
				if keepers := is.Map.Keepers(shard); !slices.Contains(keepers, n.id) {
					if time.Sleep(staleSigns); slices.ContainsFunc(keepers, n.mesh.Heard) {
						return
					}
				}
				n.postFarewell(ctx, postgres.Target{Spec: was.Spec, Shard: shard, Member: member, Node: string(n.id), Password: n.cluster.Password})
			}()
		}
	}
}

func (n *node) postFarewell(ctx context.Context, target postgres.Target) {
	ctx, cancel := context.WithTimeout(ctx, farewell)
	defer cancel()
	prober := probe.New(target)
	defer prober.Close()
	for notices := new(probe.Notices); ctx.Err() == nil; {
		if _, err := prober.Ask(ctx, origin.Question{}); err == nil {
			_, _ = notices.Exchange(ctx, prober, n.edition(), false) // the next round tries again
		}
		select {
		case <-ctx.Done():
		case <-time.After(lookEvery):
		}
	}
}
