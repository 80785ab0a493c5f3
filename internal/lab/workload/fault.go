package workload

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"

	"go.yaml.in/yaml/v3"
)

// Kind names a fault.
type Kind string

// The faults. workloads/FORMAT.md says what each one does.
const (
	PrimaryCrash    Kind = "primary_crash"
	PrimaryPause    Kind = "primary_pause"
	PrimaryCutoff   Kind = "primary_cutoff"
	PrimaryZombie   Kind = "primary_zombie"
	Switchover      Kind = "switchover"
	ReplicaLoss     Kind = "replica_loss"
	ReplicaLag      Kind = "replica_lag"
	StreamDelay     Kind = "stream_delay"
	ReplayLag       Kind = "replay_lag"
	ReplayPause     Kind = "replay_pause"
	ReplayBlock     Kind = "replay_block"
	DecodeStall     Kind = "decode_stall"
	WriteFlood      Kind = "write_flood"
	OpenTxn         Kind = "open_txn"
	AddColumn       Kind = "add_column"
	StreamCut       Kind = "stream_cut"
	BulkTxn         Kind = "bulk_txn"
	NodeKill        Kind = "node_kill"
	NodeRestart     Kind = "node_restart"
	NodePause       Kind = "node_pause"
	NodeThrottle    Kind = "node_throttle"
	NodePartition   Kind = "node_partition"
	NodeAdd         Kind = "node_add"
	KeepersKill     Kind = "keepers_kill"
	AllNodesKill    Kind = "all_nodes_kill"
	AllNodesRestart Kind = "all_nodes_restart"
	AppsRestart     Kind = "apps_restart"
	CoordinatorDown Kind = "coordinator_down"
	RangeMove       Kind = "range_move"
	ZoneLoss        Kind = "zone_loss"
)

// faultKeys lists the keys of each fault, besides do and at_s.
var faultKeys = map[Kind]keys{
	PrimaryCrash:    {"shard promote_after_s", "for_s notify_after_s"},
	PrimaryPause:    {"shard for_s", "promote_after_s notify_after_s"},
	PrimaryCutoff:   {"shard for_s", "promote_after_s notify_after_s"},
	PrimaryZombie:   {"shard for_s", "notify_after_s"},
	Switchover:      {"shard", "notify_after_s"},
	ReplicaLoss:     {"shard", "for_s"},
	ReplicaLag:      {"shard delay_s for_s", ""},
	StreamDelay:     {"shards delay_s for_s", ""},
	ReplayLag:       {"shards delay_s for_s", ""},
	ReplayPause:     {"shards for_s", ""},
	ReplayBlock:     {"shards for_s", ""},
	DecodeStall:     {"shards for_s", ""},
	WriteFlood:      {"shard rows for_s", ""},
	OpenTxn:         {"shard for_s", ""},
	AddColumn:       {"shards", ""},
	StreamCut:       {"shards for_s", "lose_position"},
	BulkTxn:         {"shard rows", "hold_s"},
	NodeKill:        {"node", "for_s shard"},
	NodeRestart:     {"node", "shard"},
	NodePause:       {"node for_s", "shard"},
	NodeThrottle:    {"node for_s share", "shard"},
	NodePartition:   {"node for_s from", "shard"},
	NodeAdd:         {},
	KeepersKill:     {"shard for_s", ""},
	AllNodesKill:    {"for_s", ""},
	AllNodesRestart: {},
	AppsRestart:     {},
	CoordinatorDown: {"for_s", ""},
	RangeMove:       {"shard share to_shard", "notify_after_s"},
	ZoneLoss:        {"zone for_s promote_after_s", "silent"},
}

// Side is something that a node can be cut off from.
type Side string

// The sides of a node_partition.
const (
	Clients     Side = "clients"
	Store       Side = "store"
	Nodes       Side = "nodes"
	Coordinator Side = "coordinator"
)

var sides = []Side{Clients, Store, Nodes, Coordinator}

// Node is a node's number, or Hottest.
type Node int

// Hottest stands for the node that serves the first rank of the fault's shard when the fault
// starts. Only the load generator knows that key, so it puts the number in before the fault runs.
const Hottest Node = -1

// UnmarshalYAML reads a number or the word hottest.
func (n *Node) UnmarshalYAML(y *yaml.Node) error {
	if y.Value == "hottest" {
		*n = Hottest
		return nil
	}
	number, err := strconv.Atoi(y.Value)
	if err != nil || number < 0 {
		return fmt.Errorf("line %d: node is %q; give a number from 0, or hottest", y.Line, y.Value)
	}
	*n = Node(number)
	return nil
}

// Zone is a zone's number.
type Zone int

// String returns the name that the zone's nodes and applications give it.
func (z Zone) String() string { return "z" + strconv.Itoa(int(z)) }

