package fill_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/fill"
)

func TestAFillThatIsNeverReadOverAUnixSocketGivesUpItsLock(t *testing.T) {
	t.Parallel()
	f := start(t, 0, "CREATE TABLE t (id bigint PRIMARY KEY, body text); INSERT INTO t VALUES (1, repeat('x', 900000))")
	lease := f.lease(f.Primary(), "t:1")
	lease.Member = bySocket(t, f.Primary())
	thaw, ended := make(chan struct{}), make(chan error, 1)
	go onLoop(t)(func(task postgres.Task) { ended <- fill.Frozen(t.Context(), task, lease, func() { <-thaw }) })
	defer func() {
		close(thaw)
		shardtest.Must(t, <-ended)
	}()
	shardtest.AwaitSQL(t, f.Primary(), "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'frozen' AND wait_event = 'ClientWrite')")
	f.exec("SET lock_timeout = '10s'; ALTER TABLE t ADD fare int")
}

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
