// Package commit commits a transaction and gets its token in one round trip. It is the inside of the
// root package's Session.Write, Session.Commit and Session.CommitSQL.
//
// A call returns a token only if the commit is as durable as its shard is declared to be. Each error
// matches exactly one of ErrNotCommitted, ErrCommitUnknown, ErrUnacknowledged and ErrNoToken.
package commit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/freshet/freshet/internal/client/pgxtx"
	"github.com/freshet/freshet/internal/model/token"
)

// commitStep is a statement of the batch that Commit sends.
type commitStep int

const (
	// stepSavepoint is only on a connection that has prepared statements.
	stepSavepoint commitStep = iota
	stepDeclare
	stepCommit
	stepSettings
	stepToken
)

// Two settings matter as they are at the very end of the transaction, after its deferred triggers.
// SET LOCAL synchronous_commit is gone after COMMIT, so freshet.token cannot see it. And a cancelled
// wait for a replica shows only as a warning, which client_min_messages could hide.
//
// A transaction that logs nothing waits for no replica, though it may be a retry that found its write done by a commit
// which none has. So freshet.token is told where the log ended, and sees to it that so much is durable.
//
// COMMIT runs the query of a cursor WITH HOLD at just that moment, and keeps its row.
const (
	settingsCursor = "freshet_commit"
	declareSQL     = "DECLARE " + settingsCursor + " NO SCROLL CURSOR WITH HOLD FOR SELECT " +
		"pg_catalog.set_config('freshet.commit', pg_catalog.concat_ws(' ', pg_catalog.current_setting('synchronous_commit'), " +
		"CASE WHEN NOT pg_catalog.pg_is_in_recovery() THEN pg_catalog.pg_current_wal_insert_lsn() END), false), " +
		"pg_catalog.pg_current_xact_id_if_assigned(), pg_catalog.set_config('client_min_messages', 'warning', true)"
	// tokenSQL's comment spares it the waits by which freshet.token makes up for seeing neither.
	// Its last comment lets the function record the token's position, which the batch then commits.
	// The function is to judge the commit's own synchronous_commit, and not the session's.
	tokenSQL = "SELECT freshet.token(VARIADIC $1::pg_catalog.text[]) /* commit observed */, pg_catalog.pg_backend_pid() WHERE " +
		"pg_catalog.set_config('synchronous_commit', pg_catalog.split_part(pg_catalog.current_setting('freshet.commit'), ' ', 1), true) IS NOT NULL /* ends its transaction */"
	// reopenSQL and chainSQL commit the token's transaction, and give database/sql another to commit.
	reopenSQL = "BEGIN READ ONLY"
	chainSQL  = "COMMIT AND CHAIN"
)

// spent is a context with which a pgx.Tx does its bookkeeping but sends nothing.
var spent = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// Begun ends a transaction that the caller has begun.
func Begun(ctx context.Context, tx pgx.Tx, keys []string) (token string, err error) {
	// The batch bypasses tx, so it must not reach a connection that is back in its pool, nor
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
	return reply.token, err
}

func isClosed(tx pgx.Tx) bool {
	_, err := tx.Prepare(spent, "", "")
	return errors.Is(err, pgx.ErrTxClosed) || pgxtx.IsMarked(tx)
}

