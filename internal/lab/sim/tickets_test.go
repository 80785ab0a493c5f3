package sim

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// A ticketFault lets time pass until the shard is whole again, or nearly. So a session meets several in a few seconds.
type ticketFault func(*World, *pgmodel.Shard)

// restartPrimary crashes it or stops it cleanly. The next run may truncate the commit log.
func restartPrimary(w *World, shard *pgmodel.Shard) {
	virtual.Pick(w.Loop, w.crashMember, w.crashMember, w.stopMember)(shard.Primary, w.Between(0, 100*ms))
	if w.pass(101 * ms); w.Chance(0.5) {
		shard.Primary.ForgetStatuses()
	}
}

// replacePrimary promotes a replica that has missed the last of the log, if the shard allows that.
func replacePrimary(w *World, shard *pgmodel.Shard) {
	w.separateMember(shard.Primary, 400*ms)
	w.pass(w.Between(0, virtual.Pick(w.Loop, 5*ms, 50*ms, 300*ms)))
	w.crashMember(shard.Primary, 300*ms)
	w.failOver(shard, true, 10*ms, 300*ms)
	w.awaitCalm()
}

func restoreDisks(w *World, shard *pgmodel.Shard) {
	shard.Primary.ForceRecord()
	restore := shard.Snapshot()
	if w.pass(w.Between(0, virtual.Pick(w.Loop, 20*ms, 300*ms))); restore() {
		for _, m := range shard.Members {
			w.last(w.Between(0, 100*ms), m.Start, "%s is restored from a snapshot", m.Name)
		}
	}
	w.awaitCalm()
}

func moveABucket(w *World, shard *pgmodel.Shard) {
	w.moveRange(virtual.Pick(w.Loop, w.store.Keys...), shard, false)
}

// holdANodeBack leaves it with rows that are fresh enough, and yet from before the last writes.
func holdANodeBack(w *World, shard *pgmodel.Shard) {
	if d := w.Between(0, 1500*ms); w.Chance(0.5) {
		w.cutFromNodes(virtual.Pick(w.Loop, w.nodes...), true, true, d)
	} else {
		w.delay("the decoding", &shard.StreamDelay, d/3, d)
	}
}

func ticketScenario(name string, tickets Tickets, shards []pgmodel.Kind, faults ...ticketFault) Scenario {
	tickets.Share, tickets.SlowWriters = 1, 1
	setup := func(l *virtual.Loop) Setup {
		s := writing(shards...)(l)
		s.Keys, s.Concurrent, s.Strict, s.Tickets = virtual.Pick(l, 4, 12), virtual.Pick(l, 0, 0.3), 0, tickets
		s.Think, s.Writes = virtual.Pick(l, 15*ms, 15*ms, 100*ms), virtual.Pick(l, 0.3, 0.6)
		if name == "moves" {
			s.Shards, s.WholeShards = slices.Repeat(s.Shards, 2), l.Chance(0.5)
		}
		return s
	}
	return Scenario{name, setup, func(w *World) {
		for range 4 {
			shard := virtual.Pick(w.Loop, w.store.Shards...)
			if w.Chance(0.5) {
				holdANodeBack(w, shard)
			}
			virtual.Pick(w.Loop, faults...)(w, shard)
			w.pass(w.Between(200*ms, 1500*ms))
		}
	}}
}

var (
	lossyKinds  = []pgmodel.Kind{pgmodel.Async, pgmodel.Async, pgmodel.Quorum, pgmodel.Solo}
	lossyFaults = []ticketFault{restartPrimary, replacePrimary, replacePrimary, restoreDisks}
	onlyQuorums = []pgmodel.Kind{pgmodel.Quorum}

	ticketsAmidLosses = ticketScenario("losses", Tickets{}, lossyKinds, lossyFaults...)
	ticketsOfQuorums  = ticketScenario("quorum", Tickets{Prepared: 0.2}, onlyQuorums, restartPrimary, replacePrimary)
	preparedTickets   = ticketScenario("prepared", Tickets{Prepared: 0.5}, lossyKinds, lossyFaults...)
	movingTickets     = ticketScenario("moves", Tickets{}, onlyQuorums, moveABucket, moveABucket, moveABucket, restartPrimary, replacePrimary)
	carelessTickets   = ticketScenario("careless", Tickets{Prepared: 0.2, Careless: 1}, lossyKinds, lossyFaults...)

	ticketsAmidAnUpgrade = Scenario{"older keepers", ticketsAmidLosses.Setup, func(w *World) {
		w.olderKeepers = w.nodes[:1+w.IntN(len(w.nodes))]
		ticketsAmidLosses.Play(w)
		w.olderKeepers, w.upgradedAt = nil, w.Now()
	}}
)

// An alarm about a ticket whose commit was acknowledged and is kept has no doubt to excuse it, so no budget has room for one.
func TestTicketsKeepThePromises(t *testing.T) {
	t.Parallel()
	for _, s := range []Scenario{ticketsAmidLosses, ticketsOfQuorums, preparedTickets, movingTickets, carelessTickets, ticketsAmidAnUpgrade} {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			keepsPromisesWithin(t, budgetOf(t.Name()), s, 40)
		})
	}
}

func TestAReadOfATicketsWriteIsUsuallyAHitOnTheBoard(t *testing.T) {
	t.Parallel()
	result := Scenario{"calm", ticketsOfQuorums.Setup, func(w *World) { w.pass(5 * second) }}.tolerating(check.Doubts).Run(1, nil)
	if result.Violation != nil || result.Ticketed == 0 || result.TicketHits < result.Waited || result.UsualHits < result.Hits*8/10 {
		t.Errorf("%v: %+v", result.Violation, result.Counts)
	}
}
