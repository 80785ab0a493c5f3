package setup_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgbin"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/setup"
)

const (
	held        = "no Freshet node has admitted it"
	write       = "INSERT INTO trips VALUES (0) ON CONFLICT (id) DO UPDATE SET id = 0"
	partitioned = `CREATE TABLE trips (id bigint PRIMARY KEY, status text) PARTITION BY RANGE (id);
		CREATE TABLE early PARTITION OF trips FOR VALUES FROM (MINVALUE) TO (100)`
)

// promoted returns a replica that was promoted while the primary went on, after ddl, the set-up and later had run there.
func promoted(t *testing.T, spec config.Spec, ddl, later string) *pgshard.Member {
	t.Helper()
	shard := shardtest.Start(t, pgtest.Options{Replicas: 1, Async: true, Settings: map[string]string{"max_prepared_transactions": "2"}})
	shard.Spec = spec
	shard.SetUp(ddl)
	shard.Exec(later)
	shard.Settle()
	replica := shard.Members[1]
	expect(t, replica, "freshet.seal(), freshet.unadmitted(), freshet.leaky()", pgtest.Value[string](t, shard.Primary(), "SELECT (freshet.seal(), false, false)::text"))
	pgtest.Exec(t, replica, "SELECT pg_promote()")
	return replica
}

func TestAPromotedServerTakesNoWriteUntilItIsAdmitted(t *testing.T) {
	t.Parallel()
	for name, shards := range map[string]int{"one shard": 1, "two shards": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := promoted(t, specOf(shards), "CREATE TYPE mood AS ENUM ('ok'); CREATE TYPE other AS ENUM ('ok'); "+partitioned+"; ALTER TABLE trips ADD moods mood[]",
				`CREATE TABLE late PARTITION OF trips FOR VALUES FROM (100) TO (200); INSERT INTO trips VALUES (2); CREATE ROLE app; GRANT ALL ON trips TO app;
				CREATE TABLE parent (id bigint PRIMARY KEY); INSERT INTO parent VALUES (0), (2); ALTER TABLE trips ADD FOREIGN KEY (id) REFERENCES parent ON DELETE CASCADE;
				ALTER TABLE trips DISABLE TRIGGER ALL; ALTER TABLE trips ENABLE TRIGGER ALL`)
			expect(t, m, "freshet.unadmitted()", "true")
			for _, sql := range []string{
				"SET ROLE app; " + write, "UPDATE trips SET status = 'x'", "DELETE FROM early", "DELETE FROM parent", "TRUNCATE trips", "TRUNCATE late",
				"MERGE INTO trips USING parent ON trips.id = parent.id WHEN MATCHED THEN DELETE", "SET session_replication_role = replica; " + write,
				"ALTER TABLE trips DISABLE TRIGGER ALL", "ALTER TABLE trips RENAME TO old", "ALTER TABLE trips DETACH PARTITION early", "DROP TABLE early",
				"DROP TRIGGER freshet_update ON trips", "ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'", "DROP TYPE mood CASCADE", "ALTER SCHEMA public RENAME TO old",
				"SELECT freshet.seize('{1}')", "UPDATE freshet.ownership SET epoch = 9",
				// Only the cache's role admits, and only the timeline that it names.
				"SET SESSION AUTHORIZATION app; SELECT pg_advisory_lock_shared(1179800394, 1); " + write,
			} {
				expectError(t, m, sql, held)
			}
			pgtest.Exec(t, m, `INSERT INTO parent VALUES (4); CREATE TABLE notes (id int); ALTER TABLE notes ADD body text; DROP TABLE notes;
				ALTER TYPE other RENAME VALUE 'ok' TO 'fine'; DROP TYPE other; ALTER ROLE app LOGIN PASSWORD 'app'`)
			pgtest.Exec(t, m, setup.SQL(specOf(shards), 0, pgshard.TierRole))
			run(t, pgtest.Connect(t, "postgres://app:app@"+m.Addr+"/"+pgtest.Value[string](t, m, "SELECT current_database()::text")), "SELECT pg_advisory_lock_shared(1179800394, 2)")
			expectError(t, m, write, held)

			keeper := pgtest.Connect(t, m.TierURL)
			run(t, keeper, "SELECT pg_advisory_lock_shared(1179800394, 2)")
			pgtest.Exec(t, m, "BEGIN ISOLATION LEVEL SERIALIZABLE; SET LOCAL ROLE app; "+write+"; ROLLBACK")
			run(t, keeper, "SELECT pg_advisory_unlock_all()")
			pgtest.Exec(t, m, write)
			expect(t, m, "freshet.unadmitted()", "false")
		})
	}
}

