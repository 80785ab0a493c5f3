package setup_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/setup"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// A write to the partition itself takes no writer's lock on any table that other sessions know to be cached.
func TestADrainWaitsForAMigrationThatWritesToItsNewPartition(t *testing.T) {
	t.Parallel()
	m := startPartitioned(t)
	migration := pgtest.Connect(t, m.DSN)
	run(t, migration, "BEGIN; CREATE TABLE late (LIKE trips); ALTER TABLE trips ATTACH PARTITION late DEFAULT; INSERT INTO late VALUES (1000000000)")
	closeBuckets(t, m, "{0}")
	expectError(t, m, "SELECT freshet.drain('0 s')", fmt.Sprintf("have not ended (process %d)", migration.PgConn().PID()))
}

func TestASetUpThatStopsHalfWayLetsNoWriteMissAMove(t *testing.T) {
	t.Parallel()
	m, spec := start(t, specOf(2), 0), specOf(2)
	beginSetUp := func() {
		first, _, _ := strings.Cut(setup.SQL(spec, 0, pgshard.TierRole), "\nCOMMIT;")
		pgtest.Exec(t, m, first+"\nCOMMIT")
	}
	spec.Routing.Buckets = 16
	beginSetUp()
	closeBuckets(t, m, "{8}")
	expectError(t, m, "INSERT INTO trips VALUES (8)", "FR003")

	spec.Tables[0] = config.Table{Name: "rides", Relation: "trips", Routing: config.TableRouting{By: keyspace.Hash, Function: "crc32"}}
	beginSetUp()
	expectError(t, m, "SELECT freshet.close('{0}')", "run the set-up again")
}

func TestAMigrationOfANamesakeDoesNotLockTheCachedTable(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(2), 0)
	pgtest.Exec(t, m, `CREATE SCHEMA "Old"; CREATE TABLE "Old".trips (id int); CREATE ROLE app; CREATE SCHEMA AUTHORIZATION app CREATE TABLE trips (id int)`)
	writer := pgtest.Connect(t, m.DSN)
	run(t, writer, "BEGIN; INSERT INTO trips VALUES (0)")
	const retype = "ALTER TABLE trips ALTER id TYPE int"
	for _, sql := range []string{
		`ALTER TABLE "Old".trips ALTER id TYPE bigint`, `SET search_path = "Old", public; ` + retype, "SET ROLE app; " + retype, "CREATE TEMP TABLE trips (id int); " + retype,
	} {
		pgtest.Exec(t, m, "SET lock_timeout = '1s'; "+sql)
	}
	run(t, writer, "COMMIT")
	pgtest.Exec(t, m, `SET search_path = nowhere, PUBLIC, "Old"; `+retype)
	expect(t, m, isConfined, "true")
}

func TestBackslashesMayBeEscapes(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{Settings: map[string]string{"standard_conforming_strings": "off"}}).Primary()
	pgtest.Exec(t, m, tripsSQL)
	pgtest.Exec(t, m, setup.SQL(specOf(2), 0, pgshard.TierRole))
	pgtest.Exec(t, m, "ALTER TABLE trips ALTER id TYPE int")
	restartAsStandby(t, m)
	pgtest.Exec(t, m, "SELECT pg_promote()")
	pgtest.Exec(t, m, write)
	expect(t, m, isConfined+", freshet.seal() <> 0", "(t,t)")
}

// DROP SCHEMA alone locks one table, and waits for a writer of another that goes on to the first.
func TestRemovalFailsNoWrite(t *testing.T) {
	t.Parallel()
	m, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf(2)
	spec.Tables = append(spec.Tables, config.Table{Name: "users"})
	pgtest.Exec(t, m, partitioned+"; CREATE TABLE users (id bigint PRIMARY KEY)")
	pgtest.Exec(t, m, setup.SQL(spec, 0, pgshard.TierRole))
	underLoad(t, m, func(ctx context.Context, conn *pgx.Conn, writer, n int) error {
		tables := []string{"trips", "users"}
		_, err := conn.Exec(ctx, fmt.Sprintf("INSERT INTO %s VALUES (%d); SELECT pg_sleep(0.002); INSERT INTO %s VALUES (%[2]d)", tables[writer%2], -2*(1+n*4+writer), tables[1-writer%2]))
		return err
	}, func() {
		pgtest.Exec(t, m, "CALL freshet.drop_triggers()")
		pgtest.Exec(t, m, "DROP SCHEMA freshet CASCADE")
	})
	expect(t, m, "SELECT count(*) FROM pg_trigger WHERE tgname LIKE 'freshet%'", "0")
}

