package setup_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/setup"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// A session's plans hold most of a token as constants.
func TestAnOldSessionsTokensFollowEveryChange(t *testing.T) {
	t.Parallel()
	shard, spec := pgtest.Start(t, pgtest.Options{Replicas: 2}), specOf(2)
	pgtest.Exec(t, shard.Primary(), tripsSQL)
	pgtest.Exec(t, shard.Primary(), setup.SQL(spec, 1, pgshard.TierRole))
	shardtest.Must(t, shard.CatchUp(t.Context()))
	server := shard.Replicas()[0]
	conn := pgtest.Connect(t, server.DSN)
	granted := func(key string) token.Part {
		t.Helper()
		part, err := askToken(t, conn, key)
		shardtest.Must(t, err)
		return part
	}

	expectNoToken(t, conn, "trips:1", "on a replica")
	shard.Primary().Kill()
	pgtest.Exec(t, server, "ALTER SYSTEM SET synchronous_standby_names = ''")
	pgtest.Exec(t, server, "SELECT pg_reload_conf(), pg_promote()")
	pgtest.Exec(t, server, "SELECT freshet.admit()")
	if part := granted("trips:1"); part.Position.Timeline != 2 || part.Epoch != 1 {
		t.Errorf("after a promotion: %+v", part)
	}

	pgtest.Exec(t, server, "ALTER DATABASE postgres SET freshet.replicas = 0")
	release(t, server, "{1}")
	expectNoToken(t, conn, "trips:1", "FR002")
	if part := granted("trips:3"); part.Epoch != 2 {
		t.Errorf("after a release: %+v", part)
	}

	if part := granted("riders:3"); len(part.Key) != 0 {
		t.Errorf("for a table that is not cached: %+v", part)
	}
	spec.Tables = append(spec.Tables, config.Table{Name: "riders", RouteBy: "id"})
	pgtest.Exec(t, server, "CREATE TABLE riders (id bigint PRIMARY KEY, city text)")
	pgtest.Exec(t, server, setup.SQL(spec, 1, pgshard.TierRole))
	expectNoToken(t, conn, "riders:2", "FR002")

	before := granted("riders:3")
	pgtest.Exec(t, server, "ALTER TABLE riders DROP CONSTRAINT riders_pkey, ADD PRIMARY KEY (id, city)")
	if short, full := granted("riders:3"), granted("riders:3:oslo"); len(before.Key) == 0 || len(short.Key) != 0 || len(full.Key) == 0 {
		t.Errorf("%+v before a new primary key, and %+v and %+v after it", before, short, full)
	}

	spec.Shards[1].Acks = config.AcksQuorum
	pgtest.Exec(t, server, setup.SQL(spec, 1, pgshard.TierRole))
	expectNoToken(t, conn, "trips:3", "synchronous_standby_names is empty")
}

// That client judges a weak commit itself, by the second column.
func TestTheLastReleasesClientGetsItsTokens(t *testing.T) {
	t.Parallel()
	conn := pgtest.Connect(t, start(t, specOf(1), 0).DSN)
	const released = "SELECT freshet.token(VARIADIC $1::pg_catalog.text[]) /* commit observed */, quorum FROM freshet.shard, " +
		"pg_catalog.set_config('synchronous_commit', 'on', true)"
	for _, noted := range []string{"on 0/1", "local 0/1", "off FFFF/0"} {
		run(t, conn, "SET synchronous_commit = off; SET freshet.commit = '"+noted+"'")
		var text string
		shardtest.Must(t, conn.QueryRow(t.Context(), released, []string{"trips:1"}).Scan(&text, new(bool)))
		if parts := parse(t, text); len(parts) != 1 || !parts[0].Exact || len(parts[0].Key) == 0 {
			t.Errorf("after %q: got %+v", noted, parts)
		}
	}
}

func askToken(t *testing.T, conn *pgx.Conn, key string) (token.Part, error) {
	t.Helper()
	var text string
	if err := conn.QueryRow(t.Context(), "SELECT freshet.token($1)", key).Scan(&text); err != nil {
		return token.Part{}, err
	}
	return parse(t, text)[0], nil
}

func expectEpoch(t *testing.T, conn *pgx.Conn, key string, want keyspace.Epoch) {
	t.Helper()
	if part, err := askToken(t, conn, key); err != nil || part.Epoch != want {
		t.Errorf("%s: got epoch %d and error %v, want epoch %d", key, part.Epoch, err, want)
	}
}

func expectNoToken(t *testing.T, conn *pgx.Conn, key, reason string) {
	t.Helper()
	if _, err := askToken(t, conn, key); err == nil || !strings.Contains(err.Error(), reason) {
		t.Errorf("%s: got %v, want %q", key, err, reason)
	}
}

