package stream

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// streamsEarly makes a member send any transaction of more than a few hundred rows in segments.
var streamsEarly = pgtest.Options{Settings: map[string]string{"logical_decoding_work_mem": "64kB", "max_prepared_transactions": "2"}}

// reader runs a stream, and holds it to the package's invariant.
type reader struct {
	t      testing.TB
	shard  *shardtest.Shard
	cancel context.CancelFunc
	done   chan struct{}
	err    error

	catalog     atomic.Pointer[origin.Catalog]
	confirmable atomic.Uint64
	// stalled, while locked, blocks Progress.
	stalled sync.Mutex

	mu             sync.Mutex
	start, through wal.LSN
	commits        []origin.Commit
}

// launch starts a stream without waiting for its slot.
func launch(t testing.TB, shard *shardtest.Shard, m *pgshard.Member) *reader {
	ctx, cancel := context.WithCancel(t.Context())
	r := &reader{t: t, shard: shard, cancel: cancel, done: make(chan struct{})}
	target := shard.Target(m)
	r.learn()
	go func() {
		defer close(r.done)
		r.err = Run(ctx, target, r)
	}()
	t.Cleanup(func() { <-r.done })
	return r
}

func follow(t testing.TB, shard *shardtest.Shard, m *pgshard.Member) *reader {
	t.Helper()
	r := launch(t, shard, m)
	r.await("the stream has started", func() bool {
		if m != shard.Primary() {
			shardtest.Must(t, ForceRecord(t.Context(), shard.Target(shard.Primary())))
		}
		return r.position() > 0
	})
	return r
}

func (r *reader) Started(start origin.StreamStart) {
	at := start.After
	r.mu.Lock()
	defer r.mu.Unlock()
	r.start, r.through = at, at
}

func (r *reader) Progress(commits []origin.Commit, through wal.LSN) {
	r.stalled.Lock()
	defer r.stalled.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, commit := range commits {
		if commit.End <= r.through {
			r.t.Errorf("a commit ending at %s came after the stream was through %s", commit.End, r.through)
		}
		r.through = commit.End
	}
	if through < r.through {
		r.t.Errorf("the stream went back from %s to %s", r.through, through)
	}
	r.through, r.commits = through, append(r.commits, commits...)
}

func (r *reader) Catalog() *origin.Catalog { return r.catalog.Load() }

// learn gives the stream the present catalog, as a probe would.
func (r *reader) learn() { r.catalog.Store(r.shard.Catalog()) }

func (r *reader) Confirmable() wal.LSN { return wal.LSN(r.confirmable.Load()) }

func (r *reader) position() wal.LSN {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.through
}

func (r *reader) count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.commits)
}

func (r *reader) await(what string, holds func() bool) {
	r.t.Helper()
	shardtest.Await(r.t, what, func() bool {
		select {
		case <-r.done:
			r.t.Fatalf("waiting until %s: %v", what, r.err)
		default:
		}
		return holds()
	})
}

// ended waits for Run to return.
func (r *reader) ended() error {
	r.t.Helper()
	select {
	case <-r.done:
	case <-time.After(shardtest.Patience):
		r.t.Fatal("the stream is still running")
	}
	return r.err
}

// take returns the commits so far, which include all that the primary has made.
func (r *reader) take() []origin.Commit {
	r.t.Helper()
	flushed := r.shard.Flushed()
	r.await("the stream has caught up", func() bool { return r.position() >= flushed })
	r.mu.Lock()
	defer r.mu.Unlock()
	commits := r.commits
	r.commits = nil
	return commits
}

// expect runs SQL and compares what has been streamed since the last call, a line for each change.
func (r *reader) expect(sql string, want ...string) {
	r.t.Helper()
	r.shard.Exec(sql)
	if got := describe(r.take()); !slices.Equal(got, want) {
		r.t.Errorf("%s\n got: %.600s\nwant: %.600s", sql, strings.Join(got, "; "), strings.Join(want, "; "))
	}
}

func describe(commits []origin.Commit) (lines []string) {
	ops := map[origin.Op]string{origin.Put: "put", origin.Delete: "delete", origin.Invalidate: "invalidate"}
	for _, commit := range commits {
		for _, table := range commit.Tables {
			lines = append(lines, "table "+table.Table)
		}
		for _, change := range commit.Changes {
			if change.Op == origin.Edit {
				lines = append(lines, describeEdit(change))
				continue
			}
			lines = append(lines, strings.TrimSpace(fmt.Sprintf("%s %s %s", ops[change.Op], change.Key, change.Row)))
		}
	}
	return lines
}

// begin opens a transaction on the primary and runs SQL in it.
func begin(t testing.TB, shard *shardtest.Shard, sql string) *pgx.Conn {
	t.Helper()
	conn := pgtest.Connect(t, shard.Primary().DSN)
	exec(t, conn, "BEGIN;"+sql)
	return conn
}

func exec(t testing.TB, conn *pgx.Conn, sql string) {
	t.Helper()
	_, err := conn.Exec(t.Context(), sql)
	shardtest.Must(t, err)
}
