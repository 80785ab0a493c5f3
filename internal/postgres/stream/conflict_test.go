package stream

import (
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres"
)

// A replica's new slot waits for a record of the running transactions, which may lie behind a vacuum's.
func TestMakingASlotHoldsUpNoReplay(t *testing.T) {
	t.Parallel()
	// With feedback too, the primary hears of a snapshot only some time after it is taken.
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true, Settings: map[string]string{"hot_standby_feedback": "off"}})
	replica := shard.Members[1]
	r := launch(t, shard, replica)
	shardtest.Await(t, "a slot is being made", func() bool { return r.position() > 0 || !pgtest.Value[bool](t, replica, noTierSlots) })
	for _, sql := range []string{"INSERT INTO trips VALUES (1), (2)", "DELETE FROM trips WHERE id = 1", "VACUUM trips", "INSERT INTO trips VALUES (3)"} {
		shard.Exec(sql)
	}
	replayed := fmt.Sprintf("SELECT pg_last_wal_replay_lsn() >= '%s'", shard.Flushed())
	shardtest.Await(t, "replay goes on", func() bool {
		if pgtest.Value[bool](t, replica, `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'RecoveryConflictSnapshot')
			AND EXISTS (SELECT FROM pg_stat_activity JOIN pg_replication_slots ON pid = active_pid WHERE backend_xmin IS NOT NULL AND confirmed_flush_lsn IS NULL)`) {
			t.Fatal("replay waits for the snapshot of the statement that makes the slot")
		}
		return pgtest.Value[bool](t, replica, replayed)
	})
}

// abandon has a slot be made by a node that then freezes: it neither cancels nor closes.
// Only the member's own timers can end that, unless the attempt is watched.
func abandon(t *testing.T, shard *shardtest.Shard, m *pgshard.Member, watched bool) {
	t.Helper()
	conn, err := connect(t.Context(), shard.Target(m))
	shardtest.Must(t, err)
	slot, done := slotName(), make(chan struct{})
	if watched {
		t.Cleanup(startWatchdog(t.Context(), shard.Target(m), conn, slot, time.Second))
	}
	t.Cleanup(func() { <-done; postgres.Close(conn) })
	go func() {
		defer close(done)
		_, _ = commandSlot(t.Context(), conn, slot, time.Second) // the member may end it in any way
	}()
	shardtest.Await(t, "the slot is begun", func() bool {
		select {
		case <-done:
			return true
		default:
			return pgtest.Value[bool](t, m, creationWaits)
		}
	})
}

func TestAMemberEndsTheMakingOfASlotForAFrozenNode(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	primary, replica := shard.Primary(), shard.Members[1]
	begin(t, shard, "INSERT INTO trips VALUES (1)")
	abandon(t, shard, primary, false) // it waits for the transaction
	shardtest.AwaitSQL(t, primary, noTierSlots)

	shard.Settle()
	shardtest.Must(t, replica.Exec(t.Context(), "SELECT pg_wal_replay_pause()"))
	shardtest.AwaitSQL(t, replica, "SELECT pg_get_wal_replay_pause_state() = 'paused'")
	abandon(t, shard, replica, false) // it waits for log
	shardtest.AwaitSQL(t, replica, noTierSlots)

	abandon(t, shard, replica, true) // it goes on to wait for the transaction
	shardtest.Must(t, replica.Exec(t.Context(), "SELECT pg_wal_replay_resume()"))
	shardtest.Must(t, ForceRecord(t.Context(), shard.Target(primary)))
	shardtest.AwaitSQL(t, replica, noTierSlots)
}

func TestAnAttemptAtASlotThatRunsOutLeavesNoneAndTheNextWorks(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	target := shard.Target(shard.Primary())
	conn, err := connect(t.Context(), target)
	shardtest.Must(t, err)
	defer postgres.Close(conn)
	open, slot := begin(t, shard, "INSERT INTO trips VALUES (1)"), slotName()
	if start, err := newMaking(nil).attemptSlot(t.Context(), target, conn, slot, copyAfter); start != 0 || err != nil || !pgtest.Value[bool](t, shard.Primary(), noTierSlots) {
		t.Fatalf("beside an open transaction: start %s, error %v, or a slot was left", start, err)
	}
	exec(t, open, "COMMIT")
	if start, err := newMaking(nil).attemptSlot(t.Context(), target, conn, slot, shardtest.Patience); start == 0 || err != nil {
		t.Fatalf("after it: start %s, error %v", start, err)
	}
}

