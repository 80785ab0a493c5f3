package fill_test

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/fill"
)

// manyMore makes t, which is partitioned by range, a wide table. It leaves the keys below 1000 alone.
const manyMore = `DO $$ BEGIN FOR n IN 1..20 LOOP
	EXECUTE format('CREATE TABLE t_%s PARTITION OF t FOR VALUES FROM (%s) TO (%s)', n, n * 1000, n * 1000 + 1000); END LOOP; END $$`

// partitionBounds has formats for the bounds of partition n of count. The keys 2n and 2n + 1 have one.
var partitionBounds = map[string]string{
	"range": "format('FROM (%s) TO (%s)', 2 * n, 2 * n + 2)",
	"list":  "format('IN (%s, %s)', 2 * n, 2 * n + 1)",
	"hash":  "format('WITH (MODULUS %s, REMAINDER %s)', count, n)",
}

// startPartitioned makes t with so many partitions, and the even keys below twice that. Only a hashed one has no default.
func startPartitioned(t testing.TB, kind string, count int) *fixture {
	f := start(t, 0, "CREATE TABLE t (id bigint PRIMARY KEY) PARTITION BY "+kind+" (id)")
	f.exec("DROP SCHEMA freshet CASCADE; DROP PUBLICATION freshet") // until the partitions are there, which is quicker
	f.exec(fmt.Sprintf(`DO $$ DECLARE count int = %d; BEGIN FOR n IN 0..count - 1 LOOP
		EXECUTE format('CREATE TABLE t_%%s PARTITION OF t FOR VALUES %%s', n, %s); COMMIT; END LOOP; END $$`, count, partitionBounds[kind]))
	if kind != "hash" {
		f.exec("CREATE TABLE rest PARTITION OF t DEFAULT")
	}
	if count > 1000 {
		f.exec("ALTER SYSTEM SET max_locks_per_transaction = 1024")
		if err := cmp.Or(f.Primary().Stop(t.Context()), f.Primary().Start(t.Context())); err != nil {
			t.Fatal(err)
		}
	}
	f.exec(fmt.Sprintf("INSERT INTO t SELECT 2 * n FROM generate_series(0, %d) n", count-1))
	f.replan()
	return f
}

func (f *fixture) expectAbsent(lease origin.Lease) {
	f.t.Helper()
	if got := f.fill(lease); got.Outcome != origin.Absent {
		f.t.Fatalf("%s: got outcome %d %s", lease.Key, got.Outcome, got.Error)
	}
}

// The server would try a plan for all partitions at the sixth lookup, or at once if the role says so.
func TestAFillLocksOnlyItsOwnPartition(t *testing.T) {
	eachRoute(t, func(t *testing.T, route func(*pgshard.Member) string) {
		for kind := range partitionBounds {
			f := startPartitioned(t, kind, 40)
			f.exec("ALTER ROLE freshet SET plan_cache_mode = force_generic_plan")
			other := pgtest.Value[string](t, f.Primary(), `SELECT min(tableoid::regclass::text) FROM t
				WHERE tableoid <> (SELECT tableoid FROM t WHERE id = 2)`)
			holder := pgtest.Connect(t, f.Primary().DSN).PgConn()
			shardtest.Must(t, holder.Exec(t.Context(), "BEGIN; LOCK "+other).Close())
			lease := f.lease(f.Primary(), "t:2")
			lease.Member = route(f.Primary())
			for range 10 {
				f.expectRow(lease, `{"id":2}`)
			}
		}
	})
}

