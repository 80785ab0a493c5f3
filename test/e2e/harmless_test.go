package e2e

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// countTierSlots leaves out one home slot, provided that it holds back nothing.
const countTierSlots = `(SELECT count(*) - least(1, count(*) FILTER (WHERE ` + isHomeSlot + ` AND restart_lsn IS NULL AND xmin IS NULL AND catalog_xmin IS NULL))
	FROM pg_replication_slots WHERE slot_name LIKE 'freshet%')`

const isHomeSlot = "slot_name ~ '^freshet_[0-9]+_directory_(home|lone)_'"

func TestOpenWriteTransactionAtStartUpBlocksNoReadAndLeaksNoSlot(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := prepare(t, l)
		s := c.shards[0]
		open := pgtest.Connect(t, s.Primary().DSN)
		_, err := open.Exec(t.Context(), "BEGIN; UPDATE trips SET rev = 1 WHERE id = 1")
		check(t, err)
		c.start(l.nodes)
		for rev := 1; rev <= 3; rev++ {
			c.follows("trips:1", tripRow(1, 0))
			s.setRev(2, rev)
			c.follows("trips:2", tripRow(2, rev))
		}
		for _, m := range s.Members {
			s.await(m, "SELECT "+countTierSlots+" <= 2")
		}

		_, err = open.Exec(t.Context(), "COMMIT")
		check(t, err)
		c.follows("trips:1", tripRow(1, 1))
		c.awaitFresh()
		c.warm("trips:1")
		for _, n := range c.nodes {
			n.Stop(syscall.SIGTERM, patience)
			check(t, n.Err())
		}
		for _, m := range s.Members {
			s.await(m, "SELECT "+countTierSlots+" = 0")
		}
	})
}

// holdsCommit fails if the primary, which has no real replica at work, acknowledges a commit.
func (s *shard) holdsCommit(sql string) (acknowledged <-chan error) {
	s.t.Helper()
	done := make(chan error, 1)
	go func() { done <- s.Primary().Exec(s.t.Context(), sql) }()
	// This outlasts several rounds of a stream's feedback, and its reconnection.
	select {
	case err := <-done:
		s.t.Fatalf("the commit returned (%v) although no replica has it", err)
	case <-time.After(6 * time.Second):
	}
	s.await(s.Primary(), "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep')")
	return done
}

func TestTierNeverAcknowledgesACommit(t *testing.T) {
	t.Parallel()
	const write = "UPDATE trips SET rev = 1 WHERE id = 1"
	t.Run("on a streamed primary that starts to accept any replica", func(t *testing.T) {
		t.Parallel()
		c := deploy(t, solo)
		s := c.shards[0]
		c.warm("trips:1")
		s.set(s.Primary(), "synchronous_standby_names", "*")
		s.await(s.Primary(), "SELECT NOT EXISTS (SELECT FROM pg_stat_replication WHERE sync_priority = 0 AND state = 'streaming' AND application_name NOT LIKE '%:scout')")
		acknowledged := s.holdsCommit(write)
		s.set(s.Primary(), "synchronous_standby_names", "")
		check(t, <-acknowledged)
		c.follows("trips:1", tripRow(1, 1))
	})
	t.Run("while its stream and its scout are both open", func(t *testing.T) {
		t.Parallel()
		const senders = "SELECT EXISTS (SELECT FROM pg_stat_replication WHERE state = 'streaming' AND application_name LIKE "
		c := deploy(t, solo)
		s := c.shards[0]
		s.setRev(2, 1)
		s.await(s.Primary(), senders+"'%:stream')")
		s.set(s.Primary(), "synchronous_standby_names", "*")
		s.exec("CHECKPOINT") // Commits wait only once the checkpointer has read the setting.
		acknowledged := s.holdsCommit(write)
		s.await(s.Primary(), senders+"'%:scout')")
		s.set(s.Primary(), "synchronous_standby_names", "")
		check(t, <-acknowledged)
		c.follows("trips:1", tripRow(1, 1))
	})

	anyReplica := quorum
	anyReplica.store.Settings = map[string]string{"synchronous_standby_names": "*"}
	t.Run("when the replicas are lost", func(t *testing.T) {
		t.Parallel()
		c := deploy(t, anyReplica)
		s := c.shards[0]
		for _, m := range s.Replicas() {
			m.Kill()
			c.command("member", "out", "0", m.Name)
		}
		acknowledged := s.holdsCommit(write)
		check(t, s.Members[1].Start(t.Context()))
		c.command("member", "in", "0", s.Members[1].Name)
		check(t, <-acknowledged)
		c.follows("trips:1", tripRow(1, 1))
	})
	t.Run("when a streamed replica is promoted", func(t *testing.T) {
		t.Parallel()
		c := deploy(t, anyReplica)
		s := c.shards[0]
		source := s.streamed(s.Replicas())
		for _, m := range s.Members {
			if m != source {
				m.Kill()
			}
		}
		check(t, s.Promote(t.Context(), source))
		acknowledged := s.holdsCommit(write)
		check(t, s.Replicas()[0].Start(t.Context()))
		check(t, <-acknowledged)
		c.command("member", "out", "0", s.Members[0].Name)
		c.follows("trips:1", tripRow(1, 1))
	})
}

