package sandbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/cpus"
	"github.com/freshet/freshet/internal/model/placement"
)

const (
	// BucketsPerShard makes one bucket a hundredth of a shard's keys.
	BucketsPerShard = 100
	// NoReplicas, as Options.Replicas, makes each shard a lone primary.
	NoReplicas = -1
	// DefaultOriginLimit is the limit of a shard, in keys a second.
	DefaultOriginLimit = 4000

	host          = "127.0.0.1"
	mostShards    = 640
	mostNodes     = 100 // so that client ports stay below the HTTP ports
	mostReplicas  = 8
	mostZones     = 7
	defaultNodeMB = 256
)

// Options describe a sandbox. Only Dir and Shards are required.
type Options struct {
	// Dir receives sandbox.json, the nodes' configurations and all logs, which stay after Close.
	Dir    string
	Shards int
	Schema Schema
	// Application, if set, takes the place of Schema.
	Application *Application
	// Nodes may be zero, for the store and its proxies alone. That store has no interlock.
	Nodes int
	// Zones is the number over which nodes and members are dealt. Each has an etcd server. Zero means one.
	Zones int
	// Copies is the nodes' setting. Zero leaves it out of their files, which means auto.
	Copies placement.Copies
	// PeerRoundTrip is added between nodes, and StoreRoundTrip between a node and a member.
	PeerRoundTrip, StoreRoundTrip time.Duration
	// PortBase is the client port of node 0, which the others follow. Their HTTP ports are 100
	// higher where those are free. Zero picks free ports.
	PortBase int
	// OrAnyPort gives a node whose port is taken a free one.
	OrAnyPort bool
	// OriginLimit is each shard's limit, in keys a second.
	OriginLimit int
	// CacheMB is the memory of the first Nodes nodes together. The default is 256 for each.
	CacheMB int
	// WatchMB is each node's watch_memory, by which its memory grows.
	WatchMB int
	// Binary is the freshet program that runs the nodes. It defaults to this one.
	Binary string
	// NodeCPUs are the nodes' processors. They default to those of this process, and so of the store.
	NodeCPUs cpus.Set
	// Acks defaults to quorum where the shards provide it, and otherwise to primary.
	Acks config.Acks
	// Replicas is the number in each shard. Zero means two; see NoReplicas.
	Replicas int
	// Async acknowledges writes without waiting for a replica, so a failover may lose some.
	Async bool
	// NoScouts and Settings are as in pgshard.Options.
	NoScouts bool
	Settings map[string]string
	// ProxyClients puts a relay in front of each client port. It costs throughput, and is needed
	// only to cut a node off from its clients where CanFilterClients is false.
	ProxyClients bool
	// Local gives each node a socket through which clients can read its memory.
	Local bool
	// SaveRows gives each node a data_dir, which outlasts faults.
	SaveRows bool
	// Prepare, if set, is called when the shards are ready and before any node starts.
	Prepare func(context.Context, *Sandbox) error
	// Log is told of each step of a fault. The default is silence.
	Log *slog.Logger
}

// resolve checks the options and fills in the defaults. Replicas becomes the plain number.
func (o Options) resolve() (_ Options, err error) {
	o.Replicas = max(0, cmp.Or(o.Replicas, 2))
	o.Zones = cmp.Or(o.Zones, 1)
	quorum := o.Replicas > 0 && !o.Async
	switch {
	case o.Dir == "":
		return o, errors.New("the sandbox needs a directory")
	case o.Shards < 1 || o.Shards > mostShards:
		return o, fmt.Errorf("%d shards: use 1 to %d", o.Shards, mostShards)
	case o.Nodes < 0 || o.Nodes > mostNodes:
		return o, fmt.Errorf("%d nodes: use 0 to %d", o.Nodes, mostNodes)
	case o.Zones < 1 || o.Zones > mostZones:
		return o, fmt.Errorf("%d zones: use 1 to %d", o.Zones, mostZones)
	case o.Replicas > mostReplicas:
		return o, fmt.Errorf("%d replicas: use at most %d", o.Replicas, mostReplicas)
	case o.PortBase < 0 || o.PortBase+o.Nodes > 1<<16:
		return o, fmt.Errorf("port base %d: the nodes' ports must lie between 1 and 65535", o.PortBase)
	case o.OriginLimit < 0 || o.CacheMB < 0:
		return o, errors.New("the origin limit and the cache size cannot be negative")
	case o.Acks != "" && o.Acks != config.AcksQuorum && o.Acks != config.AcksPrimary:
		return o, fmt.Errorf("acks is %q; use quorum or primary", o.Acks)
	case o.Acks == config.AcksQuorum && !quorum:
		return o, errors.New("acks: quorum needs synchronous replicas")
	}
	if o.Acks == "" {
		o.Acks = config.AcksPrimary
		if quorum && o.Replicas == 2 {
			o.Acks = config.AcksQuorum
		}
	}
	o.OriginLimit = cmp.Or(o.OriginLimit, DefaultOriginLimit)
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	if o.Binary == "" {
		if o.Binary, err = os.Executable(); err != nil {
			return o, err
		}
	}
	o.Dir, err = filepath.Abs(o.Dir)
	return o, err
}

func (o Options) nodeMB() int {
	forRows := defaultNodeMB
	if o.CacheMB > 0 {
		forRows = max(1, o.CacheMB/max(1, o.Nodes))
	}
	return max(forRows, o.WatchMB) + o.WatchMB
}
