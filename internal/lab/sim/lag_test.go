package sim

import (
	"fmt"
	"math"
	"sort"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/read"
)

// One shard at a quarter of the main job's size.
const lagKeys, lagReadRate, lagLimit, lagNodes = 11_719, 7812, 1000, 4

// lagShape is who reads which nodes.
type lagShape struct {
	skew float64
	apps int
}

// BenchmarkLag reports what 10 s of late streams cost, in seconds of traffic. The time is
// virtual, so it compares the guard's policies without a machine's noise.
func BenchmarkLag(b *testing.B) {
	for _, shape := range []lagShape{{0.9, 1}, {0.9, 8}, {0.6, 8}, {1.2, 8}} {
		b.Run(fmt.Sprintf("zipf=%v,apps=%d", shape.skew, shape.apps), func(b *testing.B) {
			var tally lagTally
			for seed := range uint64(b.N) {
				if violation := lagScenario(shape, &tally).Run(seed, nil).Violation; violation != nil {
					b.Fatal(violation)
				}
			}
			b.ReportMetric(float64(tally.late)/lagReadRate/float64(b.N), "lost_s")
			b.ReportMetric(float64(tally.refused)/lagReadRate/float64(b.N), "refused_s")
		})
	}
}

type lagTally struct{ late, refused int }

func lagScenario(shape lagShape, tally *lagTally) Scenario {
	cumulative, sum := make([]float64, lagKeys), 0.0
	for rank := range cumulative {
		sum += math.Pow(float64(rank+1), -shape.skew)
		cumulative[rank] = sum
	}
	return Scenario{"lag", func(*virtual.Loop) Setup {
		return Setup{Shards: []pgmodel.Kind{pgmodel.Quorum}, Nodes: lagNodes, Registered: true, Buckets: 4, Keys: lagKeys,
			OriginLimit: lagLimit, StoreBytes: 8 << 20, Clients: 1, Think: 10 * ms, Writes: 1, NoScouts: true}
	}, func(w *World) {
		w.network.latency = ms / 2
		load := func(d time.Duration, tally *lagTally) {
			for end := w.Now() + d; w.Now() < end; w.Run(time.Duration(w.ExpFloat64() / lagReadRate * float64(second))) {
				key := w.store.Keys[sort.SearchFloat64s(cumulative, w.Float64()*sum)]
				app := w.IntN(shape.apps)
				r := &hedgedRead{world: w, key: key, holders: w.holders(key), began: w.Now(), tally: tally, asker: read.Asker{Client: read.Client(1 + app)}}
				// The other keys of a multi-get are mostly hits, or of other shards.
				if w.Chance(0.2) {
					r.asker.Lot = read.Lot(1 + w.IntN(math.MaxUint16))
				}
				r.start()
			}
		}
		load(30*second, new(lagTally))
		w.delay("decoding", &w.store.Shards[0].StreamDelay, 4*second, 11*second)
		load(10*second, tally)
		w.store.Keys = w.store.Keys[:0] // a recheck of them all would take longer than the run
		w.quiet = true
	}}
}

// hedgedRead asks as the Go client does: the first holder, and after a few milliseconds the second.
type hedgedRead struct {
	world    *World
	key      *pgmodel.Key
	holders  []*node
	asker    read.Asker
	began    virtual.Time
	tally    *lagTally
	out      int
	answered bool
}

func (r *hedgedRead) start() {
	w, holders := r.world, r.holders
	if r.ask(holders[0].process); !r.answered {
		w.After(w.Between(4*ms, 8*ms), func() {
			if !r.answered {
				r.ask(holders[1].process)
			}
		})
	}
}

func (r *hedgedRead) ask(p *process) {
	r.out++
	q := &cache.Read{Key: []byte(r.key.Name), Arrived: p.now(), Asker: r.asker}
	if answer := new(cache.Answer); p.cache.Try(q, answer) {
		r.Answer(*answer)
	} else {
		p.cache.Await(p.now(), q, p.now().Add(second), r)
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
	if r.world.Now()-r.began > 9*ms { // the client is a millisecond away
		r.tally.late++
	}
}