// commitAndClose sends the batch on the connection of an outermost transaction, and closes that.
func commitAndClose(ctx context.Context, tx pgx.Tx, commitQuery string, keys []string) (reply commitReply, err error) {
	conn := tx.Conn().PgConn()
	batch, err := newCommitBatch(tx.Conn(), commitQuery, keys, false)
	if err = checkReady(ctx, conn, err); err != nil {
		rollBack(ctx, tx)
		return reply, err
	}

	reply, broken := batch.send(ctx)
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

func encodeKeys(types *pgtype.Map, keys []string) ([]byte, error) {
	for _, key := range keys {
		// PostgreSQL would refuse these too, but only after the commit.
		if !utf8.ValidString(key) || strings.ContainsRune(key, 0) {
			return nil, fmt.Errorf("key %q is not UTF-8 text", key)
		}
	}
	return types.Encode(pgtype.TextArrayOID, pgtype.TextFormatCode, append([]string{}, keys...), nil)
}

// commitReply is what the server said to the batch.
type commitReply struct {
	// step is the first statement that has not completed.
	step commitStep
	// failure is the error of that statement.
	failure *pgconn.PgError

	durability string
	// wrote says that the transaction had an id. That does not show that it logged anything.
	wrote     bool
	warning   string
	committed bool
	token     string
	// backend is the id of the process that made the token.
	backend string
}

func (r *commitReply) note(message pgproto3.BackendMessage) {
	switch m := message.(type) {
	case *pgproto3.DataRow:
		switch r.step {
		case stepSettings:
			r.durability, _, _ = strings.Cut(string(m.Values[0]), " ")
			r.wrote = m.Values[1] != nil
		case stepToken:
			r.token, r.backend = string(m.Values[0]), string(m.Values[1])
		}
	case *pgproto3.NoticeResponse:
		// The warning has no code of its own, and its text is in the server's language. Deferred
		// triggers may warn too.
		if m.SeverityUnlocalized != "WARNING" || m.File != "syncrep.c" {
			return
		} else if r.step == stepCommit {
			r.warning = m.Message
		}
		r.doubtRecord()
	case *pgproto3.CommandComplete:
		if r.step == stepCommit {
			r.committed = string(m.CommandTag) == "COMMIT"
		}
		r.step++
	case *pgproto3.ErrorResponse:
		r.failure = pgconn.ErrorResponseToPgError(m)
		r.doubtRecord()
	}
}

// doubtRecord is for when the token's own transaction has not ended well. The write is durable all the same.
func (r *commitReply) doubtRecord() { r.token = token.Unrecorded(r.token) }

// The SQLSTATEs with which freshet.token refuses a commit of too low a durability, and another shard's key.
const notDurable, notOwned = "55000", "FR002"

// rolledBackClass starts the SQLSTATEs on which applications repeat a transaction. After the commit
// they are about the token's statement, and errors.As must not find them.
const rolledBackClass = "40"

// interruptedClass starts the SQLSTATEs of a cancelled statement, and of a server that is stopping.
const interruptedClass = "57"

func (r *commitReply) verdict(broken error) error {
	cause := broken
	if r.failure != nil {
		cause = r.failure
		if r.committed && strings.HasPrefix(r.failure.Code, rolledBackClass) {
			cause = errors.New(r.failure.Error())
		}
	}
	switch {
	case r.warning != "" && r.failure != nil && r.failure.Code == notOwned:
		return fmt.Errorf("%w: %s: %w: %w", ErrUnacknowledged, r.warning, ErrWrongShard, cause)
	case r.warning != "":
		return fmt.Errorf("%w: %s", ErrUnacknowledged, r.warning)
	case r.step <= stepCommit && broken != nil:
		return fmt.Errorf("%w: %w", ErrCommitUnknown, cause)
	case !r.committed:
		return fmt.Errorf("%w: %w", ErrNotCommitted, cmp.Or(cause, pgx.ErrTxCommitRollback))
	case r.failure != nil && r.failure.Code == notOwned:
		// The function has waited for the log, unless the commit was too weak. No row says whether the shard has a quorum.
		outcome := ErrNoToken
		if r.weak() {
			outcome = ErrUnacknowledged
		}
		return fmt.Errorf("%w: %w: %w", outcome, ErrWrongShard, cause)
	case r.failure != nil && r.failure.Code == notDurable:
		return fmt.Errorf("%w: %w", ErrUnacknowledged, cause)
	case r.durability == "":
		return fmt.Errorf("%w: its synchronous_commit could not be read: %w", ErrUnacknowledged, cause)
	case r.weak():
		return fmt.Errorf("%w: it ran with synchronous_commit = %s; set that to on", ErrUnacknowledged, r.durability)
	case r.token != "":
		return nil
	}
	// Only freshet.token can tell that the commit waited for the replicas, or wait in its place.
	cause = cmp.Or(cause, errors.New("freshet.token returned nothing; run the SQL of freshet setup"))
	if !r.wrote || broken != nil || r.failure != nil && strings.HasPrefix(r.failure.Code, interruptedClass) {
		return fmt.Errorf("%w: it was not confirmed that the log up to it is durable: %w", ErrUnacknowledged, cause)
	}
	return fmt.Errorf("%w: %w", ErrNoToken, cause)
}

// weak reports whether the commit was less durable than the shard is declared to be. Without a
// token there is no telling what that is, so it assumes the most.
func (r *commitReply) weak() bool {
	if r.durability == "on" || r.durability == "remote_apply" {
		return false
	}
	return r.durability == "off" || r.token == ""
}
