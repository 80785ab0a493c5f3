package e2e

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/node/admin"
)

// loneNodeAndPair has a lone node, which streams from the replica and so has no slot to copy on the primary.
var loneNodeAndPair = layout{store: pgtest.Options{Replicas: 1, Async: true}}.with(tripsSchema+
	"CREATE TABLE riders (id int PRIMARY KEY); INSERT INTO riders VALUES (1); CREATE TABLE jobs (id int)", "trips, riders")

// streamFromTheReplica ends any stream from the primary. A lone node takes that if the replica is slow to answer at first, and then keeps it.
func (s *shard) streamFromTheReplica() {
	s.t.Helper()
	eventually(s.t, func() error {
		ended := pgtest.Value[int](s.t, s.Primary(), "SELECT count(pg_terminate_backend(pid))"+drillStreams)
		streams := pgtest.Value[bool](s.t, s.Replicas()[0], "SELECT count(*) > 0"+drillStreams+" AND state = 'streaming'")
		return complain(ended == 0 && streams, "the node does not stream from the replica")
	})
}

// retireReplica marks the replica out and stops it. It returns once the node says that a transaction holds up its next stream.
func (c *tier) retireReplica(s *shard) {
	c.Helper()
	c.command("member", "out", "0", s.Replicas()[0].Name)
	s.Replicas()[0].Kill()
	c.awaitStale()
	c.awaitStatus(func(status admin.Status) error {
		problems := fmt.Sprint(status.Shards[0].Problems)
		return complain(strings.Contains(problems, "until write transaction"), "the problems are %s", problems)
	})
}

func TestAPrimaryWithoutReplicasOrAStreamServesBesideAnOpenTransaction(t *testing.T) {
	t.Parallel()
	c := deploy(t, loneNodeAndPair)
	s := c.shards[0]
	s.streamFromTheReplica()
	job := pgtest.Connect(t, s.Primary().DSN).PgConn()
	check(t, job.Exec(t.Context(), "BEGIN; INSERT INTO jobs VALUES (1); INSERT INTO riders VALUES (2)").Close())
	c.retireReplica(s)

	session := c.client.NewSession()
	for rev := 1; rev <= 3; rev++ {
		s.write(session, fmt.Sprintf("UPDATE trips SET rev = %d WHERE id = 1", rev), "trips:1")
		c.reads(session.Get, "trips:1", tripRow(1, rev))
	}
	s.setRev(1, 4)
	c.follows("trips:1", tripRow(1, 4))

	c.reads(session.Get, "riders:1", `{"id":1}`)
	check(t, job.Exec(t.Context(), "COMMIT").Close())
	c.follows("riders:2", `{"id":2}`)
}

// stallCommit has a writer's backend stall between its commit record and showing it. A wait for a standby that is not there brings
// it to that point. It returns a session that has read the commit from the replica, and the backend.
func (c *tier) stallCommit(s *shard) (*freshet.Session, []int) {
	t := c.T
	s.streamFromTheReplica()
	s.set(s.Primary(), "synchronous_standby_names", "nobody")
	s.exec("CHECKPOINT") // the checkpointer is what turns waiting on
	writer := pgtest.Connect(t, s.Primary().DSN).PgConn()
	backend := []int{int(writer.PID())}
	writer.Exec(t.Context(), "UPDATE trips SET rev = 1 WHERE id = 1")
	s.await(s.Primary(), fmt.Sprintf("SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND pid = %d)", backend[0]))
	signalAll(backend, syscall.SIGSTOP)
	t.Cleanup(func() { signalAll(backend, syscall.SIGCONT) })
	s.set(s.Primary(), "synchronous_standby_names", "")
	c.follows("trips:1", tripRow(1, 1))
	session := c.client.NewSession()
	c.reads(session.Get, "trips:1", tripRow(1, 1))
	return session, backend
}

func TestAPrimaryIsNotReadBehindWhatAMarkedReplicaHasShown(t *testing.T) {
	t.Parallel()
	c := deploy(t, loneNodeAndPair)
	s := c.shards[0]
	session, backend := c.stallCommit(s)
	c.retireReplica(s)
	c.reads(session.Get, "riders:1", `{"id":1}`)
	for end := time.Now().Add(bound); time.Now().Before(end); {
		if row, err := session.Get(t.Context(), "trips:1"); !freshet.Retryable(err) && string(row) != tripRow(1, 1) {
			t.Fatalf("the session went back to %s (%v)", row, err)
		}
	}
	signalAll(backend, syscall.SIGCONT)
	c.reads(session.Get, "trips:1", tripRow(1, 1))
}

func TestAPrimaryIsNotReadBehindWhatARemovedReplicaHasShown(t *testing.T) {
	t.Parallel()
	c := deploy(t, loneNodeAndPair)
	s := c.shards[0]
	session, backend := c.stallCommit(s)
	c.retireReplica(s)
	c.relist(s.listed[:1]...)
	c.reads(session.Get, "riders:1", `{"id":1}`)
	c.refuses(session.Get, "trips:1", bound)
	signalAll(backend, syscall.SIGCONT)
	c.reads(session.Get, "trips:1", tripRow(1, 1))
}

