package sandbox_test

import (
	"runtime"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestAFaultSparesANewPrimaryUntilAReplicaHasItsLog(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{
		"{do: primary_crash, shard: 0, promote_after_s: 0}",
		"{do: switchover, shard: 0}",
	} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			box := up(t, sandbox.Options{Shards: 1})
			absent := func() bool { return box.Info().Shards[0].Members[1].State != sandbox.Running }
			end := begin(t, box, "{do: replica_loss, shard: 0, for_s: 600}")
			eventually(t, "a replica is lost", absent)
			const rows = 100_000
			_, err := pgtest.Connect(t, box.PrimaryDSN(0)).Exec(t.Context(), "CREATE TABLE kept AS SELECT generate_series(1, 100000)")
			check(t, err)
			together(t, box, "{do: primary_crash, shard: 0, promote_after_s: 0}")

			go end()
			for absent() {
				runtime.Gosched()
			}
			together(t, box, fault)
			var kept int
			check(t, pgtest.Connect(t, box.PrimaryDSN(0)).QueryRow(t.Context(), "SELECT count(*) FROM kept").Scan(&kept))
			if kept != rows {
				t.Errorf("%d of %d acknowledged rows are left", kept, rows)
			}
		})
	}
}
