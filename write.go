package freshet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// DB begins transactions on one shard's primary: a *pgxpool.Pool, a *pgxpool.Conn or a *pgx.Conn.
// A type of your own must begin a transaction as they do, and never a savepoint.
type DB interface {
	BeginTx(ctx context.Context, options pgx.TxOptions) (pgx.Tx, error)
}

// Tx is the transaction of Session.Write, which also ends it.
type Tx struct {
	pgx.Tx
	keys       []string
	rolledBack bool
	release    func()
}

// Changed names cached keys that the transaction changes. Name all of them or none. With none the
// session covers the whole shard, which is always right, but makes its reads of other keys wait if
// the shard lags.
func (tx *Tx) Changed(keys ...string) { tx.keys = append(tx.keys, keys...) }

var errOwnedByWrite = errors.New("this transaction belongs to Session.Write: return nil to commit it, or an error to roll it back")

// Commit does nothing but return an error. Return nil to Session.Write instead.
func (*Tx) Commit(context.Context) error { return errOwnedByWrite }

// Rollback undoes the transaction, and makes Session.Write return ErrNotCommitted.
func (tx *Tx) Rollback(ctx context.Context) error {
	tx.rolledBack = tx.rolledBack || isOpen(tx.Tx)
	if tx.release != nil {
		defer tx.release()
	}
	return tx.Tx.Rollback(ctx)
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
// After its eighth commit, a direct connection in pgx's default mode prepares two statements. If DISCARD ALL
// removes them, one commit takes a second round trip and leaves an error in the server's log.
func (s *Session) Write(ctx context.Context, db DB, change func(*Tx) error) error {
	return s.WriteTx(ctx, db, pgx.TxOptions{}, change)
}

// WriteTx is Write with options, such as the isolation level.
func (s *Session) WriteTx(ctx context.Context, db DB, options pgx.TxOptions, change func(*Tx) error) error {
	return s.cover(transact(ctx, db, options, change))
}

func transact(ctx context.Context, db DB, options pgx.TxOptions, change func(*Tx) error) (token string, err error) {
	if inTransaction(db) {
		return "", fmt.Errorf("%w: the connection is in another transaction, which this one would commit", ErrNotCommitted)
	}
	db, release, err := acquire(ctx, db)
	if err != nil {
		return "", notCommitted(err)
	}
	defer release()
	// A wrapper may keep the context for as long as the transaction.
	beginning, giveUp := context.WithCancel(ctx)
	defer giveUp()
	begun, err := beginInTime(beginning, giveUp, db, options)
	if err != nil {
		return "", notCommitted(err)
	}
	defer rollBack(ctx, begun)

	tx := &Tx{Tx: begun, release: release}
	err = change(tx)
	switch {
	case tx.rolledBack:
		return "", notCommitted(cmp.Or(err, errors.New("it was rolled back by tx.Rollback")))
	case !isOpen(begun):
		return "", fmt.Errorf("%w: it was ended before Write could end it: %w", ErrCommitUnknown, plain(cmp.Or(err, errOwnedByWrite)))
	case err != nil:
		return "", notCommitted(err)
	}
	reply, err := commitAndClose(ctx, begun, options.CommitQuery, tx.keys)
	return reply.token, err
}

// isOpen reports whether neither a call nor a statement has ended tx.
func isOpen(tx pgx.Tx) bool { return !isClosed(tx) && tx.Conn().PgConn().TxStatus() != 'I' }

// inTransaction reports whether db is a single connection that is in a transaction. PostgreSQL only warns of a second BEGIN.
func inTransaction(db DB) bool {
	if held, ok := db.(interface{ Conn() *pgx.Conn }); ok {
		db = held.Conn()
	}
	conn, single := db.(interface{ PgConn() *pgconn.PgConn })
	return single && !conn.PgConn().IsClosed() && conn.PgConn().TxStatus() != 'I'
}

func notCommitted(cause error) error { return fmt.Errorf("%w: %w", ErrNotCommitted, plain(cause)) }

// plain keeps only the text of an error that tells of another commit, so that errors.Is finds one outcome.
func plain(err error) error {
	outcomes := []error{ErrNotCommitted, ErrCommitUnknown, ErrUnacknowledged, ErrNoToken}
	if slices.ContainsFunc(outcomes, func(outcome error) bool { return errors.Is(err, outcome) }) {
		return errors.New(err.Error())
	}
	return err
}
