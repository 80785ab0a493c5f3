package fill_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
)

// BenchmarkCost gives the CPU time of the member's backends for a batch of one key.
func BenchmarkCost(b *testing.B) {
	const plain, rest = "CREATE TABLE t (id bigint PRIMARY KEY, status text, body text)", ", 'new', repeat('x', 400)"
	const rows = 1000
	hashed := func(count int) string {
		return fmt.Sprintf(`%s PARTITION BY HASH (id); DO $$ BEGIN FOR n IN 0..%d - 1 LOOP
			EXECUTE format('CREATE TABLE t_%%s PARTITION OF t FOR VALUES WITH (MODULUS %[2]d, REMAINDER %%1$s)', n); END LOOP; END $$`, plain, count)
	}
	const listed = "CREATE TABLE t (k bigint, id bigint, status text, body text, PRIMARY KEY (k, id))"
	last20 := config.Table{By: []string{"k"}, Order: []config.SortKey{"id desc"}, Limit: 20}
	lookups := map[string]config.Table{"list-of-4": last20, "list-of-20": last20, "list-own-indexes": {By: []string{"k"}, MaxRows: 8}}
	const ownIndexes = `CREATE TABLE t (k bigint, id bigint, status text, body text, PRIMARY KEY (id, k)) PARTITION BY HASH (k); DO $$ BEGIN FOR n IN 0..99 LOOP
		EXECUTE format('CREATE TABLE t_%s PARTITION OF t FOR VALUES WITH (MODULUS 100, REMAINDER %1$s); CREATE INDEX ON t_%1$s (k)', n); END LOOP; END $$`
	for _, c := range []struct {
		name, schema, row, key string
		want                   origin.Outcome
		pooled                 bool
	}{
		{"found", plain, "n" + rest, "t:%d", origin.Found, false},
		{"absent", plain, "-n" + rest, "t:%d", origin.Absent, false},
		{"large", plain, "n, 'new', (SELECT string_agg(md5(n || '.' || i), '') FROM generate_series(1, 500) i)", "t:%d", origin.Found, false},
		{"two-columns", "CREATE TABLE t (id bigint, k text, status text, body text, PRIMARY KEY (id, k))", "n, 'k' || n" + rest, "t:%d:k%[1]d", origin.Found, false},
		{"8-partitions", hashed(8), "n" + rest, "t:%d", origin.Found, false},
		{"40-partitions", hashed(40), "n" + rest, "t:%d", origin.Found, false},
		{"pooled", plain, "n" + rest, "t:%d", origin.Found, true},
		{"list-of-4", listed, "n, generate_series(1, 4)" + rest, "t:%d", origin.Found, false},
		{"list-of-20", listed, "n, generate_series(1, 50)" + rest, "t:%d", origin.Found, false},
		{"list-own-indexes", ownIndexes, "n, generate_series(1, 4)" + rest, "t:%d", origin.Found, false},
	} {
		b.Run(c.name, func(b *testing.B) {
			f := startWith(b, 0, fmt.Sprintf("%s; INSERT INTO t SELECT %s FROM generate_series(1, %d) n; ANALYZE t", c.schema, c.row, rows), lookups[c.name])
			member, n := f.Primary().TierURL, 0
			if c.pooled {
				member = startPooler(b, f.Primary())
			}
			next := func() {
				n = (n + 997) % rows
				lease := f.lease(f.Primary(), fmt.Sprintf(c.key, n+1))
				lease.Member = member
				if got := f.fill(lease); got.Outcome != c.want {
					b.Fatalf("got outcome %d %s", got.Outcome, got.Error)
				}
			}
			for range 50 {
				next()
			}
			before := fillersCPU(b, f.Primary())
			for b.Loop() {
				next()
			}
			b.ReportMetric(float64((fillersCPU(b, f.Primary())-before).Microseconds())/float64(b.N), "backend-µs/op")
		})
	}
}

func fillersCPU(b *testing.B, m *pgshard.Member) (total time.Duration) {
	for _, pid := range pgtest.Value[[]int](b, m, "SELECT array_agg(pid) FROM pg_stat_activity WHERE application_name = 'filler'") {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", pid))
		shardtest.Must(b, err)
		var ran time.Duration
		_, err = fmt.Sscan(string(stat), &ran)
		shardtest.Must(b, err)
		total += ran
	}
	return total
}
