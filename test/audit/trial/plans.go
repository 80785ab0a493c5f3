package trial

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"github.com/freshet/freshet/test/audit/history"
	"github.com/freshet/freshet/test/audit/record"
)

// Step is a fault for the sandbox, a freshet command, or SQL for shard 0. Its words in capitals
// after a $ are drawn at random.
type Step string

var placeholder = regexp.MustCompile(`\$[A-Z]+`)

func (s Step) draw(random *rand.Rand) string {
	return placeholder.ReplaceAllStringFunc(string(s), func(word string) string {
		switch word {
		case "$SHARD":
			return fmt.Sprint(random.IntN(shards))
		case "$NODE":
			return fmt.Sprint(random.IntN(nodes))
		case "$SHORT":
			return fmt.Sprintf("%.1f", 0.1+2.8*random.Float64())
		default: // $LONG outlasts the staleness bound.
			return fmt.Sprintf("%.1f", 3+4*random.Float64())
		}
	})
}

// The steps that are neither a sandbox's fault nor plain SQL.
const (
	truncate         = "TRUNCATE trips"
	crashAhead       = "crash ahead of the replicas"
	promoteTwice     = "promote two replicas to one timeline"
	crashBackend     = "crash a backend of the primary"
	restore          = "restore the primary from a snapshot"
	undoFailover     = "fail shard 0 over, and go back to the old primary"
	leaveAlone       = "keep the log of shard 0 from its replicas"
	halfShowColumn   = "add a column that the replicas of shard 0 show before its primary"
	starveFirst      = "stop the decoders of shard 0"
	starveSecond     = "stop the decoders of shard 1"
	throttleFirst    = "let the decoders of shard 0 creep"
	changeMembers    = "mark, remove and add the replicas of shard 0 in quick turns"
	leaveAllOut      = "try to leave every member of shard 0 out"
	refuseFirst      = "let s0m1 refuse streams"
	refuseSecond     = "let s0m2 refuse streams"
	rollCall         = "see that every node runs"
	snapshotEtcd     = "take a snapshot of etcd"
	restoreEtcd      = "restore etcd from the snapshot"
	duringMove       = "between the copy and the take of a move to shard 0: "
	install          = "install the program under audit"
	restartUnguarded = "start the nodes again with interlock: off"
	addInterlock     = "run the set-up with the interlock, and reload"
	addColumn        = "add a column to every shard"
	anyStandby       = "let any standby of shard 0 acknowledge, and take its replicas away"
	republish        = "unpublish the table, and run the set-up"
	publishYoung     = "unpublish the table, and run the set-up while new slots are made"
	addColumnYoung   = "add a column while new slots are made"
	spillSavepoint   = "roll back a savepoint that was spilled to disk"
	splitMultiGet    = "answer a multi-get on both sides of a commit"
	moveEndpoint     = "move the address of shard 0 to a promoted standby"
	slipInMoves      = "make the slips of a move"
)