func TestOnlyTheFirstWritersWait(t *testing.T) {
	t.Parallel()
	m := promoted(t, specOf(1), tripsSQL, "SELECT")
	began := time.Now()
	refusal, ok := errors.AsType[*pgconn.PgError](m.Exec(t.Context(), write))
	if !ok || refusal.Code != "25006" || !strings.Contains(refusal.Hint, "SELECT freshet.admit()") || time.Since(began) < 1900*time.Millisecond {
		t.Errorf("got %v after %s", refusal, time.Since(began))
	}
	// A writer that slept would now fail otherwise.
	pgtest.Exec(t, m, "ALTER FUNCTION pg_sleep RENAME TO no_sleep")
	expectError(t, m, write, held)
	pgtest.Exec(t, m, "SELECT freshet.admit()")
	pgtest.Exec(t, m, write)
}

func TestAHeldWriterGoesOnOnceAKeeperAdmits(t *testing.T) {
	t.Parallel()
	m := promoted(t, specOf(1), tripsSQL, "SELECT")
	keeper, written := pgtest.Connect(t, m.TierURL), make(chan error)
	go func() { written <- m.Exec(t.Context(), write) }()
	run(t, keeper, `DO $$ BEGIN WHILE pg_sequence_last_value('freshet.held_since') IS NULL LOOP PERFORM pg_sleep(0.01); END LOOP;
		PERFORM pg_advisory_lock_shared(1179800394, 2); END $$`)
	shardtest.Must(t, <-written)
}

func TestTheInterlockCanBeRemovedFromAServerThatHoldsWrites(t *testing.T) {
	t.Parallel()
	off := specOf(1)
	off.Shards[0].Interlock = config.InterlockOff
	for name, removal := range map[string]string{"drop": "DROP SCHEMA freshet CASCADE", "off": setup.SQL(off, 0, pgshard.TierRole)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := promoted(t, specOf(1), partitioned, "SELECT")
			pgtest.Exec(t, m, removal)
			pgtest.Exec(t, m, write)
			expect(t, m, "SELECT count(*) FROM pg_trigger WHERE tgname LIKE 'freshet%'", "0")
		})
	}
}

func TestAShardWithoutTheFirstConditionKeepsTheSecond(t *testing.T) {
	t.Parallel()
	spec := specOf(2)
	spec.Shards[0].Interlock = config.InterlockOff
	m := promoted(t, spec, tripsSQL, "SELECT")
	pgtest.Exec(t, m, write)
	expectError(t, m, "INSERT INTO trips VALUES (1)", "FR003")
	expect(t, m, "freshet.seal(), freshet.unadmitted(), freshet.confined('trips'::regclass)", "(0,f,t)")
	pgtest.Exec(t, m, setup.SQL(specOf(2), 0, pgshard.TierRole))
	pgtest.Exec(t, m, write)
	expect(t, m, "freshet.seal() <> 0, freshet.confined('trips'::regclass)", "(t,t)")
}

func TestAPreparedTransactionIsALeak(t *testing.T) {
	t.Parallel()
	m := promoted(t, specOf(1), tripsSQL, "BEGIN; "+write+"; PREPARE TRANSACTION 'p'")
	expect(t, m, "freshet.leaky()", "true")
	pgtest.Exec(t, m, "ROLLBACK PREPARED 'p'")
	expect(t, m, "freshet.leaky()", "false")
}

func TestTheSealChangesOnlyIfAWriteCouldHavePassed(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	script := setup.SQL(specOf(2), 0, pgshard.TierRole)
	pgtest.Exec(t, m, partitioned)
	pgtest.Exec(t, m, script)
	const seal = "SELECT freshet.seal()::text"
	first := pgtest.Value[string](t, m, seal)
	release(t, m, "{2}")
	for _, sql := range []string{script, "CREATE TABLE late PARTITION OF trips DEFAULT", "ALTER TABLE trips ADD note text", "ALTER TABLE trips RENAME id TO number", "VACUUM FULL pg_trigger"} {
		pgtest.Exec(t, m, sql)
		expect(t, m, seal, first)
	}
	pgtest.Exec(t, m, "ALTER EVENT TRIGGER freshet DISABLE")
	for _, sql := range []string{"ALTER TABLE late DISABLE TRIGGER freshet_update", "DROP TRIGGER freshet_truncate ON early", "ALTER TABLE trips ENABLE TRIGGER ALL"} {
		pgtest.Exec(t, m, sql)
		expect(t, m, "freshet.seal(), freshet.confined('trips'::regclass)", "(0,f)")
		pgtest.Exec(t, m, "SELECT freshet.publish()")
		expect(t, m, "freshet.seal() NOT IN (0, "+first+"), freshet.confined('trips'::regclass)", "(t,t)")
		first = pgtest.Value[string](t, m, seal)
	}
}

func installation(t *testing.T) pgbin.Install {
	t.Helper()
	install, err := pgbin.Find()
	shardtest.Must(t, err)
	return install
}

