package setup_test

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/setup"
)

const (
	newTrips = "CREATE TABLE late PARTITION OF trips DEFAULT;"
	newFares = "CREATE TABLE cheap PARTITION OF fares DEFAULT;"
)

func startWithTwoPartitionedTables(t *testing.T) *pgshard.Member {
	t.Helper()
	m := pgtest.Start(t, pgtest.Options{Settings: map[string]string{"max_prepared_transactions": "1"}}).Primary()
	pgtest.Exec(t, m, partitioned+"; CREATE TABLE fares (id int PRIMARY KEY) PARTITION BY LIST (id)")
	pgtest.Exec(t, m, setup.SQL(shardtest.SpecOf(t, 1, "trips", "fares"), 0, pgshard.TierRole))
	return m
}

func TestAPartitionIsListedOnceALongMigrationBesideItHasEnded(t *testing.T) {
	t.Parallel()
	const checked = newTrips + "SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED; SET CONSTRAINTS ALL IMMEDIATE" // as by Django
	for name, c := range map[string]struct{ migration, end, listed string }{
		"checks and commits":    {checked, "COMMIT", "early late cheap"},
		"checks and rolls back": {checked, "ROLLBACK", "early cheap"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startWithTwoPartitionedTables(t)
			long := pgtest.Connect(t, m.DSN)
			run(t, long, "BEGIN;"+c.migration)
			pgtest.Exec(t, m, newFares)
			run(t, long, c.end)
			expect(t, m, listedPartitions, c.listed)
			expect(t, m, "SELECT count(*) FROM freshet.chores", "0")
		})
	}
}

func TestTwoCommitsAtOnceListBothTheirPartitions(t *testing.T) {
	t.Parallel()
	m := startWithTwoPartitionedTables(t)
	pgtest.Exec(t, m, "ALTER SYSTEM SET synchronous_standby_names = absent")
	pgtest.Exec(t, m, "SELECT pg_reload_conf()")
	shardtest.AwaitSQL(t, m, "SELECT freshet.commit_waits() OR freshet.wait_flag() IS NULL")

	// The first commit waits for a replica, with its locks, until the second has ended or waits for its turn.
	first, second := pgtest.Connect(t, m.DSN).PgConn(), pgtest.Connect(t, m.DSN).PgConn()
	firstResult := first.Exec(t.Context(), newTrips)
	shardtest.AwaitSQL(t, m, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep')")
	secondResult := second.Exec(t.Context(), newFares)
	shardtest.AwaitSQL(t, m, "SELECT count(*) = 2 FROM pg_stat_activity WHERE wait_event IN ('SyncRep', 'PgSleep')")
	pgtest.Exec(t, m, "ALTER SYSTEM RESET synchronous_standby_names")
	pgtest.Exec(t, m, "SELECT pg_reload_conf()")
	shardtest.Must(t, firstResult.Close())
	shardtest.Must(t, secondResult.Close())
	expect(t, m, listedPartitions, "early late cheap")
}

func TestAPartitionIsListedOnceTheHolderOfThePublicationsLockHasEnded(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ hold, end, listed string }{
		"drops a key and rolls back": {"ALTER TABLE trips DROP CONSTRAINT trips_pkey", "ROLLBACK", "early cheap"},
		"is prepared and commits":    {newTrips + "PREPARE TRANSACTION 'job'", "COMMIT PREPARED 'job'", "early late cheap"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startWithTwoPartitionedTables(t)
			long := pgtest.Connect(t, m.DSN)
			run(t, long, "BEGIN;"+c.hold)
			pgtest.Exec(t, m, newFares)
			run(t, long, c.end)
			var broken error
			if listed := pgtest.Value[string](t, m, listedPartitions); listed != c.listed {
				broken = fmt.Errorf("the listed partitions are %q, and not %q", listed, c.listed)
			}

			pgtest.Exec(t, m, "SELECT freshet.publish()")
			expect(t, m, listedPartitions, c.listed)
			knownbug.Expect(t, "unlisted-after-rollback", broken)
		})
	}
}
