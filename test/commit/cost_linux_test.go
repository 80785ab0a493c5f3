package commit_test

import (
	"context"
	"crypto/md5"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// BenchmarkTokenCost reports the backend's CPU time for a one-row transaction with the interlock and its token, and its
// ratio to that of one on a table that is not cached. The two take turns on one connection.
func BenchmarkTokenCost(b *testing.B) {
	for replicas, acks := range []config.Acks{config.AcksPrimary, config.AcksQuorum} {
		b.Run(string(acks), func(b *testing.B) {
			primary := startCostShard(b, replicas, acks)
			for _, shape := range keyShapes {
				rows := pgtest.Value[[]int](b, primary, "SELECT array_agg(n) FROM "+shape.table)
				for _, way := range commitWays {
					b.Run(shape.name+"/"+way.name, func(b *testing.B) { compareCost(b, newCostWriter(b, primary), way.run, shape, rows) })
				}
			}
		})
	}
}

// BenchmarkFirstWrite reports the CPU time that a new backend has used once it is logged in, and once it has made one write.
func BenchmarkFirstWrite(b *testing.B) {
	primary := startCostShard(b, 1, config.AcksQuorum)
	row := pgtest.Value[int](b, primary, "SELECT min(n) FROM numbers")
	measure := func(table string, way commitWay) func(*testing.B) {
		return func(b *testing.B) {
			var login, all time.Duration
			for b.Loop() {
				w := newCostWriter(b, primary)
				login += w.backendTime()
				check(b, way(w, rowChange{"UPDATE " + table + " SET version = version + 1 WHERE n = $1", row, []string{numberKey(row)}}))
				all += w.backendTime()
				check(b, w.conn.Close(w.ctx))
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(login.Microseconds())/float64(b.N), "login-µs")
			b.ReportMetric(float64(all.Microseconds())/float64(b.N), "backend-µs")
		}
	}
	for _, table := range []string{"numbers", "listed"} {
		b.Run(table+"/plain", measure("plain_"+table, withoutToken))
		for _, way := range commitWays {
			b.Run(table+"/"+way.name, measure(table, way.run))
		}
	}
}

type keyShape struct {
	name, table string
	count       int
	key         func(n int) string
}

func numberKey(n int) string { return fmt.Sprint("numbers:", n) }

var keyShapes = []keyShape{
	{"none", "numbers", 0, numberKey},
	{"one", "numbers", 1, numberKey},
	{"four", "numbers", 4, numberKey},
	{"lookups", "listed", 1, numberKey},
	{"text", "texts", 1, func(n int) string { return fmt.Sprint("texts:rider-", n) }},
	{"uuid", "uuids", 1, func(n int) string {
		sum := md5.Sum(fmt.Append(nil, n))
		return fmt.Sprintf("uuids:%x-%x-%x-%x-%x", sum[:4], sum[4:6], sum[6:8], sum[8:10], sum[10:])
	}},
	{"pair", "pairs", 1, func(n int) string { return fmt.Sprintf("pairs:city-%d:%[1]d", n) }},
}

// startCostShard returns one shard of two, so that writes meet both of the interlock's conditions.
func startCostShard(b *testing.B, replicas int, acks config.Acks) *pgshard.Member {
	primary := pgtest.Start(b, pgtest.Options{Replicas: replicas}).Primary()
	spec := config.Spec{Routing: keyspace.Routing{By: keyspace.Modulo, Buckets: 1024}, Shards: []config.Shard{{Acks: acks}, {Acks: acks}}}
	hashed := func(function string) config.TableRouting {
		return config.TableRouting{By: keyspace.Hash, Function: function}
	}
	var fill string
	for _, t := range []struct {
		config.Table
		id, key string
	}{
		{config.Table{Name: "numbers"}, "n::bigint", "id"},
		{config.Table{Name: "listed", RouteBy: "id"}, "n::bigint", "id, n"},
		{config.Table{Name: "texts", Routing: hashed("crc32")}, "'rider-' || n", "id"},
		{config.Table{Name: "uuids", Routing: hashed("postgres")}, "md5(n::text)::uuid", "id"},
		{config.Table{Name: "pairs", Routing: hashed("murmur3"), RouteBy: "id"}, "'city-' || n", "id, n"},
	} {
		rows := "SELECT " + t.id + " AS id, n, 0 AS version FROM generate_series(1, 2000) n"
		for _, name := range []string{t.Name, "plain_" + t.Name} {
			pgtest.Exec(b, primary, fmt.Sprintf("CREATE TABLE %s AS %s LIMIT 0; ALTER TABLE %[1]s ADD PRIMARY KEY (%[3]s), ADD UNIQUE (n)", name, rows, t.key))
			fill += fmt.Sprintf("INSERT INTO %s %s WHERE freshet.owns_row('%s', %s);", name, rows, t.Name, t.id)
		}
		spec.Tables = append(spec.Tables, t.Table)
	}
	unwritten := config.Where{"version": {Values: []string{"0"}}}
	spec.Tables = append(spec.Tables,
		config.Table{Name: "sole", Relation: "listed", RouteBy: "id", Key: []string{"id", "n"}, Where: unwritten},
		config.Table{Name: "open", Relation: "listed", RouteBy: "id", By: []string{"id"}, Where: unwritten, MaxRows: 8},
		config.Table{Name: "last", Relation: "listed", RouteBy: "id", By: []string{"id"}, Order: []config.SortKey{"n desc"}, Limit: 10})
	pgtest.Exec(b, primary, setup.SQL(spec, 0, pgshard.TierRole))
	pgtest.Exec(b, primary, fill+"ANALYZE")
	return primary
}

// costWriter is one connection, as pgx and as database/sql see it.
type costWriter struct {
	b    *testing.B
	ctx  context.Context
	db   *sql.Conn
	conn *pgx.Conn
}

func newCostWriter(b *testing.B, primary *pgshard.Member) *costWriter {
	db, err := sql.Open("pgx", primary.DSN)
	check(b, err)
	w := &costWriter{b: b, ctx: context.Background()}
	w.db, err = db.Conn(w.ctx)
	check(b, err)
	b.Cleanup(func() { _, _ = w.db.Close(), db.Close() })
	check(b, w.db.Raw(func(conn any) error {
		w.conn = conn.(*stdlib.Conn).Conn()
		return nil
	}))
	return w
}

func (w *costWriter) backendTime() (used time.Duration) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", w.conn.PgConn().PID()))
	check(w.b, err)
	_, err = fmt.Sscan(string(text), &used)
	check(w.b, err)
	return used
}

