package fill_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/origin"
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

// Log from an archive does not move the receive position. The commit drops many tables, which takes its replay a while after it shows.
func TestAReplicasUpperBoundCoversACommitFromAnArchive(t *testing.T) {
	t.Parallel()
	f := start(t, 1, plainSQL+`; CREATE SCHEMA ballast;
		DO $$ BEGIN FOR i IN 1..500 LOOP EXECUTE format('CREATE TABLE ballast.t%s (a text PRIMARY KEY)', i); END LOOP; END $$`)
	primary, replica := f.Primary(), f.Members[1]
	set := func(name, value string) {
		pgtest.Exec(t, replica, "ALTER SYSTEM SET "+name+" = '"+value+"'")
		pgtest.Exec(t, replica, "SELECT pg_reload_conf()")
	}
	writer := pgtest.Connect(t, primary.DSN)
	write := func(sql string) {
		if _, err := writer.Exec(t.Context(), sql); err != nil {
			t.Fatal(err)
		}
	}
	write("BEGIN; UPDATE t SET rev = 1; DROP SCHEMA ballast CASCADE")
	f.exec("SELECT pg_logical_emit_message(true, '', '')") // flushes all of that
	set("primary_conninfo", "")
	if err := replica.Await(t.Context(), "the end of its stream",
		"SELECT NOT EXISTS (SELECT FROM pg_stat_wal_receiver) AND pg_last_wal_receive_lsn() = pg_last_wal_replay_lsn()"); err != nil {
		t.Fatal(err)
	}
	before := f.fill(f.lease(replica, "t:1"))
	write("COMMIT; SELECT pg_switch_wal()")
	set("restore_command", "cp "+primary.DataDir+"/pg_wal/%f %p")

	got := before
	for deadline := time.Now().Add(time.Minute); got.Outcome != origin.Found || bytes.Equal(got.Row, before.Row); got = f.fill(f.lease(replica, "t:1")) {
		if time.Now().After(deadline) {
			t.Fatalf("the commit has not been replayed: %s %s", got.Row, got.Error)
		}
	}
	if got.Upper <= before.Lower {
		t.Errorf("the row was %s at %s, and is %s with an upper bound of %s", before.Row, before.Lower, got.Row, got.Upper)
	}
}
