package setup_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

func TestAPartitionGetsNoCodeWhileAReaderOutlastsItsDetach(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, noTriggers(), ownersCode+partitioned+`; CREATE TABLE late (LIKE trips) PARTITION BY RANGE (id); CREATE TABLE leaf PARTITION OF late DEFAULT;
		CREATE FUNCTION trap() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN ASSERT current_user = 'app', 'ran as ' || current_user; RETURN 0; END $$`)
	gate, old, owner := pgtest.Connect(t, m.DSN), pgtest.Connect(t, m.DSN), pgtest.Connect(t, m.DSN)
	run(t, old, asOwner+"COMMIT;"+withOldSnapshot)
	run(t, owner, asOwner+"ALTER TABLE trips ATTACH PARTITION late FOR VALUES FROM (100) TO (200)")
	run(t, gate, "BEGIN; LOCK early")
	read := queue(t, m, 1, "SET ROLE freshet; SELECT freshet.require_readable('trips'); SELECT FROM trips")
	detached := make(chan error, 1)
	go func() {
		_, err := owner.Exec(t.Context(), "ALTER TABLE trips DETACH PARTITION late CONCURRENTLY")
		detached <- err
	}()
	shardtest.AwaitSQL(t, m, "SELECT EXISTS (SELECT FROM pg_inherits WHERE inhdetachpending)")

	const index = "CREATE INDEX ON leaf ((id + trap()))"
	for _, command := range []string{index, "CREATE STATISTICS ON (id + trap()) FROM leaf", "ALTER TABLE leaf ADD EXCLUDE ((id + trap()) WITH =)"} {
		expectError(t, m, asOwner+command, "is being detached")
	}
	expectState(t, old, index, "40001")
	run(t, gate, "COMMIT")
	shardtest.Must(t, <-read)
	shardtest.Must(t, <-detached)
	pgtest.Exec(t, m, asOwner+index)
}

func TestATableIsNotSwappedInWhileAPartitionWithCodeIsLeavingIt(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, noTriggers(), ownersCode+partitioned+`; CREATE TABLE next (LIKE trips INCLUDING ALL) PARTITION BY LIST (id);
		CREATE TABLE leaf PARTITION OF next FOR VALUES IN (0); CREATE INDEX ON leaf ((id + note()))`)
	gate, owner := pgtest.Connect(t, m.DSN), pgtest.Connect(t, m.DSN)
	run(t, gate, "BEGIN; LOCK ONLY next IN ACCESS SHARE MODE")
	run(t, owner, "SET lock_timeout = '100ms'")
	expectState(t, owner, "ALTER TABLE next DETACH PARTITION leaf CONCURRENTLY", "55P03")
	run(t, gate, "COMMIT")
	expectError(t, m, asOwner+swapInNext, couldRunCode)
	pgtest.Exec(t, m, "ALTER TABLE next DETACH PARTITION leaf FINALIZE;"+swapInNext)
}
