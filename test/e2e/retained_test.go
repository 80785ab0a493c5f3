package e2e

import (
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// A slot moves on only at a list of running transactions, which a primary logs by itself every 15 s at best.
// Here it never does, since that is its background writer's job.
func TestSlotsLetGoOfABusyLogWithoutThePrimarysHelp(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		l.store.Settings = map[string]string{"checkpoint_timeout": "1d"}
		s := deploy(t, l).shards[0]
		s.streamed(s.Members)
		s.exec("CREATE TABLE junk (text text)")
		freeze(t, pgtest.Value[int](t, s.Primary(), "SELECT pid FROM pg_stat_activity WHERE backend_type = 'background writer'"))
		written := pgtest.Value[string](t, s.Primary(), "SELECT pg_current_wal_lsn()::text")
		writing := time.Tick(100 * time.Millisecond)
		for _, m := range s.Members {
			eventually(t, func() error {
				<-writing
				s.exec("INSERT INTO junk SELECT repeat('x', 1000) FROM generate_series(1, 100)")
				held := pgtest.Value[int](t, m, "SELECT count(*) FROM pg_replication_slots WHERE restart_lsn < $1::text::pg_lsn", written)
				return complain(held == 0, "%d slots on %s still hold %s", held, m.Name, written)
			})
		}
	})
}

func TestASlotOnAPrimaryWithAWildcardLetsGoOfItsLog(t *testing.T) {
	t.Parallel()
	l := quorum
	l.store.Settings = map[string]string{"synchronous_standby_names": "*"}
	c := deploy(t, l)
	s := c.shards[0]
	for _, m := range s.Replicas() {
		s.stall(m)
	}
	s.streamed([]*pgshard.Member{s.Primary()})
	s.setRev(1, 1)
	written := pgtest.Value[string](t, s.Primary(), "SELECT pg_current_wal_lsn()::text")
	// Any other slot would move on with these.
	for rev := 2; rev < 6; rev++ {
		s.exec("CHECKPOINT")
		s.setRev(1, rev)
		c.follows("trips:1", tripRow(1, rev))
	}
	eventually(t, func() error {
		s.exec("CHECKPOINT")
		held := pgtest.Value[bool](t, s.Primary(), "SELECT coalesce(min(restart_lsn) < $1::text::pg_lsn, true) FROM pg_replication_slots WHERE temporary", written)
		return complain(!held, "there is no slot, or one keeps the log from before %s", written)
	})
	c.warm("trips:1")
}

// Both replicas have the commit, and the stream passes it since its table is not cached. A confirmation would be the third.
func TestLettingGoOfTheLogAcknowledgesNoCommit(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum)
	s := c.shards[0]
	s.exec("CREATE TABLE elsewhere (n int)")
	for _, m := range s.Replicas() {
		s.stall(m)
	}
	s.streamed([]*pgshard.Member{s.Primary()})
	s.set(s.Primary(), "synchronous_standby_names", "ANY 3 (*)")
	acknowledged := s.holdsCommit("INSERT INTO elsewhere VALUES (1)")
	select {
	case err := <-acknowledged:
		t.Fatalf("the commit returned (%v) with two of three standbys", err)
	case <-time.After(10 * time.Second): // in all, over two of a muted stream's intervals
	}
	s.set(s.Primary(), "synchronous_standby_names", "*")
	s.exec("INSERT INTO elsewhere VALUES (2)")
	check(t, <-acknowledged)
}

func freeze(t *testing.T, pid int) {
	check(t, syscall.Kill(pid, syscall.SIGSTOP))
	t.Cleanup(func() { _ = syscall.Kill(pid, syscall.SIGCONT) }) // it may have ended with its server
}
