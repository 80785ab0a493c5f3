package stream

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

const (
	noTierSlots   = "SELECT count(*) = 0 FROM pg_replication_slots WHERE temporary"
	creationWaits = `SELECT count(*) = 1 FROM pg_stat_activity
		WHERE application_name = 'freshet:test:stream' AND query LIKE 'CREATE_REPLICATION_SLOT%' AND state = 'active'
		AND pid IN (SELECT active_pid FROM pg_replication_slots)`
)

// If the stream learned its position only from the replies that it asks for twice a second,
// these rounds would outlast the test's patience.
func TestTheStreamPassesWritesThatItDoesNotCarry(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	shard.Exec("CREATE TABLE elsewhere (n int)")
	writer := pgtest.Connect(t, shard.Primary().DSN)
	for _, m := range shard.Members {
		r := follow(t, shard, m)
		r.confirmable.Store(uint64(wal.Never))
		shardtest.AwaitSQL(t, m, "SELECT count(write_lsn) = 1 FROM pg_stat_replication WHERE application_name LIKE 'freshet:%'")
		var flushed wal.LSN
		rounds := 0
		r.await("200 writes have been passed in turn", func() bool {
			if r.position() >= flushed {
				rounds++
				exec(t, writer, "INSERT INTO elsewhere VALUES (1)")
				flushed = shard.Flushed()
			}
			return rounds > 200
		})
	}
}

func TestBothReplicasStreamTheSameCommitsThroughAFailover(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 2})
	a, b := follow(t, shard, shard.Members[1]), follow(t, shard, shard.Members[2])
	const writes = 40
	for i := range writes {
		if i == writes/2 {
			shard.Primary().Kill()
			_, err := shard.Failover(t.Context())
			shardtest.Must(t, err)
			shard.Exec("SELECT freshet.admit()")
		}
		shard.Exec(fmt.Sprintf("INSERT INTO trips VALUES (%d)", i))
	}
	if fromA, fromB := a.take(), b.take(); len(fromA) != writes || !reflect.DeepEqual(fromA, fromB) {
		t.Errorf("%d commits from one replica and %d from the other:\n%v\n%v", len(fromA), len(fromB), fromA, fromB)
	}
}

func TestAReplicaShowsEveryCommitThatItHasStreamed(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true})
	r := follow(t, shard, shard.Members[1])
	writer, replica := pgtest.Connect(t, shard.Primary().DSN), pgtest.Connect(t, shard.Members[1].DSN)
	for written := 1; written <= 200; written++ {
		exec(t, writer, fmt.Sprintf("INSERT INTO trips VALUES (%d)", written))
		r.await("the commit is streamed", func() bool { return r.count() == written })
		var shown int
		shardtest.Must(t, replica.QueryRow(t.Context(), "SELECT count(*) FROM trips").Scan(&shown))
		if shown != written {
			t.Fatalf("%d commits were streamed, and %d show", written, shown)
		}
	}
}

func TestAStreamThatTheMemberEndsSaysWhyAndTheNextStartsPastTheGap(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	first := follow(t, shard, shard.Primary())
	shard.Exec("SELECT pg_terminate_backend(pid) FROM pg_stat_replication")
	if failure, ok := errors.AsType[*pgconn.PgError](first.ended()); !ok || failure.Code != "57P01" {
		t.Errorf("the stream ended with %v", first.err)
	}
	shard.Exec("INSERT INTO trips VALUES (1)")
	missed := shard.Flushed()
	if second := follow(t, shard, shard.Primary()); second.start < missed || len(second.take()) != 0 {
		t.Errorf("a stream that starts at %s claims the commit before %s", second.start, missed)
	}
}

func TestAPrimaryStreamsACommitBeforeItShowsIt(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	r := follow(t, shard, shard.Primary())
	shard.Members[1].Pause()
	written := make(chan error)
	go func() { written <- shard.Primary().Exec(t.Context(), "INSERT INTO trips VALUES (1)") }()

	r.await("the commit is streamed", func() bool { return len(r.take()) == 1 })
	if pgtest.Value[int](t, shard.Primary(), "SELECT count(*) FROM trips") != 0 {
		t.Error("the row is visible before any replica has it")
	}
	shard.Members[1].Resume()
	shardtest.Must(t, <-written)
}

