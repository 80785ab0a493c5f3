package traffic

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/bench/check"
	"github.com/freshet/freshet/internal/lab/bench/trips"
)

// writeTimeout is how long a write may take, with the waits for its row and a connection. One that takes longer has failed.
const writeTimeout = 2 * time.Second

// change is what a write does.
type change uint8

const (
	updateStatus change = iota
	updateBody
	insert
	remove
)

var errRowMissing = errors.New("the row is not on the shard that should own it")

// write commits the next version of a row, and returns when it was acknowledged.
//
// Writes to one row take turns, so revs are in commit order. That holds after an unknown outcome
// too: the doubtful write had its row lock before COMMIT was sent, so on the same primary the next
// one waits for it, and on a new primary it is either there already or lost for good.
func (g *Generator) write(key trips.Key, what change, s check.Session) (acked time.Duration, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), writeTimeout)
	defer cancel()
	if err := g.store.rows.claim(ctx, key); err != nil {
		return 0, fmt.Errorf("write: wait for the row: %w", err)
	}
	defer g.store.rows.release(key)

	id := g.Share.ID(key)
	old, certain := g.Checker.Newest(key)
	if !certain || !old.Present() {
		what = insert // which sets every column, whatever the store holds
	}
	next, begin := g.statement(id, old, what)
	if g.stops != nil {
		begin += g.moveStops(id, old, next, certain)
	}
	err = g.store.transact(ctx, id, begin, func(ctx context.Context, tx pgx.Tx) error {
		if err := g.committing(tx, key, old, next, certain); err != nil {
			return err
		}
		if err := commit(ctx, g.sessions[s].Session, tx, id.CacheKey()); err != nil {
			return err
		}
		acked = g.Now()
		g.Checker.Acknowledged(key, s, acked)
		g.offer(s, id, next)
		return nil
	})
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == divisionByZero {
		err = errRowMissing
	}
	if err != nil {
		return 0, fmt.Errorf("write: %w", err)
	}
	return acked, nil
}

// commit ends a write by the call that a session's users are told to make. For the Go client that is Write.
func commit(ctx context.Context, s Session, tx pgx.Tx, key string) error {
	own, isClient := s.(*freshet.Session)
	if !isClient {
		return s.Commit(ctx, tx, key)
	}
	return own.Write(ctx, begun{tx}, func(tx *freshet.Tx) error {
		tx.Changed(key)
		return nil
	})
}

// begun is a freshet.DB whose one transaction has begun, as it does for every target.
type begun struct{ tx pgx.Tx }

func (b begun) BeginTx(context.Context, pgx.TxOptions) (pgx.Tx, error) { return b.tx, nil }

// A write travels with its BEGIN, which saves one of three round trips. That reply does not say how
// many rows were written, so a statement that finds none divides by zero.
const (
	prepareWrites = `
PREPARE set_status(bigint, bigint, text) AS
	WITH w AS (UPDATE trips SET rev = $2, status = $3 WHERE id = $1 RETURNING 1) SELECT 1 / count(*) FROM w;
PREPARE set_body(bigint, bigint, text, text) AS
	WITH w AS (UPDATE trips SET rev = $2, status = $3, body = $4 WHERE id = $1 RETURNING 1) SELECT 1 / count(*) FROM w;
PREPARE remove(bigint) AS
	WITH w AS (DELETE FROM trips WHERE id = $1 RETURNING 1) SELECT 1 / count(*) FROM w;
PREPARE put(bigint, bigint, text, text) AS
	INSERT INTO trips (id, rev, status, body) VALUES ($1, $2, $3, $4) ON CONFLICT (id) DO UPDATE SET rev = $2, status = $3, body = $4`
	divisionByZero = "22012"
)

// statement returns the SQL that begins a write. Statuses and bodies need no escaping.
func (g *Generator) statement(id trips.ID, old trips.Version, what change) (next trips.Version, sql string) {
	rev, name := old.Rev+1, "put"
	switch what {
	case updateStatus:
		return trips.Version{Rev: rev, Body: old.Body}, fmt.Sprintf("BEGIN; EXECUTE set_status(%d, %d, '%s')", id, rev, rev.Status())
	case remove:
		return trips.Version{Rev: rev}, fmt.Sprintf("BEGIN; EXECUTE remove(%d)", id)
	case updateBody:
		name = "set_body"
	case insert:
	}
	return trips.Version{Rev: rev, Body: rev}, fmt.Sprintf("BEGIN; EXECUTE %s(%d, %d, '%s', '%s')", name, id, rev, rev.Status(), g.content.Body(id, rev))
}
