package memory

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"
)

// BenchmarkGrowth fills an empty store at the pace of a copy from another node while it reads
// earlier rows, and reports the time spent in writes and reads that took over a millisecond.
func BenchmarkGrowth(b *testing.B) {
	const entries, batch = 300_000, 400
	row := make([]byte, 600)
	var stalled, worst time.Duration
	for range b.N {
		s := New(256 << 20)
		b.Cleanup(s.Close) // not sooner, or the next store would get pages that are ready
		for i := range 2 * entries {
			began := time.Now()
			if i < entries {
				put(s, strconv.Itoa(i), Meta{}, row)
			}
			has(s, strconv.Itoa(rand.IntN(min(i+1, entries))))
			took := time.Since(began)
			if worst = max(worst, took); took > time.Millisecond {
				stalled += took
			}
			if i%batch == 0 {
				time.Sleep(time.Millisecond)
			}
		}
	}
	b.ReportMetric(stalled.Seconds()*1000/float64(b.N), "stalled-ms/op")
	b.ReportMetric(worst.Seconds()*1000, "worst-ms")
}
