package e2e

import (
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/knownbug"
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
	held := pgtest.Value[int](t, s.Primary(), "SELECT count(*) FROM pg_replication_slots WHERE temporary AND confirmed_flush_lsn < $1::text::pg_lsn", written)
	knownbug.Expect(t, "U4", complain(held == 0, "%d slots have confirmed nothing since %s", held, written))
}

func freeze(t *testing.T, pid int) {
	check(t, syscall.Kill(pid, syscall.SIGSTOP))
	t.Cleanup(func() { _ = syscall.Kill(pid, syscall.SIGCONT) }) // it may have ended with its server
}