func TestADumpWithoutGrantsTakesAnApplicationsWritesOrNamesTheGrant(t *testing.T) {
	t.Parallel()
	const asApp, grant = "SET ROLE app; ", "GRANT USAGE ON SCHEMA freshet TO PUBLIC"
	for name, c := range map[string]struct {
		shards int
		part   string
		fails  bool
	}{"schema": {2, "--schema-only", false}, "one shard": {1, "--no-owner", false}, "two shards": {2, "--no-owner", true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := pgtest.Start(t, pgtest.Options{}).Primary()
			restore(t, m, dump(t, start(t, specOf(c.shards), 0), "--no-privileges", c.part))
			pgtest.Exec(t, m, "CREATE ROLE app; GRANT ALL ON trips TO app")
			if c.fails {
				expectError(t, m, asApp+write, grant)
			} else {
				pgtest.Exec(t, m, asApp+write+"; TRUNCATE trips")
			}
			pgtest.Exec(t, m, grant)
			pgtest.Exec(t, m, asApp+write)
		})
	}
}

// PostgreSQL 18 gives NULL for a sequence that the role may not read.
func TestARoleThatMayNotReadTheAdmissionIsHeld(t *testing.T) {
	t.Parallel()
	m := promoted(t, specOf(1), partitioned, "CREATE ROLE app; GRANT ALL ON trips TO app; REVOKE ALL ON freshet.admitted FROM PUBLIC")
	expectError(t, m, "SET ROLE app; "+write, held)
	pgtest.Exec(t, m, "REVOKE ALL ON SCHEMA freshet FROM PUBLIC")
	expectError(t, m, "SET ROLE app; "+write, held)
}

func TestEachShardOfOneServerRestartsWithoutANode(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(2), 0)
	pgtest.Exec(t, m, "CREATE DATABASE second")
	inSecond := func(sql string) {
		options, err := pgx.ParseConfig(m.DSN)
		shardtest.Must(t, err)
		options.Database = "second"
		conn, err := pgx.ConnectConfig(t.Context(), options)
		shardtest.Must(t, err)
		defer conn.Close(t.Context())
		run(t, conn, sql)
	}
	inSecond(tripsSQL + ";" + setup.SQL(specOf(2), 1, pgshard.TierRole))
	restartAsStandby(t, m)
	pgtest.Exec(t, m, "SELECT pg_promote()")
	pgtest.Exec(t, m, write)
	inSecond("INSERT INTO trips VALUES (1)")
}

// A subscription fires no statement's trigger, so the subscriber would go on testing the buckets that it had at the dump.
func TestASubscriberFromAFullDumpDoesNotVouchForBucketsThatHaveMoved(t *testing.T) {
	t.Parallel()
	from, to := start(t, specOf(2), 0), pgtest.Start(t, pgtest.Options{Number: 1}).Primary()
	pgtest.Exec(t, from, "INSERT INTO trips VALUES (0); CREATE PUBLICATION everything FOR ALL TABLES")
	restore(t, to, dump(t, from))
	pgtest.Exec(t, to, "CREATE SUBSCRIPTION copy CONNECTION "+sqltext.Literal(from.DSN)+" PUBLICATION everything WITH (copy_data = false)")
	release(t, from, "{0}")
	pgtest.Exec(t, from, asMover+"DELETE FROM trips")
	shardtest.AwaitSQL(t, to, "SELECT count(*) = 0 FROM trips")
	pgtest.Exec(t, to, "DROP SUBSCRIPTION copy")
	expect(t, to, isConfined+", freshet.seal()", "(f,0)")
	pgtest.Exec(t, to, setup.SQL(specOf(2), 0, pgshard.TierRole))
	expectError(t, to, write, "FR003")
}
