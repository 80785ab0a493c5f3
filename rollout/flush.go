package rollout

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// A primary shows a commit with synchronous_commit off before it has flushed it. Until then Freshet has the row from
// before, and no witness covers the new one. So a query's answer waits for the flush.

// flush says that a run had every commit of a snapshot on its disk, by some position.
type flush struct {
	incarnation token.Incarnation
	snapshot    string
	end         wal.LSN
}

const flushSQL = `SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint, pg_current_snapshot()::text, (freshet.flushed() - '0/0')::bigint`

// PostgreSQL 16 flushes on demand only at a commit, and its idle WAL writer sleeps for seconds. On a server that awaits its admission, keepers would take that commit for a write.
const (
	nudgeSQL = `SELECT CASE WHEN current_setting('server_version_num')::integer < 170000
  AND (NOT freshet.holds_writes() OR pg_sequence_last_value('freshet.admitted') = freshet.admission())
  THEN set_config('synchronous_commit', 'local', true) || pg_logical_emit_message(true, 'freshet', '')::text END IS NOT NULL`
	nudgeAfter = 20 * time.Millisecond
)

func (p *primary) askNudge(ctx context.Context) (committed bool, err error) {
	err = p.ask(ctx, nudgeSQL, &committed)
	return committed, err
}

var errRestarted = errors.New("it has restarted or been replaced")

func (p *primary) askFlush(ctx context.Context) (f flush, _ error) {
	defer time.AfterFunc(nudgeAfter, func() { p.nudging.join(ctx, time.Now()) }).Stop()
	var booted, end int64
	if err := p.ask(ctx, flushSQL, &booted, &f.snapshot, &end); err != nil {
		return f, err
	}
	f.incarnation, f.end = token.IncarnationOf(origin.ServerTime(booted)), wal.LSN(end)
	p.lastFlush.Store(&f)
	return f, nil
}

// awaitFlush returns an answer of the primary, with a flushed position that is past every commit which it showed then.
func (p *primary) awaitFlush(ctx context.Context, r run) (run, error) {
	if origin.PrimaryUpper(r.end.LSN) <= r.flushed {
		return r, nil
	}
	// A long statement logs all the time, but shows nothing new.
	f := p.lastFlush.Load()
	if f == nil || f.incarnation != r.incarnation || f.snapshot != r.snapshot {
		next, err := p.flushing.since(ctx, r.at)
		f = &next
		if err == nil && f.incarnation != r.incarnation {
			err = errRestarted
		}
		if err != nil {
			return r, fmt.Errorf("wait for the primary of shard %d to flush what a query may have shown: %w", p.shard, err)
		}
	}
	r.flushed, r.end.LSN, r.at = max(r.flushed, f.end), max(r.end.LSN, f.end), time.Now()
	return r, nil
}
