package probe

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestATableIsStraddledUntilItsOwnOldWritersEnd(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{Replicas: 1, Settings: map[string]string{"max_prepared_transactions": "2"}})
	shard.Spec.Tables = append(shard.Spec.Tables, config.Table{Name: "riders"})
	shard.SetUp(shardtest.Trips + "; CREATE TABLE riders (id int PRIMARY KEY)")
	primary, replica := open(t, shard, shard.Members[0]), open(t, shard, shard.Members[1])
	becomes := func(p testProber, want ...string) (sample origin.Sample) {
		t.Helper()
		shard.Settle()
		shardtest.Await(t, fmt.Sprint("the straddled tables are ", want), func() bool {
			sample = p.take(none)
			return slices.Equal(sample.Straddled, want)
		})
		time.Sleep(2 * lookInterval)
		if got := p.take(none).Straddled; !slices.Equal(got, want) {
			t.Fatalf("the straddled tables went on from %v to %v", want, got)
		}
		return sample
	}
	for _, p := range []testProber{primary, replica} {
		p.take(none)
		becomes(p)
	}

	shard.Exec("ALTER PUBLICATION freshet DROP TABLE trips")
	shard.Exec("BEGIN; INSERT INTO riders VALUES (1); PREPARE TRANSACTION 'unrelated'")
	writer := pgtest.Connect(t, shard.Primary().DSN)
	var xid int64
	shardtest.Must(t, writer.PgConn().Exec(t.Context(), "BEGIN").Close())
	shardtest.Must(t, writer.QueryRow(t.Context(), "INSERT INTO trips VALUES (1) RETURNING txid_current()").Scan(&xid))
	shard.Exec("ALTER PUBLICATION freshet ADD TABLE trips")
	for _, p := range []testProber{primary, replica} {
		if next := becomes(p, "trips").NextXID; !origin.XID(xid).Before(next) {
			t.Errorf("transaction %d is open, and the next id is %d", xid, next)
		}
	}
	shardtest.Must(t, writer.PgConn().Exec(t.Context(), "PREPARE TRANSACTION 'old'; BEGIN; INSERT INTO trips VALUES (2)").Close())
	becomes(primary, "trips")

	shard.Exec("COMMIT PREPARED 'old'")
	becomes(primary)
	becomes(replica, "trips") // it cannot tell what the other transaction wrote to
	shard.Exec("ROLLBACK PREPARED 'unrelated'")
	becomes(replica)
}