// Fault is one failure or planned change. Only the fields of its Kind are set.
type Fault struct {
	At Seconds `yaml:"at_s" json:"at_s"`
	Do Kind    `yaml:"do" json:"do"`
	// For is zero for a fault that is never undone, or that has no length of its own.
	For    Seconds `yaml:"for_s" json:"for_s,omitempty"`
	Shard  int     `yaml:"shard" json:"shard,omitempty"`
	Shards []int   `yaml:"shards" json:"shards,omitempty"`
	Node   Node    `yaml:"node" json:"node,omitempty"`
	From   []Side  `yaml:"from" json:"from,omitempty"`
	Zone   Zone    `yaml:"zone" json:"zone,omitempty"`
	// Silent freezes a zone rather than kill it.
	Silent bool `yaml:"silent" json:"silent,omitempty"`
	// PromoteAfter is nil when no replica is to be promoted.
	PromoteAfter *Seconds `yaml:"promote_after_s" json:"promote_after_s,omitempty"`
	// NotifyAfter delays the notice of a move. A promotion has one only if this is above zero.
	NotifyAfter  Seconds `yaml:"notify_after_s" json:"notify_after_s,omitempty"`
	Delay        Seconds `yaml:"delay_s" json:"delay_s,omitempty"`
	LosePosition bool    `yaml:"lose_position" json:"lose_position,omitempty"`
	// Rows is scaled.
	Rows    int     `yaml:"rows" json:"rows,omitempty"`
	Hold    Seconds `yaml:"hold_s" json:"hold_s,omitempty"`
	Share   float64 `yaml:"share" json:"share,omitempty"`
	ToShard int     `yaml:"to_shard" json:"to_shard,omitempty"`
}

// ParseFault reads one fault, such as {do: switchover, shard: 0}.
func ParseFault(text string) (Fault, error) {
	var f Fault
	if err := yaml.Unmarshal([]byte(text), &f); err != nil {
		return Fault{}, fmt.Errorf("read fault: %w", err)
	}
	if f.Do == "" {
		return Fault{}, errors.New("the fault is empty; write one such as {do: switchover, shard: 0}")
	}
	return f, nil
}

// UnmarshalYAML accepts exactly the keys of the fault's kind.
func (f *Fault) UnmarshalYAML(y *yaml.Node) error {
	type plain Fault
	undecoded := y.Decode((*plain)(f)) // reported last, since the check of the keys explains more
	allowed, known := faultKeys[f.Do]
	if !known {
		return cmp.Or(undecoded, fmt.Errorf("line %d: do is %q; use one of %v", y.Line, f.Do, slices.Sorted(maps.Keys(faultKeys))))
	}
	allowed.optional += " do at_s"
	if f.Node == Hottest {
		allowed.required += " shard"
	}
	if err := cmp.Or(allowed.check(y, string(f.Do), reflect.TypeFor[Fault]()), undecoded); err != nil {
		return err
	}
	for _, side := range f.From {
		if !slices.Contains(sides, side) {
			return fmt.Errorf("line %d: from has %q; use any of %v", y.Line, side, sides)
		}
	}
	return nil
}

// OnNode reports whether the fault strikes the one node that Node names.
func (f Fault) OnNode() bool {
	return slices.Contains([]Kind{NodeKill, NodeRestart, NodePause, NodeThrottle, NodePartition}, f.Do)
}

// OnTier reports whether the fault strikes the cache's own servers or clients rather than the store.
func (f Fault) OnTier() bool {
	return f.OnNode() || slices.Contains([]Kind{NodeAdd, KeepersKill, AllNodesKill, AllNodesRestart, AppsRestart, CoordinatorDown}, f.Do)
}

// Affected returns the shards whose reads the fault can delay, out of so many.
func (f Fault) Affected(shards int) []int {
	switch {
	case f.OnTier() && f.Do != KeepersKill, f.Do == ZoneLoss:
		return upTo(shards)
	case len(f.Shards) > 0:
		return f.Shards
	default:
		return []int{f.Shard}
	}
}

func upTo(n int) []int {
	all := make([]int, n)
	for i := range all {
		all[i] = i
	}
	return all
}

// String names the fault and what it strikes.
func (f Fault) String() string {
	switch {
	case f.OnNode() && f.Node == Hottest:
		return fmt.Sprintf("%s of shard %d's hottest node", f.Do, f.Shard)
	case f.Do == NodePartition:
		return fmt.Sprintf("%s node %d from %v", f.Do, f.Node, f.From)
	case f.OnNode():
		return fmt.Sprintf("%s node %d", f.Do, f.Node)
	case f.OnTier() && f.Do != KeepersKill:
		return string(f.Do)
	case f.Do == ZoneLoss:
		return fmt.Sprintf("%s zone %d", f.Do, f.Zone)
	case f.Do == RangeMove:
		return fmt.Sprintf("%s shard %d to %d", f.Do, f.Shard, f.ToShard)
	case len(f.Shards) > 0:
		return fmt.Sprintf("%s shards %v", f.Do, f.Shards)
	default:
		return fmt.Sprintf("%s shard %d", f.Do, f.Shard)
	}
}
