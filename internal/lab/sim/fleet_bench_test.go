package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// The larger fleet has 32 nodes, 300 million rows, and an origin limit of a twentieth of its reads.
// Its model has a ten-thousandth of the rows, and reads each ten times as often.
const fleetNodes, fleetRows, fleetReads = 32, 30_000, 10_000

// fleetCounts are those of one stretch of reads.
type fleetCounts struct{ reads, hits, late, refused, fills, asks float64 }

// readFleet reads rows by Zipf's law with an exponent of 0.8, each on one of its holders that is up.
func (w *World) readFleet(d time.Duration) (c fleetCounts) {
	w.network.watch = func(_, _ placement.NodeID, m protocol.Message) {
		if m.CopyAsk != nil {
			c.asks++
		}
	}
	before := w.granted()
	for end := w.Now() + d; w.Now() < end && w.checker.Violation == nil; w.pass(time.Second / fleetReads) {
		key := w.store.Keys[int(math.Pow(1+w.Float64()*(math.Pow(fleetRows, 0.2)-1), 5))-1]
		holders := w.holders(key)
		first := w.IntN(len(holders))
		to := holders[first]
		for i := 1; to.process == nil && i < len(holders); i++ {
			to = holders[(first+i)%len(holders)]
		}
		q := &request{Read: check.Read{Key: key}, mode: cache.Bounded, wait: time.Second}
		q.answered = func(answer cache.Answer) {
			switch w.judge(q, answer); {
			case answer.Status == cache.Refused:
				c.refused++
			case answer.Status == cache.Elsewhere: // A client asks again at once.
			case q.hit:
				c.hits++
			case w.Now()-q.Began > 10*ms:
				c.late++
			}
		}
		c.reads++
		w.ask(to, q)
	}
	c.fills = float64(w.granted() - before)
	return c
}

// BenchmarkLargerFleet counts what the rows' layout costs once it has settled, and when a node or a zone dies. It measures no time.
func BenchmarkLargerFleet(b *testing.B) {
	for _, fit := range []float64{1.5, 3} {
		for _, lost := range []string{"node", "zone"} {
			b.Run(fmt.Sprintf("fit=%v/%s", fit, lost), func(b *testing.B) {
				setup := func(*virtual.Loop) Setup {
					// The monitors read a row a second each.
					return Setup{Shards: []pgmodel.Kind{pgmodel.Quorum}, Nodes: fleetNodes, Zones: 3, Registered: true, Copies: placement.Auto,
						Buckets: 4, Keys: fleetRows, OriginLimit: fleetReads/20 + fleetNodes, StoreBytes: int64(fit * fleetRows * 100 / fleetNodes)}
				}
				story := func(w *World) {
					w.network.latency = ms / 10
					cold := w.readFleet(150 * time.Second)
					calm := w.readFleet(10 * time.Second)
					b.ReportMetric((cold.refused+cold.late)/fleetReads, "cold_lost_s")
					b.ReportMetric(float64(w.membership.view().Copies()), "copies")
					b.ReportMetric(100*calm.hits/calm.reads, "%hits")
					b.ReportMetric(100*calm.fills/calm.reads, "%fills")
					b.ReportMetric(100*calm.asks/calm.reads, "%asks")
					b.ReportMetric(100*(calm.refused+calm.late)/calm.reads, "%lost")
					for i, n := range w.nodes {
						if i == 7 || (lost == "zone" && i%3 == 1) {
							w.kill(n)
							w.After(2500*ms, func() { w.deregister(n) })
						}
					}
					after := w.readFleet(12 * time.Second)
					b.ReportMetric((after.refused+after.late)/fleetReads, "fault_lost_s")
					b.ReportMetric(100*after.fills/after.reads, "%fills_after")
					b.Log("it chose", w.membership.auto.chosen)
					for _, n := range w.nodes {
						w.start(n)
					}
					w.store.Keys = w.store.Keys[:10] // for the check of recovery
				}
				if violation := (Scenario{Setup: setup, Play: story}).Run(1, nil).Violation; violation != nil {
					b.Error(violation)
				}
			})
		}
	}
}
