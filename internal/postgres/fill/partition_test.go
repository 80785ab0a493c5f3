package fill_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog"
	"github.com/freshet/freshet/internal/postgres/fill"
)

// Either could be gone again before a probe has seen it.
func TestAFillRefusesAPartitionOrLabelThatItsLeaseDoesNotKnow(t *testing.T) {
	t.Parallel()
	f := start(t, 0, `CREATE TYPE state AS ENUM ('live'); CREATE TABLE t (id bigint PRIMARY KEY, s state) PARTITION BY RANGE (id);
		CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (100)`)
	leases := map[string]origin.Lease{"gained a partition": f.lease(f.Primary(), "t:101"), "enum has changed": f.lease(f.Primary(), "t:1")}
	f.exec("CREATE TABLE high PARTITION OF t FOR VALUES FROM (100) TO (200); ALTER TYPE state ADD VALUE 'paid'")
	f.exec("INSERT INTO t VALUES (1, 'paid'), (101, 'live')")
	for want, lease := range leases {
		if got := f.fill(lease); got.Outcome != origin.Failed || !strings.Contains(got.Error, want) {
			t.Errorf("%s: got %+v, want an error that says %q", lease.Key, got, want)
		}
	}
}

func TestAFillRefusesACompositeWhoseFieldsHaveChanged(t *testing.T) {
	t.Parallel()
	f := start(t, 0, `CREATE TYPE spot AS (x int, y int); CREATE DOMAIN spots AS spot[]; CREATE TYPE route AS (via spots);
		CREATE TABLE t (id bigint PRIMARY KEY, r route); INSERT INTO t VALUES (1, ROW(ARRAY[ROW(1, 2)]::spots))`)
	lease := f.lease(f.Primary(), "t:1")
	f.expectRow(lease, `{"id":1,"r":{"via":[{"x":1,"y":2}]}}`)
	f.exec("ALTER TYPE spot RENAME ATTRIBUTE x TO east")
	if got := f.fill(lease); got.Outcome != origin.Failed || !strings.Contains(got.Error, "composite type has changed") {
		t.Errorf("got %+v", got)
	}
}

// ATTACH PARTITION does not wait for a reader of the parent, whose plan then lacks the partition that its snapshot has.
func TestARowThatLeftTheDefaultPartitionIsNotAbsent(t *testing.T) {
	t.Parallel()
	const move = `CREATE TABLE low (LIKE t INCLUDING ALL); WITH moved AS (DELETE FROM rest RETURNING *) INSERT INTO low TABLE moved;
		ALTER TABLE %s ATTACH PARTITION low FOR VALUES FROM (0) TO (100)`
	const flat = "CREATE TABLE rest PARTITION OF t DEFAULT"
	for name, c := range map[string]struct {
		parent, schema string
		// newer gives the lease the plan from after the move, as a replica that lags may get it.
		newer bool
	}{
		"flat":              {"t", flat, false},
		"newer lease":       {"t", flat, true},
		"wide":              {"t", flat + ";" + manyMore, false},
		"wide, newer lease": {"t", flat + ";" + manyMore, true},
		"nested": {"middle", `CREATE TABLE middle PARTITION OF t FOR VALUES FROM (0) TO (1000) PARTITION BY RANGE (id);
			CREATE TABLE rest PARTITION OF middle DEFAULT`, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := start(t, 0, "CREATE TABLE t (id bigint PRIMARY KEY) PARTITION BY RANGE (id); "+c.schema+"; INSERT INTO t VALUES (1)")
			absent := func() {
				if got := f.fill(f.lease(f.Primary(), "t:2")); got.Outcome != origin.Absent {
					t.Errorf("a row that does not exist has outcome %d %s", got.Outcome, got.Error)
				}
			}
			absent()
			used, leases, got, ended := make(chan struct{}), make(chan origin.Lease), origin.Fill{}, make(chan error, 1)
			first := f.lease(f.Primary(), "t:2")
			go onLoop(t)(func(task postgres.Task) {
				ended <- fill.WaitingForLocks(t.Context(), task, first, func() origin.Lease { close(used); return <-leases }, &got)
			})
			defer close(leases)
			select {
			case <-used:
			case err := <-ended:
				t.Fatal(err)
			}
			mover := pgtest.Connect(t, f.Primary().DSN).PgConn()
			shardtest.Must(t, mover.Exec(t.Context(), "BEGIN;"+fmt.Sprintf(move, c.parent)).Close())
			if c.newer {
				shardtest.Must(t, mover.Exec(t.Context(), "SELECT freshet.publish()").Close()) // which lists the partition, as the commit would
				moved, err := catalog.Load(t.Context(), mover, f.spec)
				shardtest.Must(t, err)
				if f.table = moved.Tables[0]; f.table.Problem != "" {
					t.Fatal(f.table.Problem)
				}
			}
			leases <- f.lease(f.Primary(), "t:1")
			shardtest.Must(t, mover.Exec(t.Context(), `SET LOCAL statement_timeout = '2min'; DO $$ BEGIN
				WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted) LOOP PERFORM pg_sleep(0.001); END LOOP; END $$; COMMIT`).Close())
			if shardtest.Must(t, <-ended); got.Outcome != origin.Failed {
				t.Errorf("the row has outcome %d", got.Outcome)
			}
			f.replan()
			f.expectRow(f.lease(f.Primary(), "t:1"), `{"id":1}`)
			absent()
		})
	}
}
