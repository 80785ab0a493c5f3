package scout

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres/stream"
)

// unconfirming leaves its slot where it began.
type unconfirming struct{ streamSink }

func (unconfirming) Confirmable() wal.LSN { return 0 }

// A scout knows a table by its present file, and starts at a position where the table had another.
func TestAScoutPassesNoWriteToATablesEarlierFile(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, oneReplica)
	target := replica(shard)
	logical := launch(t, func(ctx context.Context, r *reader) error {
		return stream.Run(ctx, target, unconfirming{streamSink{reader: r}})
	})
	logical.await("the stream has started", func() bool {
		shardtest.Must(t, stream.ForceRecord(t.Context(), shard.Target(shard.Primary())))
		return logical.position() > 0
	})
	before := logical.position()
	shard.Exec("INSERT INTO trips VALUES (1)")
	written := shard.Flushed()
	shard.Exec("CREATE TABLE filler AS SELECT repeat('x', 1000) FROM generate_series(1, 2000)") // many of the sender's messages
	shard.Exec("VACUUM FULL trips")
	shard.Settle()

	scout := launchScout(t, target, before)
	end := shard.Flushed()
	scout.reach(end)
	scout.mu.Lock()
	defer scout.mu.Unlock()
	if scout.after != before {
		t.Fatalf("the scout started after %s, not %s", scout.after, before)
	}
	// Its very first word must name the table.
	if len(scout.firstCommits) != 1 || len(scout.firstCommits[0].Tables) == 0 {
		t.Errorf("the scout got through %s with no word of the write before %s", scout.through, written)
	}
}

func TestTheLastCommitsOfABacklogComeApart(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, oneReplica)
	before := shard.NextRecord()
	shard.Exec("INSERT INTO trips VALUES (1)")
	shard.Exec("INSERT INTO trips VALUES (2)")
	shard.Exec("CREATE TABLE filler AS SELECT repeat('x', 1000) FROM generate_series(1, 10000)")
	shard.Exec("INSERT INTO trips VALUES (3)")
	shard.Exec("INSERT INTO trips VALUES (4)")
	end := shard.Flushed()
	scout := ask(t, shard.Target(shard.Primary()), origin.ScoutRequest{Restart: origin.Restart{From: before, After: before}})
	scout.reach(end)
	var got []string
	keys := scout.keys(0)
	for _, at := range slices.Sorted(maps.Keys(keys)) {
		got = append(got, strings.Join(keys[at], " "))
	}
	if want := []string{"trips:1 trips:2", "trips:3", "trips:4"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
