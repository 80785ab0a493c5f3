package setup_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// rewrite gives trips a new file, which looks empty to an earlier snapshot, and changes no value.
const rewrite = "ALTER TABLE trips ALTER status TYPE text USING status || ''"

// queue runs SQL until it is the last of some sessions that wait for a lock.
func queue(t *testing.T, m *pgshard.Member, waiting int, sql string) <-chan error {
	t.Helper()
	result := make(chan error, 1)
	go func() { result <- m.Exec(context.WithoutCancel(t.Context()), sql) }()
	shardtest.AwaitSQL(t, m, fmt.Sprintf("SELECT count(*) = %d FROM pg_locks WHERE NOT granted", waiting))
	return result
}

func TestAReleaseThatWaitsForARewriteCountsEveryRow(t *testing.T) {
	t.Parallel()
	from, to := start(t, specOf(2), 0), start(t, specOf(2), 1)
	const row = "INSERT INTO trips VALUES (0, 'live')"
	pgtest.Exec(t, from, row)
	closeBuckets(t, from, "{0}")
	reader := pgtest.Connect(t, from.DSN)
	run(t, reader, "BEGIN; SELECT FROM trips")
	rewritten, released := queue(t, from, 1, rewrite), queue(t, from, 2, "SELECT freshet.release('{0}')")
	run(t, reader, "COMMIT")
	shardtest.Must(t, <-rewritten)
	shardtest.Must(t, <-released)

	take := release(t, from, "{0}")
	expectError(t, to, take, copyDiffers)
	pgtest.Exec(t, to, asMover+row)
	pgtest.Exec(t, to, take)
}

func TestATakeThatWaitsForARewriteSeesARowThatShouldBeGone(t *testing.T) {
	t.Parallel()
	from, to := start(t, specOf(2), 0), start(t, specOf(2), 1)
	pgtest.Exec(t, to, asMover+"INSERT INTO trips VALUES (0, 'deleted since')")
	reader := pgtest.Connect(t, to.DSN)
	run(t, reader, "BEGIN; SELECT FROM trips")
	rewritten, taken := queue(t, to, 1, rewrite), queue(t, to, 2, release(t, from, "{0}"))
	run(t, reader, "COMMIT")
	shardtest.Must(t, <-rewritten)
	if err := <-taken; err == nil || !strings.Contains(err.Error(), copyDiffers) {
		t.Errorf("the take gave %v", err)
	}
}

func TestAMoveWaitsForAMigrationOfTwoTablesInEitherOrder(t *testing.T) {
	t.Parallel()
	spec := shardtest.SpecOf(t, 2, "{name: trips}", "{name: stops}")
	const schema = tripsSQL + "; CREATE TABLE stops (LIKE trips INCLUDING ALL)"
	for first, second := range map[string]string{"trips": "stops", "stops": "trips"} {
		t.Run(first+" first", func(t *testing.T) {
			t.Parallel()
			from, to := pgtest.Start(t, pgtest.Options{}).Primary(), pgtest.Start(t, pgtest.Options{}).Primary()
			for shard, m := range []*pgshard.Member{from, to} {
				pgtest.Exec(t, m, schema)
				pgtest.Exec(t, m, setup.SQL(spec, keyspace.Shard(shard), pgshard.TierRole))
			}
			migrateAround := func(m *pgshard.Member, step string) {
				migration := pgtest.Connect(t, m.DSN)
				run(t, migration, "BEGIN; ALTER TABLE "+first+" ADD memo text")
				stepped := queue(t, m, 1, step)
				run(t, migration, "ALTER TABLE "+second+" ADD memo text; COMMIT")
				shardtest.Must(t, <-stepped)
			}
			take := release(t, from, "{0}")
			migrateAround(to, take)
			migrateAround(from, "SELECT freshet.digests('{2}')")
		})
	}
}

func TestAMoveFailsWhileATableCannotBeRead(t *testing.T) {
	t.Parallel()
	for name, migration := range map[string]struct{ begin, end string }{
		"between two keys": {"ALTER TABLE trips DROP CONSTRAINT trips_pkey", "ALTER TABLE trips ADD PRIMARY KEY (id)"},
		"renamed away":     {"ALTER TABLE trips RENAME TO aside", "ALTER TABLE aside RENAME TO trips"},
		"behind a view": {"ALTER TABLE trips RENAME TO aside; CREATE VIEW trips AS TABLE aside LIMIT 0",
			"DROP VIEW trips; ALTER TABLE aside RENAME TO trips"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			from, to := start(t, specOf(2), 0), start(t, specOf(2), 1)
			pgtest.Exec(t, from, "INSERT INTO trips VALUES (0, 'live')")
			takeEmpty := release(t, from, "{2}")
			closeBuckets(t, from, "{0}")
			for _, m := range []*pgshard.Member{from, to} {
				pgtest.Exec(t, m, migration.begin)
			}
			expectError(t, from, "SELECT freshet.release('{0}')", "55000")
			expectError(t, to, takeEmpty, "the rows of trips cannot be checked")
			pgtest.Exec(t, from, "SELECT freshet.reopen('{0}')")
			for _, m := range []*pgshard.Member{from, to} {
				pgtest.Exec(t, m, migration.end)
			}
			expectError(t, to, release(t, from, "{0}"), copyDiffers)
		})
	}
}
