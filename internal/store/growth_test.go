package store

import (
	"strconv"
	"testing"
	"time"
)

// BenchmarkGrowth fills an empty store at the pace of a copy from another node, and reports how
// long its locks were held by writes that took over a millisecond.
func BenchmarkGrowth(b *testing.B) {
	const entries, batch = 200_000, 400
	row := make([]byte, 600)
	var stalled time.Duration
	for range b.N {
		s := New(256 << 20)
		b.Cleanup(s.Close) // not sooner, or the next store would get pages that are ready
		for i := range entries {
			key, began := strconv.Itoa(i), time.Now()
			s.Update(key, func(Meta, bool) (Meta, []byte, Action) { return Meta{}, row, Write })
			if took := time.Since(began); took > time.Millisecond {
				stalled += took
			}
			if i%batch == 0 {
				time.Sleep(time.Millisecond)
			}
		}
	}
	b.ReportMetric(stalled.Seconds()*1000/float64(b.N), "stalled-ms/op")
}
