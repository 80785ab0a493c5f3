package rollout

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// run is what a primary has said of itself: whose log it writes, and how far that had got by some time.
type run struct {
	badge       keyspace.Badge
	incarnation token.Incarnation
	end         wal.Position
	at          time.Time
}

const runSQL = `SELECT id, coalesce(badge, 0), (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint,
  ('x' || pg_walfile_name('0/1'))::bit(32)::bigint, (pg_current_wal_insert_lsn() - '0/0')::bigint
FROM freshet.shard LEFT JOIN freshet.badge b ON b.shard = id`

func (p *primary) askRun(ctx context.Context) (run, error) {
	var shard, badge, booted, timeline, end int64
	if err := p.ask(ctx, runSQL, &shard, &badge, &booted, &timeline, &end); err != nil {
		return run{}, err
	}
	if int(shard) != p.shard {
		return run{}, errMisplaced
	}
	now := run{
		keyspace.Badge(badge), token.IncarnationOf(origin.ServerTime(booted)),
		wal.Position{Timeline: wal.Timeline(timeline), LSN: wal.LSN(end)}, time.Now(),
	}
	p.runs.add(now)
	return now, nil
}

// has reports whether a part lies on this very log. One that does not may yet have survived a restart or a failover.
func (r run) has(part token.Part) bool {
	return !r.disowns(part) && part.Incarnation == r.incarnation && part.Position.Timeline == r.end.Timeline && part.Position.LSN <= r.end.LSN
}

// disowns reports whether a part is of another store.
func (r run) disowns(part token.Part) bool {
	return part.Badge != 0 && r.badge != 0 && part.Badge != r.badge
}

// runs keeps a few of a primary's answers, the oldest from before the longest lag.
type runs struct {
	lag time.Duration

	mu     sync.Mutex
	newest run
	past   []run
}

func (rs *runs) add(now run) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.newest = now; len(rs.past) == 0 || now.at.Sub(rs.past[len(rs.past)-1].at) > rs.lag/8 {
		rs.past = append(rs.past, now)
	}
	for len(rs.past) > 1 && now.at.Sub(rs.past[1].at) > rs.lag {
		rs.past = rs.past[1:]
	}
}

func (rs *runs) last() run {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return rs.newest
}

// first returns the earliest that has a part.
func (rs *runs) first(part token.Part) (run, bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if i := slices.IndexFunc(rs.past, func(r run) bool { return r.has(part) }); i >= 0 {
		return rs.past[i], true
	}
	return run{}, false
}
