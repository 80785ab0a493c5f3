package freshet

import (
	"context"
	"database/sql"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/client/commit"
	"github.com/freshet/freshet/internal/model/token"
)

// DB begins transactions on one shard's primary: a *pgxpool.Pool, a *pgxpool.Conn or a *pgx.Conn.
// A type of your own must begin a transaction as they do, and never a savepoint.
type DB interface {
	BeginTx(ctx context.Context, options pgx.TxOptions) (pgx.Tx, error)
}

// Tx is the transaction of Session.Write, which also ends it.
type Tx struct {
	pgx.Tx
	owned commit.Owned
}

// Changed names cached keys that the transaction changes. Name all of them or none. With none the
// session covers the whole shard, which is always right, but makes its reads of other keys wait if
// the shard lags.
func (tx *Tx) Changed(keys ...string) { tx.owned.Keys = append(tx.owned.Keys, keys...) }

// Commit does nothing but return an error. Return nil to Session.Write instead.
func (*Tx) Commit(context.Context) error { return commit.ErrOwnedByWrite }

// Rollback undoes the transaction, and makes Session.Write return ErrNotCommitted.
func (tx *Tx) Rollback(ctx context.Context) error {
	return tx.owned.Rollback(ctx, tx.Tx)
}

// Write runs change in a transaction, commits that if change returns nil, and makes the session's
// later reads reflect it. The commit and its token take one round trip.
//
// With a pool and a deadline, it stops waiting for a connection when a quarter of its time is left, or
// half a second if that is less, and with a wrapper around one up to twice that. A commit that has been sent may outlast ctx by a tenth of a second.
//
// An error matches one of ErrNotCommitted, ErrCommitUnknown, ErrUnacknowledged and ErrNoToken. That
// of change is wrapped in the first. Write never repeats a transaction.
//
// If ctx ends during the commit, that is cancelled in the background, and a pgxpool may lack the connection
// for up to 15 s. A pgx tracer sees a "commit" that ends with a cancelled context; that call sends nothing.
//
// The token is a ticket, which is taken just before the commit. Where there can be none, as while tickets are switched off, the call
// takes a token after it. If a connection had been getting tickets, that takes it a second round trip once, and leaves an error in the server's log.
func (s *Session) Write(ctx context.Context, db DB, change func(*Tx) error) error {
	return s.WriteTx(ctx, db, pgx.TxOptions{}, change)
}

// WriteTx is Write with options, such as the isolation level.
func (s *Session) WriteTx(ctx context.Context, db DB, options pgx.TxOptions, change func(*Tx) error) error {
	tx, place := new(Tx), s.tokens().BeginWrite()
	text, err := commit.Write(ctx, db, options, &tx.owned, func(begun pgx.Tx) error {
		tx.Tx = begun
		return change(tx)
	})
	return s.cover(place, text, err)
}

// Commit is for a transaction that other code has begun; prefer Write. It commits tx in place of
// tx.Commit, with the errors of Write. The keys are those of Tx.Changed.
//
// Tx must be the outermost transaction, not a savepoint. Once it has committed, its connection is
// free and its statements fail. One more tx.Commit, as by pgx.BeginFunc, does nothing and returns nil.
// A tx.Rollback returns pgx.ErrTxClosed, as usual.
//
// Commit depends on pgx's internals. It refuses, before it commits, a release that has changed them, and a
// wrapper of pgx.Tx that does not pass LargeObjects on.
//
// Give the wait for the transaction's connection an earlier deadline than the write, as Write does. Otherwise,
// after a stall, each write can get a connection just in time to lose it, and none commits while the load lasts.
func (s *Session) Commit(ctx context.Context, tx pgx.Tx, keys ...string) error {
	if _, owned := tx.(*Tx); owned {
		return commitError{fmt.Errorf("%w: %w", ErrNotCommitted, commit.ErrOwnedByWrite)}
	}
	place := s.tokens().BeginWrite()
	text, err := commit.Begun(ctx, tx, keys)
	return s.cover(place, text, err)
}

// CommitSQL is Commit for package database/sql, and takes one more round trip. The transaction must
// come from pgx's driver, github.com/jackc/pgx/v5/stdlib: no other shows that a commit's wait for a
// replica was cancelled. With another, it is rolled back.
//
// The second round trip ends an empty transaction. If that is not done 1 s after ctx has ended, the
// connection is closed, and the call returns the commit's outcome.
func (s *Session) CommitSQL(ctx context.Context, tx *sql.Tx, keys ...string) error {
	place := s.tokens().BeginWrite()
	text, err := commit.SQL(ctx, tx, keys)
	return s.cover(place, text, err)
}

// cover ends a commit, whose token the session gains.
func (s *Session) cover(place token.Write, text string, err error) error {
	if err == nil {
		s.noting().Note(s.tokens())
		if err = s.tokens().AddCommitted(place, text); err != nil {
			err = fmt.Errorf("%w: %w", ErrNoToken, err)
		}
	}
	if err != nil {
		return commitError{err}
	}
	return nil
}

// commitError keeps a driver's claim that a retry is safe from pgconn.SafeToRetry. That claim is
// about the step that failed, and not about the commit before it.
type commitError struct{ cause error }

func (e commitError) Error() string   { return "freshet: commit: " + e.cause.Error() }
func (e commitError) Unwrap() error   { return e.cause }
func (commitError) SafeToRetry() bool { return false }
