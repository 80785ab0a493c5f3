package postgres_test

import (
	"context"
	"crypto/rand"
	"iter"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/postgres"
)

// doorman is a server that takes one password. If it delays its refusals, it lets the caller's time run out instead.
type doorman struct {
	accepts string
	delays  bool
	tried   chan string
}

func (d doorman) serve(conn net.Conn, giveUp func()) {
	defer conn.Close()
	client := pgproto3.NewBackend(conn, conn)
	_, _ = client.ReceiveStartupMessage() // Any failure shows in what was tried.
	client.Send(&pgproto3.AuthenticationCleartextPassword{})
	_, _ = client.Flush(), client.SetAuthType(pgproto3.AuthTypeCleartextPassword)
	message, _ := client.Receive()
	login, ok := message.(*pgproto3.PasswordMessage)
	if !ok {
		return
	}
	d.tried <- login.Password
	switch {
	case login.Password == d.accepts:
		client.Send(&pgproto3.AuthenticationOk{})
		client.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
	case d.delays:
		giveUp()
	default:
		client.Send(&pgproto3.ErrorResponse{Severity: "FATAL", Code: "28P01"})
	}
	_ = client.Flush()
	_, _ = client.Receive()
}

// expiring is a context whose deadline comes when it is cancelled.
type expiring struct{ context.Context }

func (e expiring) Err() error {
	if e.Context.Err() != nil {
		return context.DeadlineExceeded
	}
	return nil
}

func TestALoginThatHasFailedIsNotTriedFirstAgain(t *testing.T) {
	store := rand.Text() // The process remembers its failures.
	for i, step := range []struct {
		server, listed, accepts string
		delays                  bool
		want                    string
	}{
		{"a", "old new", "old", false, "old"},
		{"a", "old new", "new", false, "old new"},
		{"a", "old new", "new", false, "new"},
		{"b", "old new", "old", false, "old"}, // Each server changes in its own time.
		{"a", "old new", "old", false, "new old"},
		{"a", "old new", "old", false, "old"},
		{"a", "newest", "old", false, "newest"}, // A password that has left the file is not used.
		{"c", "old new", "new", true, "old"},
		{"c", "old new", "new", true, "new"},
		{"d", "old new", "new", false, "old new"},
		{"d", "old new", "none", true, "new"}, // A silent server says less than a refusal did.
		{"d", "old new", "new", false, "new"},
		{"e", "new old", "old", false, "new old"},
		{"e", "new old", "new", true, "old"}, // Only a dial with more time would hear this refusal.
		{"e", "new old", "new", true, "old"},
		{"e", "new old", "new", true, "new"},
	} {
		ctx, giveUp := context.WithCancel(t.Context())
		server := doorman{step.accepts, step.delays, make(chan string, 8)}
		settings, err := pgconn.ParseConfig("postgres://freshet@127.0.0.1/app?sslmode=disable&connect_timeout=0")
		if err != nil {
			t.Fatal(err)
		}
		settings.DialFunc = func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			go server.serve(far, giveUp)
			return near, nil
		}
		var logins []config.Login
		for password := range strings.FieldsSeq(step.listed) {
			logins = append(logins, config.Login{Password: config.Secret(password)})
		}
		conn, err := postgres.LogIn(expiring{ctx}, settings, store+step.server, func(string) iter.Seq[config.Login] { return slices.Values(logins) })
		if err == nil {
			postgres.Close(conn)
		}
		giveUp()
		var tried []string
		for len(server.tried) > 0 {
			tried = append(tried, <-server.tried)
		}
		if got := strings.Join(tried, " "); got != step.want {
			t.Errorf("step %d tried %q, want %q; %v", i, got, step.want, err)
		}
	}
}