func TestTheRolesTransactionTimeoutDoesNotEndAStream(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	primary := shard.Primary()
	if pgtest.Value[bool](t, primary, "SELECT current_setting('transaction_timeout', true) IS NULL") {
		t.Skip("PostgreSQL 16 has no transaction_timeout")
	}
	begin(t, shard, "INSERT INTO trips VALUES (1)")
	shard.Exec("ALTER ROLE freshet SET transaction_timeout = '2s'")
	conn, err := connect(t.Context(), shard.Target(primary))
	shardtest.Must(t, err)
	defer postgres.Close(conn)
	if _, err := newMaking(nil).attemptSlot(t.Context(), shard.Target(primary), conn, slotName(), 3*time.Second); err != nil {
		t.Errorf("a wait that outlasts the role's limit: %v", err)
	}
}

func TestAReplicaKeepsNoWatchdogOnceItsSlotIsMade(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	replica := shard.Members[1]
	conn, err := connect(t.Context(), shard.Target(replica))
	shardtest.Must(t, err)
	const watchdogs = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'freshet:test:timer'"
	needed := pgtest.Value[int](t, replica, "SELECT (current_setting('transaction_timeout', true) IS NULL)::int")
	// Without new log the attempt waits.
	shard.Settle()
	shardtest.Must(t, replica.Exec(t.Context(), "SELECT pg_wal_replay_pause()"))
	shardtest.AwaitSQL(t, replica, "SELECT pg_get_wal_replay_pause_state() = 'paused'")
	slot, made := slotName(), make(chan struct{})
	t.Cleanup(func() { <-made; postgres.Close(conn) })
	go func() {
		defer close(made)
		if start, err := newMaking(nil).attemptSlot(t.Context(), shard.Target(replica), conn, slot, time.Hour); start == 0 || err != nil {
			t.Errorf("start %s, error %v", start, err)
		}
	}()
	shardtest.AwaitSQL(t, replica, creationWaits)
	shardtest.AwaitSQL(t, replica, fmt.Sprintf("SELECT (%s AND state = 'active' AND strpos(query, '%s') > 0) = %d", watchdogs, slot, needed))
	if got := pgtest.Value[int](t, replica, watchdogs); got != needed {
		t.Errorf("%d watchdogs run, want %d", got, needed)
	}

	shardtest.Must(t, replica.Exec(t.Context(), "SELECT pg_wal_replay_resume()"))
	shardtest.Must(t, ForceRecord(t.Context(), shard.Target(shard.Primary())))
	shardtest.AwaitSQL(t, replica, "SELECT count(confirmed_flush_lsn) = 1 FROM pg_replication_slots WHERE temporary")
	<-made
	shardtest.AwaitSQL(t, replica, "SELECT ("+watchdogs+") = 0")
}

func TestMakingASlotHoldsUpNoPromotion(t *testing.T) {
	t.Parallel()
	for name, sql := range map[string]string{"it waits for log": "SELECT", "it waits for a writer": "BEGIN; INSERT INTO trips VALUES (1); SELECT pg_log_standby_snapshot(), pg_switch_wal()"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true})
			replica := shard.Members[1]
			r := launch(t, shard, replica)
			shardtest.Await(t, "a slot is being made", func() bool { return r.position() > 0 || !pgtest.Value[bool](t, replica, noTierSlots) })
			_, err := pgtest.Connect(t, shard.Primary().DSN).Exec(t.Context(), sql)
			shardtest.Must(t, err)
			shardtest.AwaitSQL(t, replica, fmt.Sprintf("SELECT pg_last_wal_replay_lsn() >= '%s'", shard.Flushed()))
			shard.Primary().Kill()
			if !pgtest.Value[bool](t, replica, "SELECT pg_promote(wait_seconds => 25)") {
				t.Error("the promotion has not ended")
			}
		})
	}
}
