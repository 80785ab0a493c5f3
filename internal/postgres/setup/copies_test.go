package setup_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/released"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/setup"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

func dump(t *testing.T, m *pgshard.Member, options ...string) []byte {
	t.Helper()
	script, err := installation(t).Command("pg_dump", append(options, m.DSN)...).Output()
	shardtest.Must(t, err)
	return script
}

func restore(t *testing.T, m *pgshard.Member, script []byte) {
	t.Helper()
	psql := installation(t).Command("psql", "-Xq", "-v", "ON_ERROR_STOP=1", m.DSN)
	psql.Stdin = bytes.NewReader(script)
	if output, err := psql.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}

func TestAFullDumpIsRestoredWithItsInterlock(t *testing.T) {
	t.Parallel()
	from := promoted(t, specOf(2), partitioned, "INSERT INTO trips VALUES (2); "+asMover+"INSERT INTO trips VALUES (1)")
	pgtest.Exec(t, from, "SELECT freshet.admit()")
	fresh, script := pgtest.Start(t, pgtest.Options{}).Primary(), dump(t, from)
	restore(t, fresh, script)
	pgtest.Exec(t, fresh, "SELECT freshet.admit()")
	pgtest.Exec(t, fresh, write)
	expectError(t, fresh, "INSERT INTO trips VALUES (3)", "FR003")
	expect(t, fresh, isConfined+", freshet.seal() <> 0", "(f,t)")
	pgtest.Exec(t, fresh, asMover+"DELETE FROM trips WHERE id = 1; SELECT freshet.publish()")
	expect(t, fresh, isConfined+", freshet.seal() <> 0", "(t,t)")

	// Nothing tells this from a promotion, although the timeline has the number that was admitted.
	side := pgtest.Start(t, pgtest.Options{}).Primary()
	restartAsStandby(t, side)
	pgtest.Exec(t, side, "SELECT pg_promote()")
	restore(t, side, script)
	expectError(t, side, write, held)
	pgtest.Exec(t, side, "SELECT freshet.admit()")
	pgtest.Exec(t, side, write)
}

func TestTheTriggersOfASchemaOnlyDumpDoNothing(t *testing.T) {
	t.Parallel()
	from, m := startPartitioned(t), pgtest.Start(t, pgtest.Options{}).Primary()
	closeBuckets(t, from, "{0}")
	restartAsStandby(t, m)
	pgtest.Exec(t, m, "SELECT pg_promote()")
	restore(t, m, dump(t, from, "--schema-only"))
	const anything = `INSERT INTO trips VALUES (0), (1); DELETE FROM trips WHERE freshet.owns_row('trips', id); INSERT INTO trips VALUES (1); TRUNCATE trips;
		ALTER TABLE trips DISABLE TRIGGER ALL; ALTER TABLE trips ENABLE TRIGGER ALL`
	pgtest.Exec(t, m, anything)
	expect(t, m, isConfined+", freshet.seal(), freshet.unadmitted()", "(f,0,f)")

	// Such a dump is how a new shard gets its tables.
	pgtest.Exec(t, m, setup.SQL(specOf(2), 1, pgshard.TierRole))
	pgtest.Exec(t, m, "INSERT INTO trips VALUES (1)")
	expectError(t, m, write, "FR003")
	expect(t, m, isConfined+", freshet.seal() <> 0", "(t,t)")

	// A test suite may empty every table that it finds.
	pgtest.Exec(t, m, "TRUNCATE trips, freshet.shard, freshet.ownership, freshet.tables")
	pgtest.Exec(t, m, anything)
}

func TestOneTableIsRestored(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(2), 0)
	pgtest.Exec(t, m, write)
	script := dump(t, m, "--table=trips", "--clean")
	restore(t, m, script)
	expect(t, m, isConfined+", freshet.seal() <> 0, (SELECT count(*) FROM trips)", "(t,t,1)")
	restore(t, m, append([]byte("TRUNCATE trips;"), dump(t, m, "--table=trips", "--data-only", "--disable-triggers")...))
	expect(t, m, isConfined+", freshet.seal() <> 0, (SELECT count(*) FROM trips)", "(t,t,1)")

	// The manual leaves out these lines where there is no set-up.
	var plain []byte
	for line := range bytes.Lines(dump(t, m, "--table=trips")) {
		if !bytes.Contains(line, []byte("TRIGGER freshet_")) {
			plain = append(plain, line...)
		}
	}
	restore(t, pgtest.Start(t, pgtest.Options{}).Primary(), plain)
}

