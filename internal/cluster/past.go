package cluster

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/protocol"
)

func pastKey(shard keyspace.Shard) string { return fmt.Sprint(pastDir, shard) }

// storedPast is the value of a shard's key in pastDir, which only earlier releases make.
type storedPast struct {
	// Lineage stands in for the shard's account until a node has written one.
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

// TidyPast drops the claims of a shard's old past, once its record has taken them over. One node at a time should call it.
func (c *Cluster) TidyPast(ctx context.Context, shard keyspace.Shard) error {
	var stored storedPast
	var revision int64
	var due bool
	key := pastKey(shard)
	c.state.read(func(r *records) {
		stored, revision = r.pasts[key], r.revisions[key]
		due = revision != 0 && !r.behind && !c.state.foreign && r.primaries[r.primaryKey(shard)].Count > 0
	})
	if c.agent == nil || !c.Connected() || !due {
		return nil
	}
	tidy := put(key, storedPast{Lineage: stored.Lineage})
	if bytes.Equal(tidy.value, put(key, stored).value) {
		return nil
	}
	return c.write(ctx, []clientv3.Cmp{c.agent.unchanged(key, revision)}, tidy)
}
