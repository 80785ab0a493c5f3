package postgres_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres"
)

func TestASessionIsNotForcedIntoParallelPlans(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{Settings: map[string]string{"debug_parallel_query": "on"}})
	for _, replication := range []bool{false, true} {
		conn, err := shard.Target(shard.Primary()).Connect(t.Context(), postgres.ConnOptions{Replication: replication})
		shardtest.Must(t, err)
		postgres.Close(conn)
	}
}
