package scout

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/postgres/refusal"
	"github.com/freshet/freshet/internal/postgres/shardtest"
	"github.com/freshet/freshet/internal/postgres/stream"
	"github.com/freshet/freshet/internal/sandbox/pgtest"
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
		shardtest.Must(t, stream.Nudge(t.Context(), shard.Target(shard.Primary())))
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

func TestWhatAScoutCannotReadEndsItUnlessRolledBack(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, oneReplica)
	shard.Spec.Routing = keyspace.Routing{By: keyspace.Hash, Function: "crc32", Buckets: 10}
	shard.SetUp(`CREATE TABLE trips (id text PRIMARY KEY, other int NOT NULL DEFAULT 0); INSERT INTO trips VALUES ('a', 1);
		CREATE UNIQUE INDEX other ON trips (other)`)
	startStream(t, shard)
	for _, c := range []struct {
		sql  string
		want error
	}{
		{"INSERT INTO trips VALUES (repeat('compressed', 400), 2)", errNoKey},
		{"ALTER TABLE trips REPLICA IDENTITY USING INDEX other; UPDATE trips SET id = 'b' WHERE id = 'a'; ALTER TABLE trips REPLICA IDENTITY DEFAULT", errLocked},
		{"TRUNCATE trips", errLocked},
		{"INSERT INTO trips SELECT n, n FROM generate_series(0, 200000) n", errTooManyKeys},
	} {
		shard.Settle()
		scout := startScout(t, shard, shard.Flushed())
		shard.Exec("BEGIN; SAVEPOINT s; " + c.sql + "; ROLLBACK TO s; COMMIT; CHECKPOINT")
		scout.reach(shard.Flushed())

		shard.Exec(c.sql)
		if err := scout.failure(); !errors.Is(err, c.want) || len(scout.keys(0)) > 0 {
			t.Errorf("%s: found %d commits and ended with %q, want none and %q", c.sql, len(scout.keys(0)), err, c.want)
		}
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
	if err := launchScout(t, replica(shard), 0).failure(); !strings.Contains(err.Error(), "is a primary") {
		t.Errorf("on the new primary: %v", err)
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
