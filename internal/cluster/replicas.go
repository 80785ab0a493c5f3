package cluster

import (
	"maps"
	"slices"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// Replicas says what has become of the replicas of a shard that has one member. They may have shown commits which that does not show yet.
type Replicas uint8

const (
	// NoReplicas says that the shard is not known to have had any.
	NoReplicas Replicas = iota
	// ReplicasRemoved says that it has.
	ReplicasRemoved
	// ReplicasInUse says that some node may not know of their removal yet.
	ReplicasInUse
)

// shrunkBy lists the shards that have one member in the next Spec, and have had more.
func (r *records) shrunkBy(next config.Spec) (shrunk []keyspace.Shard) {
	for i := range min(len(r.spec.Shards), len(next.Shards)) {
		if shard := keyspace.Shard(i); len(next.Shards[i].Members) == 1 && (len(r.spec.Shards[i].Members) > 1 || slices.Contains(r.shrunk, shard)) {
			shrunk = append(shrunk, shard)
		}
	}
	return shrunk
}

// replicas leaves out the shards that have NoReplicas.
func (r *records) replicas() map[keyspace.Shard]Replicas {
	all := map[keyspace.Shard]Replicas{}
	for _, shard := range r.shrunk {
		all[shard] = ReplicasRemoved
	}
	for shard := range keyspace.Shard(len(r.spec.Shards)) {
		if len(r.spec.Shards[shard].Members) == 1 && r.inherited(shard).hadReplicas() {
			all[shard] = ReplicasRemoved
		}
	}
	for rosters := range maps.Values(r.former) {
		for _, old := range rosters {
			if old.Shard < len(r.spec.Shards) && len(r.spec.Shards[old.Shard].Members) == 1 && len(old.Servers) > 1 {
				all[keyspace.Shard(old.Shard)] = ReplicasInUse
			}
		}
	}
	return all
}
