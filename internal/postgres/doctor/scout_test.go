package doctor

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/scout"
)

func TestScoutsAreNoStandbysAndNeedTheirOwnAccessRule(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true})
	replica := shard.Members[1]
	var scouts []*pgconn.PgConn
	for range 2 {
		conn, err := scout.Connect(t.Context(), shard.Target(replica), postgres.Scout)
		shardtest.Must(t, err)
		scouts = append(scouts, conn)
	}
	expect(t, shard.Spec)
	for _, conn := range scouts {
		postgres.Close(conn)
	}

	shard.RefusePhysicalReplication(replica)
	expect(t, shard.Spec, "warning: shard 0 member s0m1: refuses physical replication")
}
