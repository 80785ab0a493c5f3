package cache

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/list"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

const benchLists = 100_000

// historyRows have 100 bytes each, and are ordered by a time and an id.
func historyRows(count int) (rows []list.Row) {
	order := list.Order{{Type: keyspace.TimestampTZ, Descending: true}, {Type: keyspace.Int64}}
	for i := range count {
		values := [][]byte{[]byte("2026-03-04 05:06:07+00"), []byte(strconv.Itoa(1e9 + i))}
		id, _ := order[1:].Append(nil, values, []int{1})
		rank, _ := order.Append(nil, values, []int{0, 1})
		rows = append(rows, list.Row{ID: id, Rank: rank, JSON: make([]byte, 100)})
	}
	return rows
}

// BenchmarkEdit times one edit of a full list.
func BenchmarkEdit(b *testing.B) {
	for _, size := range []int{1, 5, 20, 100} {
		b.Run(fmt.Sprint(size, " rows"), func(b *testing.B) {
			c, rows := listFeed(memory.New(4<<30), size), historyRows(size)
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
		for _, isList := range []bool{false, true} {
			b.Run(fmt.Sprintf("%d rows/list=%t", size, isList), func(b *testing.B) {
				c := listFeed(memory.New(4<<30), size)
				defer c.memory.Close()
				meta := memory.Meta{Lower: 120, Upper: 120, Timeline: 1, Generation: c.knowledge.Layout().Generation, List: isList}
				stored, _ := list.Build(historyRows(size))
				if !isList {
					stored = list.JSON(stored)
				}
				keys := make([][]byte, benchLists)
				for i, id := range rand.Perm(benchLists) {
					c.memory.Update(fmt.Sprint("t:", i), func(memory.Meta, bool) (memory.Meta, []byte, memory.Action) { return meta, stored, memory.Write })
					keys[i] = fmt.Append(nil, "t:", id)
				}
				read, answer := &Read{Arrived: c.now}, new(Answer)
				for i := 0; b.Loop(); i++ {
					read.Key = keys[i%benchLists]
					if !c.Try(read, answer) {
						b.Fatal("a miss")
					}
				}
			})
		}
	}
}