// A backend takes in invalidations only when a transaction begins, or gets a lock that is new to it.
func TestATokenFollowsWhatChangedSinceItsTransactionBegan(t *testing.T) {
	t.Parallel()
	spec := specOf(2)
	primary := start(t, spec, 0)
	conn := pgtest.Connect(t, primary.DSN)
	run(t, conn, "BEGIN ISOLATION LEVEL REPEATABLE READ")
	expectEpoch(t, conn, "trips:0", 1)

	pgtest.Exec(t, primary, "SELECT freshet.seize('{1}')")
	expectEpoch(t, conn, "trips:1", 2)
	expectEpoch(t, conn, "trips:0", 2)

	run(t, conn, "SAVEPOINT s")
	release(t, primary, "{0}")
	expectNoToken(t, conn, "trips:0", "FR002")
	run(t, conn, "ROLLBACK TO s")
	expectEpoch(t, conn, "trips:2", 3)

	spec.Shards[0].Acks = config.AcksQuorum
	pgtest.Exec(t, primary, setup.SQL(spec, 0, pgshard.TierRole))
	expectNoToken(t, conn, "trips:2", "synchronous_standby_names is empty")
}

func TestATokenForgetsWhatWasRolledBack(t *testing.T) {
	t.Parallel()
	conn := pgtest.Connect(t, start(t, specOf(2), 0).DSN)
	run(t, conn, "CREATE ROLE writer")
	for _, undo := range []string{"ROLLBACK", "ROLLBACK TO s; COMMIT"} {
		run(t, conn, "BEGIN; SAVEPOINT s; SELECT freshet.seize('{1}'); SELECT freshet.check_key('trips:1'); "+undo)
		run(t, conn, "SET ROLE writer; SET search_path = ''; SET plan_cache_mode = force_custom_plan")
		expectNoToken(t, conn, "trips:1", "FR002")
		expectEpoch(t, conn, "trips:0", 1)
		expectEpoch(t, conn, "trips:no number", 1)
		run(t, conn, "RESET ROLE; RESET ALL")
	}
}

// No bucket moves here, so nodes accept the subscriber as it is.
func TestASubscribersTokensFollowItsRecords(t *testing.T) {
	t.Parallel()
	spec := specOf(2)
	from, to := start(t, spec, 0), pgtest.Start(t, pgtest.Options{Number: 1}).Primary()
	pgtest.Exec(t, from, "CREATE PUBLICATION everything FOR ALL TABLES")
	restore(t, to, dump(t, from))
	pgtest.Exec(t, to, "CREATE SUBSCRIPTION copy CONNECTION "+sqltext.Literal(from.DSN)+" PUBLICATION everything WITH (copy_data = false)")
	conn := pgtest.Connect(t, to.DSN)

	pgtest.Exec(t, from, "SELECT freshet.confirm()")
	shardtest.AwaitSQL(t, to, "SELECT epoch = 2 FROM freshet.shard")
	expectEpoch(t, conn, "trips:0", 2)

	spec.Shards[0].Acks = config.AcksQuorum
	pgtest.Exec(t, from, setup.SQL(spec, 0, pgshard.TierRole))
	shardtest.AwaitSQL(t, to, "SELECT quorum FROM freshet.shard")
	expectNoToken(t, conn, "trips:0", "synchronous_standby_names is empty")
}

// Its snapshot has the records that the set-up replaced.
func TestAMigrationWithAnOldSnapshotBringsNoOldRoutingBack(t *testing.T) {
	t.Parallel()
	cached := []config.Table{{Name: "trips", RouteBy: "id"}}
	for name, before := range map[string][]config.Table{"split": cached, "newly cached": {{Name: "riders"}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec, primary := specOf(2), pgtest.Start(t, pgtest.Options{}).Primary()
			spec.Tables = before
			pgtest.Exec(t, primary, tripsSQL+"; CREATE TABLE riders (id bigint PRIMARY KEY)")
			pgtest.Exec(t, primary, setup.SQL(spec, 0, pgshard.TierRole))
			migration, conn := pgtest.Connect(t, primary.DSN), pgtest.Connect(t, primary.DSN)
			run(t, migration, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
			spec.Routing.Buckets, spec.Tables = 16, cached
			pgtest.Exec(t, primary, setup.SQL(spec, 0, pgshard.TierRole))
			const change = "ALTER TABLE trips ADD part text NOT NULL DEFAULT 'a', DROP CONSTRAINT trips_pkey, ADD PRIMARY KEY (id, part)"
			if _, err := migration.Exec(t.Context(), change+"; COMMIT"); err != nil {
				if postgres.SQLState(err) != "40001" {
					t.Fatal(err)
				}
				run(t, migration, "ROLLBACK; "+change)
			}
			release(t, primary, "{8}")
			expectNoToken(t, conn, "trips:8:a", "FR002")
			expectError(t, primary, "INSERT INTO trips VALUES (8)", "FR003")
			if part, err := askToken(t, conn, "trips:0:a"); err != nil || len(part.Key) == 0 {
				t.Errorf("got %+v and %v, want a token for the key", part, err)
			}
		})
	}
}
