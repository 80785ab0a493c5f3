// Package listtest makes lists for benchmarks.
package listtest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/list"
)

// Rows returns rows of 100 bytes, which are ordered by a time and an id.
func Rows(count int) (rows []list.Row) {
	order := list.Order{{Type: keyspace.TimestampTZ, Descending: true}, {Type: keyspace.Int64}}
	for i := range count {
		values := [][]byte{[]byte("2026-03-04 05:06:07+00"), []byte(strconv.Itoa(1e9 + i))}
		id, _ := order[1:].Append(nil, values, []int{1})
		rank, _ := order.Append(nil, values, []int{0, 1})
		rows = append(rows, list.Row{ID: id, Rank: rank, JSON: make([]byte, 100)})
	}
	return rows
}

const entriesOfAKind, hitsInATurn = 100_000, 100

// kind is entries that are alike, and how long each turn of reading them took.
type kind struct {
	keys  []string
	turns []time.Duration
}

func (k *kind) store(entries *memory.Memory, id int, meta memory.Meta, stored []byte) {
	key := fmt.Sprint("t:", id)
	entries.Update(key, func(memory.Meta, bool) (memory.Meta, []byte, memory.Action) { return meta, stored, memory.Write })
	k.keys = append(k.keys, key)
	last, other := len(k.keys)-1, rand.IntN(len(k.keys))
	k.keys[last], k.keys[other] = k.keys[other], key
}

func (k *kind) takeTurn(b *testing.B, hit func(key string) bool) {
	start := time.Now()
	for _, key := range k.keys[len(k.turns)*hitsInATurn%entriesOfAKind:][:hitsInATurn] {
		if !hit(key) {
			b.Fatalf("%s was a miss", key)
		}
	}
	k.turns = append(k.turns, time.Since(start))
}

func (k *kind) medianHit() float64 {
	slices.Sort(k.turns)
	return float64(k.turns[len(k.turns)/2]) / hitsInATurn
}

// CompareHits stores lists in table t, and rows as long as their arrays, and reports the time of a hit on each.
// They take short turns, so that a busy machine slows both alike.
func CompareHits(b *testing.B, entries *memory.Memory, meta memory.Meta, size int, hit func(key string) bool) {
	stored, _ := list.Build(Rows(size))
	rows, lists, listMeta := new(kind), new(kind), meta
	listMeta.List = true
	for i := range entriesOfAKind {
		rows.store(entries, 1e6+i, meta, list.JSON(stored))
		lists.store(entries, 2e6+i, listMeta, stored)
	}
	for b.Loop() {
		rows.takeTurn(b, hit)
		lists.takeTurn(b, hit)
	}
	b.ReportMetric(rows.medianHit(), "ns/row")
	b.ReportMetric(lists.medianHit(), "ns/list")
	b.ReportMetric(lists.medianHit()/rows.medianHit(), "list/row")
}