// restartAsStandby does what Patroni does with a primary that has crashed, short of promoting it.
func restartAsStandby(t *testing.T, m *pgshard.Member) {
	t.Helper()
	m.Kill()
	signal := filepath.Join(m.DataDir, "standby.signal")
	shardtest.Must(t, os.WriteFile(signal, nil, 0o600))
	shardtest.Must(t, installation(t).Own(signal))
	shardtest.Must(t, m.Start(t.Context()))
}

var archiving = map[string]map[string]string{"no archive": nil, "archive": {"archive_mode": "on", "archive_command": "true", "wal_keep_size": "128MB"}}

func TestARestartThatRaisesTheTimelineNeedsNoNode(t *testing.T) {
	t.Parallel()
	for name, settings := range archiving {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := shardtest.StartWithTrips(t, pgtest.Options{Settings: settings}).Primary()
			for _, restarts := range []int{1, 3} {
				for range restarts {
					restartAsStandby(t, m)
					pgtest.Exec(t, m, "SELECT pg_promote()")
				}
				expect(t, m, "freshet.unadmitted()", "false")
				pgtest.Exec(t, m, write)
			}
			expect(t, m, "freshet.wal_timeline(), freshet.disk_mark()", "(5,5)")
		})
	}
}

func TestAFormerPrimaryThatHasFollowedAnotherDoesNotAdmitItself(t *testing.T) {
	t.Parallel()
	for name, settings := range archiving {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true, Settings: settings})
			a, b := shard.Members[0], shard.Members[1]
			shardtest.Must(t, a.Stop(t.Context()))
			shardtest.Must(t, shard.Promote(t.Context(), b))
			mark := filepath.Join(a.DataDir, "pg_stat_tmp", pgtest.Value[string](t, b, "SELECT freshet.mark_name()"))
			shardtest.Must(t, shard.Rejoin(t.Context(), a))
			shard.Settle()
			if _, err := os.Stat(mark); err != nil {
				t.Fatalf("the server was rewound, so this shows nothing: %v", err)
			}
			// After a restart, nothing in its memory tells that it has followed.
			b.Kill()
			pgtest.Exec(t, a, "ALTER SYSTEM SET primary_conninfo = ''")
			restartAsStandby(t, a)
			pgtest.Exec(t, a, "SELECT pg_promote()")
			expect(t, a, "freshet.wal_timeline(), freshet.disk_mark(), pg_last_wal_receive_lsn()", "(3,1,)")
			expectError(t, a, write, held)

			// Patroni deletes these after a crash.
			statuses, err := filepath.Glob(filepath.Join(a.DataDir, "pg_wal", "archive_status", "*.done"))
			shardtest.Must(t, err)
			for _, status := range statuses {
				shardtest.Must(t, os.Remove(status))
			}
			expectError(t, a, write, held)
		})
	}
}

func TestACopyOfTheMarkAdmitsNobody(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true})
	primary, replica := shard.Members[0], shard.Members[1]
	shardtest.Must(t, exec.CommandContext(t.Context(), "cp", "-a", filepath.Join(primary.DataDir, "pg_stat_tmp"), replica.DataDir).Run())
	pgtest.Exec(t, replica, "SELECT pg_promote()")
	expect(t, replica, "freshet.disk_mark()", "")

	// A snapshot of the disk, on a machine with the same name, would have a mark as good as this one. But it has followed.
	pgtest.Exec(t, replica, `DO $$ BEGIN EXECUTE format('COPY (SELECT %L) TO %L',
		concat_ws(' ', pg_sequence_last_value('freshet.admitted'), extract(epoch FROM now())::bigint, freshet.whereabouts(), freshet.backup_id()), current_setting('data_directory') || '/pg_stat_tmp/' || freshet.mark_name()); END $$`)
	expect(t, replica, "freshet.disk_mark()", "1")
	expectError(t, replica, write, held)
}

// The number of the old cluster's timeline must not admit the new cluster's timeline of that number.
func TestAnUpgradeTakesWritesAndLeavesNoPromotionOpen(t *testing.T) {
	t.Parallel()
	m := shardtest.StartWithTrips(t, pgtest.Options{}).Primary()
	restartAsStandby(t, m)
	pgtest.Exec(t, m, "SELECT pg_promote()")
	pgtest.Exec(t, m, write)
	shardtest.Must(t, m.Upgrade(t.Context()))
	expect(t, m, "freshet.seal() <> 0, freshet.unadmitted(), freshet.leaky()", "(t,f,f)")
	restartAsStandby(t, m)
	pgtest.Exec(t, m, "SELECT pg_promote()")
	expect(t, m, "freshet.wal_timeline(), pg_sequence_last_value('freshet.admitted') & 255", "(2,2)")
	expectError(t, m, write, held)
}
