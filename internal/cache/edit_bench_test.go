package cache

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/lab/listtest"
	"github.com/freshet/freshet/internal/model/list"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

const benchLists = 100_000

// BenchmarkEdit times one edit of a full list.
func BenchmarkEdit(b *testing.B) {
	for _, size := range []int{1, 5, 20, 100} {
		b.Run(fmt.Sprint(size, " rows"), func(b *testing.B) {
			c, rows := listFeed(memory.New(4<<30), size), listtest.Rows(size)
			defer c.memory.Close()
			var commits []origin.Commit
			for _, i := range rand.Perm(benchLists) {
				commit := changing(0, fmt.Sprint("t:", i))
				commit.Changes[0].Op, commit.Changes[0].Row = origin.Edit, list.Edit(rows[i%size])
				c.storeList(fmt.Sprint("t:", len(commits)), memory.Meta{Lower: 120, Upper: 120}, rows...)
				commits = append(commits, commit)
			}
			const inPiece = 16
			at := wal.LSN(120)
			for next := 0; b.Loop(); next = (next + inPiece) % benchLists {
				piece := commits[next:][:inPiece]
				for i := range piece {
					at++
					piece[i].End = at
				}
				c.feed(at, piece...)
			}
			if entries := c.memory.Stats().Entries; entries != benchLists {
				b.Fatalf("only %d lists are left", entries)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*inPiece), "ns/edit")
		})
	}
}

// BenchmarkHitOnAList compares it with a hit on a row that is as long as the list's array.
func BenchmarkHitOnAList(b *testing.B) {
	for _, size := range []int{5, 20, 100} {
		b.Run(fmt.Sprint(size, " rows"), func(b *testing.B) {
			c := listFeed(memory.New(4<<30), size)
			defer c.memory.Close()
			meta := memory.Meta{Lower: 120, Upper: 120, Timeline: 1, Generation: c.knowledge.Layout().Generation}
			read, answer := &Read{Arrived: c.now}, new(Answer)
			listtest.CompareHits(b, c.memory, meta, size, func(key string) bool {
				read.Key = append(read.Key[:0], key...)
				return c.Try(read, answer)
			})
		})
	}
}
