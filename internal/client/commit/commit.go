// Package commit commits a transaction and gets its ticket, or else a token, in one round trip. It is the inside of the
// root package's Session.Write, Session.Commit and Session.CommitSQL.
//
// A call returns either only if the commit is as durable as its shard is declared to be. Each error
// matches exactly one of ErrNotCommitted, ErrCommitUnknown, ErrUnacknowledged and ErrNoToken.
package commit

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/client/pgxtx"
)

// spent is a context with which a pgx.Tx does its bookkeeping but sends nothing.
var spent = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// Begun ends a transaction that the caller has begun.
func Begun(ctx context.Context, tx pgx.Tx, keys []string) (token string, err error) {
	// The query bypasses tx, so it must not reach a connection that is back in its pool, nor
	// commit the transaction around a savepoint.
	if isClosed(tx) {
		return "", endedAlready(pgx.ErrTxClosed)
	}
	outermost, err := pgxtx.Find(tx)
	if err != nil {
		return "", notCommitted(err)
	}
	reply, err := commitAndClose(ctx, tx, outermost.CommitQuery, keys)
	if reply.committed {
		outermost.MarkCommitted()
	}
	return reply.cover(), err
}

func isClosed(tx pgx.Tx) bool {
	_, err := tx.Prepare(spent, "", "")
	return errors.Is(err, pgx.ErrTxClosed) || pgxtx.IsMarked(tx)
}

// commitAndClose sends the query on the connection of an outermost transaction, and closes that.
func commitAndClose(ctx context.Context, tx pgx.Tx, commitQuery string, keys []string) (reply commitReply, err error) {
	conn := tx.Conn().PgConn()
	query, err := newQuery(tx.Conn(), commitQuery, keys, false)
	if err = checkReady(ctx, conn, err); err != nil {
		rollBack(ctx, tx)
		return reply, err
	}

	reply, broken := query.send(ctx)
	switch {
	case broken != nil:
		_ = tx.Rollback(spent)
	case conn.TxStatus() == 'I':
		// This closes tx, and returns a pool's connection.
		_ = tx.Commit(spent)
	default:
		rollBack(ctx, tx)
	}
	return reply, reply.verdict(broken)
}

func endedAlready(cause error) error {
	return fmt.Errorf("%w: it had ended already; call this in place of tx.Commit: %w", ErrCommitUnknown, cause)
}

// checkReady returns the verdict on a commit that cannot be sent.
func checkReady(ctx context.Context, conn *pgconn.PgConn, encoding error) error {
	if conn.TxStatus() == 'I' {
		return endedAlready(errors.New("a COMMIT or ROLLBACK was run as a statement"))
	}
	if err := cmp.Or(encoding, ctx.Err(), checkOpen(conn)); err != nil {
		return fmt.Errorf("%w: %w", ErrNotCommitted, err)
	}
	return nil
}

func checkOpen(conn *pgconn.PgConn) error {
	switch {
	case conn.IsClosed():
		return pgconn.ErrConnClosed
	case conn.IsBusy():
		return errors.New("the connection is busy; close the last query's rows first")
	case conn.TxStatus() == 'E':
		return pgx.ErrTxCommitRollback
	}
	return nil
}
