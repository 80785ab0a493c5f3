package scout

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/stream"
)

// reader runs a scout or a stream, and keeps what it is told.
type reader struct {
	t    *testing.T
	stop context.CancelFunc
	done chan struct{}
	err  error

	mu             sync.Mutex
	after, through wal.LSN
	commits        []origin.Commit
	// firstCommits came with the first progress.
	firstCommits []origin.Commit
}

type (
	scoutSink  struct{ *reader }
	streamSink struct {
		*reader
		catalog *origin.Catalog
	}
)

func (s scoutSink) Started(start origin.ScoutStart)   { s.started(start.After) }
func (scoutSink) Inside(_, _ wal.LSN)                 {}
func (s streamSink) Catalog() *origin.Catalog         { return s.catalog }
func (s streamSink) Started(start origin.StreamStart) { s.started(start.After) }
func (s streamSink) Confirmable() wal.LSN             { return s.position() }

func launch(t *testing.T, run func(context.Context, *reader) error) *reader {
	ctx, stop := context.WithCancel(t.Context())
	r := &reader{t: t, stop: stop, done: make(chan struct{})}
	go func() {
		defer close(r.done)
		r.err = run(ctx, r)
	}()
	t.Cleanup(func() { <-r.done })
	return r
}

func replica(shard *shardtest.Shard) postgres.Target { return shard.Target(shard.Members[1]) }

// startStream gives the replica the slot that a scout starts from.
func startStream(t *testing.T, shard *shardtest.Shard) *reader {
	t.Helper()
	target, catalog := replica(shard), shard.Catalog()
	r := launch(t, func(ctx context.Context, r *reader) error { return stream.Run(ctx, target, streamSink{r, catalog}) })
	r.await("the stream has started", func() bool {
		shardtest.Must(t, stream.ForceRecord(t.Context(), shard.Target(shard.Primary())))
		return r.position() > 0
	})
	return r
}

func launchScout(t *testing.T, target postgres.Target, after wal.LSN) *reader {
	return ask(t, target, origin.ScoutRequest{Restart: origin.Restart{After: after}})
}

func ask(t *testing.T, target postgres.Target, request origin.ScoutRequest) *reader {
	return launch(t, func(ctx context.Context, r *reader) error { return Run(ctx, target, request, scoutSink{r}) })
}

func startScout(t *testing.T, shard *shardtest.Shard, after wal.LSN) *reader {
	t.Helper()
	r := launchScout(t, replica(shard), after)
	r.reach(1)
	return r
}

func (r *reader) started(after wal.LSN) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.after, r.through = after, after
}

func (r *reader) Progress(commits []origin.Commit, through wal.LSN) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, commit := range commits {
		if commit.End <= r.through || commit.End > through {
			r.t.Errorf("a commit ending at %s came between %s and %s", commit.End, r.through, through)
		}
	}
	if r.through == r.after {
		r.firstCommits = commits
	}
	r.through, r.commits = through, append(r.commits, commits...)
}

func (r *reader) position() wal.LSN {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.through
}

func (r *reader) ended() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

func (r *reader) await(what string, holds func() bool) {
	r.t.Helper()
	shardtest.Await(r.t, what, func() bool {
		if r.ended() {
			r.t.Fatalf("waiting until %s: %v", what, r.err)
		}
		return holds()
	})
}

func (r *reader) reach(lsn wal.LSN) {
	r.t.Helper()
	r.await("it is through "+lsn.String(), func() bool { return r.position() >= lsn })
}

func (r *reader) failure() error {
	r.t.Helper()
	shardtest.Await(r.t, "it has ended", r.ended)
	return r.err
}

// keys returns the distinct keys of each commit that ends after a position, by its end.
func (r *reader) keys(after wal.LSN) map[wal.LSN][]string {
	r.mu.Lock()
	defer r.mu.Unlock()
	keys := map[wal.LSN][]string{}
	for _, commit := range r.commits {
		var names []string
		for _, change := range commit.Changes {
			names = append(names, change.Key)
		}
		if slices.Sort(names); commit.End > after && len(names) > 0 {
			keys[commit.End] = slices.Compact(names)
		}
	}
	return keys
}

// found says in a word what the commits so far name: "nothing", "keys", "filter" or "table".
func (r *reader) found() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case slices.ContainsFunc(r.commits, func(c origin.Commit) bool { return len(c.Tables) > 0 }):
		return "table"
	case slices.ContainsFunc(r.commits, func(c origin.Commit) bool { return c.Filter != nil }):
		return "filter"
	case len(r.commits) > 0:
		return "keys"
	}
	return "nothing"
}

// tables returns those that are named whole after a position.
func (r *reader) tables(after wal.LSN) (names []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, commit := range r.commits {
		for _, change := range commit.Tables {
			if commit.End > after {
				names = append(names, change.Table)
			}
		}
	}
	slices.Sort(names)
	return names
}
