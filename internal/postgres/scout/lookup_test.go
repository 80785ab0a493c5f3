package scout

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestAScoutNamesTheEntriesOfARowsOldAndNewValue(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{})
	shard.Spec.Tables = append(shard.Spec.Tables, config.Table{Name: "driven", Relation: "trips", By: []string{"driver"}, MaxRows: 9})
	shard.SetUp(`CREATE TABLE trips (id int PRIMARY KEY, body text STORAGE EXTERNAL); INSERT INTO trips VALUES (1, repeat('x', 10000));
		ALTER TABLE trips ADD driver int, REPLICA IDENTITY FULL; CREATE UNIQUE INDEX by_driver ON trips (driver, id)`)
	before := shard.NextRecord()
	scout := ask(t, shard.Target(shard.Primary()), origin.ScoutRequest{Restart: origin.Restart{From: before, After: before}})
	for _, step := range []struct{ sql, want string }{
		{"UPDATE trips SET driver = 7", "driven:7 trips:1"}, // the old row is older than the column
		{"UPDATE trips SET driver = 8", "driven:7 driven:8 trips:1"},
		{"UPDATE trips SET driver = NULL", "driven:8 trips:1"},
		{"DELETE FROM trips", "trips:1"},
		{"INSERT INTO trips VALUES (2, NULL, 7), (3, NULL, 7), (4, NULL, 6)", "driven:6 driven:7 trips:2 trips:3 trips:4"},
		{"DELETE FROM trips WHERE id = 4", "driven:6 trips:4"},
		{"ALTER TABLE trips ALTER driver SET NOT NULL; ALTER TABLE trips REPLICA IDENTITY USING INDEX by_driver", "driven trips"},
		{"UPDATE trips SET body = '' WHERE id = 2", "driven:7 trips:2"},
		{"UPDATE trips SET driver = 8 WHERE id = 2", "driven:7 driven:8 trips:2"},
		{"DELETE FROM trips WHERE id = 2", "driven:8 trips:2"},
		{"ALTER TABLE trips REPLICA IDENTITY DEFAULT", "driven trips"},
		{"DELETE FROM trips", "driven trips:3"},
	} {
		before = shard.Flushed()
		shard.Exec(step.sql)
		scout.reach(shard.Flushed())
		named := slices.Concat(scout.tables(before), slices.Concat(slices.Collect(maps.Values(scout.keys(before)))...))
		if got := strings.Join(named, " "); got != step.want {
			t.Errorf("%s\n got: %s\nwant: %s", step.sql, got, step.want)
		}
	}
}
