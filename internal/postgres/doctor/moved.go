package doctor

import (
	"context"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
)

// Moved lists the buckets that a shard would begin with, and that the other shards know to have moved. So a shard that
// takes the number of a removed one does not claim them again. Only a store whose initial_shards is stated can have
// lost a shard, and only then are the others asked. Those that do not answer are left out.
func Moved(ctx context.Context, spec config.Spec, shard keyspace.Shard, logins config.Logins) (moved keyspace.Buckets) {
	initial := spec.Routing.InitialShards
	if int(shard) >= initial {
		return nil
	}
	answers := ask(ctx, otherShards(spec, shard, logins))
	for b := int(shard); b < spec.Routing.Buckets; b += initial {
		for _, a := range answers {
			if c, had := a.ownership.Claim(keyspace.Bucket(b)); had && c.Epoch > origin.FirstEpoch {
				moved = append(moved, keyspace.Bucket(b))
				break
			}
		}
	}
	return moved
}

func otherShards(spec config.Spec, shard keyspace.Shard, logins config.Logins) (members []postgres.Target) {
	for s := range keyspace.Shard(len(spec.Shards)) {
		if s != shard {
			members = append(members, inService(spec, s, logins)...)
		}
	}
	return members
}
