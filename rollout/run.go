package rollout

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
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
	catalog     databaseOID
	epoch       keyspace.Epoch
	routes      routes
	end         wal.Position
	flushed     wal.LSN
	snapshot    string
	commits     *commits
	// It was asked no earlier than asked, answered by at, and was a primary by began.
	asked, at, began time.Time
	past
}

const (
	runSQL = `SELECT id, coalesce(badge, 0), (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint,
  ('x' || pg_walfile_name('0/1'))::bit(32)::bigint, (pg_current_wal_insert_lsn() - '0/0')::bigint, (pg_current_wal_flush_lsn() - '0/0')::bigint,
  epoch, coalesce(freshet.database_id(), 0)::bigint, freshet.history()::text, pg_current_snapshot()::text,
  ` + databaseOIDSQL + `
FROM freshet.shard LEFT JOIN freshet.badge b ON b.shard = id`

	setUpSQL = `SELECT to_regclass('freshet.shard') IS NOT NULL, to_regproc('freshet.history') IS NOT NULL`
)

var errOldSetUp = errors.New("its set-up is from release 0.4 or older; run the SQL of this release's freshet setup there")

// askRun takes a database with no set-up for one that has no key, and vouches for nothing.
func (p *primary) askRun(ctx context.Context) (run, error) {
	var now run
	err := p.together(ctx, func(ask Primary) (err error) {
		now, err = nextRun(ctx, ask, p.shard, p.runs.last())
		return err
	})
	if notSetUp(err) {
		now, err = run{at: time.Now(), routes: noRoutes(p.shard)}, unlessNoSetUp(ctx, p.ask, err)
	}
	if err != nil {
		return run{}, err
	}
	p.runs.add(now)
	return now, nil
}

// nextRun asks a primary all about itself, but for what still holds of an earlier answer.
func nextRun(ctx context.Context, ask Primary, shard int, last run) (run, error) {
	now, err := askAbout(ctx, ask, shard)
	if now.sameRun(last) && last.began.Before(now.began) {
		now.began = last.began
	}
	if now.sameRun(last) && last.commits != nil {
		now.commits = last.commits
	}
	now.routes = last.routes
	if err == nil && (!now.continues(last) || time.Since(now.routes.at) > spread) {
		now.routes, err = askRoutes(ctx, ask, shard)
	}
	return now, err
}

// unlessNoSetUp explains the failure of a statement that missed something of Freshet's. It returns nil if the database has no set-up at all.
func unlessNoSetUp(ctx context.Context, ask Primary, failure error) error {
	var isSetUp, isCurrent bool
	switch err := ask(ctx, setUpSQL, &isSetUp, &isCurrent); {
	case err != nil:
		return err
	case !isSetUp:
		return nil
	case !isCurrent:
		return errOldSetUp
	}
	return failure
}

// askAbout gives all of a run but its routes.
func askAbout(ctx context.Context, ask Primary, want int) (run, error) {
	var (
		shard, badge, booted, timeline, end, flushed, epoch, database, catalog int64
		snapshot                                                               string
	)
	history, asked := "{}", time.Now()
	switch err := ask(ctx, runSQL, &shard, &badge, &booted, &timeline, &end, &flushed, &epoch, &database, &history, &snapshot, &catalog); {
	case err != nil:
		return run{}, err
	case int(shard) != want:
		return run{}, errMisplaced
	}
	now := run{
		badge: keyspace.Badge(badge), incarnation: token.IncarnationOf(origin.ServerTime(booted)), database: token.Database(database), epoch: keyspace.Epoch(epoch),
		end: wal.Position{Timeline: wal.Timeline(timeline), LSN: wal.LSN(max(end, flushed))}, flushed: wal.LSN(flushed), snapshot: snapshot,
		catalog: databaseOID(catalog), asked: asked, at: time.Now(), commits: new(commits),
	}
	err := json.Unmarshal([]byte(history), &now.past)
	now.began = now.at.Add(-max(now.Age, 0))
	return now, err
}

func notSetUp(err error) bool {
	const undefinedTable, undefinedFunction, undefinedSchema = "42P01", "42883", "3F000"
	var coded interface{ SQLState() string }
	return errors.As(err, &coded) && slices.Contains([]string{undefinedTable, undefinedFunction, undefinedSchema}, coded.SQLState())
}

