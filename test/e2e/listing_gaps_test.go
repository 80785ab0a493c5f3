package e2e

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestABriefRowFilterHidesNoWriteToAPartitionThatAwaitsItsListing(t *testing.T) {
	t.Parallel()
	c := preparePartitionedTrips(t)
	s := c.shards[0]
	if pgtest.Value[bool](t, s.Primary(), "SELECT current_setting('event_triggers', true) IS NULL") {
		t.Skip("the setting came with PostgreSQL 17")
	}
	long := pgtest.Connect(t, s.Primary().DSN).PgConn()
	check(t, long.Exec(t.Context(), "BEGIN; COMMENT ON PUBLICATION freshet_partitions IS NULL").Close())
	s.exec("CREATE TABLE late PARTITION OF trips FOR VALUES IN (2); INSERT INTO trips VALUES (2, 0)")
	c.start(1)
	c.warm("trips:2")
	s.exec(skipTriggers + "; ALTER PUBLICATION freshet ADD TABLE late WHERE (id > 2); UPDATE late SET rev = 1; ALTER PUBLICATION freshet DROP TABLE late")
	time.Sleep(bound)
	row, err := c.answer(c.client.Get, "trips:2")
	knownbug.Expect(t, "brief-filter", knownbug.ByChance(complain(err != nil || string(row) == tripRow(2, 1), "got %s", row)))
}