func TestTierHoldsUpNoShutdown(t *testing.T) {
	t.Parallel()
	const promised = 5 * time.Second
	freeze := func(c *tier) {
		for _, n := range c.nodes {
			n.Pause()
		}
	}
	for source, l := range bothSources {
		t.Run(source, func(t *testing.T) {
			variants(t, map[string]func(*tier){
				"healthy": func(c *tier) { c.shards[0].setRev(1, 1) },
				"frozen": func(c *tier) {
					freeze(c)
					c.shards[0].setRev(1, 1)
				},
				"back-pressured": func(c *tier) {
					freeze(c)
					c.shards[0].exec("UPDATE trips SET body = repeat('y', 1000000)") // more than sockets hold
				},
			}, func(t *testing.T, disturb func(*tier)) {
				c := deploy(t, l.with(wideSchema, ""))
				s := c.shards[0]
				m := s.streamed(s.Members)
				// The server's own work at shutdown is not the tier's doing.
				s.set(m, "fsync", "off")
				disturb(c)
				ctx, cancel := context.WithTimeout(t.Context(), promised)
				defer cancel()
				check(t, m.Stop(ctx))

				check(t, m.Start(t.Context()))
				for _, n := range c.nodes {
					n.Resume()
				}
				s.exec("UPDATE trips SET rev = 2, body = '' WHERE id = 1")
				c.follows("trips:1", wideRow(1, 2, 0))
				c.awaitFresh()
			})
		})
	}
}

func TestTierRetainsNoWALOfAnotherDatabaseOrWhenIdle(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l)
		s := c.shards[0]
		c.warm("trips:1")
		s.exec("CREATE DATABASE elsewhere")
		other := pgtest.Connect(t, inDatabase(t, s.Primary().DSN, "elsewhere"))
		_, err := other.Exec(t.Context(), "CREATE TABLE junk AS SELECT repeat('x', 1000) FROM generate_series(1, 20000)")
		check(t, err)
		written := pgtest.Value[string](t, s.Primary(), "SELECT pg_current_wal_lsn()::text")
		// A slot can restart only at a list of running transactions, which a checkpoint logs.
		s.exec("CHECKPOINT")
		for _, m := range s.Members {
			s.await(m, "SELECT NOT EXISTS (SELECT FROM pg_replication_slots WHERE restart_lsn < '"+written+"')")
		}
		s.streamed(s.Members)
		c.kept("trips:1")

		// Left alone, the tier neither makes log nor takes a transaction id.
		position := func(m *pgshard.Member) (lsn, xid int64) {
			return pgtest.Value[int64](t, m, "SELECT (pg_current_wal_lsn() - '0/0')::bigint"),
				pgtest.Value[int64](t, m, "SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint")
		}
		eventually(t, func() error { // autovacuum may spoil a round
			lsn, xid := position(s.Primary())
			time.Sleep(bound + time.Second)
			laterLSN, laterXID := position(s.Primary())
			return complain(laterLSN == lsn && laterXID == xid, "an idle primary logged %d bytes and used %d ids", laterLSN-lsn, laterXID-xid)
		})
		c.kept("trips:1")
	})
}

func TestADatabaseIsDroppedUnderRunningNodesAsDocumented(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l)
		c.warm("trips:1")
		other := pgtest.Connect(t, inDatabase(t, c.shards[0].Primary().DSN, "template1"))
		for statement := range strings.Lines(documented(t, "postgresql.md", "DROP DATABASE")) {
			_, err := other.Exec(t.Context(), strings.ReplaceAll(statement, "tramline", "postgres"))
			check(t, err)
		}
		c.awaitStale()
	})
}
