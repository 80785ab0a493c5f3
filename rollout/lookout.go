package rollout

import (
	"context"
	"strings"
	"sync/atomic"
	"time"
)

// The query may not follow a read from Freshet or a replica at once:
//
//  1. A commit reaches the replicas, and Freshet answers with it.
//  2. The primary has yet to hear from them, or the writer's backend has stalled. So it still shows the row from before.
//
// Nodes leave such a commit in the session's token until the primary shows it. When no node is asked, or
// none answers, the primary itself has to say that it shows all that was logged up to the token's position.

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

// lookout follows what one primary shows. All the reads that wait for that share its looks.
type lookout struct {
	shard int
	// The primary shows every commit that was logged before shown.
	shown atomic.Pointer[time.Time]

	// turn has an element while a read looks, and guards the rest.
	turn chan struct{}
	// The last look left at tried, and the last that was answered at looked.
	tried, looked time.Time
	// open has, for each transaction of that look, a time at which it had logged no commit.
	open map[string]time.Time
}

func newLookout(shard int) *lookout { return &lookout{shard: shard, turn: make(chan struct{}, 1)} }

// shows reports whether the primary is known to show all that was logged before a time.
func (l *lookout) shows(before time.Time) bool {
	shown := l.shown.Load()
	return shown != nil && shown.After(before)
}

// lookInTurn waits for its turn and the interval, and then looks unless there is no more need.
func (l *lookout) lookInTurn(ctx context.Context, ask Primary, before time.Time) error {
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if l.shows(before) {
		return nil
	}
	select {
	case <-time.After(lookInterval - time.Since(l.tried)):
		return l.look(ctx, ask)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// lookIfDue waits for neither, since its caller is holding a connection.
func (l *lookout) lookIfDue(ctx context.Context, ask Primary) error {
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	default:
		return nil
	}
	if time.Since(l.tried) < lookInterval {
		return nil
	}
	return l.look(ctx, ask)
}

func (l *lookout) look(ctx context.Context, ask Primary) error {
	var (
		shard      int
		isReplica  bool
		committing string
	)
	l.tried = time.Now()
	if err := ask(ctx, committingSQL, &shard, &isReplica, &committing); err != nil {
		return err
	}
	if shard != l.shard || isReplica {
		return errMisplaced
	}
	shown, open := l.tried, map[string]time.Time{}
	for transaction := range strings.FieldsSeq(committing) {
		uncommitted, known := l.open[transaction]
		if !known {
			uncommitted = l.looked
		}
		open[transaction] = uncommitted
		if uncommitted.Before(shown) {
			shown = uncommitted
		}
	}
	l.looked, l.open = l.tried, open
	l.shown.Store(&shown)
	return nil
}
