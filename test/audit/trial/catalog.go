package trial

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/test/audit/history"
	"github.com/freshet/freshet/test/audit/record"
)

// republish takes the table out of shard 0's publication, and runs the set-up to put it back.
// Neither waits for open writers. The set-up runs inside around.
func (r *run) republish(ctx context.Context, around func(context.Context, func() error) error) error {
	span := history.Span{Start: r.log.Now()}
	err := r.recorder.Exec(ctx, 0, "ALTER PUBLICATION freshet DROP TABLE trips")
	err = errors.Join(err, around(ctx, func() error {
		defer func() { span.End = r.log.Now() }()
		return r.setUp(ctx, 0)
	}))
	r.log.Add(history.History{Unpublished: []history.Span{span}})
	return err
}

func afterASecond(_ context.Context, change func() error) error {
	time.Sleep(time.Second)
	return change()
}

// underNewSlots ends shard 0's streams, and commits a change of the catalog while their new slots wait
// for one open transaction, and after a second has begun. PostgreSQL then decodes under the old catalog.
func (r *run) underNewSlots(ctx context.Context, change func() error) error {
	c, err := r.cluster()
	if err != nil {
		return err
	}
	var conns [2]*pgx.Conn
	for i := range conns {
		if conns[i], err = r.connectPrimary(ctx); err != nil {
			return err
		}
		defer conns[i].Close(ctx)
	}
	exec := func(conn *pgx.Conn, sql string) {
		_, failure := conn.Exec(ctx, sql)
		err = errors.Join(err, failure)
	}
	const begin = "BEGIN; SELECT pg_current_xact_id()"
	// A slot on a replica moves on only at such a record.
	const commit = "COMMIT; SELECT pg_log_standby_snapshot()"
	exec(conns[0], begin)
	for _, m := range c.Shards[0].Members {
		err = errors.Join(err, execute(ctx, m, "SELECT pg_terminate_backend(pid) FROM pg_stat_replication WHERE application_name LIKE 'freshet:%:stream'"))
	}
	time.Sleep(slotsBegin)
	exec(conns[1], begin)
	err = errors.Join(err, change())
	exec(conns[0], commit)
	time.Sleep(200 * time.Millisecond) // for the load to write
	exec(conns[1], commit)
	time.Sleep(4 * time.Second)
	return err
}

// slotsBegin is time enough for the keepers to ask for new slots.
const slotsBegin = 700 * time.Millisecond

// addColumn adds the next column to every shard, through whatever faults there are. One lane may use it.
func (r *run) addColumn(ctx context.Context) error {
	return r.finishColumn(ctx, history.Span{Start: r.log.Now()})
}

// finishColumn adds the next column to the shards that lack it, and records the span.
func (r *run) finishColumn(ctx context.Context, span history.Span) error {
	r.columns++
	sql := columnSQL(r.columns)
	for shard := range shards {
		// The insert makes the commit wait for a replica even if an earlier attempt has added the column.
		for r.attempt(ctx, shard, sql+"; INSERT INTO audit_uploads VALUES ('')") != nil && ctx.Err() == nil {
			time.Sleep(100 * time.Millisecond)
		}
	}
	span.End = r.log.Now()
	r.log.Add(history.History{Added: []history.Span{span}})
	return ctx.Err()
}

// halfShowColumn is addColumn, but shard 0's primary is slow to show the commit that its replicas
// have replayed. No other lane may stop that shard's replication.
func (r *run) halfShowColumn(ctx context.Context) error {
	conn, err := r.connectPrimary(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	span, backend := history.Span{Start: r.log.Now()}, int(conn.PgConn().PID())
	if _, err := conn.Exec(ctx, "BEGIN; "+columnSQL(r.columns+1)); err != nil {
		return err
	}
	resume, err := r.stopReplication(ctx)
	if resume == nil {
		return err
	}
	var commit errgroup.Group
	commit.Go(func() error {
		_, err := conn.Exec(ctx, "COMMIT")
		return err
	})
	time.Sleep(200 * time.Millisecond) // It is flushed by now, and waits for a replica.
	err = errors.Join(err, syscall.Kill(backend, syscall.SIGSTOP))
	resume()
	time.Sleep(3 * time.Second)
	return errors.Join(err, syscall.Kill(backend, syscall.SIGCONT), commit.Wait(), r.finishColumn(ctx, span))
}

func columnSQL(n int) string {
	return fmt.Sprintf("ALTER TABLE trips ADD IF NOT EXISTS %s int DEFAULT %d", record.AddedColumn(n), n)
}

func (r *run) attempt(ctx context.Context, shard int, sql string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	return r.recorder.Exec(ctx, shard, sql)
}

func (r *run) spillSavepoint() error {
	script := r.recorder.NewScript(0, 40)
	defer script.Close()
	err := script.Spill()
	script.MultiGet()
	return err
}
