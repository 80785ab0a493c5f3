package shardtest

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// ReplayBesideReceiver has the last of three members replay from an archive while its receiver lives, and returns it.
// Its upstream is promoted, and the receiver waits at the end of the timeline. Replay stops just before a commit.
func ReplayBesideReceiver(t testing.TB, shard *pgshard.Shard) *pgshard.Member {
	t.Helper()
	upstream, replica := shard.Members[1], shard.Members[2]
	set := func(name, value string) {
		pgtest.Exec(t, replica, "ALTER SYSTEM SET "+name+" = '"+value+"'")
	}
	set("primary_slot_name", "")
	set("primary_conninfo", upstream.DSN)
	pgtest.Exec(t, replica, "SELECT pg_reload_conf()")
	AwaitSQL(t, upstream, "SELECT EXISTS (SELECT FROM pg_stat_replication WHERE state = 'streaming')")
	pgtest.Exec(t, replica, "SELECT pg_wal_replay_pause()")
	AwaitSQL(t, replica, "SELECT pg_get_wal_replay_pause_state() = 'paused'")
	// Paused replay would still follow the receiver to the next timeline, unless it has a record to replay first.
	pgtest.Exec(t, shard.Primary(), "CHECKPOINT")
	AwaitSQL(t, replica, "SELECT pg_last_wal_receive_lsn() > pg_last_wal_replay_lsn()")

	pgtest.Exec(t, upstream, "SELECT pg_promote()")
	pgtest.Exec(t, upstream, "CREATE TABLE archived ()")
	pgtest.Exec(t, upstream, "SELECT pg_switch_wal()")
	AwaitSQL(t, replica, "SELECT EXISTS (SELECT FROM pg_stat_wal_receiver WHERE status = 'waiting')")
	set("restore_command", "cp "+upstream.DataDir+"/pg_wal/%f %p")
	set("recovery_min_apply_delay", "1h")
	pgtest.Exec(t, replica, "SELECT pg_reload_conf()")
	AwaitSQL(t, replica, "SELECT current_setting('restore_command') <> ''")
	pgtest.Exec(t, replica, "SELECT pg_wal_replay_resume()")
	AwaitSQL(t, replica, `SELECT pg_last_wal_replay_lsn() > pg_last_wal_receive_lsn()
		AND EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'RecoveryApplyDelay')`)
	if !pgtest.Value[bool](t, replica, "SELECT EXISTS (SELECT FROM pg_stat_wal_receiver)") {
		t.Skip("this release of PostgreSQL ends the receiver first")
	}
	return replica
}
