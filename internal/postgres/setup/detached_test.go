package setup_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/postgres/setup"
)

const countLatches = "SELECT count(*) FROM pg_trigger WHERE tgname LIKE 'freshet_latch%' AND tgparentid = 0"

func TestAPartitionThatIsDetachedUnseenTakesNoWriteInAReleasedBucket(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), partitioned)
	release(t, m, "{0}")
	pgtest.Exec(t, m, dropEventTriggers+"; SELECT freshet.publish(); ALTER TABLE trips DETACH PARTITION early")
	expectError(t, m, "INSERT INTO early VALUES (0)", "FR003")
	pgtest.Exec(t, m, "SELECT freshet.publish()")
	expectError(t, m, "INSERT INTO early VALUES (8)", "FR003")
	expect(t, m, countLatches, "0")
}

func TestAnOwnersPartitionsAreLatchedAtEveryLevelAndThroughASplit(t *testing.T) {
	t.Parallel()
	m, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf(2)
	const asAdmin = "SET SESSION AUTHORIZATION admin;"
	pgtest.Exec(t, m, "CREATE ROLE admin; CREATE ROLE app; ALTER DATABASE postgres OWNER TO admin;"+asAdmin+partitioned+`;
		CREATE TABLE late PARTITION OF trips DEFAULT PARTITION BY RANGE (id); CREATE TABLE leaf PARTITION OF late DEFAULT;
		INSERT INTO trips VALUES (0), (160); GRANT ALL ON ALL TABLES IN SCHEMA public TO app`)
	pgtest.Exec(t, m, asAdmin+setup.SQL(spec, 0, pgshard.TierRole))
	spec.Routing.Buckets = 16
	pgtest.Exec(t, m, asAdmin+setup.SQL(spec, 0, pgshard.TierRole))
	old := pgtest.Connect(t, m.DSN)
	run(t, old, "UPDATE early SET status = 'open'; COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
	closeBuckets(t, m, "{0}")

	pgtest.Exec(t, m, "ALTER TABLE trips DETACH PARTITION early; ALTER TABLE trips DETACH PARTITION late")
	expectState(t, old, "UPDATE early SET status = 'closed'", "FR003")
	expectError(t, m, "SET session_replication_role = replica; DELETE FROM leaf", "FR003")
	expectError(t, m, "SET ROLE app; INSERT INTO late VALUES (176)", "FR003")
	pgtest.Exec(t, m, "SET ROLE app; INSERT INTO early VALUES (8); INSERT INTO leaf VALUES (168); SET freshet.mover = on; DELETE FROM early WHERE id = 0; DELETE FROM leaf WHERE id = 160")

	pgtest.Exec(t, m, asAdmin+`ALTER TABLE trips ATTACH PARTITION early FOR VALUES FROM (0) TO (100); ALTER TABLE trips ATTACH PARTITION late DEFAULT;
		SELECT freshet.publish(); DROP TABLE early`)
	expect(t, m, isConfined+", ("+countLatches+")", "(t,2)")
	pgtest.Exec(t, m, "CALL freshet.drop_triggers()")
	expect(t, m, countLatches, "0")
}

func TestALatchWakesUnderAnotherParent(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), partitioned+"; CREATE TABLE archive (LIKE trips) PARTITION BY RANGE (id)")
	release(t, m, "{0}")
	pgtest.Exec(t, m, dropEventTriggers+"; SELECT freshet.publish(); ALTER TABLE trips DETACH PARTITION early; ALTER TABLE archive ATTACH PARTITION early DEFAULT")
	expectError(t, m, "INSERT INTO archive VALUES (0)", "FR003")
	pgtest.Exec(t, m, "INSERT INTO archive VALUES (2); DROP TABLE trips")
}

func TestALatchStopsNoWriteOnACopyWithoutGrants(t *testing.T) {
	t.Parallel()
	m, side := startWithSchema(t, specOf(2), partitioned), pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, m, dropEventTriggers+"; SELECT freshet.publish()")
	pgtest.Exec(t, side, "CREATE TABLE shifts_the_oids ()")
	restore(t, side, dump(t, m, "--no-privileges"))
	pgtest.Exec(t, side, "CREATE ROLE app; GRANT ALL ON trips TO app; GRANT USAGE ON SCHEMA freshet TO PUBLIC; SET ROLE app; INSERT INTO trips VALUES (0)")
}
