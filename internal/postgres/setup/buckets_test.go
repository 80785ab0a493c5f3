package setup_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/setup"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

const isConfined = "freshet.confined('trips'::regclass)"

func startPartitioned(t *testing.T) *pgshard.Member {
	t.Helper()
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, m, partitioned)
	pgtest.Exec(t, m, setup.SQL(specOf(2), 0, pgshard.TierRole))
	return m
}

// awaitBlocked waits until a session is in a call of one of the set-up's functions, and waits there.
func awaitBlocked(t *testing.T, m *pgshard.Member, function string) {
	t.Helper()
	shardtest.AwaitSQL(t, m, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event_type IN ('Lock', 'Timeout') AND query LIKE '%freshet."+function+"(%')")
}

func TestAShardTakesRowsOnlyInItsOpenBuckets(t *testing.T) {
	t.Parallel()
	m := startPartitioned(t)
	pgtest.Exec(t, m, "CREATE ROLE app; GRANT ALL ON trips TO app; SET ROLE app; INSERT INTO trips VALUES (0), (2), (-2); SET freshet.mover = on; INSERT INTO trips VALUES (1)")
	old := pgtest.Connect(t, m.DSN)
	run(t, old, "UPDATE trips SET status = 'seen' WHERE id = 2")
	run(t, old, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
	closeBuckets(t, m, "{2}")
	if _, err := old.Exec(t.Context(), "UPDATE trips SET status = 'late' WHERE id = 2"); postgres.SQLState(err) != "FR003" {
		t.Errorf("a transaction from before the close got %v", err)
	}
	for _, sql := range []string{
		"INSERT INTO trips VALUES (3)", "INSERT INTO early VALUES (-1)", "INSERT INTO trips VALUES (10)", "UPDATE trips SET id = 3 WHERE id = 0",
		"UPDATE trips SET id = 4 WHERE id = 1", "UPDATE trips SET id = 4 WHERE id = 2", "DELETE FROM trips WHERE id = 1", "TRUNCATE early",
		"SET session_replication_role = replica; DELETE FROM trips WHERE id = 2", "SET freshet.mover = off; INSERT INTO trips VALUES (3)",
	} {
		expectError(t, m, sql, "FR003")
	}
	for _, sql := range []string{"INSERT INTO trips VALUES (4)", "DELETE FROM trips WHERE id = 2", "UPDATE trips SET id = 3 WHERE id = 0", "TRUNCATE trips"} {
		expectError(t, m, asMover+sql, "FR004")
	}
	pgtest.Exec(t, m, setup.SQL(specOf(2), 0, pgshard.TierRole))
	expect(t, m, "freshet.closed()", "{2}")
	pgtest.Exec(t, m, "SELECT freshet.reopen('{2}')")
	pgtest.Exec(t, m, "UPDATE trips SET id = 4 WHERE id = 2")

	// A backfill and a retention job pass over the copy.
	pgtest.Exec(t, m, "SET ROLE app; UPDATE trips SET status = 'old' WHERE freshet.owns_row('trips', id)")
	pgtest.Exec(t, m, "SET ROLE app; DELETE FROM trips WHERE id >= 0 AND freshet.owns_row('trips', id)")
	expect(t, m, "SELECT array_agg(trips ORDER BY id) FROM trips", `{"(-2,old)","(1,)"}`)
	pgtest.Exec(t, m, "TRUNCATE trips")
}

func TestEveryKindOfKeyIsTested(t *testing.T) {
	t.Parallel()
	m, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf(2)
	pgtest.Exec(t, m, "CREATE TYPE mood AS ENUM ('1', '2', '3', '4', '5', '6', '7', '8'); CREATE DOMAIN small AS smallint")
	kinds := map[string]string{"small": "n", "varchar(9)": "n", "mood": "n::text", "uuid": "md5(n::text)", "bytea": "n::text", "date": "'2024-02-29'::date + n", "timestamptz": "to_timestamp(n)"}
	spec.Tables = nil
	for kind := range kinds {
		function := "crc32"
		if strings.Contains(kind, "t") {
			function = "postgres"
		}
		// The name is too long to be part of a function's.
		spec.Tables = append(spec.Tables, config.Table{Name: strings.Repeat("é'%", 20) + kind, Relation: `"` + kind + `s"`, Routing: config.TableRouting{By: keyspace.Hash, Function: function}})
		pgtest.Exec(t, m, fmt.Sprintf(`CREATE TABLE "%[1]ss" ("the id" %[1]s PRIMARY KEY)`, kind))
	}
	pgtest.Exec(t, m, setup.SQL(spec, 0, pgshard.TierRole))
	for kind, value := range kinds {
		insert := fmt.Sprintf(`INSERT INTO "%[1]ss" SELECT v FROM generate_series(1, 8) n, CAST(%[2]s AS %[1]s) v WHERE `, kind, value)
		owns := "freshet.owns_row(" + sqltext.Literal(strings.Repeat("é'%", 20)+kind) + ", v)"
		pgtest.Exec(t, m, insert+owns)
		expectError(t, m, insert+"NOT "+owns, "FR003")
		expect(t, m, fmt.Sprintf(`SELECT count(*) > 0 AND freshet.confined('"%[1]ss"'::regclass) FROM "%[1]ss"`, kind), "true")
	}
}

func TestAReleaseWaitsForWritersFromBeforeTheClose(t *testing.T) {
	t.Parallel()
	from, to := start(t, specOf(2), 0), start(t, specOf(2), 1)
	writer := pgtest.Connect(t, from.DSN)
	run(t, writer, "BEGIN; INSERT INTO trips VALUES (0)")
	expect(t, from, "freshet.release('{0}')", "")
	expectError(t, from, "SELECT freshet.drain('0 s')", fmt.Sprintf("have not ended (process %d)", writer.PgConn().PID()))
	released := make(chan error)
	go func() { released <- from.Exec(t.Context(), "SELECT freshet.release('{0}')") }()
	awaitBlocked(t, from, "release")
	pgtest.Exec(t, from, "INSERT INTO trips VALUES (2)")
	run(t, writer, "COMMIT")
	shardtest.Must(t, <-released)
	expectError(t, to, release(t, from, "{0}"), copyDiffers)
}

func TestATakeAndASeizureWaitForMovers(t *testing.T) {
	t.Parallel()
	from, to := start(t, specOf(2), 0), start(t, specOf(2), 1)
	pgtest.Exec(t, from, "INSERT INTO trips VALUES (0)")
	pgtest.Exec(t, to, asMover+"INSERT INTO trips VALUES (0)")
	mover, done, take := pgtest.Connect(t, to.DSN), make(chan error), release(t, from, "{0}")
	run(t, mover, asMover+"BEGIN; DELETE FROM trips")
	go func() { done <- to.Exec(t.Context(), take) }()
	awaitBlocked(t, to, "take")
	run(t, mover, "COMMIT")
	if err := <-done; postgres.SQLState(err) != "FR001" {
		t.Errorf("the take of a copy that was being deleted gave %v", err)
	}

	run(t, mover, "BEGIN; INSERT INTO trips VALUES (0)")
	go func() { done <- to.Exec(t.Context(), "SELECT freshet.seize('{0}')") }()
	awaitBlocked(t, to, "seize")
	run(t, mover, "COMMIT")
	shardtest.Must(t, <-done)
	if _, err := mover.Exec(t.Context(), "DELETE FROM trips"); postgres.SQLState(err) != "FR004" {
		t.Errorf("after the seizure, the mover got %v", err)
	}
}

// underLoad runs a step while sessions write, each in a loop until the step has ended.
func underLoad(t *testing.T, m *pgshard.Member, write func(ctx context.Context, conn *pgx.Conn, writer, n int) error, step func()) {
	t.Helper()
	var (
		stop             atomic.Bool
		running, started sync.WaitGroup
	)
	defer running.Wait()
	defer stop.Store(true)
	for writer := range 4 {
		conn := pgtest.Connect(t, m.DSN)
		started.Add(1)
		running.Go(func() {
			begun := sync.OnceFunc(started.Done)
			defer begun()
			for n, last := 0, false; !last; n++ {
				last = stop.Load()
				if err := write(t.Context(), conn, writer, n); err != nil {
					t.Errorf("write %d of session %d: %v", n, writer, err)
					return
				}
				begun()
			}
		})
	}
	started.Wait()
	step()
}

func TestNoAcknowledgedWriteMissesAMove(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(2), 0)
	underLoad(t, m, func(ctx context.Context, conn *pgx.Conn, writer, n int) error {
		level := []string{"READ COMMITTED", "REPEATABLE READ"}[writer%2]
		_, err := conn.Exec(ctx, fmt.Sprintf("BEGIN ISOLATION LEVEL %s; SELECT pg_sleep(0.001); INSERT INTO trips VALUES (%d); SELECT pg_sleep(%d * 0.05); COMMIT", level, (n*4+writer)*8, writer))
		if postgres.SQLState(err) == "FR003" {
			_, err = conn.Exec(ctx, "ROLLBACK")
		}
		return err
	}, func() {
		const digest = "SELECT digest FROM freshet.contents('{0}')"
		mover := pgtest.Connect(t, m.DSN)
		for range 10 {
			shardtest.AwaitSQL(t, m, "SELECT count(*) >= 3 FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND wait_event = 'PgSleep'")
			run(t, mover, "SELECT freshet.close('{0}')")
			run(t, mover, "SELECT freshet.release('{0}')")
			pgtest.Exec(t, m, "BEGIN; LOCK trips IN SHARE MODE; COMMIT")
			expect(t, m, "SELECT digest FROM freshet.released WHERE bucket = 0", fmt.Sprint(pgtest.Value[int64](t, m, digest)))
			pgtest.Exec(t, m, "SELECT freshet.seize('{0}')")
		}
	})
}