func TestAWideTableIsPrunedByEveryKindOfKey(t *testing.T) {
	t.Parallel()
	f := start(t, 0, plainSQL+"; CREATE TYPE mood AS ENUM ('ok', 'sad'); CREATE DOMAIN code AS varchar(9)")
	holder := pgtest.Connect(t, f.Primary().DSN).PgConn()
	for _, c := range []struct{ kind, value, key string }{
		{"smallint", "7", "7"}, {`text COLLATE "C"`, "a", "a"}, {"code", "a", "a"}, {"bytea", "a", "61"}, {"date", "2024-02-03", "2024-02-03"},
		{"uuid", "00000000-0000-0000-0000-000000000001", "00000000-0000-0000-0000-000000000001"}, {"mood", "ok", "ok"},
	} {
		f.exec(fmt.Sprintf(`DROP TABLE t; CREATE TABLE t (id int, k %s, PRIMARY KEY (id, k)) PARTITION BY HASH (k);
			DO $$ BEGIN FOR n IN 0..19 LOOP EXECUTE format('CREATE TABLE t_%%s PARTITION OF t FOR VALUES WITH (MODULUS 20, REMAINDER %%1$s)', n); END LOOP; END $$;
			INSERT INTO t VALUES (1, '%s')`, c.kind, c.value))
		f.replan()
		other := pgtest.Value[string](t, f.Primary(), "SELECT CASE WHEN tableoid = 't_0'::regclass THEN 't_1' ELSE 't_0' END FROM t")
		shardtest.Must(t, holder.Exec(t.Context(), "BEGIN; LOCK "+other).Close())
		for range 10 {
			if got := f.fill(f.lease(f.Primary(), "t:1:"+c.key)); got.Outcome != origin.Found {
				t.Fatalf("%s: got outcome %d %s", c.kind, got.Outcome, got.Error)
			}
		}
		shardtest.Must(t, holder.Exec(t.Context(), "ROLLBACK").Close())
	}
	unknown := f.lease(f.Primary(), "t:1:glad")
	f.expectAbsent(unknown)
	f.exec("ALTER TYPE mood ADD VALUE 'glad'")
	f.exec("INSERT INTO t VALUES (1, 'glad')")
	f.expectFailure(unknown, "")
	f.replan()
	f.expectRow(f.lease(f.Primary(), "t:1:glad"), `{"id":1,"k":"glad"}`)
}

func TestAbsencesInAWideTableReadItsPartitionsOnlyAfterAChange(t *testing.T) {
	t.Parallel()
	f := startPartitioned(t, "range", 40)
	lease := f.lease(f.Primary(), "t:3")
	// A session reports what it has read when it ends.
	const reads = "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_sys_tables WHERE relname = 'pg_inherits'"
	readBy := func(fills int) int {
		before := pgtest.Value[int](t, f.Primary(), reads)
		for range fills {
			f.expectAbsent(lease)
		}
		f.filler.HangUp(lease.Member)
		shardtest.AwaitSQL(t, f.Primary(), "SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'filler')")
		return pgtest.Value[int](t, f.Primary(), reads) - before
	}
	readBy(1)
	if read := readBy(1000); read == 0 || read > 1000*40/4 {
		t.Errorf("1000 fills read %d rows of pg_inherits", read)
	}
	for range 3 {
		f.expectAbsent(lease)
	}
	f.exec("ALTER TABLE t DETACH PARTITION t_7")
	f.expectFailure(lease, "partitions or children have changed")
	f.expectFailure(lease, "partitions or children have changed")
	f.replan()
	for range 3 {
		f.expectAbsent(f.lease(f.Primary(), "t:3"))
	}
}

func BenchmarkPartitions(b *testing.B) {
	for _, kind := range []string{"range", "list", "hash"} {
		for _, count := range []int{10, 10_000} {
			b.Run(fmt.Sprint(kind, "/", count), func(b *testing.B) { benchmarkPartitions(b, kind, count) })
		}
	}
}

func benchmarkPartitions(b *testing.B, kind string, count int) {
	f := startPartitioned(b, kind, count)
	f.exec("VACUUM ANALYZE")
	run := func(name, member string, odd int, before func()) {
		b.Run(name, func(b *testing.B) {
			var failures int
			for n := 0; b.Loop(); n = (n + 997) % count {
				before()
				lease := f.lease(f.Primary(), fmt.Sprint("t:", 2*n+odd))
				if lease.Member = member; f.fill(lease).Outcome == origin.Failed {
					failures++
				}
			}
			b.ReportMetric(float64(failures)/float64(b.N), "failed/op")
		})
	}
	direct, pooler, loop := f.Primary().TierURL, startPooler(b, f.Primary()), onLoop(b)
	run("found", direct, 0, func() {})
	run("absent", direct, 1, func() {})
	run("pooled-found", pooler, 0, func() {})
	run("pooled-absent", pooler, 1, func() {})
	run("new-connection", direct, 0, func() {
		f.filler.Close()
		f.filler = fill.New(fill.Options{Run: loop})
	})
	f.filler.Close()
}
