package setup_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/postgres/setup"
	"github.com/freshet/freshet/internal/sandbox/pgshard"
	"github.com/freshet/freshet/internal/sandbox/pgtest"
)

const tripsSQL = "CREATE TABLE trips (id bigint PRIMARY KEY, status text)"

// specOf describes a store of the given size, with eight buckets and the table trips.
func specOf(shards int) config.Spec {
	return config.Spec{
		Routing: keyspace.Routing{By: keyspace.Modulo, Buckets: 8},
		Tables:  []config.Table{{Name: "trips", Relation: "trips"}},
		Shards:  make([]config.Shard, shards),
	}
}

func start(t *testing.T, spec config.Spec, shard keyspace.Shard) *pgshard.Member {
	t.Helper()
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, primary, tripsSQL)
	pgtest.Exec(t, primary, setup.SQL(spec, shard, pgshard.TierRole))
	return primary
}

func expectError(t *testing.T, m *pgshard.Member, sql, want string) {
	t.Helper()
	if err := m.Exec(t.Context(), sql); err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got error %v, want %q", err, want)
	}
}

func expect(t *testing.T, m *pgshard.Member, expression, want string) {
	t.Helper()
	if got := pgtest.Value[string](t, m, "SELECT coalesce(("+expression+")::text, '')"); got != want {
		t.Errorf("%s: got %q, want %q", expression, got, want)
	}
}

const owned = "SELECT string_agg(bucket || '@' || epoch, ' ' ORDER BY bucket) FROM freshet.ownership WHERE owned"

func TestAMoveSurvivesRetriesAndAnotherSetUp(t *testing.T) {
	t.Parallel()
	spec := specOf(2)
	from, to := start(t, spec, 0), start(t, spec, 1)
	expect(t, to, owned, "1@1 3@1 5@1 7@1")
	for range 2 {
		expect(t, from, "freshet.release('{0,2}')", "2")
		expect(t, to, "freshet.take('{0,2}', 2)", "3")
		pgtest.Exec(t, from, setup.SQL(spec, 0, pgshard.TierRole))
		expect(t, from, owned, "4@1 6@1")
		expect(t, to, owned, "0@3 1@1 2@3 3@1 5@1 7@1")
		expect(t, to, "SELECT epoch FROM freshet.shard", "3")
	}
	expect(t, to, "freshet.release('{0}')", "4")
	expect(t, from, "freshet.take('{0}', 4)", "5")

	expectError(t, to, "SELECT freshet.take('{0}', 2)", "pass the epoch of the latest release")
	expectError(t, to, "SELECT freshet.take('{4}', NULL)", "pass the epoch that freshet.release returned")
	expectError(t, to, "SELECT freshet.release('{4}')", "never owned bucket 4")
	for _, buckets := range []string{"{8}", "{-1}", "{}", "{1,NULL}"} {
		expectError(t, to, "SELECT freshet.release('"+buckets+"')", "from 0 to 7")
	}
	expectError(t, to, "SET ROLE freshet; SELECT freshet.release('{1}')", "permission denied")
	expectError(t, to, "SET ROLE freshet; UPDATE freshet.ownership SET owned = true", "permission denied")
	expectError(t, to, setup.SQL(spec, 0, pgshard.TierRole), "this database is shard 1")
}

func TestAStoreGrowsWithoutABucketGettingTwoOwners(t *testing.T) {
	t.Parallel()
	old, spec := start(t, specOf(2), 1), specOf(3)
	expectError(t, old, setup.SQL(spec, 1, pgshard.TierRole), "set routing.initial_shards to 2")
	spec.Routing.InitialShards = 2
	expect(t, start(t, spec, 2), owned, "")

	expect(t, old, "freshet.release('{3,5}')", "2")
	spec.Routing.Buckets = 12
	expectError(t, old, setup.SQL(spec, 1, pgshard.TierRole), "do not split into 12")
	spec.Routing.Buckets = 16
	pgtest.Exec(t, old, setup.SQL(spec, 1, pgshard.TierRole))
	expect(t, old, owned, "1@3 7@3 9@3 15@3")
}

func TestBucketsAreNotSplitUnderRunningNodes(t *testing.T) {
	t.Parallel()
	spec := specOf(1)
	primary := start(t, spec, 0)
	_, err := pgtest.Connect(t, primary.DSN).Exec(t.Context(), "SET application_name = 'freshet:n0:probe'")
	if err != nil {
		t.Fatal(err)
	}
	pgtest.Exec(t, primary, setup.SQL(spec, 0, pgshard.TierRole))
	spec.Routing.Buckets *= 2
	expectError(t, primary, setup.SQL(spec, 0, pgshard.TierRole), "stop them first")
}

