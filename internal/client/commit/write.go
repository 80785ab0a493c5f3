package commit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// DB is the root package's.
type DB interface {
	BeginTx(ctx context.Context, options pgx.TxOptions) (pgx.Tx, error)
}

// Owned is what a change has told Write about its transaction.
type Owned struct {
	// Keys are the cached keys that the transaction changes.
	Keys       []string
	rolledBack bool
	release    func()
}

// Rollback undoes the transaction, and makes Write return ErrNotCommitted.
func (o *Owned) Rollback(ctx context.Context, tx pgx.Tx) error {
	o.rolledBack = o.rolledBack || isOpen(tx)
	if o.release != nil {
		defer o.release()
	}
	return tx.Rollback(ctx)
}

// Write begins a transaction, runs change in it, and commits it if change returns nil.
func Write(ctx context.Context, db DB, options pgx.TxOptions, owned *Owned, change func(pgx.Tx) error) (token string, err error) {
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

	owned.release = release
	err = change(begun)
	switch {
	case owned.rolledBack:
		return "", notCommitted(cmp.Or(err, errors.New("it was rolled back by tx.Rollback")))
	case !isOpen(begun):
		return "", fmt.Errorf("%w: it was ended before Write could end it: %w", ErrCommitUnknown, plain(cmp.Or(err, ErrOwnedByWrite)))
	case err != nil:
		return "", notCommitted(err)
	}
	reply, err := commitAndClose(ctx, begun, options.CommitQuery, owned.Keys)
	return reply.cover(), err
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
