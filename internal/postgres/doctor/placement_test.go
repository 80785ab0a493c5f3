package doctor

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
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
