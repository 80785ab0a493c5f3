package fill_test

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/model/origin"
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
