package e2e

import (
	"testing"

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
	c.follows("trips:2", tripRow(2, 0))
	for rev := 1; rev <= 2; rev++ {
		s.exec(skipTriggers + "; ALTER PUBLICATION freshet ADD TABLE late WHERE (id > 2); UPDATE late SET rev = rev + 1; ALTER PUBLICATION freshet DROP TABLE late")
		c.follows("trips:2", tripRow(2, rev))
	}
	check(t, long.Exec(t.Context(), "SELECT freshet.publish(); COMMIT").Close())
	c.warm("trips:2")
}
