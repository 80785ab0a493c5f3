package stream

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres"
)

// acrossDDL has a slot be made, and commits DDL at the stage at which PostgreSQL would overlook that.
func acrossDDL(t *testing.T, shard *shardtest.Shard, ddl string, create func()) {
	t.Helper()
	awaitedBySlot := func(xid string) {
		shardtest.Await(t, "a slot waits for "+xid, func() bool {
			return pgtest.Value[bool](t, shard.Primary(), "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND transactionid = '"+xid+"')")
		})
	}
	open := func() (xid string, end func()) {
		conn := begin(t, shard, "SELECT")
		shardtest.Must(t, conn.QueryRow(t.Context(), "SELECT pg_current_xact_id()::xid::text").Scan(&xid))
		return xid, func() { exec(t, conn, "COMMIT") }
	}
	first, endFirst := open()
	create()
	awaitedBySlot(first)
	second, endSecond := open()
	shard.Exec(ddl)
	endFirst()
	awaitedBySlot(second)
	shard.Exec("INSERT INTO trips VALUES (1)")
	endSecond()
}

func TestASlotThatWasMadeAcrossDDLIsNotUsed(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ before, ddl, row string }{
		"published": {"ALTER PUBLICATION freshet DROP TABLE trips", "ALTER PUBLICATION freshet ADD TABLE trips", `{"id":2,"status":"live"}`},
		"added":     {"SELECT", "ALTER TABLE trips ADD fare int DEFAULT 7", `{"id":2,"status":"live","fare":7}`},
		"renamed":   {"SELECT", "ALTER TYPE state RENAME VALUE 'live' TO 'riding'", `{"id":2,"status":"riding"}`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shard := shardtest.Start(t, pgtest.Options{})
			shard.SetUp("CREATE TYPE state AS ENUM ('live'); CREATE TABLE trips (id int PRIMARY KEY, status state DEFAULT 'live')")
			shard.Exec(c.before)
			var r *reader
			acrossDDL(t, shard, c.ddl, func() { r = launch(t, shard, shard.Primary()) })
			r.await("the stream has started", func() bool { return r.position() > 0 })
			r.take()
			r.learn()
			r.expect("INSERT INTO trips VALUES (2)", "put trips:2 "+c.row)
		})
	}
}

// A writer is always open, so no slot is made between two changes.
func TestAStreamStartsWhileDDLGoesOn(t *testing.T) {
	t.Parallel()
	for name, member := range map[string]int{"primary": 0, "replica": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shard := shardtest.Start(t, pgtest.Options{Replicas: member})
			shard.SetUp("CREATE TYPE state AS ENUM ('v0'); CREATE TABLE trips (id int PRIMARY KEY, status state DEFAULT 'v0')")
			writer, next := begin(t, shard, "SELECT pg_current_xact_id()"), pgtest.Connect(t, shard.Primary().DSN)
			r, round := launch(t, shard, shard.Members[member]), 0
			r.await("the stream has started", func() bool {
				round++
				exec(t, next, fmt.Sprintf("BEGIN; INSERT INTO trips VALUES (%d)", round))
				shard.Exec(fmt.Sprintf("ALTER TYPE state RENAME VALUE 'v%d' TO 'v%d'", round-1, round))
				exec(t, writer, "COMMIT")
				writer, next = next, writer
				shard.Exec("SELECT pg_log_standby_snapshot()")
				return r.position() > 0
			})
			exec(t, writer, "COMMIT")
			r.take()
			r.learn()
			r.expect("INSERT INTO trips VALUES (0)", fmt.Sprintf(`put trips:0 {"id":0,"status":"v%d"}`, round))
		})
	}
}

// askingReader has records forced only when its stream asks for them.
type askingReader struct {
	Sink
	asked func()
}

func (r askingReader) AwaitsRecords() { r.asked() }

func TestAReplicasSlotAsksForRecordsAtEachStepAndKeepsItsLimit(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{Replicas: 1})
	shard.SetUp("CREATE TABLE trips (id int PRIMARY KEY)")
	shardtest.Must(t, shard.CatchUp(t.Context()))
	target := shard.Target(shard.Members[1])
	conn, err := connect(t.Context(), target)
	shardtest.Must(t, err)
	defer postgres.Close(conn)

	const first = 50 * time.Millisecond
	var limits []time.Duration
	var m *making
	ctx, stop := context.WithTimeout(t.Context(), shardtest.Patience)
	var forcing sync.WaitGroup
	defer forcing.Wait()
	defer stop()
	made := false
	m = newMaking(askingReader{asked: func() {
		if limits = append(limits, m.limit); len(limits) == 3 {
			shard.Exec("ALTER TABLE trips ADD fare int")
			forcing.Go(func() {
				for ctx.Err() == nil {
					_ = ForceRecord(ctx, shard.Target(shard.Primary())) // the slot shows whether it works
				}
			})
		}
		made = made || pgtest.Value[bool](t, shard.Members[1], "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL)")
	}})
	m.limit = first
	_, err = m.createSoundSlot(ctx, target, conn, slotName())
	if err != nil || !made || !slices.IsSorted(limits) || m.limit < 4*first {
		t.Errorf("records were asked for under the limits %v, and to advance the slot: %v (%v)", limits, made, err)
	}
}

// Until its stream has checked it, a slot may be one that was made across DDL.
func TestOnlyASlotThatStreamsIsCopied(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{})
	shard.SetUp("CREATE TABLE trips (id int PRIMARY KEY)")
	target := shard.Target(shard.Primary())
	conn, err := connect(t.Context(), target)
	shardtest.Must(t, err)
	defer postgres.Close(conn)
	standing := func() bool {
		rows, err := postgres.Query(t.Context(), conn, standingSQL)
		shardtest.Must(t, err)
		return len(rows) > 0
	}
	if _, err = newMaking(nil).createSlot(t.Context(), target, conn, slotName()); err != nil || standing() {
		t.Fatalf("a slot that does not stream would be copied (%v)", err)
	}
	follow(t, shard, shard.Primary())
	shardtest.Await(t, "the stream's slot would be copied", standing)
}
