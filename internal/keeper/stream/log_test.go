package stream

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

func commitOf(end wal.LSN, rowBytes ...int) origin.Commit {
	commit := origin.Commit{End: end}
	for i, size := range rowBytes {
		commit.Changes = append(commit.Changes, origin.Change{Key: fmt.Sprint("trips:", end, ":", i), Op: origin.Put, Row: bytes.Repeat([]byte{byte(end)}, size)})
	}
	return commit
}

func TestALogGivesBackWhatItTookAndNeverChangesThat(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var l Log
	var held, given, givenAs []origin.Commit
	for end := wal.LSN(2); end < 20_000; end += 2 {
		sizes := make([]int, []int{0, 1, 1, 1, 3, mostPackedChanges + 1}[random.IntN(6)])
		for i := range sizes {
			sizes[i] = random.IntN(longestPackedRow + 100)
		}
		l.Append(0, []origin.Commit{commitOf(end, sizes...)}, 0)
		held = append(held, commitOf(end, sizes...))
		given, givenAs = append(given, l.Records[len(l.Records)-1].Commit), append(givenAs, held[len(held)-1])

		kept := min(len(held), []int{5, 400, 40}[end/2000%3])
		held = held[len(held)-kept:]
		l.dropWhile(func(r *Record) bool { return r.End < held[0].End })
		l.shedRows(l.bytes - random.IntN(1000))

		from := end + 2 - wal.LSN(random.IntN(min(int(end), 2*kept+4)))
		var got, want []wal.LSN
		for _, r := range l.Between(from, end) {
			got = append(got, r.End)
		}
		for _, c := range held {
			if c.End > from {
				want = append(want, c.End)
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("from %d to %d the log has %v, and not %v", from, end, got, want)
		}
	}
	if !reflect.DeepEqual(given, givenAs) {
		t.Error("a commit has changed since the log gave it out")
	}
}

func TestALogIsFewObjectsAndLetsItsShedRowsGo(t *testing.T) {
	const commits, rowBytes = 20_000, 1000
	heap := func() (objects, bytes int) {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapObjects), int(stats.HeapAlloc)
	}
	var l Log
	objectsBefore, bytesBefore := heap()
	for end := range wal.LSN(commits) {
		l.Append(0, []origin.Commit{commitOf(end+1, rowBytes)}, 0)
	}
	if objects, _ := heap(); objects-objectsBefore > commits/4 {
		t.Errorf("%d commits take %d objects", commits, objects-objectsBefore)
	}
	l.shedRows(0)
	if _, bytes := heap(); bytes-bytesBefore > l.bytes*3/2 {
		t.Errorf("a log that counts %d bytes holds %d", l.bytes, bytes-bytesBefore)
	}
	runtime.KeepAlive(&l)
}
