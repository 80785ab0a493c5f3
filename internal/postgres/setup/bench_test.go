package setup_test

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// BenchmarkChecks times a token's round trip, and a move's scan of 100,000 rows of 600 bytes for a tenth of them.
func BenchmarkChecks(b *testing.B) {
	primary := pgtest.Start(b, pgtest.Options{Settings: map[string]string{"max_parallel_workers_per_gather": "0"}}).Primary()
	pgtest.Exec(b, primary, `CREATE TABLE trips (id bigint PRIMARY KEY, body text);
		INSERT INTO trips SELECT id + 1000000000, repeat(md5(id::text), 18) FROM generate_series(1, 100000) id`)
	conn := pgtest.Connect(b, primary.DSN)
	run := func(name, sql string) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := conn.PgConn().Exec(b.Context(), sql).ReadAll()
				shardtest.Must(b, err)
			}
		})
	}
	run("nothing", "SELECT 1")
	for _, function := range []string{"", "postgres", "crc32", "xxhash64"} {
		spec := specOf(1)
		spec.Routing.Buckets = 10
		if function != "" {
			spec.Tables[0].Routing = config.TableRouting{By: keyspace.Hash, Function: function}
		}
		pgtest.Exec(b, primary, setup.SQL(spec, 0, pgshard.TierRole))
		if function == "" {
			function = "modulo"
			run("token of the shard", "SELECT freshet.token()")
		}
		run("token by "+function, "SELECT freshet.token('trips:1000000042')")
		run("scan by "+function, "SELECT * FROM freshet.contents('{3}')")
	}
}
