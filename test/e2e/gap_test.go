package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// loseStreams ends every stream, and lets none start until the result is called. Probes keep their connections.
func (s *shard) loseStreams() (allow func()) {
	s.t.Helper()
	s.exec("ALTER ROLE freshet NOLOGIN")
	check(s.t, s.CatchUp(s.t.Context()))
	for _, m := range s.Members {
		pgtest.Exec(s.t, m, "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE application_name LIKE 'freshet:%:stream'")
	}
	return func() { s.exec("ALTER ROLE freshet LOGIN") }
}

func TestOnlyChangedKeysAreLostWithBothStreams(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l)
		s := c.shards[0]
		for id := range 100 {
			c.warm(tripKey(id))
		}
		// This write is from before the gap, and its commit is inside.
		early := pgtest.Connect(t, s.Primary().DSN).PgConn()
		check(t, early.Exec(t.Context(), "BEGIN; UPDATE trips SET rev = 1 WHERE id < 25").Close())
		s.setRev(999, 1)
		time.Sleep(2 * bound) // a probe has looked at the slots

		allow := s.loseStreams()
		check(t, early.Exec(t.Context(), "COMMIT").Close())
		s.exec("UPDATE trips SET rev = 1 WHERE id BETWEEN 25 AND 49")
		c.awaitStale()
		allow()
		c.awaitFresh()
		for id := range 50 {
			c.kept(tripKey(50 + id))
			c.reads(c.client.Get, tripKey(id), tripRow(id, 1))
		}
	})
}

func TestAGapInAStreamsFirstSecondIsBridged(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l)
		s := c.shards[0]
		c.warm("trips:1", "trips:2")
		allow := s.loseStreams()
		s.setRev(1, 1)
		c.awaitStale()
		allow()
		c.awaitFresh()
		c.kept("trips:2")
		c.reads(c.client.Get, "trips:1", tripRow(1, 1))
	})
}

func TestAGapThatNoScoutCanReadCostsTheEntriesAndNoAnswer(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{store: pgtest.Options{Settings: map[string]string{"wal_keep_size": "0"}}})
	s := c.shards[0]
	c.warm("trips:1")
	time.Sleep(2 * bound)
	allow := s.loseStreams()
	s.setRev(1, 1)
	for range 3 {
		s.exec("SELECT pg_switch_wal(), pg_logical_emit_message(false, '', '')")
		s.exec("CHECKPOINT")
	}
	allow()
	c.follows("trips:1", tripRow(1, 1))
	c.awaitFresh()
	c.reads(c.client.Get, "trips:1", tripRow(1, 1))
}

func TestReadsGoOnWhenThePrimaryDiesInsideARecord(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum)
	c.killPrimaryInsideARecord()
	c.kept("trips:1")
	c.reads(c.client.Get, "trips:2", tripRow(2, 0))
}

func TestReadsGoOnWithoutScoutsWhenThePrimaryDiesInsideARecord(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "K9", knownbug.Provoke(t, func(t *testing.T) error {
		c := deploy(t, quorum)
		c.shards[0].refuseScouts()
		c.killPrimaryInsideARecord()
		return c.inMemory("trips:1")
	}))
}

// killPrimaryInsideARecord warms trips:1 first, and returns once any proof from before the death is too old.
func (c *tier) killPrimaryInsideARecord() {
	t, s := c.T, c.shards[0]
	c.warm("trips:1")
	time.Sleep(bound) // both keepers have seen the replicas with their primary
	// Whole pages are flushed, and the record's last one waits for a commit, or for a keeper to force one.
	conn := pgtest.Connect(t, s.Primary().DSN).PgConn()
	replicas := []*pgx.Conn{pgtest.Connect(t, s.Members[1].DSN), pgtest.Connect(t, s.Members[2].DSN)}
	torn := func() bool {
		var unreplayed [2]int64
		for i, replica := range replicas {
			check(t, replica.QueryRow(t.Context(), "SELECT (pg_last_wal_receive_lsn() - pg_last_wal_replay_lsn())::bigint").Scan(&unreplayed[i]))
		}
		return unreplayed[0] > 50_000 && unreplayed[0] == unreplayed[1]
	}
	check(t, conn.Exec(t.Context(), "BEGIN").Close())
	eventually(t, func() error {
		if torn() {
			return nil
		}
		return errors.Join(errors.New("the replicas hold no part of a record"),
			conn.Exec(t.Context(), "SELECT pg_logical_emit_message(true, '', repeat('x', 100000)), pg_sleep(0.25)").Close())
	})
	s.Primary().Kill()
	if time.Sleep(2 * bound); !torn() {
		t.Skip("the primary flushed more before it died")
	}
}

// The streamed replica lacks the primary's last commit, and does not follow the other once that is promoted.
func TestHitsGoOnWhileTheStreamedReplicaGetsNoLog(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum)
	s := c.shards[0]
	c.warm("trips:1", "trips:2", "trips:100")
	time.Sleep(bound) // both keepers have seen the replicas with their primary
	source, successor := s.streamed(s.Replicas()), s.Replicas()[0]
	if successor == source {
		successor = s.Replicas()[1]
	}
	s.set(source, "primary_conninfo", "")
	s.await(source, "SELECT NOT EXISTS (SELECT FROM pg_stat_wal_receiver)")
	s.setRev(1, 1)
	s.Primary().Kill()
	time.Sleep(2 * bound)
	c.kept("trips:100")
	c.reads(c.client.Get, "trips:1", tripRow(1, 1))

	pgtest.Exec(t, successor, "SELECT pg_promote()")
	pgtest.Exec(t, successor, "SET synchronous_commit = local; UPDATE trips SET rev = 1 WHERE id = 2")
	time.Sleep(2 * bound)
	c.kept("trips:100")
	c.refuses(c.client.Get, "trips:2", time.Millisecond)
}

func TestStrictMissesGoOnWhileTheStreamedReplicaLacksAnotherKeysCommit(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum)
	s := c.shards[0]
	c.warm("trips:1")
	c.awaitSealed()
	c.awaitWitnesses()
	source := s.streamed(s.Replicas())
	s.redirect(source, nil)
	// No probe may find the primary alive after the commit.
	for _, n := range c.nodes {
		n.Pause()
	}
	s.setRev(1, 1)
	s.Primary().Kill()
	for _, n := range c.nodes {
		n.Resume()
	}
	c.follows("trips:1", tripRow(1, 1))
	c.reads(c.client.GetStrict, "trips:2", tripRow(2, 0))
	c.refuses(c.client.GetStrict, "trips:1", time.Millisecond)
}
