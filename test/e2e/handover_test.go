package e2e

import (
	"context"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/node/admin"
)

// These are the histories in which a write meets a move. Shard 0 begins with buckets 0 and 2.
var handover = layout{shards: 2, settings: fourBuckets, schema: emptyTrips}

// fortyRows are in bucket 0, from trips:100 on.
const fortyRows = "INSERT INTO trips SELECT n * 4, 0 FROM generate_series(25, 64) n"

// awaitFeed waits until the nodes have applied what a shard has committed.
func (c *tier) awaitFeed(shard int) {
	c.Helper()
	end, err := wal.ParseLSN(pgtest.Value[string](c.T, c.shards[shard].Primary(), "SELECT pg_current_wal_flush_lsn()::text"))
	check(c.T, err)
	c.awaitStatus(func(status admin.Status) error {
		applied, _ := wal.ParseLSN(status.Shards[shard].Applied)
		return complain(applied >= end, "the feed is at %v, short of %v", applied, end)
	})
}

// begin leaves a transaction open after some SQL.
func (s *shard) begin(sql string) (commit func()) {
	s.t.Helper()
	conn := pgtest.Connect(s.t, s.Primary().DSN)
	_, err := conn.Exec(s.t.Context(), "BEGIN; "+sql)
	check(s.t, err)
	return func() {
		s.t.Helper()
		_, err := conn.Exec(s.t.Context(), "COMMIT")
		check(s.t, err)
	}
}

// blocked starts SQL on another connection, and returns once the server shows that it waits.
func (s *shard) blocked(sql string) (outcome <-chan error) {
	s.t.Helper()
	conn, done := pgtest.Connect(s.t, s.Primary().DSN), make(chan error, 1)
	go func() {
		_, err := conn.Exec(s.t.Context(), sql)
		done <- err
	}()
	eventually(s.t, func() error {
		if len(done) > 0 {
			s.t.Fatalf("%s did not wait, and gave %v", sql, <-done)
		}
		return complain(pgtest.Value[bool](s.t, s.Primary(), "SELECT wait_event_type IN ('Lock', 'Timeout') IS TRUE FROM pg_stat_activity WHERE pid = $1",
			conn.PgConn().PID()), "%s is not waiting", sql)
	})
	return done
}

// insistOn reads a key strictly from several goroutines, which fail the test if they get another answer than the row or a refusal.
func (c *tier) insistOn(key, want string) (stop func()) {
	ctx, cancel := context.WithCancel(c.Context())
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for ctx.Err() == nil {
				row, err := c.client.GetStrict(ctx, key)
				if ctx.Err() == nil && !freshet.Retryable(err) && (err != nil || string(row) != want) {
					c.Errorf("%s gives %q, %v", key, row, err)
					return
				}
			}
		})
	}
	stop = func() {
		cancel()
		readers.Wait()
	}
	c.Cleanup(stop)
	return stop
}

func TestAReleaseWaitsForAnOpenWriteAndTheTakeDemandsIt(t *testing.T) {
	t.Parallel()
	c := deploy(t, handover)
	old, owner := c.shards[0], c.shards[1]
	const insert = "INSERT INTO trips VALUES (4, 0)"
	commit := old.begin(insert)
	old.exec("SELECT freshet.release('{0}')")
	released := old.blocked("SELECT freshet.release('{0}')")
	commit()
	stop := c.insistOn("trips:4", tripRow(4, 0))
	check(t, <-released)

	take := old.release("{0}")
	owner.refuses("FR001", take)
	owner.asMover(insert)
	owner.exec(take)
	c.reads(c.client.GetStrict, "trips:4", tripRow(4, 0))
	stop()
}

func TestNoWriteGetsInOnceAReleaseHasBegun(t *testing.T) {
	variants(t, map[string]bool{"a node follows": false, "the node is paused": true}, func(t *testing.T, paused bool) {
		c := deploy(t, handover)
		old, owner := c.shards[0], c.shards[1]
		old.exec(fortyRows)
		owner.asMover(fortyRows)
		c.follows("trips:100", tripRow(100, 0))
		stop := c.insistOn("trips:100", tripRow(100, 0))
		if paused {
			c.nodes[0].Pause()
		}
		oldSnapshot, err := pgtest.Connect(t, old.Primary().DSN).BeginTx(t.Context(), pgx.TxOptions{IsoLevel: pgx.RepeatableRead})
		check(t, err)
		_, err = oldSnapshot.Exec(t.Context(), "SELECT FROM trips")
		check(t, err)
		refusesAll := func() {
			t.Helper()
			for _, write := range []string{"INSERT INTO trips VALUES (4, 0)", "INSERT INTO trips VALUES (2, 0)", "UPDATE trips SET rev = 1", "DELETE FROM trips"} {
				old.refuses(notOpen, write)
			}
		}

		old.exec("SELECT freshet.release('{0,2}')")
		refusesAll()
		commit := old.begin("SELECT freshet.release('{0,2}')")
		refusesAll()
		commit()
		owner.exec(old.release("{0,2}"))
		refusesAll()
		if _, err := oldSnapshot.Exec(t.Context(), "INSERT INTO trips VALUES (4, 0)"); !hasCode(err, notOpen) {
			t.Errorf("under a snapshot from before the move, a write gave %v", err)
		}

		owner.exec("INSERT INTO trips VALUES (8, 0)")
		if paused {
			c.nodes[0].Resume()
		}
		c.reads(c.client.GetStrict, "trips:8", tripRow(8, 0))
		c.reads(c.client.GetStrict, "trips:4", absent)
		old.asMover("DELETE FROM trips WHERE id % 4 = 0")
		c.reads(c.client.GetStrict, "trips:2", absent)
		stop()
	})
}

func TestATakeWaitsForAnOpenCopyAndNoCopyFollowsIt(t *testing.T) {
	t.Parallel()
	c := deploy(t, handover)
	old, owner := c.shards[0], c.shards[1]
	old.exec(fortyRows)
	owner.asMover(fortyRows)
	take := old.release("{0}")
	const drop = "SET LOCAL freshet.mover = on; DELETE FROM trips WHERE id = 100"
	commit := owner.begin(drop)
	taken := owner.blocked(take)
	commit()
	if err := <-taken; !hasCode(err, "FR001") {
		t.Fatalf("with a row gone from the copy, the take gave %v", err)
	}

	owner.asMover("INSERT INTO trips VALUES (100, 0)")
	owner.exec(take)
	owner.refuses(notAMoversBucket, drop)
	c.reads(c.client.GetStrict, "trips:100", tripRow(100, 0))
}

func TestALateCopyOfDeletedRowsCausesNoRefusal(t *testing.T) {
	variants(t, map[string]bool{"before a move": false, "back, just after one": true}, func(t *testing.T, back bool) {
		c := deploy(t, handover)
		owner, copier := c.shards[0], c.shards[1]
		if back {
			owner, copier = copier, owner
			c.nodes[0].Pause()
			owner.exec(copier.release("{0}"))
		}
		owner.exec(fortyRows)
		owner.exec("DELETE FROM trips WHERE id < 200")
		copier.asMover(fortyRows)
		if back {
			c.nodes[0].Resume()
		}
		c.reads(c.client.GetStrict, "trips:200", tripRow(200, 0))
		c.awaitFeed(0)
		c.awaitFeed(1)
		for id := 97; id < 200; id++ {
			if row, err := c.client.Get(t.Context(), tripKey(id)); err != nil || string(row) != absent {
				t.Fatalf("%s gives %q, %v", tripKey(id), row, err)
			}
		}
	})
}
