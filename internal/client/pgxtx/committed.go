package pgxtx

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"os"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgconn/ctxwatch"
	"github.com/jackc/pgx/v5/pgproto3"
)

// newCommitted returns a transaction that has no server. It can only be committed.
func newCommitted(parsed func() *pgx.ConnConfig) (pgx.Tx, error) {
	if noServerSettings.Load() == nil {
		noServerSettings.Store(withoutServer(parsed()))
	}
	conn, err := pgx.ConnectConfig(context.Background(), noServerSettings.Load())
	if err != nil {
		return nil, err
	}
	return conn.Begin(context.Background())
}

var noServerSettings atomic.Pointer[pgx.ConnConfig]

// withoutServer empties a connection's settings. Pgx takes only those that it has parsed, and to parse new ones would bring in the environment's.
func withoutServer(settings *pgx.ConnConfig) *pgx.ConnConfig {
	all := reflect.ValueOf(settings).Elem()
	for _, field := range reflect.VisibleFields(all.Type()) {
		if field.IsExported() && !field.Anonymous {
			all.FieldByIndex(field.Index).SetZero()
		}
	}
	settings.Host, settings.DefaultQueryExecMode, settings.Tracer = "none", pgx.QueryExecModeExec, timeless{}
	settings.LookupFunc = func(_ context.Context, host string) ([]string, error) { return []string{host}, nil }
	settings.DialFunc = func(context.Context, string, string) (net.Conn, error) { return new(noServer), nil }
	settings.BuildFrontend = pgproto3.NewFrontend
	settings.BuildContextWatcherHandler = func(conn *pgconn.PgConn) ctxwatch.Handler {
		return &pgconn.DeadlineContextWatcherHandler{Conn: conn.Conn()}
	}
	return settings
}

// timeless takes the context from each statement. One that has ended would make the commit fail, as safe to retry.
type timeless struct{}

func (timeless) TraceQueryStart(context.Context, *pgx.Conn, pgx.TraceQueryStartData) context.Context {
	return context.Background()
}
func (timeless) TraceQueryEnd(context.Context, *pgx.Conn, pgx.TraceQueryEndData) {}

// noServer is a connection in memory, which accepts a login and the start and commit of a transaction, and refuses all else.
type noServer struct {
	// mu is for pgx's background reader, which starts if a write takes long.
	mu       sync.Mutex
	loggedIn bool
	replies  bytes.Buffer
	// ended is set by a rollback, which must fail as after tx.Commit. Pgx passes on the error of a read as it is, and no reply's.
	ended bool
}

// headerBytes are a message's type and length.
const headerBytes = 5

var refusal = &pgproto3.ErrorResponse{Severity: "ERROR", Code: "25P01", Message: "tx is closed: Session.Commit has committed it"}

// Write is given whole messages.
func (c *noServer) Write(messages []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.loggedIn {
		c.loggedIn = true
		c.reply(&pgproto3.AuthenticationOk{})
		return len(messages), nil
	}
	for rest := messages; len(rest) >= headerBytes; {
		size := min(len(rest), 1+int(binary.BigEndian.Uint32(rest[1:])))
		switch kind, body := rest[0], string(rest[headerBytes:size]); {
		case kind == 'Q' && (body == "begin\x00" || body == "commit\x00"):
			c.reply(&pgproto3.CommandComplete{CommandTag: []byte("COMMIT")})
		case kind == 'Q' && body == "rollback\x00":
			c.ended = true
		case kind == 'Q' || kind == 'S':
			c.reply(refusal)
		}
		rest = rest[size:]
	}
	return len(messages), nil
}

func (c *noServer) reply(outcome pgproto3.BackendMessage) {
	for _, message := range []pgproto3.BackendMessage{outcome, &pgproto3.ReadyForQuery{TxStatus: 'I'}} {
		encoded, _ := message.Encode(c.replies.AvailableBuffer()) // only a huge message fails
		c.replies.Write(encoded)
	}
}

func (c *noServer) Read(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended {
		return 0, pgx.ErrTxClosed
	}
	if c.replies.Len() == 0 {
		return 0, os.ErrDeadlineExceeded // the one error that the background reader forgets
	}
	return c.replies.Read(p)
}

func (*noServer) Close() error                     { return nil }
func (*noServer) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (*noServer) RemoteAddr() net.Addr             { return &net.TCPAddr{} }
func (*noServer) SetDeadline(time.Time) error      { return nil }
func (*noServer) SetReadDeadline(time.Time) error  { return nil }
func (*noServer) SetWriteDeadline(time.Time) error { return nil }
