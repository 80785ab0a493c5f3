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
	database    token.Database
	epoch       keyspace.Epoch
	routes      routes
	end         wal.Position
	flushed     wal.LSN
	// Since is when this process first had such an answer.
	at, since time.Time

	// contents changes when a dump is restored over the database or a cached table. The log from knownFrom on is of these contents.
	// Replaced says that this process had known others.
	contents  int64
	knownFrom wal.LSN
	replaced  bool
}

const runSQL = `SELECT id, coalesce(badge, 0), (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint,
  ('x' || pg_walfile_name('0/1'))::bit(32)::bigint, (pg_current_wal_insert_lsn() - '0/0')::bigint, (pg_current_wal_flush_lsn() - '0/0')::bigint,
  epoch, coalesce(freshet.database_id(), 0)::bigint, 'freshet.badge'::regclass::oid::bigint + (SELECT coalesce(sum(c.oid::bigint), 0)::bigint
    FROM freshet.tables t JOIN pg_namespace n ON nspname = t.schema, LATERAL (SELECT oid FROM pg_class WHERE relname = t.name AND relnamespace = n.oid OFFSET 0) c)
FROM freshet.shard LEFT JOIN freshet.badge b ON b.shard = id`

func (p *primary) askRun(ctx context.Context) (_ run, err error) {
	var shard, badge, booted, timeline, end, flushed, epoch, database, contents int64
	if err := p.ask(ctx, runSQL, &shard, &badge, &booted, &timeline, &end, &flushed, &epoch, &database, &contents); err != nil {
		return run{}, err
	}
	if int(shard) != p.shard {
		return run{}, errMisplaced
	}
	last := p.runs.last()
	now := run{
		badge: keyspace.Badge(badge), incarnation: token.IncarnationOf(origin.ServerTime(booted)), database: token.Database(database),
		epoch: keyspace.Epoch(epoch), routes: last.routes,
		end: wal.Position{Timeline: wal.Timeline(timeline), LSN: wal.LSN(max(end, flushed))}, flushed: wal.LSN(flushed), at: time.Now(),
		contents: contents, knownFrom: min(last.knownFrom, wal.LSN(flushed)), replaced: last.replaced,
	}
	if now.contents != last.contents || now.database != last.database {
		now.knownFrom, now.replaced = now.flushed, !last.at.IsZero()
	}
	if now.since = now.at; now.continues(last) {
		now.since = last.since
	}
	if !now.continues(last) || time.Since(now.routes.at) > spread {
		if now.routes, err = p.askRoutes(ctx); err != nil {
			return run{}, err
		}
	}
	p.runs.add(now)
	return now, nil
}

// present asks the primary now. It waits only briefly for one that has fallen silent.
func (p *primary) present(ctx context.Context) (run, error) {
	wait := bound
	if p.running.failed.Load() {
		wait = lookInterval
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	return p.running.since(ctx, time.Now())
}

// continues reports whether nothing but writes has happened since an earlier answer.
func (r run) continues(earlier run) bool {
	return r.incarnation == earlier.incarnation && r.end.Timeline == earlier.end.Timeline && r.knownFrom == earlier.knownFrom && r.epoch == earlier.epoch
}

// witness returns a part for all that is acknowledged so far.
func (r run) witness(shard keyspace.Shard) token.Part {
	return token.Part{
		Shard: shard, Badge: r.badge, Epoch: r.epoch, Incarnation: r.incarnation, Database: r.database,
		Position: wal.Position{Timeline: r.end.Timeline, LSN: r.flushed},
	}
}

// has reports whether a part lies on this very log. One that does not may yet have survived a restart or a failover.
func (r run) has(part token.Part) bool { return part.Incarnation == r.incarnation && r.mayHave(part) }

// mayHave is has, but for restarts.
func (r run) mayHave(part token.Part) bool {
	at := part.Position
	return !r.disowns(part) && at.Timeline == r.end.Timeline && at.LSN <= r.end.LSN && (!r.replaced || at.LSN >= r.knownFrom)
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
