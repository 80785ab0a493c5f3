package setup_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/setup"
)

const (
	beginCopy       = "SELECT freshet.begin_copy('{0}')"
	uncachedDiffers = "The columns of trips that are not cached count too"
	// cachedOnly is for a mover whose copy is not meant to have the other columns.
	cachedOnly = "ALTER ROLE CURRENT_USER SET freshet.check_uncached = off"
)

// keysOnly is a store of two shards that does not cache a trip's status.
func keysOnly() config.Spec {
	spec := specOf(2)
	spec.Tables[0].Columns = []string{"id"}
	return spec
}

// startDoomed returns a primary that has run some statements, and a failover that loses all that it commits from now on.
func startDoomed(t *testing.T, id keyspace.Shard, surviving string) (primary *pgshard.Member, failOver func() *pgshard.Member) {
	t.Helper()
	shard := pgtest.Start(t, pgtest.Options{Replicas: 1, Async: true})
	primary, successor := shard.Members[0], shard.Members[1]
	pgtest.Exec(t, primary, tripsSQL+";"+setup.SQL(keysOnly(), id, pgshard.TierRole))
	pgtest.Exec(t, primary, surviving)
	shardtest.AwaitSQL(t, successor, "SELECT pg_last_wal_replay_lsn() >= '"+pgtest.Value[string](t, primary, "SELECT pg_current_wal_flush_lsn()::text")+"'")
	successor.Kill()
	return primary, func() *pgshard.Member {
		primary.Kill()
		shardtest.Must(t, successor.Start(t.Context()))
		pgtest.Exec(t, successor, "SELECT pg_promote()")
		pgtest.Exec(t, successor, "SELECT freshet.admit(); ALTER ROLE CURRENT_USER SET freshet.replicas = 0")
		return successor
	}
}

// The failover undoes the close, so the application writes again after the last copy.
func TestAFailoverInAMoveLosesNoWriteToAColumnThatIsNotCached(t *testing.T) {
	t.Parallel()
	from, failOver := startDoomed(t, 0, "INSERT INTO trips VALUES (0, 'copied')")
	to := start(t, keysOnly(), 1)
	pgtest.Exec(t, from, beginCopy)
	closeBuckets(t, from, "{0}")
	pgtest.Exec(t, from, "SELECT freshet.drain()")
	pgtest.Exec(t, to, asMover+"INSERT INTO trips VALUES (0, 'copied')")

	from = failOver()
	pgtest.Exec(t, from, "UPDATE trips SET status = 'later'")
	pgtest.Exec(t, from, setup.SQL(keysOnly(), 0, pgshard.TierRole))
	take := release(t, from, "{0}")
	expectError(t, from, "UPDATE trips SET status = 'too late'", "FR003")
	expectError(t, to, take, uncachedDiffers)
	pgtest.Exec(t, to, asMover+"UPDATE trips SET status = 'later'")
	expect(t, to, take, "3")
}

func TestAFailoverOfTheNewShardLosesNoCopiedWriteToAColumnThatIsNotCached(t *testing.T) {
	t.Parallel()
	const rows, swap = "INSERT INTO trips VALUES (0, 'a'), (8, 'b')", "UPDATE trips SET status = translate(status, 'ab', 'ba')"
	from := start(t, keysOnly(), 0)
	to, failOver := startDoomed(t, 1, beginCopy+";"+asMover+rows)
	pgtest.Exec(t, from, rows+";"+swap)
	pgtest.Exec(t, to, asMover+swap)
	take := release(t, from, "{0}")

	to = failOver()
	expectError(t, to, take, uncachedDiffers)
	pgtest.Exec(t, to, asMover+swap)
	expect(t, to, take, "3")
}

