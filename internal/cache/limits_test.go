package cache

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// The commits come faster than a sweep of the memory ends.
func TestAHitAsksOnlyAFewFilters(t *testing.T) {
	const commits, most = 500, 64
	c, _ := twoTables()
	for at := wal.LSN(200); at < 200+commits; at++ {
		c.feed(at, origin.Commit{End: at, Filter: origin.NewFilter([]origin.KeyHash{origin.HashKey(fmt.Append(nil, "u:", at))})})
	}
	c.serves(t, "beside the filters", "t:0", "t:1", "u:0", "u:1")
	var broken error
	if filters := len(c.knowledge.Layout().View(0).Filters); filters > most {
		broken = fmt.Errorf("each hit asks %d filters", filters)
	}
	knownbug.Expect(t, "L810", broken)
}

func TestALargeRowThatNobodyReadsEvictsNoneThatIsRead(t *testing.T) {
	const rows = 1150
	c := newLateFeedIn(memory.NewSeeded(1<<20, 1), nil)
	at := wal.LSN(100)
	write := func(id, bytes int) {
		at++
		commit := changing(at, fmt.Sprint("t:", id))
		commit.Changes[0].Row = make([]byte, bytes)
		c.feed(at, commit)
	}
	misses := func() (count int) {
		for id := range rows {
			if !c.Try(&Read{Key: fmt.Append(nil, "t:", id), Arrived: c.now}, new(Answer)) {
				count++
			}
		}
		return count
	}
	for id := range rows {
		write(id, 600)
	}
	if missed := misses(); missed > 0 {
		t.Fatalf("%d rows do not fit by themselves", missed)
	}
	write(rows, 250_000) // It is to this partition as a row of 4 MB is to a node's.
	var broken error
	if missed := misses(); missed > 0 {
		broken = fmt.Errorf("it evicted %d of %d", missed, rows)
	}
	knownbug.Expect(t, "L811", broken)
}