func TestSetUpNeverBreaksTheApplicationsWrites(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	const generated = "g int GENERATED ALWAYS AS (v + 1) STORED"
	for schema, want := range map[string]string{
		"CREATE TABLE trips (v int)":                                                                         "no primary key",
		"CREATE TABLE trips (v int PRIMARY KEY DEFERRABLE)":                                                  "deferrable",
		"CREATE UNLOGGED TABLE trips (v int PRIMARY KEY)":                                                    "SET LOGGED",
		"CREATE TABLE trips (v int PRIMARY KEY); ALTER TABLE trips REPLICA IDENTITY NOTHING":                 "replica identity",
		"CREATE TABLE trips (v int, " + generated + " PRIMARY KEY)":                                          "generated column",
		"CREATE TABLE trips (v int PRIMARY KEY, " + generated + "); ALTER TABLE trips REPLICA IDENTITY FULL": "generated column",
		`CREATE TABLE trips (v int PRIMARY KEY) PARTITION BY LIST (v);
		 CREATE TABLE rest PARTITION OF trips DEFAULT; ALTER TABLE rest REPLICA IDENTITY NOTHING`: "replica identity of public.rest",
		// The child has no replica identity, so it must stay out of the publication.
		"CREATE TABLE trips (v int PRIMARY KEY); CREATE TABLE child () INHERITS (trips); INSERT INTO child VALUES (5)": "",
		// A column list in the publication would make this table's updates fail.
		"CREATE TABLE trips (v int PRIMARY KEY, private text); ALTER TABLE trips REPLICA IDENTITY FULL": "",
	} {
		pgtest.Exec(t, primary, "DROP TABLE IF EXISTS trips CASCADE; "+schema)
		spec := specOf(1)
		spec.Tables[0].Columns = []string{"v"}
		if sql := setup.SQL(spec, 0, pgshard.TierRole); want == "" {
			pgtest.Exec(t, primary, sql)
		} else {
			expectError(t, primary, sql, want)
		}
		pgtest.Exec(t, primary, "INSERT INTO trips VALUES (1); UPDATE trips SET v = v + 1; DELETE FROM trips")
	}
}

func TestTheColumnThatSelectsAShardIsNotGuessed(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, primary, "CREATE TABLE trips (id bigint, city int, PRIMARY KEY (id, city))")
	spec := specOf(2)
	expectError(t, primary, setup.SQL(spec, 0, pgshard.TierRole), "set route_by")
	spec.Tables[0].RouteBy = "city"
	pgtest.Exec(t, primary, setup.SQL(spec, 0, pgshard.TierRole))
}

func TestNamesFromTheConfigurationStayNames(t *testing.T) {
	t.Parallel()
	const odd = `o'd\d $$ %s :x "é`
	quoted := `"` + strings.ReplaceAll(odd, `"`, `""`) + `"`
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, primary, fmt.Sprintf("CREATE SCHEMA %[1]s; CREATE TABLE %[1]s.%[1]s (id int PRIMARY KEY, %[1]s text, private text)", quoted))
	spec := specOf(1)
	spec.Tables = []config.Table{{Name: "odd", Relation: quoted + "." + quoted, Columns: []string{odd}}}
	pgtest.Exec(t, primary, setup.SQL(spec, 0, odd))

	asTier := fmt.Sprintf("SET ROLE %s; ", quoted)
	pgtest.Exec(t, primary, asTier+fmt.Sprintf("SELECT id, %[1]s FROM %[1]s.%[1]s", quoted))
	expectError(t, primary, asTier+fmt.Sprintf("SELECT private FROM %[1]s.%[1]s", quoted), "permission denied")
	expectError(t, primary, asTier+fmt.Sprintf("DELETE FROM %[1]s.%[1]s", quoted), "permission denied")
	expect(t, primary, "SELECT (rolreplication, rolsuper, rolcreaterole, rolbypassrls) FROM pg_roles WHERE rolname LIKE 'o''d%'", "(t,f,f,f)")
}

func TestSetUpRestoresThePublication(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(1), 0)
	pgtest.Exec(t, primary, `CREATE TABLE keyless (v int);
		ALTER PUBLICATION freshet SET (publish = 'insert');
		ALTER PUBLICATION freshet SET TABLE keyless, trips WHERE (id > 0)`)
	pgtest.Exec(t, primary, setup.SQL(specOf(1), 0, pgshard.TierRole))
	expect(t, primary, "SELECT string_agg(concat(tablename, rowfilter), ' ' ORDER BY tablename) FROM pg_publication_tables", "trips")
	expect(t, primary, "SELECT pubupdate AND pubdelete AND pubtruncate FROM pg_publication", "true")
}