func TestTheStreamAcknowledgesOnlyWhatTheSinkAllows(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	primary := shard.Primary()
	r := follow(t, shard, primary)
	shard.Exec("ALTER SYSTEM SET synchronous_standby_names = '*'")
	shard.Exec("SELECT pg_reload_conf()")
	shardtest.AwaitSQL(t, primary, "SELECT current_setting('synchronous_standby_names') = '*'")
	shard.Exec("CHECKPOINT") // the checkpointer is what turns waiting on

	written := make(chan error)
	go func() { written <- primary.Exec(t.Context(), "INSERT INTO trips VALUES (1)") }()
	var commits []origin.Commit
	r.await("the commit is streamed", func() bool { commits = r.take(); return len(commits) == 1 })

	for _, confirmable := range []wal.LSN{0, commits[0].End - 1} {
		r.confirmable.Store(uint64(confirmable))
		shardtest.AwaitSQL(t, primary, fmt.Sprintf(`SELECT coalesce(reply_time > '%s' AND
			coalesce(write_lsn, '0/0') = '%s' AND flush_lsn IS NULL AND replay_lsn IS NULL, false)
			FROM pg_stat_replication`, time.Now().Format(time.RFC3339Nano), confirmable))
		shardtest.AwaitSQL(t, primary, "SELECT count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
	}
	// This is the harm that a careless sink would do.
	r.confirmable.Store(uint64(commits[0].End))
	shardtest.Must(t, <-written)
}

func TestRetainedWALFollowsTheConfirmationsWhileOnlyAnotherDatabaseIsWritten(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	r := follow(t, shard, shard.Primary())
	r.confirmable.Store(uint64(wal.Never))
	shard.Exec("CREATE DATABASE another")
	released := fmt.Sprintf("SELECT restart_lsn >= '%s' FROM pg_replication_slots WHERE temporary", shard.Flushed())
	r.await("the slot lets go", func() bool {
		shard.Exec("CHECKPOINT") // stands for the record that a busy server logs every 15 s
		return pgtest.Value[bool](t, shard.Primary(), released)
	})
}

func TestAMemberShutsDownWhateverItsReaderDoes(t *testing.T) {
	t.Parallel()
	for _, behaviour := range []string{"confirms", "never confirms", "is stuck"} {
		t.Run(behaviour, func(t *testing.T) {
			t.Parallel()
			shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true})
			readers := []*reader{follow(t, shard, shard.Members[0]), follow(t, shard, shard.Members[1])}
			for _, r := range readers {
				switch behaviour {
				case "confirms":
					r.confirmable.Store(uint64(wal.Never))
				case "is stuck":
					r.stalled.Lock()
					defer r.stalled.Unlock()
				}
			}
			shard.Exec("INSERT INTO trips VALUES (1)")
			shard.Settle()

			ctx, cancel := context.WithTimeout(t.Context(), shardtest.Patience)
			defer cancel()
			for _, i := range []int{1, 0} {
				shardtest.Must(t, shard.Members[i].Stop(ctx))
				if behaviour != "is stuck" && !errors.Is(readers[i].ended(), ErrShutdown) {
					t.Errorf("member %d: %v", i, readers[i].err)
				}
			}
		})
	}
}

func TestASilentMemberEndsTheStream(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	waiting, cancelled := follow(t, shard, shard.Primary()), follow(t, shard, shard.Primary())
	shard.Primary().Pause()
	defer shard.Primary().Resume()
	cancelled.cancel()
	if err := cancelled.ended(); !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
	if err := waiting.ended(); !errors.Is(err, ErrSilent) {
		t.Error(err)
	}
}

func TestSlotCreationWaitsForAnOpenTransactionAndLeaksNothing(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	open := begin(t, shard, "INSERT INTO trips VALUES (1)")
	for _, m := range shard.Members {
		// A client that is killed sends neither a cancel request nor a goodbye.
		conn, err := connect(t.Context(), shard.Target(m))
		shardtest.Must(t, err)
		socket := conn.Conn()
		go func() { _, _ = commandSlot(t.Context(), conn, slotName(), time.Hour) }() // it ends with the socket
		shardtest.AwaitSQL(t, m, creationWaits)
		shardtest.Must(t, ForceRecord(t.Context(), shard.Target(shard.Primary())))
		shardtest.Must(t, socket.Close())
		shardtest.AwaitSQL(t, m, noTierSlots)
	}

	r := launch(t, shard, shard.Primary())
	shardtest.AwaitSQL(t, shard.Primary(), creationWaits)
	exec(t, open, "COMMIT")
	r.await("the stream has started", func() bool { return r.position() > 0 })
	r.cancel()
	shardtest.AwaitSQL(t, shard.Primary(), noTierSlots)
}

func TestAForcedRecordTakesNoTransactionIDAndLeavesNoSlot(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Settings: map[string]string{"autovacuum": "off"}})
	primary := shard.Primary()
	before, flushed := pgtest.Value[int64](t, primary, "SELECT txid_current()"), shard.Flushed()
	shardtest.Must(t, ForceRecord(t.Context(), shard.Target(primary)))
	if shard.Flushed() <= flushed || !pgtest.Value[bool](t, primary, noTierSlots) {
		t.Error("forcing a record logged nothing, or left its slot")
	}
	follow(t, shard, shard.Members[1])
	if after := pgtest.Value[int64](t, primary, "SELECT txid_current()"); after != before+1 {
		t.Errorf("%d transaction ids were taken", after-before-1)
	}
	if ForceRecord(t.Context(), shard.Target(shard.Members[1])) == nil {
		t.Error("forcing a record on a replica succeeded")
	}
}

func TestAForcedRecordCompletesARecordThatAnOpenTransactionLeftHalfFlushed(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	r := follow(t, shard, shard.Members[1])
	const page = 8192
	open := begin(t, shard, "INSERT INTO trips VALUES (1)")
	var stuck wal.LSN
	shardtest.Await(t, "the flush LSN rests inside a record", func() bool {
		if stuck = shard.Flushed(); stuck%page != 0 {
			exec(t, open, "SELECT pg_logical_emit_message(true, 'filler', repeat('x', 20000))")
		}
		return stuck%page == 0
	})
	shardtest.Must(t, ForceRecord(t.Context(), shard.Target(shard.Primary())))
	if flushed := shard.Flushed(); flushed <= stuck {
		t.Errorf("the flush LSN is still %s", flushed)
	}
	r.await("the stream has passed it", func() bool { return r.position() >= stuck })
	shardtest.AwaitSQL(t, shard.Primary(), noTierSlots)
}
