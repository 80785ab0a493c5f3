package rollout

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/model/token"
)

// The query may not follow a read from Freshet at once:
//
//  1. A commit reaches the replicas, and Freshet answers with it.
//  2. The primary has yet to hear from them, or the writer's backend has stalled. So it still shows the row from before.
//
// Nodes leave such a commit in the session's token until the primary shows it. When no node is asked, or
// none answers, the primary itself has to say that it shows all that was logged before the token was first seen here.

// Primary runs a statement that gives one row on a shard's primary. [On] makes one.
type Primary func(ctx context.Context, sql string, into ...any) error

// On makes a Primary of a pgx pool's QueryRow, or of a sql.DB's QueryRowContext. Any role will do.
func On[Row interface{ Scan(...any) error }](queryRow func(context.Context, string, ...any) Row) Primary {
	return func(ctx context.Context, sql string, into ...any) error { return queryRow(ctx, sql).Scan(into...) }
}

// committingSQL lists the transactions that may be between logging a change to a cached table and showing it.
// A writer keeps its locks until it shows. The function is SECURITY DEFINER, so it sees other roles' backends.
const committingSQL = `WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted)
SELECT (SELECT id FROM freshet.shard), pg_is_in_recovery(), coalesce(string_agg(DISTINCT virtualtransaction, ' '), '') FROM locks
WHERE mode IN ('RowExclusiveLock', 'AccessExclusiveLock') AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
  AND coalesce(pg_partition_root(relation), relation) IN (SELECT coalesce(pg_partition_root(k.relation), k.relation) FROM freshet.keys k)
  AND virtualtransaction IN (SELECT virtualtransaction FROM locks WHERE locktype = 'transactionid')
  AND coalesce(pid, 0) NOT IN (SELECT freshet.not_committing())`

// lookInterval spaces the looks at one primary, since pg_locks briefly stops all locking.
const lookInterval = 50 * time.Millisecond

// primary follows what one shard's primary shows. All the reads that wait for it share its looks.
type primary struct {
	shard int
	ask   Primary
	// It shows every commit that was logged before shown.
	shown atomic.Pointer[time.Time]

	// turn has an element while a read looks, and guards the rest.
	turn chan struct{}
	// The last look left at tried, and the last that was answered at looked.
	tried, looked time.Time
	// open has, for each transaction of that look, a time at which it had logged no commit.
	open map[string]time.Time
}

func (p *primary) shows(before time.Time) bool {
	shown := p.shown.Load()
	return shown != nil && shown.After(before)
}

func (p *primary) await(ctx context.Context, before time.Time) error {
	for !p.shows(before) {
		if err := p.lookInTurn(ctx, before); err != nil {
			return fmt.Errorf("wait for the primary of shard %d to show what the session saw in Freshet: %w", p.shard, err)
		}
	}
	return nil
}

func (p *primary) lookInTurn(ctx context.Context, before time.Time) error {
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if p.shows(before) {
		return nil
	}
	select {
	case <-time.After(lookInterval - time.Since(p.tried)):
		return p.look(ctx)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *primary) look(ctx context.Context) error {
	var (
		shard      int
		isReplica  bool
		committing string
	)
	p.tried = time.Now()
	if err := p.ask(ctx, committingSQL, &shard, &isReplica, &committing); err != nil {
		return err
	}
	if shard != p.shard || isReplica {
		return errors.New("its place in Options.Primaries leads to another server; list the primaries in the order of their shards")
	}
	shown, open := p.tried, map[string]time.Time{}
	for transaction := range strings.FieldsSeq(committing) {
		uncommitted, known := p.open[transaction]
		if !known {
			uncommitted = p.looked
		}
		open[transaction] = uncommitted
		if uncommitted.Before(shown) {
			shown = uncommitted
		}
	}
	p.looked, p.open = p.tried, open
	p.shown.Store(&shown)
	return nil
}

// primaries tells when the query may follow what a session has seen in Freshet.
type primaries struct {
	shards    []*primary
	sightings sightings
}

func newPrimaries(all []Primary) *primaries {
	ps := new(primaries)
	for shard, ask := range all {
		ps.shards = append(ps.shards, &primary{shard: shard, ask: ask, turn: make(chan struct{}, 1)})
	}
	return ps
}

// behind returns those that may not show what a token's session has seen, and a time before which all of that was logged.
func (ps *primaries) behind(held string) (behind []*primary, before time.Time) {
	if len(ps.shards) == 0 {
		return nil, before
	}
	seen := token.Seen(held)
	if len(seen) == 0 {
		return nil, before
	}
	before = ps.sightings.first(token.Append(nil, seen))
	for _, part := range seen {
		// Any other is of another store, or of a shard that has been removed.
		if int(part.Shard) < len(ps.shards) && !ps.shards[part.Shard].shows(before) {
			behind = append(behind, ps.shards[part.Shard])
		}
	}
	return behind, before
}

// show reports whether they are already known to show all that a token's session has seen.
func (ps *primaries) show(held string) bool {
	behind, _ := ps.behind(held)
	return len(behind) == 0
}

// await asks until they do. It refuses after the bound, since a long statement looks like a stalled commit.
func (ps *primaries) await(ctx context.Context, held string) error {
	behind, before := ps.behind(held)
	if len(behind) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, bound)
	defer cancel()
	for _, p := range behind {
		if err := p.await(ctx, before); err != nil {
			return fmt.Errorf("rollout: %w: %w", freshet.ErrRefused, err)
		}
	}
	return nil
}
