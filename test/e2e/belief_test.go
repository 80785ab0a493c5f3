package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestTwoPrimariesThatBothCommitStopTheProofsUntilTheOperatorChoosesOne(t *testing.T) {
	t.Parallel()
	c := deploy(t, async)
	s := c.shards[0]
	stray := s.Members[2]
	c.warm("trips:1")
	pgtest.Exec(t, stray, "SELECT pg_promote()")
	pgtest.Exec(t, stray, "UPDATE trips SET rev = 1 WHERE id = 1")
	s.setRev(1, 2)
	c.refuses(c.client.GetStrict, "trips:1", bound)
	c.refuses(c.client.Get, "trips:1", time.Second)
	if status := c.command("status"); !strings.Contains(status, "second primary") {
		t.Errorf("the status does not say why:\n%s", status)
	}
	c.command("member", "out", "0", stray.Name)
	c.refuses(c.client.GetStrict, "trips:1", bound)
	if status := c.command("status"); !strings.Contains(status, "freshet promoted") {
		t.Errorf("the status does not name the remedy:\n%s", status)
	}
	c.command("promoted", "0", s.Members[0].Name)
	c.follows("trips:1", tripRow(1, 2))
}

func TestACommitThatOnlyTheAsynchronousReplicaHasIsNotServed(t *testing.T) {
	t.Parallel()
	c := prepare(t, quorum)
	s := c.shards[0]
	primary, synchronous, other := s.Members[0], s.Members[1], s.Members[2]
	s.set(primary, "synchronous_standby_names", synchronous.Name)
	c.start(1)
	c.warm("trips:1")

	s.set(synchronous, "primary_conninfo", "")
	s.await(synchronous, "SELECT NOT EXISTS (SELECT FROM pg_stat_wal_receiver)")
	s.holdsCommit("UPDATE trips SET rev = 1 WHERE id IN (1, 2)")
	s.await(other, "SELECT rev = 1 FROM trips WHERE id = 1")
	c.neverStale("trips:1", tripRow(1, 0))
	c.neverStale("trips:2", tripRow(2, 0))
}
