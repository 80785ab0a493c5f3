package fill_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/fill"
)

func TestAListPaysForTheRowsThatItReadsWhateverItsIndexes(t *testing.T) {
	t.Parallel()
	const fills, bound = 10, 5
	live := config.Table{By: byRider, MaxRows: bound, Where: config.Where{"s": {Values: []string{"1", "2"}}}}
	last := config.Table{By: byRider, Order: []config.SortKey{"at"}, Limit: bound}
	for name, c := range map[string]struct {
		table   config.Table
		indexes string
		// The statistics see riders with one row each. Then one rider gets 2,000, of which none is in the list of rider 0.
		riders, busyRider int
		partitions        int
	}{
		"a wide partial index":       {live, "CREATE INDEX ON t (rider) WHERE s <> 9", 20000, 0, 0},
		"a competing index":          {live, "CREATE INDEX ON t (rider, s); CREATE INDEX ON t (rider)", 20000, 0, 0},
		"the plan of an empty table": {last, "CREATE INDEX ON t (rider, at); CREATE INDEX ON t (at)", 0, 1, 0},
		"some partitions":            {live, "CREATE INDEX ON t (rider) WHERE s <> 9", 20000, 0, 4},
		"many partitions":            {live, "CREATE INDEX ON t (rider) WHERE s <> 9", 20000, 0, 20},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, 0, plainSQL)
			layout := ", PRIMARY KEY (id)) WITH (autovacuum_enabled = off);"
			if c.partitions > 0 {
				layout = ", PRIMARY KEY (id, rider)) PARTITION BY HASH (rider);"
			}
			for i := range c.partitions {
				layout += fmt.Sprintf("CREATE TABLE t%d PARTITION OF t FOR VALUES WITH (MODULUS %d, REMAINDER %[1]d) WITH (autovacuum_enabled = off);", i, c.partitions)
			}
			f.exec(fmt.Sprintf(`DROP TABLE t; CREATE TABLE t (id int, rider int, at int NOT NULL, s int DEFAULT 0%s
				ALTER TABLE t REPLICA IDENTITY FULL; %s; INSERT INTO t SELECT n, n, n FROM generate_series(1, %d) n; ANALYZE t`, layout, c.indexes, c.riders))
			f.declare(c.table)
			fillAll := func() (unpaid int) {
				for range fills {
					got := f.fill(f.lease(f.Primary(), "t:0"))
					if unpaid += got.Unpaid; f.answer(got) != "[]" {
						t.Fatalf("got %s", f.answer(got))
					}
				}
				return unpaid
			}
			before := f.rowsRead()
			if unpaid := fillAll(); unpaid != 0 {
				t.Errorf("fills that read nothing owe %d permits", unpaid)
			}
			f.exec(fmt.Sprintf("INSERT INTO t SELECT n, %d, n FROM generate_series(20001, 22000) n", c.busyRider))
			paid := fillAll() + 2*fills*keyspace.Permits(bound)
			if due := keyspace.Permits(f.rowsRead() - before); paid < due {
				t.Errorf("fills paid %d permits for rows that were worth %d", paid, due)
			} else if paid > due+2*fills*keyspace.Permits(bound) {
				t.Errorf("fills paid %d permits, where %d would do", paid, due)
			}
		})
	}
}