func TestASubscriberThatWillReplaceTheShardTakesItsWrites(t *testing.T) {
	t.Parallel()
	from, to := start(t, specOf(2), 0), pgtest.Start(t, pgtest.Options{Number: 1}).Primary()
	pgtest.Exec(t, from, "CREATE PUBLICATION everything FOR ALL TABLES")
	restore(t, to, dump(t, from, "--schema-only"))
	pgtest.Exec(t, to, "CREATE SUBSCRIPTION copy CONNECTION "+sqltext.Literal(from.DSN)+" PUBLICATION everything")
	pgtest.Exec(t, from, "SELECT freshet.seize('{1}')")
	pgtest.Exec(t, from, "INSERT INTO trips VALUES (0), (1)")
	shardtest.AwaitSQL(t, to, "SELECT (SELECT count(*) = 2 FROM trips) AND bool_and(srsubstate = 'r') FROM pg_subscription_rel")
	pgtest.Exec(t, to, "DROP SUBSCRIPTION copy")
	expect(t, to, isConfined, "false")
	pgtest.Exec(t, to, setup.SQL(specOf(2), 0, pgshard.TierRole))
	pgtest.Exec(t, to, "INSERT INTO trips VALUES (9)")
	expect(t, to, isConfined+", freshet.seal() <> 0", "(t,t)")
}

func TestASubscriptionMovesBucketsAsAMover(t *testing.T) {
	t.Parallel()
	from, to := start(t, specOf(2), 0), start(t, specOf(2), 1)
	pgtest.Exec(t, from, "CREATE PUBLICATION moving FOR TABLE trips WHERE (id % 8 = 0); INSERT INTO trips VALUES (0), (2)")
	pgtest.Exec(t, to, "CREATE ROLE mover SUPERUSER LOGIN; ALTER ROLE mover SET freshet.mover = on")
	conn := pgtest.Connect(t, to.DSN)
	run(t, conn, "SET ROLE mover")
	run(t, conn, "CREATE SUBSCRIPTION moving CONNECTION "+sqltext.Literal(from.DSN)+" PUBLICATION moving WITH (disable_on_error)")
	pgtest.Exec(t, from, "INSERT INTO trips VALUES (8)")
	shardtest.AwaitSQL(t, to, "SELECT count(*) = 2 FROM trips")
	pgtest.Exec(t, to, release(t, from, "{0}"))

	// It was left running, and must not pass on the clean-up.
	pgtest.Exec(t, from, asMover+"DELETE FROM trips WHERE id % 8 = 0")
	shardtest.AwaitSQL(t, to, "SELECT NOT subenabled FROM pg_subscription")
	expect(t, to, "SELECT count(*) FROM trips", "2")
}