func TestRowsDoNotComeInByAMigration(t *testing.T) {
	t.Parallel()
	m := startPartitioned(t)
	const (
		attach = "ALTER TABLE trips ATTACH PARTITION late FOR VALUES FROM (100) TO (200)"
		swap   = "ALTER TABLE trips RENAME TO old; ALTER TABLE next RENAME TO trips"
	)
	pgtest.Exec(t, m, "CREATE TABLE late (LIKE trips); CREATE TABLE next (LIKE trips INCLUDING ALL); INSERT INTO late VALUES (101), (102); INSERT INTO next TABLE late")
	expectError(t, m, attach, "late has a row with id = 101")
	expectError(t, m, swap, "trips has a row with id = 101")
	pgtest.Exec(t, m, "DELETE FROM late WHERE id = 101; "+attach)
	expectError(t, m, "ALTER TABLE late DISABLE TRIGGER ALL; INSERT INTO late VALUES (101)", "FR003")
	pgtest.Exec(t, m, "ALTER TABLE trips DETACH PARTITION late; INSERT INTO late VALUES (101)")
	expectError(t, m, attach, "late has a row with id = 101")
	expect(t, m, isConfined, "true")

	// Rows that a migration does not read leave the table unconfined until they have been.
	pgtest.Exec(t, m, "SET freshet.check_rows = off; "+swap)
	expect(t, m, isConfined, "false")
	expectError(t, m, "CALL freshet.confine()", "trips has a row with id = 101")
	pgtest.Exec(t, m, asMover+"DELETE FROM trips WHERE id = 101")
	pgtest.Exec(t, m, "CALL freshet.confine(); INSERT INTO old VALUES (1)")
	expect(t, m, isConfined, "true")
}