// The index's condition stands for a thousand partitions: it makes the first plan after a REINDEX slow.
func TestAListOverAllPartitionsIsFilledThoughPlanningOutlastsItsPermit(t *testing.T) {
	t.Parallel()
	f := startWith(t, 0, `CREATE TABLE t (rider int, day int, PRIMARY KEY (rider, day)) PARTITION BY LIST (day);
		DO $$ BEGIN FOR d IN 1..20 LOOP EXECUTE format('CREATE TABLE t%s PARTITION OF t FOR VALUES IN (%1$s)', d); END LOOP; END $$;
		INSERT INTO t VALUES (7, 3);
		CREATE FUNCTION dawdle() RETURNS int LANGUAGE plpgsql IMMUTABLE
			AS $$ BEGIN PERFORM pg_sleep(0.3) WHERE current_setting('application_name') = 'filler'; RETURN 0; END $$;
		CREATE INDEX ON t1 (day) WHERE day > dawdle()`, config.Table{By: byRider, MaxRows: 5})
	lease := f.lease(f.Primary(), "t:7")
	shardtest.Await(t, "a fill that is sent in time is served", func() bool {
		f.expectAnswers(lease.Member, map[string]string{"t:8": "[]"})
		f.exec("REINDEX TABLE t1")
		lease.Void = origin.ServerTime(time.Now().Add(250 * time.Millisecond).UnixMicro())
		return f.answer(f.fill(lease)) == `[{"rider":7,"day":3}]`
	})
	lease.Void = origin.ServerTime(time.Now().UnixMicro())
	f.expectFailure(lease, "the permit ended")
}

func TestEachKeyOfABatchPaysForItsOwnRows(t *testing.T) {
	eachRoute(t, func(t *testing.T, route func(*pgshard.Member) string) {
		f := startWith(t, 0, `CREATE TABLE t (id int PRIMARY KEY, rider int, s int DEFAULT 0); ALTER TABLE t REPLICA IDENTITY FULL;
			CREATE INDEX ON t (rider) WHERE s <> 9; INSERT INTO t SELECT n, greatest(n, 2000) FROM generate_series(1, 20000) n; ANALYZE t`,
			config.Table{By: byRider, MaxRows: 5, Where: config.Where{"s": {Values: []string{"1", "2"}}}})
		var leases []origin.Lease
		for _, key := range []string{"t:1", "t:2000", "t:3000", "t:2000"} {
			lease := f.lease(f.Primary(), key)
			lease.Member = route(f.Primary())
			leases = append(leases, lease)
		}
		for i, got := range inBatches(t, leases) {
			due := i % 2 * (keyspace.Permits(2000) - keyspace.Permits(5))
			if f.answer(got) != "[]" || got.Unpaid < due || got.Unpaid > due+due/100 {
				t.Errorf("%s got %s and owes %d permits, want %d", leases[i].Key, f.answer(got), got.Unpaid, due)
			}
		}
	})
}

func inBatches(t *testing.T, batches ...[]origin.Lease) (fills []origin.Fill) {
	t.Helper()
	ended := make(chan error, 1)
	go onLoop(t)(func(task postgres.Task) {
		var err error
		fills, err = fill.InBatches(t.Context(), task, batches...)
		ended <- err
	})
	shardtest.Must(t, <-ended)
	return fills
}

func TestTheKeysOfABatchShareItsRowsOnceOnAVeryWideTable(t *testing.T) {
	t.Parallel()
	f := startWith(t, 0, `CREATE TABLE t (id int, rider int, s int DEFAULT 0, PRIMARY KEY (id, rider)) PARTITION BY LIST (rider); ALTER TABLE t REPLICA IDENTITY FULL;
		DO $$ BEGIN FOR n IN 0..130 LOOP EXECUTE format('CREATE TABLE t%s PARTITION OF t FOR VALUES IN (%1$s)', n); END LOOP; END $$;
		CREATE INDEX ON t (rider) WHERE s <> 9; INSERT INTO t SELECT n, 7 FROM generate_series(1, 2000) n`,
		config.Table{By: byRider, MaxRows: 5, Where: config.Where{"s": {Values: []string{"1", "2"}}}})
	leases := []origin.Lease{f.lease(f.Primary(), "t:7"), f.lease(f.Primary(), "t:8")}
	fills := inBatches(t, leases, leases)
	if paid, due := fills[0].Unpaid+fills[1].Unpaid+2*keyspace.Permits(5), keyspace.Permits(2000); paid < due || paid > due+due/10 {
		t.Errorf("the batch paid %d permits for rows that were worth %d: %+v", paid, due, fills)
	}
	if fills[2].Unpaid == 0 || fills[3].Unpaid != 0 {
		t.Errorf("in the next batch, the keys owe %d and %d permits", fills[2].Unpaid, fills[3].Unpaid)
	}
}
