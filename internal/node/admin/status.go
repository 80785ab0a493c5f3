package admin

import (
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/edge/meter"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/node/datadir"
)

// Status is the answer to GET /v1/status: one node's Report, and its view of the cluster.
type Status struct {
	Node    placement.NodeID `json:"node"`
	Version string           `json:"version"`
	Uptime  time.Duration    `json:"uptime_ns"`
	Ready   bool             `json:"ready"`
	Etcd    Etcd             `json:"etcd"`
	// Moving says why a move to another etcd keeps the node from the shards' records.
	Moving string         `json:"moving,omitempty"`
	Nodes  []NodeStatus   `json:"nodes"`
	Bypass cluster.Bypass `json:"bypass"`
	// Differences lists the first few settings in which the node's file and the cluster disagree, and
	// Obstacle says why the cluster has not taken a file that every node has.
	Differences []config.Difference `json:"differences,omitempty"`
	Obstacle    string              `json:"obstacle,omitempty"`
	// CertificateExpires is zero without TLS.
	CertificateExpires time.Time `json:"certificate_expires,omitzero"`
	Report
}

// Reloaded is the answer to POST /v1/reload.
type Reloaded struct {
	// Took lists the settings that changed, and Ignored those that should have, each with the reason.
	Took    []string `json:"took"`
	Ignored []string `json:"ignored"`
	// FromEnvironment lists the secrets that only a restart can renew.
	FromEnvironment []string `json:"from_environment"`
}

// DifferenceRemedy says what to do about a file that differs from the cluster's settings.
const DifferenceRemedy = "unless a rollout is under way, bring the file up to date and reload, or run freshet reload --publish to make it the cluster's"

// Etcd is the state of a node's connection to etcd.
type Etcd string

// The states of the connection to etcd.
const (
	EtcdConnected   Etcd = "connected"
	EtcdUnreachable Etcd = "unreachable"
	EtcdFull        Etcd = "full"
	EtcdNone        Etcd = "none"
)

// NodeStatus is a member of the cluster as this node sees it.
type NodeStatus struct {
	placement.Node
	// Heard says that it gave this node a sign of life in the last second.
	Heard bool `json:"heard"`
}

// Report is what only the node itself knows. Counters run from the node's start.
type Report struct {
	Entries     int64 `json:"entries"`
	MemoryBytes int64 `json:"memory_bytes"`
	MemoryLimit int64 `json:"memory_limit"`
	// Evictions counts entries removed to make room.
	Evictions uint64 `json:"evictions"`
	// Copies is how many nodes hold each key. CopiesThatFit is fewer while rows that are being read do not fit.
	Copies        int `json:"copies"`
	CopiesThatFit int `json:"copies_that_fit"`
	// AutoCopies says that the nodes have chosen Copies.
	AutoCopies bool `json:"auto_copies"`
	// Connections is the number of open client connections.
	Connections int `json:"connections"`
	// Watches is the number of clients' watches, which are charged WatchBytes.
	Watches    int   `json:"watches"`
	WatchBytes int64 `json:"watch_bytes"`
	// PeerDropped counts messages to other nodes that were discarded unsent.
	PeerDropped uint64 `json:"peer_dropped"`
	// Compared counts the entries that the monitor checked against the store, and Mismatched
	// those that differed.
	Compared   uint64 `json:"compared"`
	Mismatched uint64 `json:"mismatched"`
	// Traffic is the node's reads as its clients see them, also those that belong to no shard.
	Traffic meter.Counts `json:"traffic"`
	// RefusalRates is how many a second were refused lately, by cause, and Latency how long the others took.
	RefusalRates map[string]float64 `json:"refusals_per_second"`
	Latency      Latency            `json:"latency"`
	// Unwelcome says what keeps this node from being ready, with the fix.
	Unwelcome string `json:"unwelcome,omitempty"`
	// NeedRestart lists the settings of the file that differ from those in force.
	NeedRestart []string `json:"need_restart,omitempty"`
	// Copied counts the entries that other nodes have sent to warm this one.
	Copied uint64 `json:"copied"`
	// SavedRows is nil without a data_dir.
	SavedRows *datadir.Status `json:"saved_rows,omitempty"`
	// Shards is indexed by shard number.
	Shards []ShardStatus `json:"shards"`
}