func TestTheRoutingColumnCanBeMigrated(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(2), 0)
	pgtest.Exec(t, m, "INSERT INTO trips VALUES (0)")
	writer := pgtest.Connect(t, m.DSN)
	for _, sql := range []string{
		"ALTER TABLE trips ALTER id TYPE int",
		`ALTER TABLE ONLY "public"."trips" ADD note text, ALTER COLUMN "id" SET DATA TYPE bigint`,
		"ALTER TABLE trips ADD wide bigint; UPDATE trips SET wide = id; ALTER TABLE trips DROP COLUMN id; ALTER TABLE trips RENAME wide TO id; ALTER TABLE trips ADD PRIMARY KEY (id)",
		"ALTER TABLE trips DROP CONSTRAINT trips_pkey; ALTER TABLE trips ADD PRIMARY KEY (id)",
	} {
		pgtest.Exec(t, m, sql)
		run(t, writer, "UPDATE trips SET id = id + 2")
		expectError(t, m, "UPDATE trips SET id = 1", "FR003")
		expect(t, m, isConfined, "true")
	}
	// The routing does not fit this kind, and must not stop writes.
	pgtest.Exec(t, m, "ALTER TABLE trips ALTER id TYPE text")
	run(t, writer, "UPDATE trips SET id = 'one'")
	expect(t, m, isConfined+", freshet.seal() <> 0", "(f,t)")

	// Nor must it on another column, until the set-up has checked that. So no bucket can be closed.
	pgtest.Exec(t, m, "ALTER TABLE trips DROP id, ADD number serial PRIMARY KEY")
	expectError(t, m, "SELECT freshet.close('{0}')", "lacks Freshet's triggers")
}