var (
	stalls = []Step{
		"{do: primary_pause, shard: $SHARD, for_s: $LONG}",
		"{do: primary_cutoff, shard: $SHARD, for_s: $LONG}",
		crashBackend,
	}
	failovers = []Step{
		"{do: primary_crash, shard: $SHARD, promote_after_s: $SHORT, for_s: $LONG}",
		"{do: primary_pause, shard: $SHARD, promote_after_s: $SHORT, for_s: $LONG, notify_after_s: $LONG}",
		"{do: primary_cutoff, shard: $SHARD, promote_after_s: $SHORT, for_s: $LONG}",
		"{do: primary_zombie, shard: $SHARD, for_s: $LONG, notify_after_s: $LONG}",
		"{do: switchover, shard: $SHARD}",
		crashAhead,
	}
	replicaFaults = []Step{
		"{do: replica_loss, shard: $SHARD, for_s: $LONG}",
		"{do: replica_lag, shard: $SHARD, delay_s: 3, for_s: $LONG}",
	}
	streamFaults = []Step{
		"{do: stream_delay, shards: [0, 1], delay_s: $SHORT, for_s: $LONG}",
		"{do: stream_delay, shards: [$SHARD], delay_s: $LONG, for_s: 8}",
		"{do: stream_cut, shards: [$SHARD], for_s: $SHORT}",
		"{do: stream_cut, shards: [$SHARD], for_s: $LONG, lose_position: true}",
	}
	dataFaults = []Step{
		"{do: range_move, shard: 0, share: 0.3, to_shard: 1}",
		"{do: bulk_txn, shard: $SHARD, rows: 1000, hold_s: 1}",
		"{do: range_move, shard: 0, share: 0.3, to_shard: 0}",
	}
	schemaChanges = []Step{
		"ALTER TABLE trips ADD COLUMN IF NOT EXISTS extra int DEFAULT 1",
		truncate,
		"ALTER TABLE trips DROP COLUMN IF EXISTS extra",
		"VACUUM FULL trips",
	}
	nodeFaults = []Step{
		"{do: node_kill, node: $NODE, for_s: $LONG}",
		"{do: node_restart, node: $NODE}",
		"{do: node_pause, node: $NODE, for_s: $SHORT}",
		"{do: node_pause, node: $NODE, for_s: $LONG}",
		"{do: node_partition, node: $NODE, for_s: $LONG, from: [clients]}",
		"{do: node_partition, node: $NODE, for_s: $LONG, from: [store]}",
		"{do: node_partition, node: $NODE, for_s: $LONG, from: [nodes]}",
		"{do: node_partition, node: $NODE, for_s: 8, from: [coordinator]}",
		"{do: node_partition, node: $NODE, for_s: 8, from: [store, nodes, coordinator]}",
		"{do: coordinator_down, for_s: $LONG}",
		"{do: all_nodes_kill, for_s: $SHORT}",
	}
	lateReplay = []Step{
		"{do: replay_lag, shards: [0, 1], delay_s: $SHORT, for_s: 8}",
		"{do: replay_lag, shards: [0, 1], delay_s: $LONG, for_s: 12}",
	}
	gaps = []Step{
		"{do: stream_cut, shards: [0, 1], for_s: $SHORT}",
		"{do: stream_cut, shards: [0, 1], for_s: $LONG, lose_position: true}",
		"{do: decode_stall, shards: [0, 1], for_s: $LONG}",
	}
	openTransactions = []Step{"{do: open_txn, shard: $SHARD, for_s: 10}", "{do: bulk_txn, shard: $SHARD, rows: 1000, hold_s: 1}"}
	drops            = []Step{
		"freshet drop --table trips", "freshet drop --shard $SHARD", "freshet bypass on --shard $SHARD", "freshet bypass off --shard 0 --shard 1",
	}
	nodeAdd = []Step{"{do: node_add}"}
)

func needing(h history.Header, sign history.Sign) history.Header {
	h.Needs = append(slices.Clone(h.Needs), sign)
	return h
}

