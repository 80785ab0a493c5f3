package keeper

import (
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/guard"
	"github.com/freshet/freshet/internal/keeper/prober"
	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/keeper/stream"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// Config is what a keeper is told. All but Shard and the list of members may change.
type Config struct {
	Shard keyspace.Shard
	Spec  config.Shard
	// Rank is this keeper's place among the shard's keepers, from zero.
	Rank int
	// Zones steer its choice of a member to stream from.
	Zones placement.KeeperZones
	// Nodes is the number of cache nodes.
	Nodes int
	// Map, if set, says which nodes are a slot's homes. Without it every holder is sent every fill.
	Map *placement.Map
	// Trial says that the keeper only probes, to find out whether it could stand in for the others.
	Trial bool
	// SharesAddress says that other shards have an address of this one. Its regular redials are then timed to be shared with theirs.
	SharesAddress bool
	// Superseded says that other keepers have a newer list of members, and may need none of this one's locks.
	Superseded bool
	// Outgoing says that the newer list only lacks some replicas. The record then still speaks for them, until this keeper's turn to restart.
	Outgoing bool
	// Record is the shard's, from the same view of etcd as Spec.
	Record protocol.Record
	// FormerLists has the servers in service under each earlier Spec that some node may still be using.
	FormerLists [][]string
	// Memory, if set, is shared with the node's other keepers. Only the first Config's counts.
	Memory *Memory
	// Turn is set if the keeper has waited to replace one with other members. Only the first Config's counts.
	Turn proof.Turn
	// Adrift says that this node may have been removed from the cluster, so that the members could have
	// changed without its knowing. It then spends only with the lock of every member. Contested says that
	// some other node may be in that state, and this one then needs the lock of every member that answers.
	Adrift, Contested bool
	// Sole says that the node has no etcd, so that the shard can have no other keeper.
	Sole bool
}

func (c *Config) forProber() prober.Config {
	return prober.Config{Shard: c.Shard, Spec: c.Spec, Record: c.Record, FormerLists: c.FormerLists, SharesAddress: c.SharesAddress}
}

func (c *Config) forStream() stream.Config {
	return stream.Config{Spec: c.Spec, Rank: c.Rank, Nodes: c.Nodes, Zones: c.Zones, Trial: c.Trial, Sole: c.Sole}
}

func (c *Config) forGuard() guard.Config {
	return guard.Config{
		Shard: c.Shard, Spec: c.Spec, Rank: c.Rank, Nodes: c.Nodes, Map: c.Map, FormerLists: c.FormerLists,
		Trial: c.Trial, Superseded: c.Superseded, Outgoing: c.Outgoing, Adrift: c.Adrift, Contested: c.Contested, Sole: c.Sole,
	}
}
