package stream

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

func TestAStreamStartsOnlyAfterCommitsThatThePrimaryShows(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	primary := shard.Primary()
	// A new slot waits for two generations of open transactions, and starts after a commit that comes during the second.
	open := func() (awaited func(), end func()) {
		var xid string
		conn := begin(t, shard, "SET LOCAL synchronous_commit = local")
		shardtest.Must(t, conn.QueryRow(t.Context(), "SELECT pg_current_xact_id()::xid::text").Scan(&xid))
		return func() {
			shardtest.AwaitSQL(t, primary, "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND transactionid = '"+xid+"')")
		}, func() { exec(t, conn, "COMMIT") }
	}
	firstAwaited, endFirst := open()
	r := launch(t, shard, primary)
	firstAwaited()
	secondAwaited, endSecond := open()
	endFirst()
	secondAwaited()
	shard.Members[1].Pause()
	written := make(chan error, 1)
	go func() { written <- primary.Exec(t.Context(), "INSERT INTO trips VALUES (1)") }()
	shardtest.AwaitSQL(t, primary, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep')")
	logged := shard.Flushed()
	endSecond()

	shardtest.Await(t, "the stream starts, or waits for the commit", func() bool {
		return r.position() > 0 || pgtest.Value[bool](t, primary, `SELECT EXISTS (SELECT FROM pg_stat_activity
			WHERE backend_type = 'walsender' AND query LIKE 'SELECT 1 WHERE pg_snapshot_xmin%')`)
	})
	if r.position() >= logged && r.count() == 0 {
		t.Errorf("the stream is at %v, past a commit that it lacks and the primary does not show", r.position())
	}
	shard.Members[1].Resume()
	shardtest.Must(t, <-written)
	r.await("the stream has started", func() bool { return r.position() > 0 })
}
