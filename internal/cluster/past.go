package cluster

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
)

func pastKey(shard keyspace.Shard) string { return fmt.Sprint(pastDir, shard) }

// storedPast is the value of a shard's key in pastDir.
type storedPast struct {
	Lineage protocol.Lineage
	// Census and Rivals were written by releases without the interlock.
	Census oldCensus  `json:",omitzero"`
	Rivals []oldRival `json:",omitempty"`
}

// oldCensus says which standbys a shard had that were no members.
type oldCensus struct {
	Strangers []oldStranger
	// Unlisted counts the Strangers. The oldest records have only this.
	Unlisted int
}

type oldStranger struct{ Gone bool }

// oldRival is a member that was seen as a second primary. It has a Server only if it was marked out.
type oldRival struct{ Name, Server string }

// claims returns the rivals of a shard's first record, so that an upgrade ends no refusal.
// Those that are no servers of the shard stay until the operator names the primary.
func (p storedPast) claims(shard config.Shard) (rivals []string) {
	if c := p.Census; c.Unlisted > len(c.Strangers) || slices.Contains(c.Strangers, oldStranger{Gone: true}) {
		rivals = append(rivals, "a standby that left before the upgrade")
	}
	for _, old := range p.Rivals {
		rival := "the server that was member " + old.Name + " at the upgrade"
		if i := slices.IndexFunc(shard.Members, func(m config.Member) bool { return m.Name == old.Name && !m.Out }); i >= 0 && old.Server == "" {
			rival = shard.Members[i].Server()
		}
		if !slices.Contains(rivals, rival) {
			rivals = append(rivals, rival)
		}
	}
	return rivals
}

// inherited returns the past of a shard that may be from before the interlock.
func (r *records) inherited(shard keyspace.Shard) storedPast {
	if r.added[shard] != "" {
		return storedPast{}
	}
	return r.pasts[pastKey(shard)]
}

// Pasts returns what etcd has of each shard's past. It does not wait.
func (c *Cluster) Pasts() []protocol.Past {
	pasts := make([]protocol.Past, len(c.View().Spec.Shards))
	c.state.read(func(r *records) {
		for shard := range pasts {
			pasts[shard].Lineage = r.pasts[pastKey(keyspace.Shard(shard))].Lineage
		}
	})
	return pasts
}

// RecordPast stores a shard's past, unless etcd has it. One node at a time should do so, again and again.
func (c *Cluster) RecordPast(ctx context.Context, shard keyspace.Shard, past protocol.Past) error {
	var stored storedPast
	var revision int64
	var ours, named bool
	key := pastKey(shard)
	c.state.read(func(r *records) {
		stored, revision, ours = r.pasts[key], r.revisions[key], !r.behind && !c.state.foreign
		named = r.primaries[r.primaryKey(shard)].Count > 0
	})
	next := stored
	if named { // The record has taken over its claims.
		next = storedPast{Lineage: stored.Lineage}
	}
	if past.Lineage.Booted != 0 { // The primary has answered.
		next.Lineage = past.Lineage
	}
	// A server that has never been restored needs no record.
	if len(next.Lineage.Earlier) == 0 {
		next.Lineage = protocol.Lineage{}
	}
	record := put(key, next)
	if c.agent == nil || !c.Connected() || !ours || bytes.Equal(record.value, put(key, stored).value) {
		return nil
	}
	return c.write(ctx, []clientv3.Cmp{c.agent.unchanged(key, revision)}, record)
}
