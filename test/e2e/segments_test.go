package e2e

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/node/admin"
)

// When PostgreSQL sends a transaction in segments and meets a savepoint that has been rolled back meanwhile, it also
// discards its notes of other sessions' DDL. It then decodes the rest under the old catalog, and leaves out a new partition.
func TestAWriteAfterARolledBackSavepointIsSeenInANewPartitionOrTable(t *testing.T) {
	type history struct {
		layout
		partitioned, ddl string
	}
	histories := map[string]history{}
	for name, l := range bothSources {
		histories["attached/"+name] = history{l, "PARTITION BY RANGE (id)", "ALTER TABLE trips ATTACH PARTITION new FOR VALUES FROM (0) TO (1000)"}
		histories["published/"+name] = history{l, "", "ALTER TABLE trips RENAME TO old; ALTER TABLE new RENAME TO trips"}
	}
	variants(t, histories, func(t *testing.T, h history) {
		l := h.with(fmt.Sprintf(`CREATE TABLE trips (id bigint PRIMARY KEY, rev bigint) %s;
			CREATE TABLE new (LIKE trips INCLUDING ALL); INSERT INTO new SELECT generate_series(1, 100), 0;
			CREATE TABLE riders (id bigint PRIMARY KEY); INSERT INTO riders VALUES (1);
			CREATE TABLE jobs (n int); CREATE TABLE staging (n int)`, h.partitioned), "trips, riders")
		l.store.Settings = map[string]string{"logical_decoding_work_mem": "64kB"}
		c := deploy(t, l)
		s := c.shards[0]
		c.warm("riders:1")
		loader := pgtest.Connect(t, s.Primary().DSN).PgConn()
		check(t, loader.Exec(t.Context(), "BEGIN; INSERT INTO jobs VALUES (1); SAVEPOINT s; INSERT INTO staging VALUES (0)").Close())
		s.exec(h.ddl)
		for id := 1; id <= straddledRows; id++ {
			c.follows(tripKey(id), tripRow(id, 0))
		}

		// The decoders must come to the savepoint's rows only when it has been rolled back.
		senders := s.senders()
		signalAll(senders, syscall.SIGSTOP)
		defer signalAll(senders, syscall.SIGCONT)
		check(t, loader.Exec(t.Context(), "INSERT INTO staging SELECT generate_series(1, 2000); ROLLBACK TO s; UPDATE trips SET rev = 1; COMMIT").Close())
		check(t, s.CatchUp(t.Context()))
		signalAll(senders, syscall.SIGCONT)

		s.exec("INSERT INTO riders VALUES (2)")
		c.follows("riders:2", `{"id":2}`)
		time.Sleep(bound)
		for id := 1; id <= straddledRows; id++ {
			c.reads(c.client.Get, tripKey(id), tripRow(id, 1))
		}
		c.requireNoneMended()
	})
}

// requireNoneMended fails if the nodes' monitor found a wrong entry, and so hid it from the test.
func (c *tier) requireNoneMended() {
	c.Helper()
	if wrong := c.total(func(status admin.Status) uint64 { return status.Mismatched }); wrong > 0 {
		c.Errorf("the nodes themselves found %d wrong entries", wrong)
	}
}

// senders lists the processes that decode for the keepers.
func (s *shard) senders() (pids []int) {
	for _, m := range s.Members {
		pids = append(pids, pgtest.Value[[]int](s.t, m, "SELECT ARRAY(SELECT pid"+drillStreams+" AND state <> 'startup')")...)
	}
	return pids
}

func signalAll(pids []int, signal syscall.Signal) {
	for _, pid := range pids {
		_ = syscall.Kill(pid, signal) // it may have ended
	}
}
