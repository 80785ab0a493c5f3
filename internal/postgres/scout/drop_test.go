package scout

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestAScoutNamesTheTableOfADropWhoseMarkTookNoTransactionID(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Settings: map[string]string{"autovacuum": "off"}})
	startStream(t, shard)
	scout := startScout(t, shard, 0)
	namedByNow := func() []string {
		shard.Exec("SELECT pg_logical_emit_message(true, 'control', 'trips')")
		scout.reach(pgtest.Value[wal.LSN](t, shard.Primary(), "SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint"))
		return scout.tables(0)
	}
	primary := shard.Target(shard.Primary())
	shardtest.Must(t, MarkDrop(t.Context(), primary, []string{"not 'cached'"}))
	if named := namedByNow(); len(named) > 0 {
		t.Errorf("it names %q", named)
	}
	const nextID = "SELECT pg_snapshot_xmax(pg_current_snapshot())::text"
	before := pgtest.Value[string](t, shard.Primary(), nextID)
	shardtest.Must(t, MarkDrop(t.Context(), primary, []string{"trips", "rides"}))
	if after := pgtest.Value[string](t, shard.Primary(), nextID); after != before {
		t.Errorf("the next transaction id went from %s to %s", before, after)
	}
	if named := namedByNow(); !slices.Equal(named, []string{"trips"}) {
		t.Errorf("it names %q", named)
	}
	if MarkDrop(t.Context(), replica(shard), []string{"trips"}) == nil {
		t.Error("a replica took a mark")
	}
}
