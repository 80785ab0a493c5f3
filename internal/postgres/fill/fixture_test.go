package fill_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog"
	"github.com/freshet/freshet/internal/postgres/fill"
	"github.com/freshet/freshet/internal/postgres/setup"
	"github.com/freshet/freshet/internal/reactor"
)

const plainSQL = `CREATE TABLE t (id bigint PRIMARY KEY, status varchar(10), rev bigint);
	INSERT INTO t VALUES (1, 'new', 0)`

// contrary holds the defaults under which a careless fill gives other bytes or wrong bounds.
var contrary = map[string]string{
	"default_transaction_isolation": "repeatable read",
	"timezone":                      "Asia/Kathmandu",
	"datestyle":                     "German",
	"intervalstyle":                 "sql_standard",
	"extra_float_digits":            "-5",
	"bytea_output":                  "escape",
	"enable_partition_pruning":      "off",
	"unix_socket_directories":       ".", // for bySocket
}

// fixture is a shard that caches the table t, and a filler.
type fixture struct {
	*pgshard.Shard
	t      testing.TB
	spec   config.Spec
	table  origin.Table
	filler *fill.Filler
}

func start(t testing.TB, replicas int, schema string, columns ...string) *fixture {
	t.Helper()
	return startWith(t, replicas, schema, config.Table{Columns: columns})
}

// startWith takes the table's settings, but for its name and relation.
func startWith(t testing.TB, replicas int, schema string, table config.Table) *fixture {
	t.Helper()
	f := &fixture{
		Shard:  pgtest.Start(t, pgtest.Options{Replicas: replicas, Async: true, Settings: contrary}),
		t:      t,
		filler: fill.New(fill.Options{Run: onLoop(t), ApplicationName: "filler"}),
	}
	t.Cleanup(f.filler.Close)
	f.spec = config.Spec{
		Routing: keyspace.Routing{By: keyspace.Modulo, Buckets: 4},
		Shards:  []config.Shard{{Members: []config.Member{{Name: "m", URL: f.Primary().TierURL}}}},
	}
	f.exec(schema)
	f.declare(table)
	return f
}

func (f *fixture) declare(table config.Table) {
	f.t.Helper()
	table.Name, table.Relation = "t", "t"
	f.spec.Tables = []config.Table{table}
	f.replan()
}

// exec runs SQL on the primary, and waits for the replicas.
func (f *fixture) exec(sql string) {
	f.t.Helper()
	pgtest.Exec(f.t, f.Primary(), sql)
	if err := f.CatchUp(f.t.Context()); err != nil {
		f.t.Fatal(err)
	}
}

// replan brings the set-up and the plan in line with the schema.
func (f *fixture) replan() {
	f.t.Helper()
	f.exec(setup.SQL(f.spec, 0, pgshard.TierRole))
	schema, err := catalog.Load(f.t.Context(), pgtest.Connect(f.t, f.Primary().TierURL).PgConn(), f.spec)
	if err != nil {
		f.t.Fatal(err)
	}
	if f.table = schema.Tables[0]; f.table.Problem != "" {
		f.t.Fatal(f.table.Problem)
	}
}

func (f *fixture) lease(m *pgshard.Member, key string) origin.Lease {
	bucket, _ := f.table.Bucket(key) // The filler must refuse a bad key by itself.
	return origin.Lease{
		Key: key, Bucket: bucket, Plan: f.table.Plan, Member: m.TierURL, Primary: m == f.Primary(),
		Lifetime: time.Minute, Void: origin.ServerTime(time.Now().Add(time.Hour).UnixMicro()),
	}
}

func (f *fixture) begin(lease origin.Lease) <-chan origin.Fill {
	result := make(chan origin.Fill, 1)
	f.filler.Fill(lease, func(fill origin.Fill) { result <- fill })
	return result
}

func (f *fixture) fill(lease origin.Lease) origin.Fill { return <-f.begin(lease) }

func (f *fixture) expectRow(lease origin.Lease, want string) {
	f.t.Helper()
	if got := f.fill(lease); got.Outcome != origin.Found || string(got.Row) != want {
		f.t.Errorf("%s: got outcome %d %s\n%.2000s, want\n%.2000s", lease.Key, got.Outcome, got.Error, got.Row, want)
	}
}

func (f *fixture) expectFailure(lease origin.Lease, want string) {
	f.t.Helper()
	if got := f.fill(lease); got.Outcome != origin.Failed || got.Row != nil || !strings.Contains(got.Error, want) {
		f.t.Errorf("%s: got outcome %d, row %s and error %q, want a failure with %q", lease.Key, got.Outcome, got.Row, got.Error, want)
	}
}

// eachRoute runs a test with fills that go straight to a member, and again through PgBouncer.
func eachRoute(t *testing.T, test func(t *testing.T, route func(*pgshard.Member) string)) {
	t.Parallel()
	t.Run("direct", func(t *testing.T) {
		t.Parallel()
		test(t, func(m *pgshard.Member) string { return m.TierURL })
	})
	t.Run("pgbouncer", func(t *testing.T) {
		t.Parallel()
		test(t, func(m *pgshard.Member) string { return startPooler(t, m) })
	})
	t.Run("socket", func(t *testing.T) {
		t.Parallel()
		test(t, func(m *pgshard.Member) string { return bySocket(t, m) })
	})
}

// bySocket returns a URL of a member's Unix socket. It goes through a link, since a socket's path must be short.
func bySocket(t *testing.T, m *pgshard.Member) string {
	t.Helper()
	_, port, _ := strings.Cut(m.Addr, ":")
	link := filepath.Join(os.TempDir(), "freshet-"+rand.Text())
	if err := os.Symlink(m.DataDir, link); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.Remove(link) })
	hba := filepath.Join(link, "pg_hba.conf")
	rules, err := os.ReadFile(hba)
	shardtest.Must(t, errors.Join(err, os.WriteFile(hba, append([]byte("local all all trust\n"), rules...), 0o600)))
	pgtest.Exec(t, m, "SELECT pg_reload_conf()")
	url := fmt.Sprintf("postgres://%s@/postgres?host=%s&port=%s", pgshard.TierRole, link, port)
	shardtest.Await(t, "the socket takes a login", func() bool {
		conn, err := pgconn.Connect(t.Context(), url)
		return err == nil && conn.Close(t.Context()) == nil
	})
	return url
}

// onLoop runs a filler's tasks as a node does.
func onLoop(t testing.TB) func(func(postgres.Task)) {
	loop, err := reactor.Start()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(loop.Close)
	return func(work func(postgres.Task)) { loop.Run(func(task *reactor.Task) { work(task) }) }
}

func startPooler(t testing.TB, m *pgshard.Member) (url string) {
	t.Helper()
	return shardtest.StartPooler(t, m, pgshard.TierRole)
}
