package scout

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
)

// startPartitioned gives a shard whose key is a domain, with one partition in a tablespace of its own.
func startPartitioned(t *testing.T, settings map[string]string) *shardtest.Shard {
	t.Helper()
	settings["allow_in_place_tablespaces"], settings["autovacuum"] = "on", "off"
	shard := shardtest.Start(t, pgtest.Options{Replicas: 1, Async: true, Settings: settings})
	shard.Exec("CREATE TABLESPACE elsewhere LOCATION ''")
	shard.SetUp(`CREATE DOMAIN number AS bigint;
		CREATE TABLE trips (body text, n int, id number, PRIMARY KEY (id) INCLUDE (n)) PARTITION BY RANGE (id);
		CREATE TABLE below PARTITION OF trips FOR VALUES FROM (MINVALUE) TO (0);
		CREATE TABLE above PARTITION OF trips FOR VALUES FROM (0) TO (MAXVALUE) TABLESPACE elsewhere`)
	return shard
}

func TestScoutsAgreeWithTheStreamOnRareRecords(t *testing.T) {
	t.Parallel()
	// Consistency checking puts an image of each of its pages in every record.
	shard := startPartitioned(t, map[string]string{"wal_consistency_checking": "heap,heap2", "wal_compression": "pglz", "max_prepared_transactions": "1"})
	logical := startStream(t, shard)
	scout := startScout(t, shard, logical.position())

	// More subtransactions than a backend caches, of which every third is rolled back.
	const nested = `DO $$ BEGIN FOR i IN %d..%[1]d + 200 LOOP BEGIN
		INSERT INTO trips VALUES ('x', 1 / (i %% 3), i); EXCEPTION WHEN division_by_zero THEN END; END LOOP; END $$`
	conn := pgtest.Connect(t, shard.Primary().DSN)
	statements := []string{
		fmt.Sprintf(nested, 0),
		"UPDATE trips SET id = -id WHERE id < 50",
		"MERGE INTO trips USING generate_series(190, 210) i ON id = i WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES ('m', 0, i)",
		"BEGIN; SELECT FROM trips FOR KEY SHARE; SAVEPOINT s; UPDATE trips SET body = repeat('y', 1900); COMMIT",
		"SELECT pg_replication_origin_create('upstream'), pg_replication_origin_session_setup('upstream')",
		"SELECT pg_replication_origin_xact_setup('1/1', now()); DELETE FROM trips WHERE id % 7 = 0",
		"BEGIN; " + fmt.Sprintf(nested, 1000) + "; PREPARE TRANSACTION 'p'", "COMMIT PREPARED 'p'",
		"VACUUM (FREEZE, TRUNCATE false) trips", "REINDEX TABLE CONCURRENTLY trips",
		"UPDATE trips SET id = id + 5000 WHERE id > 1100",
	}
	for _, sql := range statements {
		_, err := conn.Exec(t.Context(), sql)
		shardtest.Must(t, err)
	}
	end := shard.Flushed()
	logical.reach(end)
	scout.reach(end)
	if want, got := logical.keys(scout.after), scout.keys(0); len(want) != 7 || !maps.EqualFunc(got, want, slices.Equal) {
		t.Errorf(" got %q\nwant %q", got, want)
	}
}

func TestEveryWayToReplaceAPartitionsFileNamesItsTable(t *testing.T) {
	t.Parallel()
	shard := startPartitioned(t, map[string]string{})
	for _, sql := range []string{
		"VACUUM FULL below", "CLUSTER above USING above_pkey", "TRUNCATE below", "ALTER TABLE above SET TABLESPACE pg_default",
		"ALTER TABLE trips ALTER n TYPE bigint", "ALTER TABLE trips DETACH PARTITION below CONCURRENTLY", "DROP TABLE above",
	} {
		shard.Settle()
		logical := startStream(t, shard)
		scout := startScout(t, shard, logical.position())
		shard.Exec(sql)
		if scout.reach(shard.Flushed()); scout.found() != "table" {
			t.Errorf("%s: found %s", sql, scout.found())
		}
		scout.stop()
		logical.stop()
	}
}

func TestAScoutReadsPastARecordThatACrashCutShort(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, oneReplica)
	scout := startScout(t, shard, startStream(t, shard).position())
	// Full pages are flushed, and the record's last one waits for a commit.
	_, err := pgtest.Connect(t, shard.Primary().DSN).Exec(t.Context(), "BEGIN; SELECT pg_logical_emit_message(true, '', repeat('x', 20000000))")
	shardtest.Must(t, err)
	shardtest.AwaitSQL(t, shard.Members[1], "SELECT pg_last_wal_receive_lsn() > pg_last_wal_replay_lsn() + 1000000")
	shard.Primary().Kill()
	shardtest.Must(t, shard.Primary().Start(t.Context()))
	shard.Exec("INSERT INTO trips VALUES (1)")
	if scout.reach(shard.Flushed()); fmt.Sprint(slices.Collect(maps.Values(scout.keys(0)))) != "[[trips:1]]" {
		t.Errorf("found %q", scout.keys(0))
	}
}

func TestAScoutThatIsToKeepToOneCatalogEndsBeforeAnyChangeOfIt(t *testing.T) {
	t.Parallel()
	shard := startPartitioned(t, map[string]string{})
	shard.Exec("CREATE TYPE state AS ENUM ('paid')")
	after := shard.Flushed()
	startStream(t, shard)
	scout := ask(t, replica(shard), origin.ScoutRequest{Restart: origin.Restart{After: after}, SameCatalog: true})
	shard.Exec("INSERT INTO trips VALUES ('x', 0, 1)")
	shard.Exec("ANALYZE trips")
	scout.reach(shard.Flushed())
	// This locks no table.
	shard.Exec("ALTER TYPE state RENAME VALUE 'paid' TO 'settled'")
	if err := scout.failure(); !errors.Is(err, errCatalog) {
		t.Errorf("it ended with %v", err)
	}
}