// All returns the audit's trials. Those with overlapping faults last for overlap.
func All(seed uint64, overlap time.Duration) []Trial {
	quorum, primary := history.Header{Quorum: true, OriginLimit: 1000}, history.Header{OriginLimit: 1000}
	usual := record.DefaultLoad
	wide, idle, hasty := usual, usual, usual
	hasty.Hasty = 0.7
	wide.Keys, wide.HotKeys = 4000, 1500
	idle.Writers = 0
	crowd := record.Load{Keys: 200, HotKeys: 2, Readers: 128, Writers: 8, Think: 20 * time.Millisecond, Crowd: true}
	large := record.Load{Keys: 24, HotKeys: 8, Readers: 6, Writers: 6, Think: 100 * time.Millisecond, Large: true}
	flood := usual
	flood.HotKeys, flood.Flood = 3, true
	deep, swamping := usual, wide
	deep.Deep, swamping.Deep = true, true
	lingering, web := usual, usual
	lingering.Lingering, lingering.Writers, lingering.HotKeys, web.Web = 0.5, 20, 200, true
	away := dataFaults[0]
	lossy := needing(primary, history.ReportedLosses)
	starving := []Step{starveFirst, throttleFirst}
	store := slices.Concat(failovers, stalls)
	everything := [][]Step{store, slices.Concat(replicaFaults, streamFaults), nodeFaults, slices.Concat(dataFaults, nodeFaults[:4])}

	trials := []Trial{
		{Name: "store-alone", Header: quorum, Load: usual, Lanes: [][]Step{slices.Concat(store, replicaFaults, dataFaults)}},
		{Name: "nodes-alone", Header: quorum, Load: usual, Lanes: [][]Step{slices.Concat(nodeFaults, nodeAdd)}},
		{Name: "quorum", Header: quorum, Load: usual, Lanes: everything, For: overlap},
		{
			Name: "async", Flags: []string{"--async"}, Header: primary, Load: usual, For: overlap,
			Lanes: [][]Step{store, slices.Concat(replicaFaults, streamFaults), nodeFaults},
		},
		{
			Name: "tiny", Flags: []string{"--cache-mb", "4"}, Header: history.Header{Quorum: true, OriginLimit: 200},
			Load: wide, Lanes: everything, For: overlap,
		},
		{
			Name: "solo", Flags: []string{"--replicas", "0"}, Header: primary, Load: usual, For: overlap,
			// A take refuses rows with other columns, so these are added to every shard.
			Lanes: [][]Step{slices.Concat(stalls, streamFaults), nodeFaults, slices.Concat(dataFaults, []Step{addColumn}, schemaChanges[3:])},
		},
		{
			Name: "schema", Header: quorum, Load: usual, For: overlap,
			// Every transaction is streamed before its commit, as a large one would be.
			Settings: []string{"debug_logical_replication_streaming = immediate"},
			Lanes:    [][]Step{schemaChanges, slices.Concat(replicaFaults, streamFaults), failovers},
		},
		{
			Name: "frozen-keepers", Header: quorum, Load: usual,
			Lanes: [][]Step{{"{do: node_pause, node: 0, for_s: 75}"}, {"{do: node_partition, node: 2, for_s: 75, from: [store]}"}},
		},
		{
			Name: "async-losses", Flags: []string{"--async"}, Header: lossy, Load: usual,
			Lanes: [][]Step{{crashAhead, crashAhead, failovers[3], crashAhead, crashAhead}},
		},
		{
			Name: "hasty-solo", Flags: []string{"--replicas", "0"}, Header: primary, Load: hasty,
			Lanes: [][]Step{{streamFaults[0], nodeFaults[0], streamFaults[2]}},
		},
		{Name: "hasty-quorum", Header: quorum, Load: hasty, Lanes: [][]Step{{streamFaults[0], replicaFaults[1], crashAhead}}},
		{
			Name: "reused-timeline", Flags: []string{"--async"}, Header: lossy,
			Load: usual, Lanes: [][]Step{{promoteTwice}},
		},
		{
			Name: "operator", Flags: []string{"--acks", "primary"}, Header: primary, Load: usual,
			Lanes: [][]Step{{
				"freshet member out 0 s0m1", "{do: replica_loss, shard: 0, for_s: 4}", "freshet member in 0 s0m1",
				"freshet bypass on --table trips", crashAhead, "freshet bypass off --table trips", failovers[3],
			}, {dataFaults[0], streamFaults[0], nodeFaults[3], dataFaults[2], nodeAdd[0], streamFaults[2]}},
		},
		{Name: "streams-alone", Header: quorum, Load: usual, Lanes: [][]Step{slices.Concat(streamFaults, schemaChanges)}},
		{
			Name: "no-writers", Header: history.Header{Quorum: true, OriginLimit: 200, ReadOnly: true}, Load: idle,
			Settings: []string{"autovacuum = off"}, // ANALYZE takes a transaction id.
			Lanes:    [][]Step{{streamFaults[3], replicaFaults[0], nodeFaults[0], "{do: all_nodes_kill, for_s: 1}"}},
		},
		{
			Name: "scouts", Header: needing(quorum, history.Scouts), Load: usual, For: overlap,
			Lanes: [][]Step{starving, {starveSecond}, nodeFaults, dataFaults},
		},
		{
			Name: "scouts-schema", Header: needing(quorum, history.Scouts), Load: usual, For: overlap,
			Lanes: [][]Step{starving, {starveSecond}, schemaChanges, slices.Concat(stalls, replicaFaults, failovers[:2])},
		},
		{
			Name: "async-moves", Flags: []string{"--async"}, Header: lossy, Load: usual, For: overlap,
			Lanes: [][]Step{{crashAhead, failovers[3], crashAhead, failovers[0]}, {dataFaults[0], dataFaults[2]}, nodeFaults[:8]},
		},
		{
			// A scout cannot start soon after a promotion, so each shard's comes while its scouts are out.
			Name: "scouts-failover", Flags: []string{"--async"}, Header: needing(lossy, history.Scouts), Load: usual,
			Lanes: [][]Step{{starveFirst, starveFirst}, {crashAhead}, {starveSecond, starveSecond}, {
				nodeFaults[2], nodeFaults[2], nodeFaults[2], "{do: primary_zombie, shard: 1, for_s: $LONG, notify_after_s: $LONG}",
			}},
		},
		{Name: "scouts-alone", Header: needing(quorum, history.Scouts), Load: usual, Lanes: [][]Step{starving, {starveSecond, starveSecond}}},
		{
			Name: "crowd", Header: needing(quorum, history.SharedGets), Load: crowd,
			Lanes: [][]Step{{streamFaults[0], failovers[0], starveFirst}, {nodeFaults[3], nodeFaults[0], nodeFaults[4]}},
		},
		{
			Name: "crowd-losses", Flags: []string{"--async"}, Header: needing(lossy, history.SharedGets), Load: crowd,
			Lanes: [][]Step{{crashAhead, crashAhead}},
		},
		{Name: "restore-solo", Flags: []string{"--replicas", "0"}, Header: lossy, Load: usual, Lanes: [][]Step{{restore, restore, restore}}},
		{Name: "restore-async", Flags: []string{"--async"}, Header: lossy, Load: usual, Lanes: [][]Step{{restore, nodeFaults[3]}}},
		{
			// A relay would take the rows off the node's hands, however slow their reader.
			Name: "large", Flags: []string{"--proxy-clients=false"}, Header: needing(quorum, history.SlowRows), Load: large,
			Lanes: [][]Step{{streamFaults[0], failovers[0], streamFaults[3]}, {nodeFaults[3], nodeFaults[0], nodeFaults[1]}},
		},
		{
			Name: "flood", Header: needing(quorum, history.Floods), Load: flood,
			Lanes: [][]Step{{streamFaults[0], failovers[0], streamFaults[1], streamFaults[0]}, {nodeFaults[3], nodeFaults[0], nodeFaults[4], nodeFaults[1]}},
		},
		{
			Name: "members", Flags: []string{"--cache-mb", "4"}, Load: wide, For: overlap,
			Header: needing(history.Header{Quorum: true, OriginLimit: 200}, history.SpentLimit),
			Lanes:  [][]Step{{changeMembers}, {nodeFaults[7], nodeFaults[7], nodeFaults[2]}},
		},
		{Name: "take-quorum", Header: quorum, Load: usual, Lanes: [][]Step{{away, duringMove + crashBackend, away, duringMove + crashAhead}}},
		{Name: "take-async", Flags: []string{"--async"}, Header: primary, Load: usual, Lanes: [][]Step{{away, duringMove + crashAhead}}},
		{Name: "all-out", Flags: []string{"--async"}, Header: primary, Load: usual, Lanes: [][]Step{{leaveAllOut, failovers[3]}}},
		{
			Name: "refused-streams", Header: quorum, Load: usual,
			Lanes: [][]Step{{refuseFirst, refuseSecond, refuseFirst}, {"{do: replica_lag, shard: 0, delay_s: 3, for_s: 28}"}},
		},
		{
			Name: "pipelines", Flags: []string{"--proxy-clients=false"}, Header: needing(quorum, history.DeepPipelines), Load: deep,
			Lanes: [][]Step{{streamFaults[1], failovers[0], streamFaults[0]}, {nodeFaults[3], nodeFaults[1]}},
		},
		{
			Name: "savepoints", Header: quorum, Load: usual, Settings: []string{"logical_decoding_work_mem = '64kB'"},
			Lanes: [][]Step{slices.Repeat([]Step{spillSavepoint}, 6), {nodeFaults[3], nodeFaults[0]}},
		},
		{Name: "split-multi-gets", Header: quorum, Load: usual, Lanes: [][]Step{slices.Repeat([]Step{splitMultiGet}, 8)}},
		{Name: "open-writers", Header: quorum, Load: lingering, Lanes: [][]Step{{republish, republish, republish}, {nodeFaults[2], nodeFaults[0]}}},
		{Name: "endpoint", Flags: []string{"--async"}, Endpoint: true, Header: primary, Load: usual, Lanes: [][]Step{{moveEndpoint}}},
		{Name: "slips", Header: quorum, Load: usual, Lanes: [][]Step{{away, slipInMoves}}},
		{
			Name: "drops", Header: needing(history.Header{Quorum: true, OriginLimit: 200}, history.SpentLimit), Load: wide, For: overlap,
			Lanes: [][]Step{drops, slices.Concat(streamFaults, failovers, starving), nodeFaults},
		},
		{Name: "late-replay", Header: quorum, Load: usual, For: overlap, Lanes: [][]Step{lateReplay, store, nodeFaults, dataFaults}},
		{
			Name: "late-replay-async", Flags: []string{"--async"}, Header: primary, Load: usual, For: overlap,
			Lanes: [][]Step{lateReplay, failovers, nodeFaults},
		},
		{Name: "late-replay-hasty", Header: quorum, Load: hasty, For: overlap, Lanes: [][]Step{lateReplay, {crashAhead, crashBackend}, schemaChanges}},
		{Name: "any-standby", Header: quorum, Load: usual, Lanes: [][]Step{{anyStandby, failovers[4], anyStandby}}},
		{
			Name: "gaps", Header: quorum, Load: lingering, For: overlap,
			Lanes: [][]Step{gaps, openTransactions, nodeFaults[:4], slices.Concat(replicaFaults, failovers[:2], dataFaults[:1], dataFaults[2:])},
		},
		{
			Name: "columns", Header: quorum, Load: usual, For: overlap,
			Lanes: [][]Step{{addColumn}, slices.Concat(lateReplay, gaps, streamFaults), failovers, nodeFaults},
		},
		{Name: "web", Header: quorum, Load: web, Lanes: [][]Step{{streamFaults[0], failovers[0], streamFaults[1]}, {nodeFaults[3], nodeFaults[0]}}},
		// The shards are declared acks: quorum, and the record is judged as that of a store which may lose writes.
		{Name: "undone-failover", Header: lossy, Load: usual, Lanes: [][]Step{{undoFailover}}},
		{
			// Under a quorum the replicas would vouch for the shard, and no scout be needed.
			Name: "lone-primary", Flags: []string{"--acks", "primary"}, Header: needing(primary, history.Scouts), Load: usual, For: overlap,
			Lanes: [][]Step{{leaveAlone, leaveAlone, leaveAlone, crashAhead}, {addColumn, dataFaults[0], dataFaults[2]}, nodeFaults[:4]},
		},
		{
			Name: "half-shown", Header: quorum, Load: usual, For: overlap,
			Lanes: [][]Step{{halfShowColumn}, {replicaFaults[1], lateReplay[0], streamFaults[0]}, nodeFaults[2:4]},
		},
		{Name: "young-slots", Header: quorum, Load: usual, Lanes: [][]Step{{publishYoung, addColumnYoung, publishYoung, addColumnYoung}}},
		{
			Name: "open-schema", Header: quorum, Load: lingering, For: overlap,
			Lanes: [][]Step{{republish, addColumn, republish, truncate, schemaChanges[3]}, slices.Concat(gaps, lateReplay[:1]), nodeFaults[:4], replicaFaults},
		},
		{
			Name: "gates", Flags: []string{"--cache-mb", "4", "--proxy-clients=false"}, Load: swamping,
			Header: needing(history.Header{Quorum: true, OriginLimit: 200}, history.ShedReads),
			Lanes: [][]Step{
				{"{do: node_throttle, node: 0, share: 0.3, for_s: 30}"}, {"{do: node_throttle, node: 1, share: 0.15, for_s: 30}"},
				{drops[0], streamFaults[0], drops[0], failovers[0]},
			},
		},
	}
	for i := range trials {
		trials[i].Load.Seed = seed<<8 + uint64(i)
	}
	return trials
}
