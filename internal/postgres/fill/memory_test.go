package fill_test

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/fill"
)

func TestAConnectionSettlesAgainAfterItsTableIsInvalidated(t *testing.T) {
	t.Parallel()
	f := start(t, 1, plainSQL)
	replica := f.Replicas()[0] // where nothing else reads the catalog
	const rounds, checks = 3, "SELECT idx_scan FROM pg_stat_sys_indexes WHERE indexrelname = 'pg_constraint_oid_index'"
	before := pgtest.Value[int](t, replica, checks)
	for range rounds {
		f.exec("ALTER TABLE t SET (fillfactor = 90)")
		for range 10 * fill.SettleAfter {
			f.expectAbsent(f.lease(replica, "t:2"))
		}
	}
	// A session reports what it has read when it ends.
	f.filler.HangUp(replica.TierURL)
	shardtest.AwaitSQL(t, replica, "SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'filler')")
	if made := pgtest.Value[int](t, replica, checks) - before; made < rounds*fill.SettleAfter || made > 2*rounds*fill.SettleAfter {
		t.Errorf("the key was checked %d times", made)
	}
}

// Rows that are found say nothing of partitions, and a statement that is prepared later misses the invalidation.
func TestAConnectionDoesNotSettleOnPartitionsThatHaveChanged(t *testing.T) {
	t.Parallel()
	f := startPartitioned(t, "range", 4)
	found := f.lease(f.Primary(), "t:2")
	f.expectRow(found, `{"id":2}`)
	f.exec("ALTER TABLE t DETACH PARTITION t_2")
	for range 2 * fill.SettleAfter {
		f.expectRow(found, `{"id":2}`)
	}
	f.expectFailure(f.lease(f.Primary(), "t:4"), "partitions or children have changed")
}

func TestASettledConnectionToAReplicaSeesEachMigration(t *testing.T) {
	t.Parallel()
	f := start(t, 1, plainSQL)
	replica := f.Replicas()[0]
	for _, change := range []string{
		"ALTER TABLE t ENABLE ROW LEVEL SECURITY",
		"REVOKE ALL ON t FROM " + pgshard.TierRole,
		"ALTER TABLE t DROP status",
		"ALTER TABLE t DROP rev, ADD rev bigint",
		"ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (rev)",
		"ALTER TABLE t RENAME id TO was; ALTER TABLE t RENAME rev TO id; ALTER TABLE t RENAME was TO rev",
		"ALTER TABLE t RENAME TO old; CREATE TABLE t (LIKE old INCLUDING ALL)",
		"ALTER SCHEMA public RENAME TO former; CREATE SCHEMA public; CREATE TABLE public.t (LIKE former.t INCLUDING ALL)",
	} {
		t.Log(change)
		found, absent := f.lease(replica, "t:1"), f.lease(replica, "t:0")
		for range fill.SettleAfter {
			f.expectRow(found, `{"id":1,"status":"new","rev":0}`)
			f.expectAbsent(absent)
		}
		f.exec(change)
		for range fill.SettleAfter {
			f.expectFailure(found, "")
			f.expectFailure(absent, "")
		}
		f.exec("DROP TABLE IF EXISTS t, old; " + plainSQL)
		f.replan()
	}
}

func TestASettledLookUpSkipsTheTestOfItsIndex(t *testing.T) {
	t.Parallel()
	f := startWith(t, 1, "CREATE TABLE t (rider int, id int, PRIMARY KEY (rider, id))", config.Table{By: byRider, MaxRows: 5})
	replica := f.Replicas()[0]
	const fills, reads = 1500, "SELECT idx_scan FROM pg_stat_sys_indexes WHERE indexrelname = 'pg_index_indexrelid_index'"
	before := pgtest.Value[int](t, replica, reads)
	for range fills {
		f.fill(f.lease(replica, "t:1"))
	}
	f.filler.HangUp(replica.TierURL)
	shardtest.AwaitSQL(t, replica, "SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'filler')")
	made := pgtest.Value[int](t, replica, reads) - before
	if made < fill.SettleAfter || made > fills/4 {
		t.Errorf("%d fills read pg_index %d times", fills, made)
	}
}