func TestAReferenceTableIsOnEveryShardAndExcusesNoOther(t *testing.T) {
	t.Parallel()
	spec := specOf(2)
	spec.Tables = append(spec.Tables, config.Table{Name: "cities", Reference: &config.Reference{From: 1}})
	var shards [2]*pgshard.Member
	for i := range shards {
		shards[i] = pgtest.Start(t, pgtest.Options{}).Primary()
		pgtest.Exec(t, shards[i], tripsSQL+"; CREATE TABLE cities (id int PRIMARY KEY); INSERT INTO cities VALUES (0), (1); INSERT INTO trips VALUES (0), (1)")
		script := setup.SQL(spec, keyspace.Shard(i), pgshard.TierRole)
		expectError(t, shards[i], script, "trips has a row")
		pgtest.Exec(t, shards[i], "DELETE FROM trips")
		pgtest.Exec(t, shards[i], script)
	}
	pgtest.Exec(t, shards[0], "INSERT INTO cities VALUES (3), (8)")
	expectError(t, shards[0], "SELECT freshet.token('cities:0')", "FR002")
	pgtest.Exec(t, shards[1], "SELECT freshet.token('cities:0', 'cities:1')")
	pgtest.Exec(t, shards[1], release(t, shards[0], "{0}"))
}

func TestATableWithoutTheSecondConditionTakesAnyRow(t *testing.T) {
	t.Parallel()
	m, off := start(t, specOf(2), 0), specOf(2)
	off.Tables[0].Interlock = config.InterlockOff
	pgtest.Exec(t, m, setup.SQL(off, 0, pgshard.TierRole))
	pgtest.Exec(t, m, "INSERT INTO trips VALUES (1)")
	expect(t, m, isConfined+", freshet.guarded('trips'::regclass), to_regproc('freshet.passes_trips')", "(f,t,)")
	expectError(t, m, setup.SQL(specOf(2), 0, pgshard.TierRole), "trips has a row with id = 1")
	pgtest.Exec(t, m, "SET freshet.check_rows = off; "+setup.SQL(specOf(2), 0, pgshard.TierRole))
	expect(t, m, isConfined, "false")

	off.Tables = nil
	pgtest.Exec(t, m, setup.SQL(off, 0, pgshard.TierRole))
	expect(t, m, "SELECT count(*) FROM pg_trigger WHERE tgrelid = 'trips'::regclass", "0")
}
