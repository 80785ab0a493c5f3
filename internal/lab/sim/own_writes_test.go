package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/token"
)

// slowStore delays each leg of every query by up to queries, and the replicas' replay by replay.
type slowStore struct{ queries, replay time.Duration }

// readBackCost is what a shard at Tramline's rate of writes cost, with one in four read back at once.
type readBackCost struct {
	// probes and fills are for each second.
	probes, fills int
	p50, p99      time.Duration
}

func readOwnWrites(t testing.TB, slow slowStore) (cost readBackCost) {
	const seconds = 4
	result := Scenario{Setup: func(*virtual.Loop) Setup {
		return Setup{Shards: []pgmodel.Kind{pgmodel.Quorum}, Nodes: 4, Registered: true, Copies: placement.All,
			Buckets: 4, Keys: 500, OriginLimit: 4000, StoreBytes: 8 << 20, SteadyScouts: true}
	}, Play: func(w *World) {
		w.network.latency, w.network.ordered = ms/5, true
		w.pass(2 * second)
		shard, primary, a, b := w.firstShard()
		a.ApplyDelay, b.ApplyDelay = slow.replay, slow.replay
		for _, n := range w.nodes {
			for _, m := range shard.Members {
				w.network.slow[path{from: n, member: m}] = slow.queries
			}
		}
		var waits []time.Duration
		end := w.Now() + (1+seconds)*second
		w.Until(second/625, func() bool {
			key, open := virtual.Pick(w.Loop, w.store.Keys...), primary.BeginTicketed()
			open.Ticket(func(ticket token.Part) {
				open.Commit([]*pgmodel.Key{key}, func(*pgmodel.Record) {
					if w.Chance(0.25) {
						w.After(w.hop(), func() { w.readBack(key, ticket, &waits) })
					}
				})
			})
			return w.Now() >= end
		})
		w.pass(second)
		probes, granted := w.counts.Probes, w.granted()
		waits = nil
		w.pass(seconds * second)
		slices.Sort(waits)
		cost = readBackCost{(w.counts.Probes - probes) / seconds, int(w.granted()-granted) / seconds, waits[len(waits)/2], waits[len(waits)*99/100]}
		a.ApplyDelay, b.ApplyDelay = 0, 0
	}}.Run(*firstFlag, nil)
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	return cost
}

// readBack reads a key with the ticket of a write that has just been acknowledged, and notes how long that took.
func (w *World) readBack(key *pgmodel.Key, ticket token.Part, waits *[]time.Duration) {
	ticket.Key, _ = token.EncodeKey(nil, []byte(key.Name))
	began := w.Now()
	q := &request{Read: check.Read{Key: key}, mode: cache.Session, token: token.Append(nil, []token.Part{ticket}), wait: second}
	q.answered = func(answer cache.Answer) {
		w.judge(q, answer)
		*waits = append(*waits, w.Now()-began)
	}
	w.ask(virtual.Pick(w.Loop, w.nodes...), q)
}

func TestAStoreThatIsSlowThroughoutGetsNoMoreProbes(t *testing.T) {
	t.Parallel()
	quick, slow := readOwnWrites(t, slowStore{}), readOwnWrites(t, slowStore{5 * ms, ms})
	if slow.probes > quick.probes*9/8 {
		t.Errorf("a slow store cost %+v, and a quick one %+v", slow, quick)
	}
}

// The primary's keeper needs two rounds for a read at most, and the late replica's keeper is of no use.
func TestLateReplayCostsAtMostTwoRoundsForEachOwnWrite(t *testing.T) {
	t.Parallel()
	const reads, members = 625 / 4, 3
	quick, late := readOwnWrites(t, slowStore{}), readOwnWrites(t, slowStore{0, 20 * ms})
	if late.probes > quick.probes+2*members*(reads+late.fills) || late.p50 > 2*quick.p50 {
		t.Errorf("late replay cost %+v, and a quick store %+v", late, quick)
	}
}

// BenchmarkOwnWrites reports simulated time, and so the same figures on any machine.
func BenchmarkOwnWrites(b *testing.B) {
	for _, slow := range []slowStore{{}, {2 * ms, 0}, {5 * ms, ms}, {10 * ms, 2 * ms}, {2 * ms, 5 * ms}, {0, 3 * ms}, {0, 20 * ms}, {0, 200 * ms}} {
		b.Run(fmt.Sprintf("queries=%v,replay=%v", slow.queries, slow.replay), func(b *testing.B) {
			var cost readBackCost
			for b.Loop() {
				cost = readOwnWrites(b, slow)
			}
			b.ReportMetric(float64(cost.probes), "probes/s")
			b.ReportMetric(float64(cost.fills), "fills/s")
			b.ReportMetric(cost.p50.Seconds()*1000, "p50-ms")
			b.ReportMetric(cost.p99.Seconds()*1000, "p99-ms")
		})
	}
}
