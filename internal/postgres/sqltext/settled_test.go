package sqltext_test

import (
	"testing"

	"github.com/freshet/freshet/internal/postgres/shardtest"
	"github.com/freshet/freshet/internal/postgres/sqltext"
	"github.com/freshet/freshet/internal/sandbox/pgbin"
	"github.com/freshet/freshet/internal/sandbox/pgtest"
)

// A frozen row keeps its creator's id, which comes round again after 2^32 transactions.
func TestAWriterWithTheIDOfAFrozenRowsCreatorUnsettlesIt(t *testing.T) {
	for name, write := range map[string]string{
		"transaction":    "BEGIN; SELECT pg_current_xact_id(); UPDATE t SET rev = 1 WHERE id = 1",
		"subtransaction": "BEGIN; SAVEPOINT s; UPDATE t SET rev = 1 WHERE id = 2; RELEASE s",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := pgtest.Start(t, pgtest.Options{Settings: map[string]string{"autovacuum": "off"}}).Primary()
			for _, sql := range []string{
				"CREATE TABLE t (id int PRIMARY KEY, rev int)", "INSERT INTO t VALUES (1, 0)", "INSERT INTO t VALUES (2, 0)", "VACUUM FREEZE",
			} {
				pgtest.Exec(t, m, sql)
			}
			creator := pgtest.Value[string](t, m, "SELECT xmin::text FROM t WHERE id = 1")
			install, err := pgbin.Find()
			shardtest.Must(t, err)
			shardtest.Must(t, m.Stop(t.Context()))
			shardtest.Must(t, install.Command("pg_resetwal", "--epoch=1", "--next-transaction-id="+creator, m.DataDir).Run())
			shardtest.Must(t, m.Start(t.Context()))

			_, err = pgtest.Connect(t, m.DSN).Exec(t.Context(), write)
			shardtest.Must(t, err)
			pgtest.Exec(t, m, "SELECT pg_current_xact_id()") // a later transaction ends
			if pgtest.Value[bool](t, m, "SELECT "+sqltext.Settled("t")+" FROM t WHERE xmax = xmin") {
				t.Error("the row passes for settled while its writer is running")
			}
		})
	}
}

// The writer has ended by the time that its status is asked for, but the snapshot lacks it.
func TestAWriterThatCommitsDuringTheStatementUnsettlesTheRow(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, m, "CREATE TABLE t (id int PRIMARY KEY, rev int); INSERT INTO t VALUES (1, 0)")
	writer, reader := pgtest.Connect(t, m.DSN), pgtest.Connect(t, m.DSN)
	for _, write := range []string{"BEGIN; UPDATE t SET rev = 1", "BEGIN; SAVEPOINT s; UPDATE t SET rev = 2; RELEASE s"} {
		_, err := writer.Exec(t.Context(), write+"; SELECT pg_advisory_xact_lock(1)")
		shardtest.Must(t, err)
		pgtest.Exec(t, m, "SELECT pg_current_xact_id()")
		var settled bool
		done := make(chan error)
		go func() {
			const afterTheWriter = "SELECT CASE WHEN pg_advisory_xact_lock(1)::text = '' THEN "
			done <- reader.QueryRow(t.Context(), afterTheWriter+sqltext.Settled("t")+" END FROM t").Scan(&settled)
		}()
		shardtest.AwaitSQL(t, m, "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)")
		_, err = writer.Exec(t.Context(), "COMMIT")
		shardtest.Must(t, err)
		if err := <-done; err != nil || settled {
			t.Errorf("after %s: settled is %t (%v)", write, settled, err)
		}
	}
}
