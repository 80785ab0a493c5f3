// Package ticketing plays the rules of package ticket through crashes, failovers, restores and moves, and package check judges each answer.
//
// The real nodes do not know tickets yet. The nodes here are the least that can use the rules: each holds every row, follows
// the true primary's log at its own pace, and proves itself fresh by a probe. So a run says nothing of proofs, fills or readers' tokens.
package ticketing

import (
	"time"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

const ms = time.Millisecond

// Scenario is a kind of run, of which each seed gives one instance.
type Scenario struct {
	Kinds  []pgmodel.Kind
	Faults []Fault
	// Moves gives the store a second shard, and keeps moving buckets between the two.
	Moves bool
	// Prepared is the share of transactions that commit in two phases.
	Prepared float64
	// Careless sessions use a ticket at once, and keep it if its transaction is rolled back or writes nothing.
	Careless bool
	// SlowWriters is as in pgmodel.Shard. With at most one, and no careless session, any needless alarm about a ticket is a violation.
	SlowWriters int
}

// Result is what came of a run.
type Result struct {
	Violation *check.Violation
	Counts
}

// Counts show how much a run has exercised.
type Counts struct {
	// Met are the answers to reads with a token that took no newer proof, and Proved the others.
	Writes, Met, Proved, Refused int
	// Kept counts the answers to reads with a ticket of an ended run.
	Kept int
	// Needless and NeedlessRemainders are among Alarms. The second are about what an earlier alarm had left in the token.
	Alarms, Needless, NeedlessRemainders int
}

// Add counts another run too.
func (c *Counts) Add(other Counts) {
	c.Writes, c.Met, c.Proved, c.Refused = c.Writes+other.Writes, c.Met+other.Met, c.Proved+other.Proved, c.Refused+other.Refused
	c.Kept, c.Alarms = c.Kept+other.Kept, c.Alarms+other.Alarms
	c.Needless, c.NeedlessRemainders = c.Needless+other.Needless, c.NeedlessRemainders+other.NeedlessRemainders
}

type world struct {
	*virtual.Loop
	Scenario
	checker  *check.Checker
	store    *pgmodel.Store
	nodes    []node
	sessions []*session
	// prepared has what to do for each transaction that the coordinator finds prepared.
	prepared map[*pgmodel.Ticketed]func()
	counts   Counts
	// calm says that the sessions have stopped, and the nodes keep up.
	calm bool
}

// Run plays one seed.
func (s Scenario) Run(seed uint64) Result {
	w := &world{Loop: virtual.NewLoop(seed), Scenario: s, prepared: map[*pgmodel.Ticketed]func(){}}
	w.checker = check.New(w.Loop, 0)
	kinds := []pgmodel.Kind{virtual.Pick(w.Loop, s.Kinds...)}
	if s.Moves {
		kinds = append(kinds, virtual.Pick(w.Loop, s.Kinds...))
	}
	w.store = pgmodel.New(w.Loop, w.checker, kinds, 2, virtual.Pick(w.Loop, 2, 6, 20), pgmodel.Lookups{})
	for _, shard := range w.store.Shards {
		shard.WithoutInterlock()
		shard.SlowWriters = s.SlowWriters
	}
	for range 2 {
		w.nodes = append(w.nodes, w.newNode())
	}
	for range 2 + w.IntN(5) {
		w.sessions = append(w.sessions, w.newSession())
	}
	eagerness := virtual.Pick(w.Loop, 0.1, 0.3)
	w.Until(50*ms, func() (over bool) {
		w.commitPrepared(eagerness)
		return false
	})
	if s.Moves {
		w.move()
	}
	for range 3 {
		w.Loop.Run(w.Between(200*ms, time.Second))
		virtual.Pick(w.Loop, s.Faults...)(w, virtual.Pick(w.Loop, w.store.Shards...))
	}
	w.checkThatTicketsLeave()
	return Result{w.checker.Violation, w.counts}
}

// commitPrepared is the coordinator. It commits about a share of what is prepared, again if a failover or a restore has undone that.
func (w *world) commitPrepared(share float64) {
	for _, shard := range w.store.Shards {
		for _, t := range shard.Primary.PreparedTicketed() {
			if w.calm || w.Chance(share) {
				w.prepared[t]()
			}
		}
	}
}

func (w *world) move() {
	w.After(w.Between(0, 300*ms), func() {
		key, to := virtual.Pick(w.Loop, w.store.Keys...), virtual.Pick(w.Loop, w.store.Shards...)
		if !w.calm && !w.store.Move(key.Bucket, to, w.move) {
			w.move()
		}
	})
}

// checkThatTicketsLeave requires that after a quiet while each session is answered, and then holds no ticket.
func (w *world) checkThatTicketsLeave() {
	w.calm = true
	w.Loop.Run(5 * time.Second)
	for _, s := range w.sessions {
		for range 2 { // The first may be told of a loss.
			s.read(func() {})
			w.Loop.Run(patience + ms)
		}
		if len(s.token.parts) > 0 {
			w.checker.Failf(check.Recovery, "a session still holds %s", s.token.parts[0].Append(nil))
		}
	}
}