func TestAMoverThatLeavesAColumnOutGoesOnAfterFailoversByBeginningAgain(t *testing.T) {
	t.Parallel()
	_, failOld := startDoomed(t, 0, "INSERT INTO trips VALUES (0, 'left out')")
	_, failNew := startDoomed(t, 1, asMover+"INSERT INTO trips VALUES (0)")
	from, to := failOld(), failNew()
	expectError(t, to, release(t, from, "{0}"), uncachedDiffers)
	pgtest.Exec(t, from, cachedOnly)
	expectError(t, from, "SELECT freshet.release('{0}')", beginCopy+" on both shards")
	pgtest.Exec(t, from, beginCopy)
	expectError(t, to, release(t, from, "{0}"), beginCopy+" on both shards")
	pgtest.Exec(t, to, beginCopy)
	pgtest.Exec(t, to, asMover+"DELETE FROM trips")
	take := release(t, from, "{0}")
	expectError(t, to, take, copyDiffers)
	pgtest.Exec(t, to, asMover+"INSERT INTO trips VALUES (0)")
	expect(t, to, take, "3")
}

func TestAWholeCopyIsTakenWithAReceiptFromAfterACrash(t *testing.T) {
	t.Parallel()
	const row = "INSERT INTO trips VALUES (0, 'copied')"
	from, to := start(t, keysOnly(), 0), start(t, keysOnly(), 1)
	pgtest.Exec(t, from, row)
	pgtest.Exec(t, to, asMover+row)
	release(t, from, "{0}")
	from.Kill()
	shardtest.Must(t, from.Start(t.Context()))
	expect(t, to, release(t, from, "{0}"), "3")
}

func TestAReceiptForPartlyCachedTablesIsForItsBucketsAlone(t *testing.T) {
	t.Parallel()
	from, to := start(t, keysOnly(), 0), start(t, keysOnly(), 1)
	expectError(t, to, strings.Replace(release(t, from, "{0}"), "{0}", "{2}", 1), "for exactly these buckets")
	for _, m := range []*pgshard.Member{from, to} {
		pgtest.Exec(t, m, "ALTER ROLE CURRENT_USER SET freshet.check_rows = off")
	}
	take := release(t, from, "{0}")
	expectError(t, to, strings.Replace(take, "{0}", "{2}", 1), "for exactly these buckets")
	expect(t, to, take, "3")
}

func TestAMoveGoesOnWhileOnlyOneShardHasAColumnThatIsNotCached(t *testing.T) {
	t.Parallel()
	spec := specOf(2)
	spec.Tables[0].Columns = []string{"id", "status"}
	from, to := start(t, spec, 0), start(t, spec, 1)
	pgtest.Exec(t, from, "INSERT INTO trips VALUES (0, 'copied'); ALTER TABLE trips ADD fare bigint DEFAULT 7")
	pgtest.Exec(t, to, asMover+"INSERT INTO trips VALUES (0, 'copied')")
	expectError(t, to, release(t, from, "{0}"), "SET freshet.check_uncached = off")
	pgtest.Exec(t, from, cachedOnly)
	pgtest.Exec(t, to, release(t, from, "{0}"))
}

func TestACopyThatMissedAWriteToAColumnThatIsNotCachedIsRefused(t *testing.T) {
	t.Parallel()
	from, to := start(t, keysOnly(), 0), start(t, keysOnly(), 1)
	pgtest.Exec(t, from, "INSERT INTO trips VALUES (0, 'later')")
	pgtest.Exec(t, to, asMover+"INSERT INTO trips VALUES (0, 'copied')")
	take := release(t, from, "{0}")
	expectError(t, to, take, uncachedDiffers)
	pgtest.Exec(t, to, asMover+"UPDATE trips SET status = 'later'")
	// Each of the 32 bits for the rows counts.
	for bit := range 32 {
		expectError(t, to, fmt.Sprintf("%s # %d)", strings.TrimSuffix(take, ")"), int64(1)<<bit), copyDiffers)
	}
	expect(t, to, take, "3")
}

func TestNoNewReceiptIsMadeOfRowsThatChangedAfterTheirRelease(t *testing.T) {
	t.Parallel()
	from := start(t, keysOnly(), 0)
	pgtest.Exec(t, from, "INSERT INTO trips VALUES (0, 'copied')")
	release(t, from, "{0}")
	pgtest.Exec(t, from, asMover+"DELETE FROM trips")
	from.Kill()
	shardtest.Must(t, from.Start(t.Context()))
	expectError(t, from, "SELECT freshet.release('{0}')", "have changed since their release")
}
