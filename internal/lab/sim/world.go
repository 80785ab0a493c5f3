// Package sim runs the tier's real keepers, caches and stores against a model of PostgreSQL, on
// virtual time, through faults drawn from a seed. One seed always gives the same run.
//
// Only what package node adds is replaced: sockets, timers, etcd and the PostgreSQL drivers.
// Package check judges every answer. When the faults have ended, the tier must recover.
package sim

import (
	"fmt"
	"io"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	ms = time.Millisecond
	// startUp is how long a new cluster gets before the first fault.
	startUp = 1500 * ms
)

// Setup is the size of a world and the load on it.
type Setup struct {
	Shards               []pgmodel.Kind
	Nodes, Buckets, Keys int
	OriginLimit          int
	Lookups              pgmodel.Lookups
	// Copies defaults to two, and may be Auto.
	Copies placement.Copies
	// Zones, if set, is the number of zones over which nodes and members are dealt. The first member is in FirstZone.
	Zones, FirstZone int
	// Endpoint has the tier know each shard by one address, which leads to its last primary.
	Endpoint bool
	// SharedAddress has keepers time and date their redials as if other shards had the same addresses.
	SharedAddress bool
	// Registered starts the nodes as Active, which spares a large cluster one change for each.
	Registered bool
	// StoreBytes is each node's memory.
	StoreBytes int64
	// Each client takes steps, Think apart. These shares of them are writes and
	// strict reads, and the rest are session and plain reads.
	Clients        int
	Think          time.Duration
	Writes, Strict float64
	// Concurrent is the share of steps that a client does not wait for. About as many are multi-gets.
	Concurrent float64
	// Snapshots is the share of the reading steps that are snapshots. As many again are causal reads.
	Snapshots float64
	// WholeShards gives every write a token for its whole shard, which otherwise one in five gets.
	WholeShards bool
	// Unnamed gives writers tokens that name no incarnation.
	Unnamed bool
	Tickets Tickets
	// NoScouts has the members refuse physical replication.
	NoScouts bool
	// SteadyScouts are prompt, sum up no backlog, and never fail by themselves. SurveyDelay is added to a survey that starts with the cluster.
	SteadyScouts bool
	SurveyDelay  time.Duration
	// ScoutDelay is added to the start of each scout, which takes dozens of round trips.
	ScoutDelay time.Duration
	// Unsealed starts the shards under an earlier set-up, which lacks the interlock.
	Unsealed bool
	// InterlockOff lets a promoted server take writes at once. Only members in service may then be promoted.
	InterlockOff bool
	// CleanStops is the share of servers' crashes that are fast shutdowns instead.
	CleanStops float64
	Saving     Saving
}

func (s Setup) zone(number int) placement.Zone {
	if s.Zones == 0 {
		return ""
	}
	return placement.Zone(fmt.Sprint("z", number%s.Zones))
}

// Scenario is a kind of run, of which each seed gives one instance.
type Scenario struct {
	Name  string
	Setup func(*virtual.Loop) Setup
	// Play starts on a cluster that is up, and injects faults while it lets time pass.
	Play func(*World)
}

// Result is what came of a run.
type Result struct {
	// Violation is nil if every promise was kept.
	Violation *check.Violation
	Counts
	// Needless counts those of the answers Lost that a session could have done without.
	Needless check.Alarms
	Events   uint64
	Elapsed  virtual.Time
}

// Counts show how much a run has exercised.
type Counts struct {
	Hits, UsualHits, Waited, Refused, Redirected, Lost, Writes, Faults, RecordReads int
	// LookupHits are among Hits, and TooLong counts the lists that were refused for their length.
	LookupHits, TooLong int
	// Copied counts the rows that nodes gave each other on request.
	Copied int
	// Probes counts those of all keepers.
	Probes int
	// Loaded counts the saved rows that nodes have taken.
	Loaded int
	// Ticketed is among Writes. TicketHits counts the hits of reads that brought a ticket.
	Ticketed, TicketHits int
	Snapshots            SnapshotCounts
}

