package setup_test

import (
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

const fares = "; CREATE TABLE fares (id int PRIMARY KEY) PARTITION BY LIST (id)"

func TestAListingPassesOverAPartitionThatIsDroppedWhileItWaits(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, shardtest.SpecOf(t, 1, "trips", "fares"), partitioned+fares)
	other := pgtest.Connect(t, m.DSN)
	run(t, other, "BEGIN; COMMENT ON PUBLICATION freshet_partitions IS NULL")
	pgtest.Exec(t, m, "CREATE TABLE cheap PARTITION OF fares DEFAULT")
	run(t, other, "ROLLBACK; BEGIN; DROP TABLE cheap")
	listed := queue(t, m, 1, "SET freshet.mending = on; SELECT freshet.list_partitions(NULL, true)")
	run(t, other, "COMMIT")
	shardtest.Must(t, <-listed)
	expect(t, m, listedPartitions, "early")
}

func TestPartitionsComeAndGoInSeveralTablesAtOnce(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, shardtest.SpecOf(t, 2, "trips", "fares"), partitioned+fares)
	var sessions errgroup.Group
	for _, round := range [][]string{
		{"CREATE TABLE cheap PARTITION OF fares DEFAULT", "DROP TABLE cheap"},
		{"CREATE TABLE late (LIKE trips INCLUDING ALL); ALTER TABLE trips ATTACH PARTITION late FOR VALUES FROM (100) TO (200)",
			"ALTER TABLE trips DETACH PARTITION late CONCURRENTLY", "DROP TABLE late"},
		{"ALTER TABLE early ALTER status SET STATISTICS 10", "ALTER TABLE early ALTER status SET STATISTICS 20"},
	} {
		conn := pgtest.Connect(t, m.DSN)
		sessions.Go(func() error {
			for i := range 180 {
				if _, err := conn.Exec(t.Context(), round[i%len(round)]); err != nil {
					return fmt.Errorf("%s: %w", round[i%len(round)], err)
				}
			}
			return nil
		})
	}
	shardtest.Must(t, sessions.Wait())
	expect(t, m, isConfined+", freshet.seal() <> 0", "(t,t)")
}
