package rollout

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/token"
)

// The query may not follow a read from Freshet at once:
//
//  1. A commit reaches the replicas, and Freshet answers with it.
//  2. The primary has yet to hear from them, or the writer's backend has stalled. So it still shows the row from before.
//
// Nodes leave such a commit in the session's token until the primary shows it. When no node is asked, or
// none answers, the primary itself has to say that it shows all that was logged up to the token's position.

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

var errMisplaced = errors.New("its place in Options.Primaries leads to another server; list the primaries in the order of their shards")

// lookInterval spaces the looks at one primary, since pg_locks briefly stops all locking.
const lookInterval = 50 * time.Millisecond

// primary follows what one shard's primary shows. All the reads that wait for it share its looks.
type primary struct {
	shard int
	ask   Primary

	running   inquiry[run]
	runs      runs
	nodes     nodes
	securing  inquiry[quorum]
	flushing  inquiry[flush]
	nudging   inquiry[bool]
	lastFlush atomic.Pointer[flush]
	// split is as in token.Insides.
	split func(keyspace.Shard) bool
	// The last record was asked for at recordedAt, which only that question uses.
	recording  inquiry[token.Part]
	recordedAt time.Time
	// noQuorum is its last word on that, which stands while it is down.
	noQuorum atomic.Bool
	// The nodes have said that no failover can lose the log of settled. Settling spaces such questions.
	settled  atomic.Pointer[run]
	settling atomic.Bool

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
			return fmt.Errorf("wait for the primary of shard %d to show what the session saw: %w", p.shard, err)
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
		return errMisplaced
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