func TestAnEarlierFormatIsMigratedUnderLoad(t *testing.T) {
	t.Parallel()
	for _, from := range []released.Release{released.Format2, released.Format3} {
		t.Run(string(from), func(t *testing.T) {
			t.Parallel()
			earlier := from.SetUp(t, 0)
			m, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf(2)
			spec.Routing.Buckets = 4
			pgtest.Exec(t, m, partitioned+"; CREATE TABLE late PARTITION OF trips DEFAULT")
			pgtest.Exec(t, m, earlier)
			restartAsStandby(t, m)
			pgtest.Exec(t, m, "SELECT pg_promote()")

			// Behind a plain CREATE TRIGGER, the others would wait for this writer.
			slow, done := pgtest.Connect(t, m.DSN), make(chan error)
			run(t, slow, "BEGIN; INSERT INTO late VALUES (1000000000)")
			var written [4]int
			underLoad(t, m, func(ctx context.Context, conn *pgx.Conn, writer, n int) error {
				written[writer]++
				_, err := conn.Exec(ctx, fmt.Sprintf("BEGIN; SET LOCAL lock_timeout = '5s'; INSERT INTO trips VALUES (%[1]d), (-2 - %[1]d); COMMIT; SELECT freshet.token('trips:%[1]d')", (n*4+writer)*2))
				return err
			}, func() {
				go func() { done <- m.Exec(t.Context(), setup.SQL(spec, 0, pgshard.TierRole)) }()
				shardtest.AwaitSQL(t, m, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE '-- Freshet set-up%')")
				pgtest.Exec(t, m, "INSERT INTO trips VALUES (1000000002)")
				expect(t, m, "SELECT format FROM freshet.shard", "3")
				run(t, slow, "COMMIT")
				shardtest.Must(t, <-done)
			})
			expect(t, m, "SELECT count(*) FROM trips", fmt.Sprint(2+2*(written[0]+written[1]+written[2]+written[3])))
			expect(t, m, "SELECT (format, "+isConfined+", freshet.seal() <> 0, freshet.unadmitted()) FROM freshet.shard", fmt.Sprintf("(%d,t,t,f)", setup.Format))
			expectError(t, m, "INSERT INTO trips VALUES (1)", "FR003")
			release(t, m, "{0}")
		})
	}
}

func TestASubscriberCanBeAddedToAMigratedShard(t *testing.T) {
	t.Parallel()
	earlier := released.Format3.SetUp(t, 0)
	m, subscriber, spec := pgtest.Start(t, pgtest.Options{}).Primary(), pgtest.Start(t, pgtest.Options{Number: 1}).Primary(), specOf(2)
	spec.Routing.Buckets = 4
	pgtest.Exec(t, m, tripsSQL+";"+earlier+"CREATE PUBLICATION everything FOR ALL TABLES")
	pgtest.Exec(t, m, setup.SQL(spec, 0, pgshard.TierRole))
	pgtest.Exec(t, subscriber, tripsSQL+";"+setup.SubscriberSQL())
	pgtest.Exec(t, subscriber, "CREATE SUBSCRIPTION copy CONNECTION "+sqltext.Literal(m.DSN)+" PUBLICATION everything")
	shardtest.AwaitSQL(t, subscriber, "SELECT count(*) = 12 FROM freshet.released")
}

func TestARowThatSlipsInBeforeTheTriggersIsFound(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, m, tripsSQL)
	first, rest, _ := strings.Cut(setup.SQL(specOf(2), 0, pgshard.TierRole), "\nCOMMIT;\n")
	pgtest.Exec(t, m, first+"COMMIT; INSERT INTO trips VALUES (1)")
	expectError(t, m, rest, "trips has a row with id = 1")
	expect(t, m, isConfined, "false")
}

// The catalog's statistics count what the event triggers read.
func TestATemporaryTableCostsNoLookAtTheCachedTables(t *testing.T) {
	t.Parallel()
	conn := pgtest.Connect(t, start(t, specOf(2), 0).DSN)
	run(t, conn, "BEGIN; CREATE TEMPORARY TABLE batch (id bigserial PRIMARY KEY, note text); ALTER TABLE batch ADD done boolean; DROP TABLE batch")
	var scans int
	shardtest.Must(t, conn.QueryRow(t.Context(), "SELECT pg_stat_get_xact_numscans('freshet.tables'::regclass)").Scan(&scans))
	if scans != 0 {
		t.Errorf("freshet.tables was read %d times", scans)
	}
}

func TestADumpOfAShardWithReplicasTakesWritesOnlyInThePrimarysPlace(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true})
	elsewhere := pgtest.Start(t, pgtest.Options{}).Primary()
	restore(t, elsewhere, dump(t, shard.Primary()))
	expectError(t, elsewhere, write, held)
	pgtest.Exec(t, elsewhere, "SELECT freshet.admit()")
	pgtest.Exec(t, elsewhere, write)

	shardtest.Must(t, shard.Primary().Upgrade(t.Context()))
	pgtest.Exec(t, shard.Primary(), write)
}
