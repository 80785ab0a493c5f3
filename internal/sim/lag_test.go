package sim

import (
	"fmt"
	"math"
	"sort"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/sim/check"
	"github.com/freshet/freshet/internal/sim/pgmodel"
	"github.com/freshet/freshet/internal/sim/virtual"
)

// One shard at a quarter of the main job's size.
const lagKeys, lagReadRate, lagLimit = 11_719, 7812, 1000

// BenchmarkLag reports what 10 s of late streams cost, in seconds of traffic. The time is
// virtual, so it compares the guard's policies without a machine's noise.
func BenchmarkLag(b *testing.B) {
	for _, skew := range []float64{0.6, 0.9, 1.2} {
		b.Run(fmt.Sprint("zipf=", skew), func(b *testing.B) {
			var tally lagTally
			for seed := range uint64(b.N) {
				if violation := lagScenario(skew, &tally).Run(seed, nil).Violation; violation != nil {
					b.Fatal(violation)
				}
			}
			b.ReportMetric(float64(tally.late)/lagReadRate/float64(b.N), "lost_s")
			b.ReportMetric(float64(tally.refused)/lagReadRate/float64(b.N), "refused_s")
		})
	}
}

type lagTally struct{ late, refused int }

func lagScenario(skew float64, tally *lagTally) Scenario {
	cumulative, sum := make([]float64, lagKeys), 0.0
	for rank := range cumulative {
		sum += math.Pow(float64(rank+1), -skew)
		cumulative[rank] = sum
	}
	return Scenario{"lag", func(*virtual.Loop) Setup {
		return Setup{Shards: []pgmodel.Kind{pgmodel.Quorum}, Nodes: 4, Registered: true, Buckets: 4, Keys: lagKeys,
			OriginLimit: lagLimit, StoreBytes: 8 << 20, Clients: 1, Think: 10 * ms, Writes: 1}
	}, func(w *World) {
		w.network.latency = ms / 5
		load := func(d time.Duration, tally *lagTally) {
			for end := w.Now() + d; w.Now() < end; w.Run(time.Duration(w.ExpFloat64() / lagReadRate * float64(second))) {
				key := w.store.Keys[sort.SearchFloat64s(cumulative, w.Float64()*sum)]
				(&hedgedRead{world: w, key: key, began: w.Now(), tally: tally}).start()
			}
		}
		load(30*second, new(lagTally))
		w.delay("decoding", &w.store.Shards[0].StreamDelay, 4*second, 11*second)
		load(10*second, tally)
		w.store.Keys = w.store.Keys[:0] // a recheck of them all would take longer than the run
		w.quiet = true
	}}
}

// hedgedRead asks as the Go client does: the first holder, and after 3 ms the second, if the
// budget for hedges allows.
type hedgedRead struct {
	world    *World
	key      *pgmodel.Key
	began    virtual.Time
	tally    *lagTally
	out      int
	answered bool
}

func (r *hedgedRead) start() {
	w, holders := r.world, r.world.holders(r.key)
	if r.ask(holders[0].process); !r.answered && w.Chance(0.4) {
		w.After(3*ms, func() {
			if !r.answered {
				r.ask(holders[1].process)
			}
		})
	}
}

func (r *hedgedRead) ask(p *process) {
	r.out++
	read := &cache.Read{Key: []byte(r.key.Name), Arrived: p.now()}
	if answer := new(cache.Answer); p.cache.Try(read, answer) {
		r.Answer(*answer)
	} else {
		p.cache.Await(p.now(), read, p.now().Add(second), r)
	}
}

func (r *hedgedRead) Answer(answer cache.Answer) {
	r.world.judge(&request{Read: check.Read{Key: r.key, Began: r.began}}, answer)
	refused := answer.Status == cache.Refused
	if r.out--; r.answered || refused && r.out > 0 {
		return
	}
	if r.answered = true; refused {
		r.tally.refused++
	}
	if r.world.Now()-r.began > 10*ms {
		r.tally.late++
	}
}

func (*hedgedRead) Fills() bool        { return false }
func (*hedgedRead) Lease(origin.Lease) {}
