package e2e

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// steadyWriter counts up the revision of one row, deleting it at every fifth. Nobody tells it of a move:
// it tries the other shard whenever one refuses.
type steadyWriter struct {
	id    int
	conns []*pgx.Conn
	// rev is the last that was acknowledged, and acks counts them by shard.
	rev      atomic.Int64
	acks     [2]atomic.Int64
	refusals atomic.Int64
}

func revisionRow(id int, rev int64) string {
	if rev%5 == 0 {
		return absent
	}
	return tripRow(id, int(rev))
}

// step makes the next revision. Its SQL fails unless the shard has the last one.
func (w *steadyWriter) step() string {
	switch rev := w.rev.Load(); rev % 5 {
	case 0:
		return fmt.Sprintf("INSERT INTO trips VALUES (%d, %d)", w.id, rev+1)
	case 4:
		return fmt.Sprintf("WITH w AS (DELETE FROM trips WHERE id = %d AND rev = %d RETURNING 1) SELECT 1 / count(*) FROM w", w.id, rev)
	default:
		return fmt.Sprintf("WITH w AS (UPDATE trips SET rev = rev + 1 WHERE id = %d AND rev = %d RETURNING 1) SELECT 1 / count(*) FROM w", w.id, rev)
	}
}

func (w *steadyWriter) run(c *tier, stop context.Context) error {
	const matchedNoRow = "22012"
	ctx, session, key := c.Context(), c.client.NewSession(), tripKey(w.id)
	for shard := 0; stop.Err() == nil; {
		// The pause keeps transactions open across the move's steps.
		err := commit(ctx, w.conns[shard], session, w.step()+fmt.Sprintf("; SELECT pg_sleep(%d / 1000.0)", w.id%7*3), key)
		reads := []reader{session.Get, c.client.GetStrict}
		switch {
		case errors.Is(err, freshet.ErrWrongShard):
			reads = reads[1:] // The release came between the commit and its token.
		case hasCode(err, notOpen), hasCode(err, matchedNoRow), hasCode(err, "23505") && shard == 1 && w.acks[1].Load() == 0:
			// The new shard's copy may lag. If the owner lacked a write, this would go on for ever.
			w.refusals.Add(1)
			shard = 1 - shard
			continue
		case err != nil:
			return fmt.Errorf("write %s on shard %d: %w", key, shard, err)
		}
		w.acks[shard].Add(1)
		want := revisionRow(w.id, w.rev.Add(1))
		for _, read := range reads {
			row, err := read(ctx, key)
			if !freshet.Retryable(err) && (err != nil || string(row) != want) {
				return fmt.Errorf("%s gives %q, not %q: %w", key, row, want, cmp.Or(err, errors.New("a wrong row")))
			}
		}
	}
	return nil
}

func TestAMoveByTheManualLosesNoWriteOfWritersThatDoNotStop(t *testing.T) {
	t.Parallel()
	l := handover
	l.nodes = 2
	c := deploy(t, l)
	old, owner := c.shards[0], c.shards[1]
	old.exec(fortyRows)

	stop, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	var writers []*steadyWriter
	for _, id := range []int{4, 8, 12, 16, 20, 24, 2} { // The last is in a bucket that stays.
		w := &steadyWriter{id: id, conns: []*pgx.Conn{pgtest.Connect(t, old.Primary().DSN), pgtest.Connect(t, owner.Primary().DSN)}}
		writers = append(writers, w)
		running.Go(func() {
			if err := w.run(c, stop); err != nil {
				t.Error(err)
			}
		})
	}
	moving, staying := writers[:len(writers)-1], writers[len(writers)-1]
	awaitWrites := func(shard int) {
		t.Helper()
		for _, w := range moving {
			before := w.acks[shard].Load()
			eventually(t, func() error {
				return complain(w.acks[shard].Load() >= before+10 || t.Failed(), "trips:%d is stuck at revision %d", w.id, w.rev.Load())
			})
		}
	}

	old.exec("CREATE PUBLICATION move FOR TABLE trips WHERE (id % 4 = 0)")
	owner.exec("CREATE ROLE mover SUPERUSER LOGIN; ALTER ROLE mover SET freshet.mover = on")
	owner.exec(fmt.Sprintf("CREATE SUBSCRIPTION move CONNECTION '%s' PUBLICATION move WITH (enabled = false)", old.Primary().DSN))
	owner.exec("ALTER SUBSCRIPTION move OWNER TO mover; ALTER SUBSCRIPTION move ENABLE")
	owner.await(owner.Primary(), "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel")
	awaitWrites(0)
	old.exec("SELECT freshet.close('{0}')")
	old.exec("SELECT freshet.drain()")
	end := pgtest.Value[string](t, old.Primary(), "SELECT pg_current_wal_flush_lsn()::text")
	old.await(old.Primary(), "SELECT bool_and(replay_lsn >= '"+end+"') IS TRUE FROM pg_stat_replication WHERE application_name = 'move'")
	owner.exec("DROP SUBSCRIPTION move")
	owner.exec(old.release("{0}"))
	awaitWrites(1)
	owner.exec("UPDATE trips SET rev = 1 WHERE id >= 100 AND freshet.owns_row('trips', id)")
	old.exec("UPDATE trips SET rev = 2 WHERE id >= 100 AND freshet.owns_row('trips', id)")
	old.asMover("DELETE FROM trips WHERE id % 4 = 0")
	awaitWrites(1)
	cancel()
	running.Wait()

	for _, w := range writers {
		c.follows(tripKey(w.id), revisionRow(w.id, w.rev.Load()))
	}
	c.follows("trips:100", tripRow(100, 1))
	if refusals := staying.refusals.Load(); refusals > 0 {
		t.Errorf("a bucket that stayed refused %d writes", refusals)
	}
}
