package doctor

import (
	"errors"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// twoShards caches a table that both have, by modulo.
func twoShards(t *testing.T, schema, routeBy string) ([]*shardtest.Shard, config.Spec) {
	shards := []*shardtest.Shard{shardtest.Start(t, pgtest.Options{}), shardtest.Start(t, pgtest.Options{Number: 1})}
	spec := shards[0].Spec
	spec.Shards = append(spec.Shards, shards[1].Spec.Shards...)
	spec.Tables[0].RouteBy = routeBy
	for i, shard := range shards {
		shard.Exec(schema)
		shard.Exec(setup.SQL(spec, keyspace.Shard(i), pgshard.TierRole))
	}
	return shards, spec
}

func TestRowsMustBeWhereTheRoutingLooks(t *testing.T) {
	t.Parallel()
	shards, spec := twoShards(t, `CREATE TABLE trips (name text, id bigint, PRIMARY KEY (name, id))`, "id")
	shards[0].Exec(`INSERT INTO trips SELECT 'o''d', generate_series(0, 998, 2)`)
	shards[1].Exec(`INSERT INTO trips SELECT 'o''d', generate_series(1, 999, 2)`)
	expect(t, spec)

	shards[0].Exec(`INSERT INTO trips VALUES ('o''d', 1001)`)
	expect(t, spec, `fault: store: "trips:o'd:1001" is on shard 0, but routing sends it to shard 1`)
	shards[1].Exec(`INSERT INTO trips VALUES ('o''d', 1001)`)
	expect(t, spec)
	shards[1].Exec(`DELETE FROM trips WHERE id = 1001`)
	expect(t, spec, "delete shard 0's copies")
	shards[0].Exec(`DELETE FROM trips WHERE id = 1001`)
	expect(t, spec)

	// Bucket 0 moves, and its old rows stay behind while the new shard deletes them.
	shards[0].Exec("SELECT freshet.release('{0}')")
	shards[1].Exec("SELECT freshet.seize('{0}', 2)")
	expect(t, spec)
}

func TestACloneThatBecomesAShardIsNotFaultedForTheRowsThatItCameWith(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{Replicas: 1, Async: true})
	owner, clone, spec := shard.Members[0], shard.Members[1], with(shard, func(*config.Shard) {})
	shard.Exec("CREATE TABLE trips (id bigint PRIMARY KEY, body text); INSERT INTO trips SELECT generate_series(10, 50)")
	shardtest.Must(t, shard.CatchUp(t.Context()))
	pgtest.Exec(t, clone, "SELECT pg_promote()")
	spec.Shards = append(spec.Shards, spec.Shards[0])
	spec.Shards[0].Members, spec.Shards[1].Members = spec.Shards[0].Members[:1], spec.Shards[0].Members[1:]
	spec.Routing.InitialShards, spec.Tables[0].Columns = 1, []string{"body"}
	setUp := func() {
		for i, m := range shard.Members {
			pgtest.Exec(t, m, setup.SQL(spec, keyspace.Shard(i), pgshard.TierRole))
		}
	}
	setUp()
	pgtest.Exec(t, owner, "DELETE FROM trips WHERE id = 10")
	expect(t, spec, `warning: store: "trips:10" is on shard 1`)

	// The copies must not hide a later row, and nor must another run of the set-up.
	pgtest.Exec(t, clone, "INSERT INTO trips VALUES (51)")
	setUp()
	expect(t, spec, `fault: store: "trips:51" is on shard 1`)
	pgtest.Exec(t, clone, "DELETE FROM trips")
	expect(t, spec)
}

func TestAShardThatWasLoadedFromADumpIsNotFaultedForOutdatedCopies(t *testing.T) {
	t.Parallel()
	owner, added := shardtest.Start(t, pgtest.Options{}), shardtest.Start(t, pgtest.Options{Number: 1})
	spec := owner.Spec
	spec.Shards, spec.Routing.InitialShards = append(spec.Shards, added.Spec.Shards...), 1
	for i, shard := range []*shardtest.Shard{owner, added} {
		shard.Exec("CREATE TABLE trips (id bigint PRIMARY KEY); INSERT INTO trips VALUES (1)")
		shard.Exec(setup.SQL(spec, keyspace.Shard(i), pgshard.TierRole))
	}
	owner.Exec("DELETE FROM trips")

	// The shards would be just the same if the application had put its only row on the added one, and that must be a fault.
	var broken error
	if report := expect(t, spec, "delete shard 1's copies"); report.Count(Fault) > 0 {
		broken = errors.New("an outdated copy is a fault")
	}
	knownbug.Expect(t, "TY3", broken)
}
