package commit_test

import (
	"database/sql"
	"errors"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"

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

	for _, mode := range []string{"cache_describe", "describe_exec", "exec", "simple_protocol"} {
		conn = pgtest.Connect(t, primary.DSN+"&default_query_exec_mode="+mode)
		warm(0)
	}
}

// A backend that has only one of the statements stands for a pooler that passes for a direct connection.
func TestACommitOutlivesItsPreparedStatements(t *testing.T) {
	t.Parallel()
	shard, _ := startShard(t, 0, config.AcksPrimary)
	ctx, primary := t.Context(), shard.Primary()
	const insert = "INSERT INTO notes VALUES (gen_random_uuid())"
	ways := map[string]func(*freshet.Session, *sql.Conn, *pgx.Conn, string) error{
		"Write": func(s *freshet.Session, _ *sql.Conn, conn *pgx.Conn, change string) error {
			return s.Write(ctx, conn, func(tx *freshet.Tx) error {
				_, err := tx.Exec(ctx, change)
				return err
			})
		},
		"CommitSQL": func(s *freshet.Session, held *sql.Conn, _ *pgx.Conn, change string) error {
			tx, err := held.BeginTx(ctx, nil)
			check(t, err)
			_, err = tx.ExecContext(ctx, change)
			check(t, err)
			return s.CommitSQL(ctx, tx)
		},
	}
	outcomes := map[string]error{insert: nil, "SET LOCAL synchronous_commit = off; " + insert: freshet.ErrUnacknowledged}
	db, err := sql.Open("pgx", primary.DSN)
	check(t, err)
	defer func() { check(t, db.Close()) }()
	db.SetMaxIdleConns(0)
	rows := pgtest.Value[int](t, primary, "SELECT count(*) FROM notes")
	for name, write := range ways {
		for _, loss := range []string{"DISCARD ALL", "DEALLOCATE freshet_token", "DEALLOCATE freshet_declare"} {
			for change, want := range outcomes {
				held, err := db.Conn(ctx)
				check(t, err)
				var conn *pgx.Conn
				check(t, held.Raw(func(raw any) error {
					conn = raw.(*stdlib.Conn).Conn()
					return nil
				}))
				const warm = 10
				for range warm {
					check(t, write(new(freshet.Session), held, conn, insert))
				}
				_, err = conn.Exec(ctx, loss)
				check(t, err)
				if err := write(new(freshet.Session), held, conn, change); !errors.Is(err, want) {
					t.Errorf("%s after %s: got %v, want %v", name, loss, err, want)
				}
				check(t, write(new(freshet.Session), held, conn, insert))
				check(t, held.Close())
				rows += warm + 2
			}
		}
	}
	if got := pgtest.Value[int](t, primary, "SELECT count(*) FROM notes"); got != rows {
		t.Errorf("%d rows were committed, want %d", got, rows)
	}
}
