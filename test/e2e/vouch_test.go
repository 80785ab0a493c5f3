package e2e

import (
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestASynchronousReplicaOutOfReachCountsAsFarAsItHasConfirmed(t *testing.T) {
	t.Parallel()
	c := prepare(t, quorum)
	s := c.shards[0]
	primary, synchronous, other := s.Members[0], s.Members[1], s.Members[2]
	s.set(primary, "synchronous_standby_names", synchronous.Name)
	s.set(primary, "wal_sender_timeout", "0")
	s.redirect(synchronous, primary) // with no slot
	hidden := c.curtain(s, 1)
	c.start(2)
	c.warm("trips:1")

	hidden.close()
	s.setRev(1, 1)
	c.follows("trips:1", tripRow(1, 1))

	synchronous.Pause()
	defer synchronous.Resume()
	pgtest.Exec(t, primary, "SET synchronous_commit = local; UPDATE trips SET rev = 2 WHERE id = 1") // as if its wait were cancelled
	s.await(other, "SELECT rev = 2 FROM trips WHERE id = 1")
	c.neverStale("trips:1", tripRow(1, 1))
	if row, err := c.client.GetStrict(t.Context(), "trips:1"); !freshet.Retryable(err) {
		t.Fatalf("a strict read got %s (%v), which a failover may take back", row, err)
	}
	synchronous.Resume()
	c.follows("trips:1", tripRow(1, 2))
}

func TestReadsGoOnWhileTheFirstOfTheListIsPassedOver(t *testing.T) {
	t.Parallel()
	c := prepare(t, quorum)
	s := c.shards[0]
	primary, first, second := s.Members[0], s.Members[1], s.Members[2]
	s.set(primary, "synchronous_standby_names", "FIRST 1 ("+first.Name+", "+second.Name+")")
	s.redirect(first, nil)
	// It has connected under the first one's name, and has yet to ask for log.
	pgtest.Connect(t, primary.DSN+"&replication=true&application_name="+first.Name)
	hidden := c.curtain(s, 1)
	hidden.close()
	c.start(2)
	s.setRev(1, 1)
	c.follows("trips:1", tripRow(1, 1))
}

// The keepers cannot know that the list has changed, and a failover to the replica that it now names would take the commit back.
func TestAStrictReadSeesNoCommitThatOnlyTheFormerSynchronousReplicaHas(t *testing.T) {
	t.Parallel()
	c := prepare(t, quorum)
	s := c.shards[0]
	primary, former, successor := s.Members[0], s.Members[1], s.Members[2]
	s.set(primary, "synchronous_standby_names", former.Name)
	hidden := c.curtain(s, 0)
	c.start(2)
	c.warm("trips:1", "trips:2")
	c.awaitWitnesses()

	s.redirect(successor, nil)
	s.setRev(1, 1)
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 1)) // One replica is enough while the primary answers.
	time.Sleep(bound)                                     // both keepers have seen that

	hidden.close()
	s.set(primary, "synchronous_standby_names", successor.Name)
	acknowledged := s.holdsCommit("UPDATE trips SET rev = 2 WHERE id = 1")
	s.await(former, "SELECT rev = 2 FROM trips WHERE id = 1")
	c.follows("trips:1", tripRow(1, 2))
	c.refuses(c.client.GetStrict, "trips:1", time.Millisecond)
	c.reads(c.client.GetStrict, "trips:2", tripRow(2, 0))
	c.reads(c.client.GetStrict, "trips:3", tripRow(3, 0))

	hidden.open()
	s.redirect(successor, primary)
	check(t, <-acknowledged)
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 2))
}
