package setup_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/setup"
	"github.com/freshet/freshet/internal/postgres/sqltext"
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

func TestAStoreGrowsWithoutABucketGettingTwoOwners(t *testing.T) {
	t.Parallel()
	old, spec := start(t, specOf(2), 1), specOf(3)
	expectError(t, old, setup.SQL(spec, 1, pgshard.TierRole), "set routing.initial_shards to 2")
	spec.Routing.InitialShards = 2
	expect(t, start(t, spec, 2), owned, "")

	release(t, old, "{3,5}")
	spec.Routing.Buckets = 12
	expectError(t, old, setup.SQL(spec, 1, pgshard.TierRole), "do not split into 12")
	spec.Routing.Buckets = 16
	pgtest.Exec(t, old, setup.SQL(spec, 1, pgshard.TierRole))
	expect(t, old, owned, "1@1 7@1 9@1 15@1")
}

func TestAShardThatWasSplitUnevenlyIsNotTakenForAGarbledOne(t *testing.T) {
	t.Parallel()
	spec := specOf(3)
	m := start(t, spec, 0)
	spec.Routing.Buckets = 16
	for range 2 {
		pgtest.Exec(t, m, setup.SQL(spec, 0, pgshard.TierRole))
	}
	expect(t, m, "SELECT string_agg(bucket::text, ' ' ORDER BY bucket) FROM freshet.ownership", "0 3 6 8 11 14")
	expect(t, m, "freshet.table_restored()", "")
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

func TestALoneBucketIsSplitUnderRunningNodesOnlyOnceTheyAreReady(t *testing.T) {
	t.Parallel()
	spec := specOf(1)
	spec.Routing.Buckets = 1
	primary := start(t, spec, 0)
	if _, err := pgtest.Connect(t, primary.DSN).Exec(t.Context(), "SET application_name = 'freshet:n0:probe'"); err != nil {
		t.Fatal(err)
	}
	const ready = "SET freshet.nodes_ready = on; "
	grown := specOf(2)
	grown.Routing.InitialShards = 1
	expectError(t, primary, ready+setup.SQL(grown, 0, pgshard.TierRole), "stop them first")
	expectError(t, primary, setup.SQL(specOf(1), 0, pgshard.TierRole), "unless they have its new routing")
	pgtest.Exec(t, primary, ready+setup.SQL(specOf(1), 0, pgshard.TierRole))
	expect(t, primary, "SELECT count(*)::text FROM freshet.ownership WHERE owned", "8")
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

func TestTheSetUpRefusesARoutingThatMissesRows(t *testing.T) {
	t.Parallel()
	primary, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf(2)
	pgtest.Exec(t, primary, tripsSQL+"; INSERT INTO trips SELECT generate_series(0, 9998, 2) UNION SELECT 5001")
	script := func() string { return setup.SQL(spec, 0, pgshard.TierRole) }
	expectError(t, primary, script(), "has a row with id = 5001, which routing puts in bucket 1")
	expect(t, primary, "to_regnamespace('freshet')", "")
	pgtest.Exec(t, primary, "DELETE FROM trips WHERE id = 5001")
	pgtest.Exec(t, primary, script())

	// The copy for a move does not get in the way of the same set-up, but another routing is checked.
	pgtest.Exec(t, primary, asMover+"INSERT INTO trips VALUES (1)")
	pgtest.Exec(t, primary, script())
	spec.Tables[0].Routing = config.TableRouting{By: keyspace.Hash, Function: "crc32"}
	expectError(t, primary, script(), "make routing say where")
	pgtest.Exec(t, primary, "SET freshet.check_rows = off; "+script())

	spec.Tables[0].RouteBy = "status"
	expectError(t, primary, script(), "route_by names status, which is not in the primary key")
}

func TestAnOwnerWithoutSuperuserIsToldWhatToAskFor(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, primary, `CREATE ROLE admin; CREATE ROLE app; CREATE SCHEMA rides; GRANT USAGE ON SCHEMA rides TO app;
		CREATE TABLE rides.trips (id bigint PRIMARY KEY); ALTER TABLE rides.trips OWNER TO app`)
	spec := specOf(1)
	spec.Tables[0].Relation = "rides.trips"
	script := "SET SESSION AUTHORIZATION admin; " + setup.SQL(spec, 0, "cache")
	refusal, ok := errors.AsType[*pgconn.PgError](primary.Exec(t.Context(), script))
	if !ok || refusal.Code != "42501" {
		t.Fatalf("got %v", refusal)
	}
	_, grants, _ := strings.Cut(refusal.Message, "\n")
	pgtest.Exec(t, primary, grants)
	pgtest.Exec(t, primary, script)
	pgtest.Exec(t, primary, script)
	pgtest.Exec(t, primary, "SET ROLE cache; SELECT FROM rides.trips; SELECT freshet.token('trips:1')")
	expect(t, primary, published, "trips")
	expect(t, primary, "SELECT pubviaroot FROM pg_publication", "true")

	// With no event trigger, a migration ends with a call.
	pgtest.Exec(t, primary, `GRANT CREATE ON SCHEMA rides TO admin; SET SESSION AUTHORIZATION admin;
		CREATE TABLE rides.next (id bigint PRIMARY KEY); DROP TABLE rides.trips; ALTER TABLE rides.next RENAME TO trips; SELECT freshet.publish()`)
	pgtest.Exec(t, primary, "SET ROLE cache; SELECT FROM rides.trips")
	expect(t, primary, published, "trips")
}

func TestASubscriberOfAllTablesGoesOn(t *testing.T) {
	t.Parallel()
	primary, subscriber := pgtest.Start(t, pgtest.Options{}).Primary(), pgtest.Start(t, pgtest.Options{Number: 1}).Primary()
	pgtest.Exec(t, primary, tripsSQL+"; CREATE PUBLICATION everything FOR ALL TABLES")
	pgtest.Exec(t, subscriber, tripsSQL)
	pgtest.Exec(t, subscriber, "CREATE SUBSCRIPTION copy CONNECTION "+sqltext.Literal(primary.DSN)+" PUBLICATION everything")
	arrives := func(id int) {
		pgtest.Exec(t, primary, "INSERT INTO trips VALUES ($1)", id)
		shardtest.AwaitSQL(t, subscriber, fmt.Sprintf("SELECT EXISTS (SELECT FROM trips WHERE id = %d)", id))
	}
	arrives(0)
	spec := specOf(2)
	spec.Routing.InitialShards = 1
	script := setup.SQL(spec, 0, pgshard.TierRole)
	expectError(t, primary, script, "a subscriber that lacks them would stop")
	arrives(1)

	pgtest.Exec(t, subscriber, setup.SubscriberSQL())
	pgtest.Exec(t, primary, "SET freshet.subscribers_ready = on; "+script)
	pgtest.Exec(t, primary, script)
	release(t, primary, "{7}")
	arrives(2)
}

// pg_dump reads every table and sequence of a database, whoever made them.
func TestTheDatabasesOwnerCanReadAllThatTheSetUpMakes(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(1), 0)
	pgtest.Exec(t, primary, "CREATE ROLE owner")
	expect(t, primary, `SELECT string_agg(relname, ' ') FROM pg_class WHERE relnamespace = 'freshet'::regnamespace AND relkind <> 'i'
		AND (relrowsecurity OR NOT has_schema_privilege('owner', relnamespace, 'USAGE') OR NOT has_table_privilege('owner', oid, 'SELECT'))`, "")
}
