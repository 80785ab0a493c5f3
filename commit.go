package freshet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
)

// Commit commits tx in place of tx.Commit, and makes the session's later reads reflect it. The
// commit and its token take one round trip.
//
// List every cached key that the transaction changed. With no keys the session covers the whole
// shard, which is always right, but makes its reads of other keys wait if the shard lags.
//
// An error matches one of ErrNotCommitted, ErrCommitUnknown, ErrUnacknowledged and ErrNoToken.
// Tx must be the outermost transaction, not a savepoint, and is closed afterwards.
func (s *Session) Commit(ctx context.Context, tx pgx.Tx, keys ...string) error {
	token, err := commit(ctx, tx, keys)
	if err == nil {
		if err = s.state.add(token); err != nil {
			err = fmt.Errorf("%w: %w", ErrNoToken, err)
		}
	}
	if err != nil {
		return fmt.Errorf("freshet: commit: %w", err)
	}
	return nil
}

// commitStep is a statement of the batch that Commit sends.
type commitStep int

const (
	stepTriggers commitStep = iota
	stepSettings
	stepCommit
	stepToken
)

var commitSQL = [...]string{
	// Deferred triggers could change the settings after they are read, or warn during COMMIT.
	stepTriggers: "SET CONSTRAINTS ALL IMMEDIATE",
	// SET LOCAL is gone after COMMIT, so freshet.token cannot see it. And a cancelled wait for a
	// replica shows only as a warning, which client_min_messages could hide.
	stepSettings: "SELECT pg_catalog.current_setting('synchronous_commit'), pg_catalog.set_config('client_min_messages', 'warning', true)",
	stepCommit:   "COMMIT",
	stepToken:    "SELECT freshet.token(VARIADIC $1::pg_catalog.text[]), quorum FROM freshet.shard",
}

// spent is a context with which a pgx.Tx does its bookkeeping but sends nothing.
var spent = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

func commit(ctx context.Context, tx pgx.Tx, keys []string) (token string, err error) {
	// The batch bypasses tx, so it must not reach a connection that is back in its pool, nor
	// commit the transaction around a savepoint. Pgx has no direct way to ask about either.
	if _, err := tx.Prepare(spent, "", ""); errors.Is(err, pgx.ErrTxClosed) {
		return "", fmt.Errorf("%w: %w", ErrNotCommitted, err)
	}
	if reflect.TypeOf(tx).String() == "*pgx.dbSimulatedNestedTx" {
		return "", fmt.Errorf("%w: this is a savepoint; pass the outermost transaction", ErrNotCommitted)
	}
	conn := tx.Conn().PgConn()
	keyArray, err := encodeKeys(tx.Conn().TypeMap(), keys)
	if err = cmp.Or(err, ctx.Err(), checkOpen(conn)); err != nil {
		_ = tx.Rollback(ctx)
		return "", fmt.Errorf("%w: %w", ErrNotCommitted, err)
	}

	var reply commitReply
	broken := reply.exchange(ctx, conn, keyArray)
	switch {
	case broken != nil:
		_ = conn.Close(spent)
		_ = tx.Rollback(spent)
	case conn.TxStatus() == 'I':
		// This closes tx, and returns a pool's connection.
		_ = tx.Commit(spent)
	default:
		_ = tx.Rollback(ctx)
	}
	return reply.token, reply.verdict(broken)
}

