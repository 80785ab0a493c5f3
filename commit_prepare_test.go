package freshet_test

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/postgres/setup"
)

func TestCommitsOnAConnectionThatHasPreparedThem(t *testing.T) {
	t.Parallel()
	shard, spec := startShard(t, 0, config.AcksPrimary)
	primary := shard.Primary()
	conn := pgtest.Connect(t, primary.DSN)
	write := func(want error, first string) {
		t.Helper()
		err := new(freshet.Session).Write(t.Context(), conn, func(tx *freshet.Tx) error {
			_, err := tx.Exec(t.Context(), first+"; INSERT INTO notes VALUES (gen_random_uuid())")
			return err
		})
		if !errors.Is(err, want) {
			t.Fatalf("got %v, want %v", err, want)
		}
	}
	warm := func(want int) {
		t.Helper()
		for range 20 {
			write(nil, "")
		}
		var used int
		check(t, conn.QueryRow(t.Context(), "SELECT count(*) FROM pg_prepared_statements WHERE generic_plans + custom_plans > 0", pgx.QueryExecModeExec).Scan(&used))
		if used != want {
			t.Fatalf("%d prepared statements were used, want %d", used, want)
		}
	}
	warm(2)
	write(freshet.ErrUnacknowledged, "SET LOCAL synchronous_commit = off")
	check(t, conn.DeallocateAll(t.Context()))
	warm(2)

	pgtest.Exec(t, primary, "DROP SCHEMA freshet CASCADE")
	write(freshet.ErrNoToken, "")
	pgtest.Exec(t, primary, setup.SQL(spec, 0, pgshard.TierRole))
	warm(2)

	write(freshet.ErrNotCommitted, "DEALLOCATE ALL")
	warm(0)

	conn = pgtest.Connect(t, primary.DSN+"&default_query_exec_mode=exec")
	warm(0)
}