func (w *costWriter) begin(c rowChange) pgx.Tx {
	tx, err := w.conn.Begin(w.ctx)
	check(w.b, err)
	_, err = tx.Exec(w.ctx, c.sql, c.row)
	check(w.b, err)
	return tx
}

type rowChange struct {
	sql  string
	row  int
	keys []string
}

type commitWay func(*costWriter, rowChange) error

func withoutToken(w *costWriter, c rowChange) error { return w.begin(c).Commit(w.ctx) }

// endWith runs the change, and then a query that begins with COMMIT.
func (w *costWriter) endWith(c rowChange, query string) error {
	return pgx.BeginTxFunc(w.ctx, w.conn, pgx.TxOptions{CommitQuery: query}, func(tx pgx.Tx) error {
		_, err := tx.Exec(w.ctx, c.sql, c.row)
		return err
	})
}

var commitWays = []struct {
	name string
	run  commitWay
}{
	{"interlock", withoutToken},
	{"floor", func(w *costWriter, c rowChange) error {
		return w.endWith(c, "COMMIT; SELECT pg_current_wal_flush_lsn()")
	}},
	{"function", func(w *costWriter, c rowChange) error {
		return w.endWith(c, "COMMIT; SELECT freshet.token("+strings.TrimPrefix("'"+strings.Join(c.keys, "', '")+"'", "''")+")")
	}},
	{"ticket", func(w *costWriter, c rowChange) error {
		return pgx.BeginFunc(w.ctx, w.conn, func(tx pgx.Tx) error {
			_, err := tx.Exec(w.ctx, c.sql+" RETURNING freshet.ticket(VARIADIC $2)", c.row, c.keys)
			return err
		})
	}},
	{"Write", func(w *costWriter, c rowChange) error {
		return new(freshet.Session).Write(w.ctx, w.conn, func(tx *freshet.Tx) error {
			tx.Changed(c.keys...)
			_, err := tx.Exec(w.ctx, c.sql, c.row)
			return err
		})
	}},
	{"Commit", func(w *costWriter, c rowChange) error {
		return new(freshet.Session).Commit(w.ctx, w.begin(c), c.keys...)
	}},
	{"CommitSQL", func(w *costWriter, c rowChange) error {
		tx, err := w.db.BeginTx(w.ctx, nil)
		check(w.b, err)
		_, err = tx.ExecContext(w.ctx, c.sql, c.row)
		check(w.b, err)
		return new(freshet.Session).CommitSQL(w.ctx, tx, c.keys...)
	}},
}

func compareCost(b *testing.B, w *costWriter, way commitWay, shape keyShape, rows []int) {
	const turnLength = 50
	turn := func(table string, run commitWay) time.Duration {
		before := w.backendTime()
		for range turnLength {
			first := rand.IntN(len(rows) - shape.count)
			change := rowChange{sql: "UPDATE " + table + " SET version = version + 1 WHERE n = $1", row: rows[first]}
			for _, n := range rows[first:][:shape.count] {
				change.keys = append(change.keys, shape.key(n))
			}
			check(b, run(w, change))
		}
		return (w.backendTime() - before) / turnLength
	}
	// A session's first transactions make its plans.
	turn("plain_"+shape.table, withoutToken)
	turn(shape.table, way)
	var plain, cached time.Duration
	for b.Loop() {
		plain += turn("plain_"+shape.table, withoutToken)
		cached += turn(shape.table, way)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(plain.Microseconds())/float64(b.N), "plain-µs")
	b.ReportMetric(float64(cached.Microseconds())/float64(b.N), "backend-µs")
	b.ReportMetric(float64(cached)/float64(plain), "ratio")
}
