package stream

import (
	"fmt"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// A replica's receive position, and so what a keeper allows, can lie inside a commit record.
func TestACopiedSlotBringsTheCommitThatItsOriginalWasAllowedHalfOf(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	first := follow(t, shard, shard.Primary())
	shard.Exec("INSERT INTO trips VALUES (1)")
	shard.Exec("INSERT INTO trips VALUES (2)")
	commits := first.take()
	first.confirmable.Store(uint64(commits[1].End - 8))
	shardtest.AwaitSQL(t, shard.Primary(), fmt.Sprintf("SELECT confirmed_flush_lsn >= '%s' FROM pg_replication_slots WHERE temporary", commits[0].End))

	begin(t, shard, "INSERT INTO trips VALUES (3)") // no new slot can be made
	copied := follow(t, shard, shard.Primary())
	got := copied.take()
	if !slices.ContainsFunc(got, func(c origin.Commit) bool { return c.End == commits[1].End }) {
		t.Errorf("a stream that starts after %s left out the commit that ends at %s", copied.start, commits[1].End)
	}
}

func TestBoundariesStayFewAndCloseHoweverLateTheConfirmation(t *testing.T) {
	const record, lag = 100, 1_000_000 * 100
	var b boundaries
	for at := wal.LSN(record); at < 3*lag; at += record {
		if b.add(at); len(b) > 10_000 {
			t.Fatalf("%d boundaries are kept", len(b))
		}
		if at > lag && at%(lag/10) == 0 {
			limit := at - lag + record/2
			if got := b.reach(limit); got > limit || got%record != 0 || limit-got > lag/100 {
				t.Fatalf("the last boundary by %d is %d", limit, got)
			}
		}
	}
}
