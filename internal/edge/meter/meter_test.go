package meter

import (
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/read"
)

func TestReadsAreCountedByTablePathAndCause(t *testing.T) {
	var m Meter
	var b Batch
	m.SetTables([]string{"trips", "trip", "gone"})
	for _, key := range []string{"trips:1", "trips:2", "trip:1", "trips:3", "made-up:1", "t"} {
		m.Hit(&b, []byte(key))
	}
	m.Flush(&b, clock.Now().Add(-time.Minute))
	m.SetTables([]string{"trips", "trip"})
	m.End(m.Begin([]byte("trips:4"), read.Session, clock.Now()), read.Absent, 0)
	m.End(m.Begin([]byte("trips:4"), read.Strict, clock.Now()), read.Found, 0)
	m.End(m.Begin([]byte("trip:4"), read.Strict, clock.Now()), read.Refused, read.OriginLimit)
	m.End(m.Begin([]byte("trip:x"), read.Bounded, clock.Now()), read.Invalid, 0)

	c := m.Counts()
	want := "map[trip:map[hit:1 refused:1 strict:0 waited:0] trips:map[hit:3 refused:0 strict:1 waited:1]]"
	if got := fmt.Sprint(c.Tables); got != want || c.Refusals["origin_limit"] != 1 || c.Latencies["waited"].Reads() != 1 {
		t.Errorf("got %+v", c)
	}
	if hits := c.Latencies["hit"]; hits.Buckets[len(Bounds)] != 6 || hits.Microseconds < 6*60e6 {
		t.Errorf("six hits of a minute each gave %+v", hits)
	}
}

func BenchmarkHit(b *testing.B) {
	for _, depth := range []int{1, 8, 64} {
		b.Run(fmt.Sprint("depth ", depth), func(b *testing.B) {
			var m Meter
			var batch Batch
			m.SetTables([]string{"trips"})
			key, arrived := []byte("trips:1234567"), clock.Now()
			for i := 1; b.Loop(); i++ {
				if m.Hit(&batch, key); i&(depth-1) == 0 {
					arrived = arrived.Add(15 * time.Microsecond) // a saturated node's batches of one
					m.Flush(&batch, arrived)
				}
			}
		})
	}
}
