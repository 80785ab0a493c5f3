package doctor

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// Foresee is the part of Examine that needs no set-up and no rights: what each shard's first server lacks.
func Foresee(ctx context.Context, spec config.Spec, logins config.Logins) Report {
	report := Report{Shards: len(spec.Shards), Members: len(spec.Shards), Findings: []Finding{}}
	shards := make([][]*member, len(spec.Shards))
	var group errgroup.Group
	group.SetLimit(parallelMembers)
	for s := range shards {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, memberTimeout)
			defer cancel()
			target := listed(spec, keyspace.Shard(s), logins)[0]
			m := &member{Member: target.Config(), target: target}
			m.server, m.serverErr = describe(ctx, target, m.URL)
			// Nodes will log in as the set-up's role, and not as this one.
			m.server.Superuser, m.server.Replication, m.server.MayUseReserved, m.server.Published = false, true, true, nil
			shards[s] = []*member{m}
			return nil
		})
	}
	_ = group.Wait() // each member keeps its own errors

	for s, members := range shards {
		m, n := members[0], report.at(fmt.Sprintf("shard %d", s))
		judgeMember(n, m, sharing(shards, m.server))
		judgeReserved(n, m, false)
		if m.server.Replica && len(shards) > 1 {
			// Shards that were made from one backup have the same identifiers, so those do not say whose replica it is.
			n.fault("it is a replica, perhaps of another shard that is given", "give one URL for each shard, that of its primary")
		} else if m.server.Replica || m.server.Patroni || len(m.server.Standbys) > 0 {
			n.warn("it has or may get other servers, and the starting file lists only this one",
				"before the set-up, list them all under the shard's members, or give the shard patroni; a promoted server takes no write until a node reaches it")
		}
	}
	judgeTransport(report.at("store"), spec)
	return report
}
