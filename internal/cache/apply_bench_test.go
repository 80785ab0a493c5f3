package cache

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// BenchmarkApply times one change among a million rows of 570 bytes. At Tramline's rate a shard
// has three changes in 5 ms, and sixteen in 25.
func BenchmarkApply(b *testing.B) {
	const rows = 1 << 20
	c := newLateFeedIn(memory.New(1<<30), nil)
	defer c.memory.Close()
	random, row, at := rand.New(rand.NewPCG(1, 1)), make([]byte, 570), wal.LSN(100)
	var buffer [16]byte
	feed := func(commits []origin.Commit, id func() int) {
		for i := range commits {
			at++
			key := strconv.AppendInt(append(buffer[:0], "t:"...), int64(1e6+id()), 10)
			commits[i].End, commits[i].Changes = at, append(commits[i].Changes[:0], origin.Change{Key: string(key), Slot: keyspace.SlotOf(key), Row: row})
		}
		c.feed(at, commits...)
	}
	commits := make([]origin.Commit, 64)
	for id := 0; id < rows; {
		feed(commits, func() int { id++; return id - 1 })
	}
	for _, size := range []int{3, 16, 64} {
		b.Run(fmt.Sprint("in pieces of ", size), func(b *testing.B) {
			for b.Loop() {
				feed(commits[:size], func() int { return random.IntN(rows) })
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*size), "ns/change")
		})
	}
}
