package scout

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestAScoutNamesAKeyInAnAwkwardPlaceOrElseItsTable(t *testing.T) {
	t.Parallel()
	var wide strings.Builder
	for i := range 69 {
		fmt.Fprintf(&wide, ", c%d name DEFAULT ''", i)
	}
	id := strings.Repeat("k", 36)
	for name, c := range map[string]struct {
		schema, write string
		// want is nil if only the table can be named.
		want []string
	}{
		"a partition's key has another order": {`CREATE TABLE trips (trip int NOT NULL, rider int NOT NULL, n int) PARTITION BY LIST (trip);
			CREATE TABLE part (LIKE trips, PRIMARY KEY (rider, trip), UNIQUE (trip, rider));
			ALTER TABLE trips ATTACH PARTITION part DEFAULT; ALTER TABLE trips ADD PRIMARY KEY (trip, rider); INSERT INTO trips VALUES (1, 2)`,
			"UPDATE trips SET n = 1", []string{"trips:1:2"}},
		"a wide row puts its key out of line": {"CREATE TABLE trips (id text PRIMARY KEY" + wide.String() + "); INSERT INTO trips VALUES ('" + id + "')",
			"UPDATE trips SET c0 = 'x'", nil},
		"a row is older than its key's column": {`CREATE TABLE trips (n int); INSERT INTO trips VALUES (0);
			ALTER TABLE trips ADD id int DEFAULT 5, ADD PRIMARY KEY (id), REPLICA IDENTITY FULL`, "UPDATE trips SET n = 1", nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shard := shardtest.Start(t, pgtest.Options{})
			shard.Spec.Routing = keyspace.Routing{By: keyspace.Hash, Function: "crc32", Buckets: 10}
			shard.SetUp(c.schema)
			before := shard.NextRecord()
			shard.Exec(c.write)
			end := shard.Flushed()
			scout := ask(t, shard.Target(shard.Primary()), origin.ScoutRequest{Restart: origin.Restart{From: before, After: before}})
			scout.reach(end)
			if got := slices.Concat(slices.Collect(maps.Values(scout.keys(0)))...); !slices.Equal(got, c.want) || (scout.found() == "table") != (c.want == nil) {
				t.Errorf("it found %s: %q, want %q", scout.found(), got, c.want)
			}
		})
	}
}

func TestAScoutReadsPastABacklogOfMoreKeysThanItLists(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	before := shard.NextRecord()
	for lot := range 3 {
		shard.Exec(fmt.Sprintf("INSERT INTO trips SELECT %d + generate_series(1, 35000)", lot*35_000))
	}
	// A whole segment of padding puts them all before recentLog, and is far cheaper to read than as many rows.
	for range 2 {
		shard.Exec("SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()")
	}
	end := shard.Flushed()
	scout := ask(t, shard.Target(shard.Primary()), origin.ScoutRequest{Restart: origin.Restart{From: before, After: before}})
	if scout.reach(end); scout.found() != "filter" {
		t.Errorf("the scout found %s", scout.found())
	}
}
