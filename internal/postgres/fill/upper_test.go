package fill_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/wal"
)

// A replica shows a commit just before its replay position moves past it. No query can tell that
// moment from a pause, so the upper bound lies past that position whenever there is more to replay.
func TestAReplicasUpperBoundCoversTheRecordThatItMayBeReplaying(t *testing.T) {
	t.Parallel()
	f := start(t, 1, plainSQL)
	replica := f.Members[1]
	await := func(sql string) {
		t.Helper()
		if err := replica.Await(t.Context(), sql, sql); err != nil {
			t.Fatal(err)
		}
	}
	pgtest.Exec(t, replica, "SELECT pg_wal_replay_pause()")
	await("SELECT pg_get_wal_replay_pause_state() = 'paused'")
	pgtest.Exec(t, f.Primary(), "UPDATE t SET rev = 1")
	await("SELECT pg_last_wal_receive_lsn() > pg_last_wal_replay_lsn()")

	replayed := wal.LSN(pgtest.Value[int64](t, replica, "SELECT (pg_last_wal_replay_lsn() - '0/0')::bigint"))
	if got := f.fill(f.lease(replica, "t:1")); got.Lower != replayed || got.Upper != replayed+1 {
		t.Errorf("bounds %s to %s with replay paused at %s %s", got.Lower, got.Upper, replayed, got.Error)
	}
}
