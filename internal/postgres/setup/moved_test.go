package setup_test

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/setup"
)

func TestTheSetUpOfAFileWithOneShardReopensNoBucket(t *testing.T) {
	t.Parallel()
	spec, outdated := specOf(2), setup.SQL(specOf(1), 0, pgshard.TierRole)
	spec.Routing.InitialShards = 1
	primary := start(t, spec, 0)
	for _, step := range []string{"close", "release"} {
		pgtest.Exec(t, primary, "SELECT freshet."+step+"('{0}')")
		expectError(t, primary, outdated, "the file has only one shard")
		expectError(t, primary, "INSERT INTO trips VALUES (0)", "FR003")
	}
	pgtest.Exec(t, primary, "SELECT freshet.seize('{0}')")
	pgtest.Exec(t, primary, outdated)
}

func TestAShardThatIsRebuiltFromItsSchemaKeepsItsMoves(t *testing.T) {
	t.Parallel()
	shards := []*pgshard.Member{start(t, specOf(2), 0), start(t, specOf(2), 1)}
	pgtest.Exec(t, shards[1], release(t, shards[0], "{0}")+"; INSERT INTO trips VALUES (0)")
	for id, want := range []string{"2@1 4@1 6@1", "0@3 1@1 3@1 5@1 7@1"} {
		successor, script := pgtest.Start(t, pgtest.Options{}).Primary(), setup.SQL(specOf(2), keyspace.Shard(id), pgshard.TierRole)
		restore(t, successor, dump(t, shards[id], "--schema-only"))
		restore(t, successor, dump(t, shards[id], "--data-only", "-t", "trips"))
		expectError(t, successor, script, "pg_dump --data-only -t freshet.shard -t freshet.ownership -t freshet.released")
		restore(t, successor, dump(t, shards[id], "--data-only", "-t", "freshet.shard", "-t", "freshet.ownership", "-t", "freshet.released"))
		pgtest.Exec(t, successor, script)
		expect(t, successor, owned, want)
		if write := "INSERT INTO trips VALUES (8)"; id == 0 {
			expectError(t, successor, write, "FR003")
		} else {
			pgtest.Exec(t, successor, write)
		}
	}
}

func TestNoBucketMovesWhileTwoNamesPutATablesRowsInDifferentOnes(t *testing.T) {
	t.Parallel()
	for name, second := range map[string]config.Table{
		"by routing": {RouteBy: "id", Routing: config.TableRouting{By: keyspace.Hash, Function: "murmur3"}},
		"by column":  {RouteBy: "leg"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			primary, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf(2)
			second.Name, second.Relation, spec.Tables[0].RouteBy = "second", "trips", "id"
			spec.Tables, spec.Routing.InitialShards = append(spec.Tables, second), 1
			pgtest.Exec(t, primary, "CREATE TABLE trips (id bigint, leg bigint, PRIMARY KEY (id, leg))")
			pgtest.Exec(t, primary, setup.SQL(spec, 0, pgshard.TierRole))
			expectError(t, primary, "SET freshet.check_rows = off; SELECT freshet.release('{1}')", "second, trips have the same rows")
			spec.Tables[1] = config.Table{Name: "second", Relation: "trips", RouteBy: "id"}
			pgtest.Exec(t, primary, setup.SQL(spec, 0, pgshard.TierRole))
			release(t, primary, "{1}")
		})
	}
}

func TestNoSetUpTakesATablesTriggersAwayInTheMiddleOfAMove(t *testing.T) {
	t.Parallel()
	spec, unconfined := specOf(2), specOf(2)
	primary := start(t, spec, 0)
	spec.Tables = append(spec.Tables, config.Table{Name: "fares"})
	unconfined.Tables = append(unconfined.Tables, config.Table{Name: "fares", Interlock: config.InterlockOff})
	pgtest.Exec(t, primary, "CREATE TABLE fares (id bigint PRIMARY KEY); INSERT INTO fares VALUES (0), (2);"+setup.SQL(spec, 0, pgshard.TierRole))
	pgtest.Exec(t, primary, "BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER TABLE fares ALTER id TYPE int; COMMIT") // which leaves its rows unchecked
	for _, step := range []string{"close", "release"} {
		pgtest.Exec(t, primary, "SELECT freshet."+step+"('{0}')")
		for _, other := range []config.Spec{specOf(2), unconfined} {
			expectError(t, primary, setup.SQL(other, 0, pgshard.TierRole), "finish the move")
		}
		expectError(t, primary, "DELETE FROM fares", "FR003")
	}
	pgtest.Exec(t, primary, asMover+"DELETE FROM fares WHERE id = 0")
	pgtest.Exec(t, primary, setup.SQL(specOf(2), 0, pgshard.TierRole))
}

func TestTheSetUpOfAFileWithOneShardOpensNoBucketThatWasAlwaysAnothers(t *testing.T) {
	t.Parallel()
	alone := specOf(1)
	alone.Routing.InitialShards = 2
	expectError(t, start(t, specOf(2), 0), setup.SQL(alone, 0, pgshard.TierRole), "the file has only one shard")
}
