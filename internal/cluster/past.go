package cluster

import (
	"bytes"
	"context"
	"fmt"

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

// RecordPast stores a shard's past, unless etcd has it. One node at a time should do so, again and again.
func (c *Cluster) RecordPast(ctx context.Context, shard keyspace.Shard, past protocol.Past) error {
	var stored protocol.Past
	var ours bool
	key := pastKey(shard)
	c.state.read(func(r *records) { stored, ours = r.pasts[key], !r.behind && !c.state.foreign })
	if past.Lineage.Booted == 0 {
		past.Lineage = stored.Lineage // The primary has not answered.
	}
	// A lone server that has never been restored needs no record.
	if len(past.Lineage.Earlier) == 0 {
		past.Lineage = protocol.Lineage{}
	}
	if len(past.Census.Members) < 2 && past.Census.Unlisted == 0 && len(past.Census.Disowned) == 0 {
		past.Census = protocol.Census{}
	}
	record := put(key, past)
	if c.agent == nil || !c.Connected() || !ours || bytes.Equal(record.value, put(key, stored).value) {
		return nil
	}
	return c.write(ctx, nil, record)
}
