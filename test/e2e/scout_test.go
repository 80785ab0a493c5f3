package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

const scoutsSQL = "FROM pg_stat_replication WHERE application_name LIKE 'freshet:%:scout'"

// starveSenders stops the processes that decode for a shard's keepers, who put up with that for
// ten seconds.
func (s *shard) starveSenders() (resume func()) {
	s.t.Helper()
	var senders []int
	eventually(s.t, func() error {
		senders = nil
		for _, m := range s.Members {
			senders = append(senders, pgtest.Value[[]int](s.t, m, `SELECT ARRAY(SELECT pid FROM pg_stat_replication
				WHERE application_name LIKE 'freshet:%:stream' AND write_lsn IS NOT NULL)`)...)
		}
		return complain(len(senders) == min(2, len(s.Members)), "%d streams are open", len(senders))
	})
	signal := func(signal syscall.Signal) {
		for _, pid := range senders {
			_ = syscall.Kill(pid, signal) // its server may have been stopped
		}
	}
	signal(syscall.SIGSTOP)
	resume = func() { signal(syscall.SIGCONT) }
	s.t.Cleanup(resume)
	return resume
}

func TestUnchangedKeysStayInMemoryWhileNothingIsDecoded(t *testing.T) {
	variants(t, bothSources, keepsUnchangedKeysWhileNothingIsDecoded)
}

func keepsUnchangedKeysWhileNothingIsDecoded(t *testing.T, l layout) {
	c := deploy(t, l)
	s := c.shards[0]
	c.warm("trips:10", "trips:11", "trips:12", "trips:5000", "trips:5001")
	load := c.startLoad(c.toPrimary)
	early := pgtest.Connect(t, s.Primary().DSN)
	resume := s.starveSenders()
	_, err := early.Exec(t.Context(), "BEGIN; UPDATE trips SET rev = 1 WHERE id = 11")
	check(t, err)
	s.exec("UPDATE trips SET id = 5000 WHERE id = 12")
	c.awaitStale()
	_, err = early.Exec(t.Context(), "COMMIT")
	check(t, err)
	time.Sleep(bound)

	c.kept("trips:10")
	c.kept("trips:5001")
	c.awaitStale() // so it was not the stream that kept them
	for _, read := range c.readers() {
		c.reads(read, "trips:10", tripRow(10, 0))
		c.reads(read, "trips:11", tripRow(11, 1))
		c.reads(read, "trips:12", "")
		c.reads(read, "trips:5000", tripRow(5000, 0))
	}

	resume()
	c.awaitFresh()
	load.flows()
	for _, m := range s.Members {
		s.await(m, "SELECT count(*) = 0 "+scoutsSQL)
	}
}

// refuseScouts takes the replication line out of each member's pg_hba.conf.
func (s *shard) refuseScouts() {
	for _, m := range s.Members {
		check(s.t, os.WriteFile(filepath.Join(m.DataDir, "pg_hba.conf"), []byte("host all all all trust\n"), 0o600))
		s.set(m, "work_mem", "5MB") // which shows when it has reloaded
	}
}

func TestAMemberThatRefusesScoutsIsWarnedOfOnceAndStillServes(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum)
	s := c.shards[0]
	s.refuseScouts()
	c.warm("trips:10")
	s.starveSenders()
	s.setRev(10, 1)
	time.Sleep(2 * bound)
	c.reads(c.client.Get, "trips:10", tripRow(10, 1))

	warnings := 0
	for _, n := range c.nodes {
		log, err := os.ReadFile(filepath.Join(c.dir, n.name+".log"))
		check(t, err)
		warnings += strings.Count(string(log), "pg_hba.conf")
	}
	if warnings < 1 || warnings > len(c.nodes) {
		t.Errorf("%d nodes warned %d times", len(c.nodes), warnings)
	}
}

func TestAnInjectedDelayHoldsUpScoutsToo(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum.watch())
	s := c.shards[0]
	c.warm("trips:10")
	defer s.streams.Delay(time.Hour)()
	s.setRev(0, 1)
	eventually(t, func() error {
		for _, m := range s.Replicas() {
			if pgtest.Value[bool](t, m, "SELECT count(*) > 0 "+scoutsSQL+" AND state = 'streaming'") {
				return nil
			}
		}
		return fmt.Errorf("no scout is open on shard %d", s.number)
	})
	time.Sleep(bound)
	if c.inMemory("trips:10") == nil {
		t.Error("a scout got round the delay")
	}
}
