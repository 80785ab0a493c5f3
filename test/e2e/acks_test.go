package e2e

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

var async = layout{nodes: 2, store: pgtest.Options{Replicas: 2, Async: true}}

var unguarded = layout{nodes: async.nodes, store: async.store, settings: "interlock: off"}

func TestLonePrimaryIsFollowedThroughACrashAndARestart(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	m := c.shards[0].Primary()
	traffic := c.startLoad(c.toPrimary)
	c.warm("trips:100")
	m.Kill()
	time.Sleep(bound)
	if row, err := c.client.Get(t.Context(), "trips:100"); !freshet.Retryable(err) {
		t.Fatalf("with no proof and no origin, got %s (%v)", row, err)
	}
	check(t, m.Start(t.Context()))
	c.shards[0].setRev(100, 1)
	c.follows("trips:100", tripRow(100, 1))
	traffic.flows()

	check(t, m.Stop(t.Context()))
	check(t, m.Start(t.Context()))
	traffic.flows()
	c.warm("trips:100")
}

func TestLaggingAsyncReplicasMakeNothingStale(t *testing.T) {
	t.Parallel()
	c := deploy(t, async)
	s := c.shards[0]
	traffic := c.startLoad(c.toPrimary)
	var releases []func()
	for i, m := range s.Replicas() {
		c.warm("trips:100")
		releases = append(releases, s.stall(m))
		s.setRev(100, i+1)
		c.follows("trips:100", tripRow(100, i+1))
		traffic.flows()
	}
	c.warm("trips:100")
	for _, release := range releases {
		release()
	}
	traffic.flows()
	c.awaitFresh()
}

func TestWithoutTheInterlockALostAsyncReplicaStopsProofsUntilItIsMarkedOut(t *testing.T) {
	t.Parallel()
	c := deploy(t, unguarded)
	s := c.shards[0]
	for i, m := range s.Replicas() {
		c.warm("trips:1")
		m.Kill()
		s.setRev(1, i+1)
		c.neverStale("trips:1", tripRow(1, i+1))
		c.awaitStale()
		if _, err := c.client.GetStrict(t.Context(), "trips:1"); !freshet.Retryable(err) {
			t.Fatalf("%s may have been promoted, but a strict read gave %v", m.Name, err)
		}
		if status := c.command("status"); !strings.Contains(status, "freshet member out 0 "+m.Name) {
			t.Errorf("the status does not name %s:\n%s", m.Name, status)
		}
		c.command("member", "out", "0", m.Name)
		c.follows("trips:1", tripRow(1, i+1))
		c.awaitFresh()
	}
	for _, m := range s.Replicas() {
		check(t, m.Start(t.Context()))
		c.command("member", "in", "0", m.Name)
	}
	s.streamed(s.Replicas())
	c.startLoad(c.toPrimary)
}

func TestWriteThatAFailoverLostIsReportedOnce(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{nodes: 2, store: pgtest.Options{Replicas: 1, Async: true}})
	s := c.shards[0]
	old, successor := s.Members[0], s.Members[1]
	survivor, loser := c.client.NewSession(), c.client.NewSession()
	s.write(survivor, "UPDATE trips SET rev = 1 WHERE id = 2", "trips:2")
	check(t, s.CatchUp(t.Context()))
	s.set(successor, "primary_conninfo", "")
	s.await(successor, "SELECT NOT EXISTS (SELECT FROM pg_stat_wal_receiver)")

	s.write(loser, "UPDATE trips SET rev = 1 WHERE id = 1", "trips:1")
	token := loser.Token()
	c.reads(loser.Get, "trips:1", tripRow(1, 1))
	c.warm("trips:1")
	s.failOver()
	c.command("promoted", "0", successor.Name)
	c.command("member", "out", "0", old.Name)
	c.follows("trips:1", tripRow(1, 0))
	c.awaitFresh()

	if row, err := c.answer(loser.Get, "trips:1"); !errors.Is(err, freshet.ErrWriteLost) {
		t.Fatalf("the session with token %q got %s (%v)", loser.Token(), row, err)
	}
	c.reads(loser.Get, "trips:1", tripRow(1, 0))
	c.reads(survivor.Get, "trips:2", tripRow(2, 1))

	_, err := call(c.nodes[0].addr, "FCALL_RO", "get", "1", "trips:1", token)
	if !isReply(err, "LOST token=") {
		t.Fatalf("over RESP, got %v", err)
	}
	resumed, err := c.client.ResumeSession(strings.TrimPrefix(strings.Fields(err.Error())[1], "token="))
	check(t, err)
	c.reads(resumed.Get, "trips:1", tripRow(1, 0))
	s.write(loser, "UPDATE trips SET rev = 2 WHERE id = 1", "trips:1")
	c.reads(loser.Get, "trips:1", tripRow(1, 2))
}

func TestSynchronousReplicasThatAreNotListedLeaveThePrimaryServed(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{store: pgtest.Options{Replicas: 1}})
	s := c.shards[0]
	s.listed = s.listed[:1]
	c.start(1)
	c.startLoad(c.toPrimary)
	c.warm("trips:100")

	// The primary streams a commit that waits for its replica, but no reader can see it yet.
	s.Members[1].Kill()
	c.command("promoted", "0", s.Members[0].Name) // or else all reads are refused, since that replica is not listed
	acknowledged := s.holdsCommit("UPDATE trips SET rev = 1 WHERE id = 100")
	c.neverStale("trips:100", tripRow(100, 0))
	check(t, s.Members[1].Start(t.Context()))
	check(t, <-acknowledged)
	c.follows("trips:100", tripRow(100, 1))
}

func TestUnlistedSynchronousReplicaVoidsTheQuorum(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{nodes: 2, store: pgtest.Options{Replicas: 3}, acks: "quorum"})
	s := c.shards[0]
	s.listed = s.listed[:3]
	c.start(2)
	c.awaitFresh()
	c.warm("trips:1")

	// The two listed replicas agree with each other, and both miss a write that is acknowledged.
	for _, m := range s.Members[1:3] {
		s.set(m, "primary_conninfo", "")
		s.await(m, "SELECT NOT EXISTS (SELECT FROM pg_stat_wal_receiver)")
	}
	s.setRev(1, 1)
	s.Primary().Kill()
	c.neverStale("trips:1", tripRow(1, 1))
}

func TestQuorumServesFromMemoryAndFillsWithNoPrimary(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum)
	s := c.shards[0]
	c.warm("trips:100")
	s.setRev(100, 1)
	check(t, s.CatchUp(t.Context()))
	old := s.Primary()
	old.Kill()
	c.neverStale("trips:100", tripRow(100, 1))
	c.kept("trips:100")
	c.reads(c.client.GetStrict, "trips:101", tripRow(101, 0))

	s.failOver()
	check(t, s.Rejoin(t.Context(), old))
	c.startLoad(c.toPrimary)
	c.kept("trips:100")
}
