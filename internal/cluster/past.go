package cluster

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/keyspace"
)

func pastKey(shard keyspace.Shard) string { return fmt.Sprint(pastDir, shard) }

// Pasts returns what etcd has of each shard's past. It does not wait.
func (c *Cluster) Pasts() []protocol.Past {
	pasts := make([]protocol.Past, len(c.View().Spec.Shards))
	c.state.read(func(r *records) {
		for shard := range pasts {
			pasts[shard] = r.pasts[pastKey(keyspace.Shard(shard))]
		}
	})
	return pasts
}

// censusNews has the News of the shards' censuses, where there is any.
func (r *records) censusNews() map[keyspace.Shard]protocol.Census {
	all := map[keyspace.Shard]protocol.Census{}
	for shard := range keyspace.Shard(len(r.spec.Shards)) {
		if news, some := r.pasts[pastKey(shard)].Census.News(); some {
			all[shard] = news
		}
	}
	return all
}

// RecordPast stores a shard's past, unless etcd has it. One node at a time should do so, again and again.
func (c *Cluster) RecordPast(ctx context.Context, shard keyspace.Shard, past protocol.Past) error {
	return c.amendPast(ctx, shard, func(stored protocol.Past) protocol.Past {
		if past.Lineage.Booted == 0 {
			past.Lineage = stored.Lineage // The primary has not answered.
		}
		if !replaces(past.Census, stored.Census) {
			past.Census = stored.Census
		}
		// A lone server that has never been restored needs no record.
		if len(past.Lineage.Earlier) == 0 {
			past.Lineage = protocol.Lineage{}
		}
		if c := past.Census; len(c.Members) < 2 && c.Unlisted == 0 && len(c.Disowned) == 0 && c.Word.At == 0 {
			past.Census = protocol.Census{}
		}
		return past
	})
}

// RecordStrangers stores a census if it has a stranger that etcd's lacks, or takes for connected though it has left. Any node may do so.
func (c *Cluster) RecordStrangers(ctx context.Context, shard keyspace.Shard, census protocol.Census) error {
	return c.amendPast(ctx, shard, func(stored protocol.Past) protocol.Past {
		left := slices.ContainsFunc(stored.Census.Strangers, func(old protocol.Stranger) bool {
			return !old.Gone && slices.ContainsFunc(census.Strangers, func(s protocol.Stranger) bool { return s.Gone && s.Is(old.Connection) })
		})
		moved := len(census.Strangers) > 0 && census.Displaces(stored.Census)
		if (left || moved || stored.Census.Overlooks(census)) && replaces(census, stored.Census) {
			stored.Census = census
		}
		return stored
	})
}

// replaces reports whether a census may take the place of the stored one. Keepers first have to learn what that says.
// One that is left behind on another timeline never does, so it may not drop the strangers without a later word.
func replaces(census, stored protocol.Census) bool {
	if len(stored.Strangers) > 0 && !census.SameTimeline(stored) && !census.Displaces(stored) && census.Word.At <= stored.Word.At {
		return false
	}
	return census.Supersedes(stored) && !census.Overlooks(stored)
}

func (c *Cluster) amendPast(ctx context.Context, shard keyspace.Shard, amend func(stored protocol.Past) protocol.Past) error {
	var stored protocol.Past
	var revision int64
	var ours bool
	key := pastKey(shard)
	c.state.read(func(r *records) {
		stored, revision, ours = r.pasts[key], r.revisions[key], !r.behind && !c.state.foreign
	})
	record := put(key, amend(stored))
	if c.agent == nil || !c.Connected() || !ours || bytes.Equal(record.value, put(key, stored).value) {
		return nil
	}
	return c.write(ctx, []clientv3.Cmp{c.agent.unchanged(key, revision)}, record)
}