// World is one cluster, its store and its clients.
type World struct {
	*virtual.Loop
	setup   Setup
	checker *check.Checker
	store   *pgmodel.Store
	spec    config.Spec

	network    network
	membership membership
	// entries is by shard.
	entries []entry
	// forgetful says that etcd has been restored or the triggers dropped, and misled that the operator has taken a
	// primary out of service. After both, nothing tells the tier that a deposed primary is not the right one.
	forgetful, misled bool
	// accounts are etcd's of the shards' runs, and owners is its record of the buckets.
	accounts []protocol.Remains
	owners   origin.Owners
	nodes    []*node
	clients  []*client
	// files are all that nodes have saved, in order.
	files []savedFile
	// noAccounts says that none is written.
	noAccounts bool
	// unanswered counts the reads that wait on a living node.
	unanswered int
	// lasting counts faults that have not ended.
	lasting int
	// longest is how long a random fault may last.
	longest time.Duration
	quiet   bool
	// obedient says that the whole application writes to the last primary.
	obedient bool
	// rebuilt are the replicas that the operator has rebuilt because a refusal asked for it. With noOperator none is.
	rebuilt []*pgmodel.Member
	// named has each primary that some record has named.
	named      []protocol.Primary
	noOperator bool
	// floods counts the floods of reads that are under way.
	floods int
	// shed counts the reads that shards' gates turned away.
	shed int
	// unlucky holds when each key was last asked for by an unlucky read.
	unlucky map[string]time.Duration

	// transactions has those that took a ticket.
	transactions map[transactionName]*transaction
	// olderKeepers are the nodes whose keepers know nothing of tickets, as in release 0.5. The last was upgraded at upgradedAt.
	olderKeepers []*node
	upgradedAt   virtual.Time

	counts Counts
	trace  io.Writer
	// membersDiffer says that a replica may be stuck with a lost log, which a spot check rightly reports.
	membersDiffer bool
}

// Run plays one seed of the scenario. It tells the story to trace, unless that is nil.
func (s Scenario) Run(seed uint64, trace io.Writer) Result {
	w := &World{unlucky: map[string]time.Duration{}, transactions: map[transactionName]*transaction{},
		Loop: virtual.NewLoop(seed), longest: 4 * time.Second, trace: trace}
	w.build(s.Setup(w.Loop))
	w.pass(startUp)
	s.Play(w)
	w.checkRecovery()
	return Result{w.checker.Violation, w.counts, w.checker.Needless, w.Events(), w.Now()}
}

func (w *World) build(setup Setup) {
	w.logf("setup %+v", setup)
	w.setup, w.checker = setup, check.New(w.Loop, setup.OriginLimit)
	w.store = pgmodel.New(w.Loop, w.checker, setup.Shards, setup.Buckets, setup.Keys, setup.Lookups)
	w.spec = config.Spec{Routing: w.store.Routing}
	for _, table := range w.store.Tables {
		w.spec.Tables = append(w.spec.Tables, config.Table{Name: table.Name})
	}
	for _, shard := range w.store.Shards {
		shard.SlowWriters = setup.Tickets.SlowWriters
		spec := shard.Spec(setup.OriginLimit)
		for i := range spec.Members {
			spec.Members[i].Zone = setup.zone(setup.FirstZone + i)
		}
		if setup.InterlockOff {
			spec.Interlock = config.InterlockOff
		}
		if setup.InterlockOff || setup.Unsealed {
			shard.WithoutInterlock()
		}
		if setup.Endpoint {
			spec.Members = spec.Members[:1]
			for _, m := range shard.Members {
				m.Hidden = true
			}
		}
		w.spec.Shards = append(w.spec.Shards, spec)
	}
	w.entries = make([]entry, len(w.store.Shards))
	w.membership.setCopies(setup.Copies)
	w.network = newNetwork(w.Loop)
	for range setup.Nodes {
		w.addNode()
	}
	if setup.Registered {
		for _, n := range w.nodes {
			w.register(n, placement.Active)
		}
	}
	for id := range setup.Clients {
		c := &client{world: w, id: id, unlucky: id%2 == 0}
		w.clients = append(w.clients, c)
		c.think()
	}
}

// pass lets time go by, unless a promise has already been broken.
func (w *World) pass(d time.Duration) {
	for ; d > 0 && w.checker.Violation == nil; d -= 50 * ms {
		w.Run(min(d, 50*ms))
	}
}

func (w *World) tracing() bool {
	return w.trace != nil && w.checker != nil && w.checker.Violation == nil
}

func (w *World) logf(format string, args ...any) {
	if w.trace != nil && (w.checker == nil || w.tracing()) {
		fmt.Fprintf(w.trace, "%10.6f %s\n", w.Now().Seconds(), fmt.Sprintf(format, args...))
	}
}
