package commit

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/jackc/pgx/v5"
)

// SQL is Begun for package database/sql.
func SQL(ctx context.Context, tx *sql.Tx, keys []string) (token string, _ error) {
	sender := sqlCommit{keys: keys}
	_, err := tx.ExecContext(ctx, "COMMIT", &sender)
	ended := sender.limit(ctx)
	if sender.reply.committed {
		_ = tx.Commit()
	} else {
		_ = tx.Rollback()
	}
	ended()
	switch {
	case sender.ran:
		err = sender.err
	case errors.Is(err, sql.ErrTxDone):
		err = endedAlready(err)
	case ctx.Err() != nil:
		err = fmt.Errorf("%w: %w", ErrNotCommitted, ctx.Err())
	default:
		err = fmt.Errorf("%w: is the driver pgx's stdlib? %w", ErrNotCommitted, err)
	}
	return sender.reply.cover(), err
}

// sqlCommit sends Commit's query. It poses as a pgx.QueryRewriter, which is the one way to the
// connection of a sql.Tx.
type sqlCommit struct {
	keys   []string
	ran    bool
	socket net.Conn
	reply  commitReply
	err    error
}

// endGrace is how long the end of a sql.Tx may outlast its context, so that a healthy connection is kept.
const endGrace = time.Second

// limit closes the connection if ended has not been called by endGrace after ctx. The end of a sql.Tx heeds only the context of its start.
func (b *sqlCommit) limit(ctx context.Context) (ended func()) {
	done := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		select {
		case <-done:
		case <-time.After(endGrace):
			if b.ran {
				_ = b.socket.Close()
			}
		}
	})
	return func() {
		stop()
		close(done)
	}
}

var errQueryRan = errors.New("the commit was sent in place of this statement")

// RewriteQuery implements pgx.QueryRewriter.
func (b *sqlCommit) RewriteQuery(ctx context.Context, conn *pgx.Conn, _ string, _ []any) (string, []any, error) {
	b.ran, b.socket = true, conn.PgConn().Conn()
	query, err := newQuery(conn, "", b.keys, true)
	if b.err = checkReady(ctx, conn.PgConn(), err); b.err != nil {
		return "", nil, errQueryRan
	}
	b.reply, err = query.send(ctx)
	b.err = b.reply.verdict(err)
	return "", nil, errQueryRan
}
