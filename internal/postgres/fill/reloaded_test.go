package fill_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
)

// The index's condition holds up the plan until the partition has been reloaded, and before that is locked.
func TestARowIsNotAbsentFromAPartitionThatIsReloadedDuringItsFill(t *testing.T) {
	eachRoute(t, func(t *testing.T, route func(*pgshard.Member) string) {
		f := start(t, 0, `CREATE TABLE t (id bigint PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF t DEFAULT; INSERT INTO t VALUES (1);
			CREATE SEQUENCE reloaded; CREATE FUNCTION dawdle() RETURNS int LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER AS $$ BEGIN
				WHILE current_setting('application_name') = 'filler' AND pg_sequence_last_value('public.reloaded') IS NULL LOOP PERFORM pg_sleep(0.01); END LOOP;
				RETURN 0; END $$`)
		f.exec("CREATE INDEX ON freshet.ownership (epoch) WHERE epoch > dawdle()")
		lease := f.lease(f.Primary(), "t:1")
		lease.Member = route(f.Primary())
		result := f.begin(lease)
		shardtest.Await(t, "the fill is planned, or has timed out", func() bool {
			return len(result) > 0 || pgtest.Value[bool](t, f.Primary(), "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')")
		})
		f.exec("BEGIN; TRUNCATE part; INSERT INTO t VALUES (1); COMMIT; SELECT nextval('reloaded')")
		if got := <-result; got.Outcome == origin.Absent {
			t.Error("a row that was always there is absent")
		}
	})
}
