package scout

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres/refusal"
	"github.com/freshet/freshet/internal/postgres/stream"
)

var oneReplica = pgtest.Options{Replicas: 1, Async: true}

func TestATransactionThatWasOpenLongBeforeIsSeenWhole(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, oneReplica)
	logical, early := startStream(t, shard), pgtest.Connect(t, shard.Primary().DSN)
	_, err := early.Exec(t.Context(), "BEGIN; INSERT INTO trips VALUES (1)")
	shardtest.Must(t, err)
	for range 3 {
		shard.Exec("INSERT INTO trips SELECT max(id) + 1 FROM (SELECT id FROM trips UNION SELECT 1) ids; SELECT pg_switch_wal()")
		shardtest.Must(t, stream.ForceRecord(t.Context(), shard.Target(shard.Primary())))
	}
	shardtest.AwaitSQL(t, shard.Members[1], "SELECT confirmed_flush_lsn >= '"+shard.Flushed().String()+"' FROM pg_replication_slots")

	scout := startScout(t, shard, logical.position())
	_, err = early.Exec(t.Context(), "COMMIT")
	shardtest.Must(t, err)
	scout.reach(shard.Flushed())
	if keys := slices.Concat(slices.Collect(maps.Values(scout.keys(0)))...); !slices.Equal(keys, []string{"trips:1"}) {
		t.Errorf("got %q, want only the early transaction's key", keys)
	}
}

func TestAScoutNamesTheTableWhereItCannotNameKeysAndReadsOn(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, oneReplica)
	shard.Spec.Routing = keyspace.Routing{By: keyspace.Hash, Function: "crc32", Buckets: 10}
	shard.SetUp(`CREATE TABLE trips (id text PRIMARY KEY, other int NOT NULL DEFAULT 0); INSERT INTO trips VALUES ('a', 1);
		CREATE UNIQUE INDEX other ON trips (other)`)
	startStream(t, shard)
	for _, c := range []struct{ sql, want string }{
		{"INSERT INTO trips VALUES (repeat('compressed', 400), 2)", "table"},
		{"ALTER TABLE trips REPLICA IDENTITY USING INDEX other; UPDATE trips SET id = 'b' WHERE id = 'a'; ALTER TABLE trips REPLICA IDENTITY DEFAULT", "table"},
		{"TRUNCATE trips", "table"},
		{"ALTER TABLE trips ALTER other SET DEFAULT 5", "nothing"},
		{"DO $$ BEGIN LOCK trips; INSERT INTO trips VALUES ('c', -1); END $$", "keys"},
		{"INSERT INTO trips SELECT n, n FROM generate_series(0, 110000) n", "filter"},
	} {
		shard.Settle()
		scout := startScout(t, shard, shard.Flushed())
		shard.Exec("BEGIN; SAVEPOINT s; " + c.sql + "; ROLLBACK TO s; COMMIT; CHECKPOINT")
		if scout.reach(shard.Flushed()); scout.found() != "nothing" {
			t.Errorf("%s: found %s in what was rolled back", c.sql, scout.found())
		}
		shard.Exec(c.sql)
		if scout.reach(shard.Flushed()); scout.found() != c.want {
			t.Errorf("%s: found %s, want %s", c.sql, scout.found(), c.want)
		}
		scout.stop()
	}
}

func TestAScoutReadsFromARememberedRestartAcrossAPromotion(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true, Settings: map[string]string{"wal_keep_size": "1GB"}})
	logical, m := startStream(t, shard), shard.Members[1]
	lsn := func(sql string) wal.LSN { return wal.LSN(pgtest.Value[int64](t, m, sql)) }
	request := origin.ScoutRequest{Restart: origin.Restart{
		From: lsn("SELECT (restart_lsn - '0/0')::bigint FROM pg_replication_slots"), After: logical.position(),
	}}
	logical.stop()
	shard.Exec("INSERT INTO trips VALUES (1); SELECT pg_switch_wal()")
	shard.Exec("INSERT INTO trips VALUES (2)")
	shard.Settle()
	pgtest.Exec(t, m, "SELECT pg_promote()")
	request.History.Forks = []wal.Position{{Timeline: 1, LSN: lsn("SELECT (pg_last_wal_replay_lsn() - '0/0')::bigint")}}
	pgtest.Exec(t, m, "SELECT freshet.admit()")
	pgtest.Exec(t, m, "INSERT INTO trips VALUES (3)")

	scout := ask(t, replica(shard), request)
	scout.reach(lsn("SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint"))
	if got := fmt.Sprint(slices.SortedFunc(maps.Values(scout.keys(0)), slices.Compare)); got != "[[trips:1] [trips:2] [trips:3]]" {
		t.Errorf("got %s, want the three commits", got)
	}
}

func TestAScoutConfirmsNothingAndEndsAtAPromotion(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, oneReplica)
	scout := startScout(t, shard, startStream(t, shard).position())
	shardtest.AwaitSQL(t, shard.Members[1], `SELECT reply_time IS NOT NULL AND coalesce(write_lsn, flush_lsn, replay_lsn) IS NULL
		AND pid NOT IN (SELECT active_pid FROM pg_replication_slots)
		FROM pg_stat_replication WHERE application_name = 'freshet:test:scout'`)

	pgtest.Exec(t, shard.Members[1], "SELECT pg_promote()")
	if err := scout.failure(); !errors.Is(err, errShutdown) {
		t.Errorf("at the promotion: %v", err)
	}
}

func TestAScoutLetsItsMemberShutDown(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, oneReplica)
	scout := startScout(t, shard, startStream(t, shard).position())
	// A sender that has yet to stream is ended by the member, without being asked.
	shardtest.AwaitSQL(t, shard.Members[1], "SELECT state = 'streaming' FROM pg_stat_replication WHERE application_name = 'freshet:test:scout'")
	shardtest.Must(t, shard.Members[1].Stop(t.Context()))
	if err := scout.failure(); !errors.Is(err, errShutdown) {
		t.Errorf("the scout did not leave by itself: %v", err)
	}
}

func TestARefusalByPgHbaIsKnownToLast(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, oneReplica)
	shard.RefusePhysicalReplication(shard.Members[1])
	if err := launchScout(t, replica(shard), startStream(t, shard).position()).failure(); !refusal.Lasting(err) {
		t.Errorf("got %v, want a lasting refusal", err)
	}
}
