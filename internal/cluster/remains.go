package cluster

import (
	"context"
	"maps"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

// Remains returns the accounts that etcd has of the shards, present and removed. It does not wait.
func (c *Cluster) Remains() (all []protocol.Remains) {
	shards := len(c.View().Spec.Shards)
	c.state.read(func(r *records) {
		for _, key := range slices.Sorted(maps.Keys(r.remains)) {
			account := r.remains[key]
			// Earlier releases noted no time, and kept no account of a shard in use.
			account.Removed = int(account.Shard) >= shards || account.Added != string(r.added[account.Shard]) || account.Recorded == 0
			all = append(all, account)
		}
		for shard := range keyspace.Shard(shards) {
			if old := r.inherited(shard).Lineage; len(old.Earlier) > 0 {
				all = append(all, protocol.Remains{Shard: shard, History: old.History, Runs: old.Earlier})
			}
		}
	})
	return all
}

// RecordRemoved stores a node's last account of a shard that has left, unless etcd has one as good.
func (c *Cluster) RecordRemoved(ctx context.Context, last protocol.Remains) error {
	return c.recordRemains(ctx, last, last.Outdates)
}

// RecordPresent stores the account of a shard that is in the store, if it has news. One node at a time
// should call it, again and again, with an account that is up to date.
func (c *Cluster) RecordPresent(ctx context.Context, present protocol.Remains) error {
	c.state.read(func(r *records) { present.Added = string(r.added[present.Shard]) })
	return c.recordRemains(ctx, present, func(stored *protocol.Remains) bool { return !present.SaysAsMuch(stored) })
}

func (c *Cluster) recordRemains(ctx context.Context, account protocol.Remains, replaces func(stored *protocol.Remains) bool) error {
	if c.agent == nil || !c.Connected() {
		return nil
	}
	key := remainsDir + account.Name()
	var due bool
	var revision int64
	c.state.read(func(r *records) {
		stored, found := r.remains[key]
		due, revision = !r.behind && !c.state.foreign && (!found || replaces(&stored)), r.revisions[key]
	})
	if !due {
		return nil
	}
	account.Recorded = origin.ServerTime(time.Now().UnixMicro())
	return c.write(ctx, []clientv3.Cmp{c.agent.unchanged(key, revision)}, put(key, account))
}
