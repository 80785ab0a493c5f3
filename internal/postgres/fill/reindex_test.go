package fill_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/fill"
)

// The primary does not wait for a replica's transactions before it stops maintaining an index.
func TestALookupInAnIndexThatIsNoLongerMaintainedGivesNoAbsence(t *testing.T) {
	t.Parallel()
	const rows = "; CREATE INDEX ON t (rev); INSERT INTO t VALUES (1, 0)" // so that an update needs new index entries
	for name, c := range map[string]struct{ schema, retire string }{
		"the key's index is rebuilt": {"CREATE TABLE t (id bigint PRIMARY KEY, rev bigint)", "REINDEX INDEX CONCURRENTLY t_pkey"},
		"a second one is dropped": {"CREATE TABLE t (id bigint PRIMARY KEY, rev bigint); CREATE UNIQUE INDEX twin ON t (id)",
			"DROP INDEX CONCURRENTLY twin"},
		"a partition's is rebuilt": {`CREATE TABLE t (id bigint PRIMARY KEY, rev bigint) PARTITION BY RANGE (id);
			CREATE TABLE leaf PARTITION OF t DEFAULT`, "REINDEX INDEX CONCURRENTLY leaf_pkey"},
		"that of one of many partitions is rebuilt": {`CREATE TABLE t (id bigint PRIMARY KEY, rev bigint) PARTITION BY RANGE (id);
			CREATE TABLE leaf PARTITION OF t DEFAULT;` + manyMore, "REINDEX INDEX CONCURRENTLY leaf_pkey"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := start(t, 1, c.schema+rows)
			replica := f.Members[1]
			lease := f.lease(replica, "t:1")
			var before, after origin.Fill
			began, retired, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
			go onLoop(t)(func(task postgres.Task) {
				ended <- fill.InOneTransaction(t.Context(), task, f.lease(replica, "t:5"), func(run func(origin.Lease) origin.Fill) {
					before = run(lease)
					close(began)
					select {
					case <-retired:
						after = run(lease)
					case <-t.Context().Done():
					}
				})
			})
			select {
			case <-began:
			case err := <-ended:
				t.Fatal(err)
			}
			f.retireIndex(c.retire)
			f.exec("UPDATE t SET rev = 1")
			close(retired)
			shardtest.Must(t, <-ended)
			if before.Outcome != origin.Found || after.Outcome != origin.Found && !strings.Contains(after.Error, "no longer maintained") {
				t.Errorf("got outcomes %d %s, and then %d %s", before.Outcome, before.Error, after.Outcome, after.Error)
			}
			// The dead index is still there, and must not stand in the way of a new transaction.
			if got := f.fill(f.lease(replica, "t:5")); got.Outcome != origin.Absent {
				t.Errorf("a row that does not exist has outcome %d %s", got.Outcome, got.Error)
			}
		})
	}
}

// retireIndex starts a statement that drops an index concurrently, and holds it up once the index is dead.
func (f *fixture) retireIndex(sql string) {
	ctx, primary := f.t.Context(), f.Primary()
	retiring := pgtest.Connect(f.t, primary.DSN)
	read := func() pgx.Tx {
		tx, err := pgtest.Connect(f.t, primary.DSN).Begin(ctx)
		shardtest.Must(f.t, err)
		_, err = tx.Exec(ctx, "LOCK t IN ACCESS SHARE MODE")
		shardtest.Must(f.t, err)
		return tx
	}
	reader, ended := read(), make(chan struct{})
	go func() {
		defer close(ended)
		_, _ = retiring.Exec(ctx, sql) // the test's end cancels it
	}()
	f.t.Cleanup(func() { <-ended })
	// It waits for the table's readers before it marks the index dead, and again before it drops it.
	shardtest.AwaitSQL(f.t, primary, `SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'virtualxid' AND NOT granted AND
		(SELECT backend_type FROM pg_stat_activity a WHERE a.pid = pg_locks.pid) = 'client backend'
		AND NOT EXISTS (SELECT FROM pg_stat_progress_create_index WHERE phase <> 'waiting for readers before marking dead'))`)
	read()
	shardtest.Must(f.t, reader.Rollback(ctx))
	shardtest.AwaitSQL(f.t, primary, "SELECT EXISTS (SELECT FROM pg_index WHERE NOT indislive)")
}
