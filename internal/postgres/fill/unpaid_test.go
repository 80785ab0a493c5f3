package fill_test

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
)

func TestAListReadsNoUnpaidRowsWhateverItsIndexes(t *testing.T) {
	t.Parallel()
	const fills, bound = 10, 5
	live := config.Table{By: byRider, MaxRows: bound, Where: config.Where{"s": {Values: []string{"1", "2"}}}}
	last := config.Table{By: byRider, Order: []config.SortKey{"at"}, Limit: bound}
	for name, c := range map[string]struct {
		table   config.Table
		indexes string
		// The statistics see riders with one row each. Then one rider gets 2,000, of which none is in the list of rider 0.
		riders, busyRider int
	}{
		"a wide partial index":       {live, "CREATE INDEX ON t (rider) WHERE s <> 9", 20000, 0},
		"a competing index":          {live, "CREATE INDEX ON t (rider, s); CREATE INDEX ON t (rider)", 20000, 0},
		"the plan of an empty table": {last, "CREATE INDEX ON t (rider, at); CREATE INDEX ON t (at)", 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, 0, plainSQL)
			f.exec(fmt.Sprintf(`DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, rider int, at int NOT NULL, s int DEFAULT 0) WITH (autovacuum_enabled = off);
				ALTER TABLE t REPLICA IDENTITY FULL; %s; INSERT INTO t SELECT n, n, n FROM generate_series(1, %d) n; ANALYZE t`, c.indexes, c.riders))
			f.declare(c.table)
			fill := func() {
				for range fills {
					f.expectAnswers(f.Primary().TierURL, map[string]string{"t:0": "[]"})
				}
			}
			before := f.rowsRead()
			fill()
			f.exec(fmt.Sprintf("INSERT INTO t SELECT n, %d, n FROM generate_series(20001, 22000) n", c.busyRider))
			fill()
			var broken error
			if read := f.rowsRead() - before; read > 2*fills*(bound+1) {
				broken = fmt.Errorf("%d fills read %d rows", 2*fills, read)
			}
			knownbug.Expect(t, "unpaid-rows", broken)
		})
	}
}