// alone fails if there is a sign of another primary. Nothing says which connection a query took, so neither can vouch for it.
func (p *primary) alone() error {
	if p.split != nil && p.split(keyspace.Shard(p.shard)) || p.runs.alternate() {
		return fmt.Errorf("shard %d has lately had two primaries, so the query may have run on either; stop the old one", p.shard)
	}
	return nil
}

// present asks the primary now. It waits only briefly for one that has fallen silent.
func (p *primary) present(ctx context.Context) (run, error) {
	wait := bound
	if p.running.failed.Load() {
		wait = lookInterval
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	now, err := p.running.since(ctx, time.Now())
	if err != nil {
		return now, fmt.Errorf("ask the primary of shard %d what it has: %w", p.shard, err)
	}
	return now, p.alone()
}

func (r run) sameRun(other run) bool {
	return r.incarnation == other.incarnation && r.end.Timeline == other.end.Timeline
}

// continues reports whether nothing but writes has happened since an earlier answer.
func (r run) continues(earlier run) bool {
	sameLog := r.sameRun(earlier) && r.database == earlier.database
	return sameLog && r.epoch == earlier.epoch && r.floor() == earlier.floor() && r.contents() == earlier.contents()
}

// witness returns a part for all that is acknowledged so far.
func (r run) witness() token.Part {
	part := token.Part{
		Shard: r.routes.shard, Badge: r.badge, Epoch: r.epoch, Incarnation: r.incarnation, Database: cmp.Or(r.database, token.Unnamed),
		Position: wal.Position{Timeline: r.end.Timeline, LSN: r.flushed},
	}
	if floor := r.floor(); floor != wal.Never {
		part.Position.LSN = max(r.flushed, floor) // This very question may have made the note.
	}
	return part
}

func (r run) witnessedInEpoch(part token.Part) bool {
	return part.Queried() && part.Shard == r.routes.shard && part.Epoch == r.epoch && !r.disowns(part)
}

// disowns reports whether a part is of another store.
func (r run) disowns(part token.Part) bool {
	return r.hasOtherBadge(part) && (len(r.Notes) == 0 || !slices.Contains(r.Notes[len(r.Notes)-1].Badges, part.Badge))
}

func (r run) hasOtherBadge(part token.Part) bool {
	return part.Badge != 0 && r.badge != 0 && part.Badge != r.badge
}

// runs keeps a few of a primary's answers, the oldest from before the longest lag.
type runs struct {
	lag time.Duration

	mu     sync.Mutex
	newest run
	past   []run
	// former is the last answer of another run than the newest, and returned when such a run last answered again.
	former   run
	returned time.Time
}

func (rs *runs) add(now run) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if now.incarnation != 0 && !now.sameRun(rs.newest) {
		if now.sameRun(rs.former) {
			rs.returned = now.at
		}
		rs.former = rs.newest
	}
	if rs.newest = now; len(rs.past) == 0 || now.at.Sub(rs.past[len(rs.past)-1].at) > rs.lag/8 {
		rs.past = append(rs.past, now)
	}
	for len(rs.past) > 1 && now.at.Sub(rs.past[1].at) > rs.lag {
		rs.past = rs.past[1:]
	}
}

// alternate reports whether two runs have lately answered in turn.
func (rs *runs) alternate() bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return time.Since(rs.returned) < spread
}

// tookLately reports whether the shard has a bucket that it is not known to have had for as long as replicas can lag.
func (rs *runs) tookLately() bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	known := origin.FirstEpoch
	if len(rs.past) > 0 && time.Since(rs.past[0].at) > rs.lag {
		known = max(known, rs.past[0].epoch)
	}
	return rs.newest.epoch > known && slices.ContainsFunc(rs.newest.routes.moves.Claims, func(c origin.Claim) bool { return c.Owned && c.Epoch > known })
}

func (rs *runs) last() run {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return rs.newest
}

// askedSince returns the earliest answer of the newest one's run that was asked for after some time.
func (rs *runs) askedSince(earliest time.Time) (run, bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for _, r := range rs.past {
		if r.asked.After(earliest) && r.log() == rs.newest.log() && !r.Unadmitted {
			return r, true
		}
	}
	return rs.newest, rs.newest.asked.After(earliest)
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
