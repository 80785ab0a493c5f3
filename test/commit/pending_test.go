package commit_test

import (
	"fmt"
	"sync"
	"syscall"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

// A stopped checkpointer reads no settings, just like one that is busy with a fast checkpoint.
func TestACommitIsNotAcknowledgedByAListOfStandbysThatItDidNotWaitFor(t *testing.T) {
	t.Parallel()
	shard, _ := startShard(t, 1, config.AcksQuorum)
	primary, replica := shard.Primary(), shard.Replicas()[0]
	list := func(names, state string) {
		pgtest.Exec(t, primary, "ALTER SYSTEM SET synchronous_standby_names = '"+names+"'")
		pgtest.Exec(t, primary, "SELECT pg_reload_conf()")
		shardtest.AwaitSQL(t, primary, "SELECT sync_state = '"+state+"' FROM pg_stat_replication")
	}
	before := habitual(t, primary.DSN, false)
	list("", "async")
	pgtest.Exec(t, primary, "CHECKPOINT")
	checkpointer := pgtest.Value[int](t, primary, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
	check(t, syscall.Kill(checkpointer, syscall.SIGSTOP))
	defer func() { check(t, syscall.Kill(checkpointer, syscall.SIGCONT)) }()
	list(replica.Name, "sync")
	_ = begin(t, primary).expect(t.Context(), nil)
	before.expect(outcome{trips: 2}, "")

	// The replica gets all of the transaction but its commit.
	w := begin(t, primary, "SET statement_timeout = '1s'")
	shardtest.Await(t, "the replica to hold the whole log", func() bool {
		pgtest.Exec(t, primary, "INSERT INTO notes VALUES (random()::text)")
		return pgtest.Value[bool](t, primary, "SELECT flush_lsn >= pg_current_wal_insert_lsn() FROM pg_stat_replication")
	})
	replica.Pause()
	defer replica.Resume()
	if err := w.expect(t.Context(), freshet.ErrUnacknowledged); !w.visible() {
		t.Errorf("not committed: %v", err)
	}
}

// PostgreSQL then ends the wait with no warning.
func TestACommitWhoseListOfStandbysIsEmptiedIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	shard, _ := startShard(t, 1, config.AcksQuorum)
	primary := shard.Primary()
	pgtest.Exec(t, primary, "CREATE ROLE app LOGIN PASSWORD 'app'; GRANT ALL ON trips TO app")
	links := []*link{
		habitual(t, primary.DSN, false), habitual(t, primary.DSN, true), habitual(t, shardtest.StartPooler(t, primary, "app"), false), newLink(t, primary.DSN, false),
	}
	shard.Replicas()[0].Pause()
	defer shard.Replicas()[0].Resume()
	var commits sync.WaitGroup
	for _, l := range links {
		commits.Go(func() { l.expect(outcome{err: freshet.ErrUnacknowledged, trips: 1}, "") })
	}
	shardtest.AwaitSQL(t, primary, fmt.Sprintf("SELECT count(*) = %d FROM pg_stat_activity WHERE wait_event = 'SyncRep'", len(links)))
	pgtest.Exec(t, primary, "ALTER SYSTEM SET synchronous_standby_names = ''")
	pgtest.Exec(t, primary, "SELECT pg_reload_conf()")
	commits.Wait()
}