func checkOpen(conn *pgconn.PgConn) error {
	switch {
	case conn.IsClosed():
		return pgconn.ErrConnClosed
	case conn.IsBusy():
		return errors.New("the connection is busy; close the last query's rows first")
	case conn.TxStatus() == 'E':
		return pgx.ErrTxCommitRollback
	case conn.TxStatus() != 'T':
		return errors.New("no transaction is open on the connection")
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
	warning    string
	committed  bool
	token      string
	quorum     bool
}

// exchange speaks the protocol itself, because pgx shows notices only to a handler that was set
// before the connection was made. It returns an error if the connection is no longer usable.
func (r *commitReply) exchange(ctx context.Context, conn *pgconn.PgConn, keyArray []byte) error {
	frontend := conn.Frontend()
	for step, sql := range commitSQL {
		var bind pgproto3.Bind
		if commitStep(step) == stepToken {
			bind.Parameters = [][]byte{keyArray}
		}
		frontend.SendParse(&pgproto3.Parse{Query: sql})
		frontend.SendBind(&bind)
		frontend.SendExecute(&pgproto3.Execute{})
	}
	frontend.SendSync(&pgproto3.Sync{})
	done := false
	receive := func(ctx context.Context) error {
		message, err := conn.ReceiveMessage(ctx)
		done = err == nil && r.note(message)
		return err
	}
	// Watching the context costs more than a message does, so those that came together share a watch.
	receiveBuffered := func() (err error) {
		for err == nil && !done && frontend.ReadBufferLen() > 0 {
			err = receive(context.Background())
		}
		return err
	}
	err := untilDone(ctx, conn, frontend.Flush)
	for err == nil && !done {
		if err = receive(ctx); err == nil {
			err = untilDone(ctx, conn, receiveBuffered)
		}
	}
	return err
}

// untilDone runs something that takes no context, and closes the connection if ctx ends first.
func untilDone(ctx context.Context, conn *pgconn.PgConn, run func() error) error {
	stop := context.AfterFunc(ctx, func() { _ = conn.Conn().Close() })
	err := run()
	if !stop() {
		return ctx.Err()
	}
	return err
}

// note records a message, and reports whether it was the last.
func (r *commitReply) note(message pgproto3.BackendMessage) bool {
	switch m := message.(type) {
	case *pgproto3.DataRow:
		if r.step == stepSettings {
			r.durability = string(m.Values[0])
		} else {
			r.token, r.quorum = string(m.Values[0]), string(m.Values[1]) == "t"
		}
	case *pgproto3.NoticeResponse:
		// The warning has no code of its own, and its text is in the server's language.
		if r.step == stepCommit && m.SeverityUnlocalized == "WARNING" {
			r.warning = m.Message
		}
	case *pgproto3.CommandComplete:
		if r.step == stepCommit {
			r.committed = string(m.CommandTag) == "COMMIT"
		}
		r.step++
	case *pgproto3.ErrorResponse:
		r.failure = pgconn.ErrorResponseToPgError(m)
	case *pgproto3.ReadyForQuery:
		return true
	}
	return false
}

// notDurable is the SQLSTATE with which freshet.token refuses a commit of too low a durability.
const notDurable = "55000"

func (r *commitReply) verdict(broken error) error {
	// The driver's error would claim that a retry is safe, so only its cause is passed on.
	if pgconn.SafeToRetry(broken) {
		broken = cmp.Or(errors.Unwrap(broken), broken)
	}
	cause := broken
	if r.failure != nil {
		cause = r.failure
	}
	switch {
	case r.warning != "":
		return fmt.Errorf("%w: %s", ErrUnacknowledged, r.warning)
	case r.step <= stepCommit && broken != nil:
		return fmt.Errorf("%w: %w", ErrCommitUnknown, cause)
	case !r.committed:
		return fmt.Errorf("%w: %w", ErrNotCommitted, cmp.Or(cause, pgx.ErrTxCommitRollback))
	case r.failure != nil && r.failure.Code == notDurable:
		return fmt.Errorf("%w: %w", ErrUnacknowledged, cause)
	case r.weak():
		return fmt.Errorf("%w: it ran with synchronous_commit = %s; set that to on", ErrUnacknowledged, r.durability)
	case r.token == "":
		return fmt.Errorf("%w: %w", ErrNoToken, cmp.Or(cause, errors.New("freshet.shard is empty; run the SQL of freshet setup")))
	}
	return nil
}

// weak reports whether the commit was less durable than the shard is declared to be. Without a
// token there is no telling what that is, so it assumes the most.
func (r *commitReply) weak() bool {
	if r.durability == "on" || r.durability == "remote_apply" {
		return false
	}
	return r.durability == "off" || r.quorum || r.token == ""
}
