package cache

import (
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
)

// Each change of the record is a write to etcd.
func TestABusyCopyChangesTheRecordOnlyAFewTimesAMinute(t *testing.T) {
	c, now, at := provenCache(2), clock.Instant(time.Hour), shardTable{0, "trips"}
	run := func(d time.Duration, found func(turn int) map[shardTable]origin.Misplaced) origin.Misplaced {
		const pause = 100 * time.Millisecond
		for turn := range int(d / pause) {
			now = now.Add(pause)
			c.adoptMisplaced(now)
			c.shareMisplaced(now, found(turn))
		}
		return c.knowledge.Layout().Owners.Misplaced[0]
	}
	// At each turn one late row has gone, and another has come.
	record := run(time.Minute, func(turn int) map[shardTable]origin.Misplaced {
		return map[shardTable]origin.Misplaced{at: {Key: fmt.Sprint("trips:", turn), Lingers: true}}
	})
	if record.Number < 6 || record.Number > 14 {
		t.Errorf("the record changed %d times in a minute", record.Number)
	}
	if record = run(11*time.Second, func(int) map[shardTable]origin.Misplaced { return nil }); record.Key != "" {
		t.Errorf("the record has %q, long after the copy ended", record.Key)
	}
}
