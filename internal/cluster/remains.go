package cluster

import (
	"context"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/cluster/protocol"
)

// Remains returns what etcd has of shards that have been emptied or removed. It does not wait.
func (c *Cluster) Remains() (all []protocol.Remains) {
	c.state.read(func(r *records) {
		for _, key := range slices.Sorted(maps.Keys(r.remains)) {
			all = append(all, r.remains[key])
		}
	})
	return all
}

// RecordRemoved stores a node's last account of a shard that has left, unless etcd has one as good.
func (c *Cluster) RecordRemoved(ctx context.Context, last protocol.Remains) error {
	return c.reviseRemains(ctx, last, func(key string, stored *protocol.Remains) []change {
		if stored != nil && !last.Outdates(stored) {
			return nil
		}
		return []change{put(key, last)}
	})
}

// RecordPresent keeps a record of a shard for as long as it is emptied, since no node may be running when it is
// removed. One node at a time should call it, with an account that is up to date.
func (c *Cluster) RecordPresent(ctx context.Context, present protocol.Remains) error {
	return c.reviseRemains(ctx, present, func(key string, stored *protocol.Remains) []change {
		// Positions are not compared, since the server may go on logging for other databases.
		switch {
		case stored != nil && !present.Emptied:
			return []change{remove(key)}
		case present.Emptied && (stored == nil || stored.Epoch != present.Epoch || stored.Booted != present.Booted || len(stored.Runs) < len(present.Runs)):
			return []change{put(key, present)}
		}
		return nil
	})
}

func (c *Cluster) reviseRemains(ctx context.Context, of protocol.Remains, revise func(key string, stored *protocol.Remains) []change) error {
	if c.agent == nil || !c.Connected() {
		return nil
	}
	key := remainsDir + of.Name()
	var changes []change
	var revision int64
	c.state.read(func(r *records) {
		var stored *protocol.Remains
		if found, ok := r.remains[key]; ok {
			stored = &found
		}
		if !r.behind && !c.state.foreign {
			changes, revision = revise(key, stored), r.revisions[key]
		}
	})
	if len(changes) == 0 {
		return nil
	}
	return c.write(ctx, []clientv3.Cmp{c.agent.unchanged(key, revision)}, changes...)
}
