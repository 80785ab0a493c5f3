package scout

import (
	"maps"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
)

// Each long record is more than a process has room for.
func TestAScoutReadsPastRecordsThatItCannotHold(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		columns string
		// want is nil if only the table can be named.
		want []string
	}{
		"the key comes first":     {"id bigint PRIMARY KEY, body text STORAGE EXTERNAL", []string{"trips:1", "trips:2"}},
		"the key is past the cut": {"body text STORAGE EXTERNAL, id bigint PRIMARY KEY", nil},
	} {
		t.Run(name, func(t *testing.T) {
			shard := shardtest.Start(t, pgtest.Options{})
			shard.SetUp("CREATE TABLE trips (" + c.columns + "); ALTER TABLE trips REPLICA IDENTITY FULL")
			shard.Exec("INSERT INTO trips (id, body) VALUES (1, repeat('x', 40000001))")
			before := shard.NextRecord()
			shard.Exec("SELECT pg_logical_emit_message(true, '', repeat('x', 70000000)); UPDATE trips SET id = 2")
			end := shard.Flushed()
			scout := ask(t, shard.Target(shard.Primary()), origin.ScoutRequest{Restart: origin.Restart{From: before, After: before}})
			scout.reach(end)
			if got := slices.Concat(slices.Collect(maps.Values(scout.keys(0)))...); !slices.Equal(got, c.want) || (scout.found() == "table") != (c.want == nil) {
				t.Errorf("it found %s: %q, want %q", scout.found(), got, c.want)
			}
		})
	}
}