func TestNodesWithEtcdThatStartAfterTheLastReplicaWasRemovedNameTheStalledCommit(t *testing.T) {
	t.Parallel()
	c := prepare(t, loneNodeAndPair)
	c.etcd = fmt.Sprintf("etcd: {endpoints: ['http://%s']}\n", c.startEtcd())
	c.start(1)
	c.awaitFresh()
	s := c.shards[0]
	session, backend := c.stallCommit(s)
	c.retireReplica(s)
	c.relist(s.listed[:1]...)
	c.restartNodes()
	c.reads(session.Get, "riders:1", `{"id":1}`)
	c.refuses(session.Get, "trips:1", bound)
	eventually(t, func() error {
		status, _ := c.attempt(c.nodes[0], "status")
		return complain(strings.Contains(status, "backend_xid") && !strings.Contains(status, "doctor"), "status says %s", status)
	})
	signalAll(backend, syscall.SIGCONT)
	c.reads(session.Get, "trips:1", tripRow(1, 1))
}

func TestANodeThatStartsAfterTheLastReplicaWasRemovedKeepsToWhatItHadShown(t *testing.T) {
	t.Parallel()
	c := deploy(t, loneNodeAndPair)
	s := c.shards[0]
	session, backend := c.stallCommit(s)
	c.retireReplica(s)
	c.relist(s.listed[:1]...)
	c.restartNodes()
	c.reads(session.Get, "riders:1", `{"id":1}`)
	c.refuses(session.Get, "trips:1", bound)
	signalAll(backend, syscall.SIGCONT)
	c.reads(session.Get, "trips:1", tripRow(1, 1))
}

func TestAPrimaryThatNeverHadAReplicaServesWhatAnOpenTransactionHasChanged(t *testing.T) {
	t.Parallel()
	for name, rest := range map[string]string{"idle": "", "after ANALYZE": "ANALYZE trips", "in a statement": "SELECT pg_sleep(600)"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := deploy(t, solo)
			job := pgtest.Connect(t, c.shards[0].Primary().DSN).PgConn()
			check(t, job.Exec(t.Context(), "BEGIN; UPDATE trips SET rev = 1 WHERE id = 1").Close())
			job.Exec(t.Context(), rest)
			c.restartNodes()
			c.follows("trips:1", tripRow(1, 0))
		})
	}
}

func TestAPrimaryWithoutReplicasOrAStreamServesBesideALockOnAnotherTable(t *testing.T) {
	t.Parallel()
	c := deploy(t, loneNodeAndPair)
	s := c.shards[0]
	s.streamFromTheReplica()
	job := pgtest.Connect(t, s.Primary().DSN).PgConn()
	check(t, job.Exec(t.Context(), "BEGIN; TRUNCATE riders").Close())
	c.retireReplica(s)
	c.follows("trips:1", tripRow(1, 0))
	check(t, job.Exec(t.Context(), "COMMIT").Close())
	c.follows("trips:1", tripRow(1, 0))
}

func TestAPrimaryServesBesideATransactionThatBeganAfterItsLastReplicaWasRemoved(t *testing.T) {
	t.Parallel()
	c := prepare(t, loneNodeAndPair)
	c.etcd = fmt.Sprintf("etcd: {endpoints: ['http://%s']}\n", c.startEtcd())
	c.start(1)
	c.awaitFresh()
	s := c.shards[0]
	c.command("member", "out", "0", s.Replicas()[0].Name)
	s.Replicas()[0].Kill()
	c.relist(s.listed[:1]...)
	c.restartNodes()
	c.follows("trips:1", tripRow(1, 0))

	job := pgtest.Connect(t, s.Primary().DSN).PgConn()
	check(t, job.Exec(t.Context(), "BEGIN; UPDATE trips SET rev = 1 WHERE id = 1").Close())
	c.restartNodes()
	c.follows("riders:1", `{"id":1}`)
	c.follows("trips:1", tripRow(1, 0))
	check(t, job.Exec(t.Context(), "COMMIT").Close())
	c.follows("trips:1", tripRow(1, 1))
}

// A backend that waits for nothing looks like one that has stalled in its commit.
func TestAPrimaryWithoutReplicasOrAStreamServesBesideAStatementThatOnlyComputes(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "TW1", knownbug.Provoke(t, func(t *testing.T) error {
		c := deploy(t, layout{}.with(tripsSchema+"CREATE TABLE riders (id int PRIMARY KEY); INSERT INTO riders VALUES (1)", "trips, riders"))
		s := c.shards[0]
		job := pgtest.Connect(t, s.Primary().DSN).PgConn()
		job.Exec(t.Context(), "BEGIN; UPDATE trips SET rev = 1 WHERE id = 1; DO 'BEGIN SET application_name = computing; LOOP END LOOP; END'")
		s.await(s.Primary(), "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'computing')")
		c.restartNodes()
		c.follows("riders:1", `{"id":1}`)
		_, err := c.client.Get(t.Context(), "trips:1")
		s.exec(fmt.Sprintf("SELECT pg_terminate_backend(%d)", job.PID()))
		c.follows("trips:1", tripRow(1, 0))
		return err
	}))
}