// ShardStatus is one shard as one node sees it. The handler fills in Shard, Keepers, Limit,
// Bypassed and Rates, the record in Admission, and each member's Name and Out.
type ShardStatus struct {
	Shard keyspace.Shard `json:"shard"`
	// Fresh says that the horizon is recent enough to answer from memory.
	Fresh bool `json:"fresh"`
	// Unproven says that no read can be answered, not even from the origin.
	Unproven bool `json:"unproven"`
	// Distrusted counts the tables whose streamed rows are not stored, after repeated mismatches.
	Distrusted int `json:"distrusted_tables"`
	// HorizonAge is the time since the horizon, or since the node's start if it has none yet.
	HorizonAge time.Duration `json:"horizon_age_ns"`
	// LagBytes is how much log lies between Applied and the newest position known.
	LagBytes uint64 `json:"lag_bytes"`
	Timeline uint32 `json:"timeline"`
	// Applied is an LSN in PostgreSQL's notation.
	Applied string `json:"applied"`

	// Buckets are those that the shard says it owns.
	Buckets keyspace.Buckets `json:"buckets"`

	Keepers []placement.NodeID `json:"keepers"`
	// Guard is the keeper that spends the origin budget. It is empty if none is known.
	Guard placement.NodeID `json:"guard"`
	// Source names the member that this node streams from, if it is a keeper.
	Source string `json:"source,omitempty"`
	// Members is in the order of the configuration. Only a keeper knows roles and problems.
	Members   []MemberStatus `json:"members"`
	Admission Admission      `json:"admission"`

	Counts
	// Spent counts the permits that this node has issued as the guard.
	Spent uint64 `json:"spent"`
	// Queries counts what this node has asked of the shard as a keeper, by the purpose that ends its connections' names.
	Queries map[string]uint64 `json:"queries,omitempty"`
	// Limit is the shard's origin limit, in keys a second.
	Limit int `json:"limit"`
	// Queued is the number of misses that wait at this node, as the guard, for a permit.
	Queued   int   `json:"queued"`
	Rates    Rates `json:"per_second"`
	Bypassed bool  `json:"bypassed"`

	// Problems says what keeps the shard or one of its tables from being served, with the fix.
	Problems []string `json:"problems,omitempty"`
}

// Counts is what became of a shard's reads at one node.
type Counts struct {
	Reads    uint64 `json:"reads"`
	Hits     uint64 `json:"hits"`
	Refusals uint64 `json:"refusals"`
	Fills    uint64 `json:"fills"`
	Copied   uint64 `json:"copied"`
	// Resets counts the times that entries of the shard were dropped.
	Resets uint64 `json:"resets"`
}

// Latency is the bounds within which half, and 99%, of the last few seconds' answered reads were. They are zero without reads.
type Latency struct {
	P50 time.Duration `json:"p50_ns"`
	P99 time.Duration `json:"p99_ns"`
}

// Rates is how fast the counters grew over the last few seconds, per second.
type Rates struct {
	Reads    float64 `json:"reads"`
	Hits     float64 `json:"hits"`
	Refusals float64 `json:"refusals"`
	Spent    float64 `json:"spent"`
}

// MemberStatus is one PostgreSQL server as a keeper sees it.
type MemberStatus struct {
	Name string `json:"name"`
	Role Role   `json:"role,omitempty"`
	Out  bool   `json:"out,omitempty"`
	// Problem says why the member does not count towards proofs.
	Problem string `json:"problem,omitempty"`
}

// Role is what a member last said it was. It is empty at a node that does not probe it.
type Role string

// The roles.
const (
	Primary     Role = "primary"
	Replica     Role = "replica"
	Unreachable Role = "unreachable"
)

// Explanation is the answer to GET /v1/explain: where a key lives, and what a read of it at
// this node would do. It never includes the row.
type Explanation struct {
	Key     string             `json:"key"`
	Node    placement.NodeID   `json:"node"`
	Slot    keyspace.Slot      `json:"slot"`
	Holders []placement.NodeID `json:"holders"`

	// Keepers is set if the key is Routed.
	Keepers []placement.NodeID `json:"keepers,omitempty"`
	cache.Explanation
}
