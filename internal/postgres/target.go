// Package postgres connects the tier to the members of a shard. Its subpackages turn what
// real servers say into the values of package origin.
//
// Every connection made here is read-only, is named after its node and purpose, and is ended
// by the server soon after its client dies or freezes.
package postgres

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/changes"
	"github.com/freshet/freshet/internal/postgres/libpq"
	"github.com/freshet/freshet/internal/postgres/settings"
	"github.com/freshet/freshet/internal/reactor/socket"
)

const (
	connectTimeout = 5 * time.Second
	// goodbyeTimeout bounds the Terminate message, which waits only if the socket is full.
	goodbyeTimeout = 20 * time.Millisecond
)

// Target is one member, as one node reaches it.
type Target struct {
	Spec  config.Spec
	Shard keyspace.Shard
	// Member indexes the shard's members.
	Member int
	// Node is the connecting node's name.
	Node string
	// Logins, if set, is asked at each connection, so that a reload reaches them all.
	Logins config.Logins
	// Pending, if set, is the memory in which streams and scouts hold open transactions. Otherwise each has its own.
	Pending *changes.Memory
	// Probed, if set, is what connections must reach.
	Probed Identity
	// Loop, if set, is where probes and streams wait for the member.
	Loop Loop
}

// Config returns the member's part of the configuration.
func (t Target) Config() config.Member { return t.Spec.Shards[t.Shard].Members[t.Member] }

func (t Target) String() string { return fmt.Sprintf("shard %d member %s", t.Shard, t.Config().Name) }

// Purpose is the last part of a connection's application_name.
type Purpose string

// The purposes of the tier's connections, fills aside.
const (
	Stream      Purpose = "stream"
	Scout       Purpose = "scout"
	Probe       Purpose = "probe"
	Redial      Purpose = "redial"
	ForceRecord Purpose = "nudge"
	Survey      Purpose = "survey"
	Watchdog    Purpose = "timer"
	Discovery   Purpose = "finder"
	Doctor      Purpose = "doctor"
)

// ApplicationName is how a connection shows in pg_stat_activity.
func (t Target) ApplicationName(purpose Purpose) string {
	return "freshet:" + t.Node + ":" + string(purpose)
}

// ConnOptions describes a connection to make.
type ConnOptions struct {
	Purpose Purpose
	// Replication asks for a WAL sender, which takes replication commands and simple queries.
	Replication bool
	// Physical asks for one that sends the log itself. It takes no query and runs no login trigger, so it gets
	// only the settings of the login, and Target.Probed is not checked.
	Physical bool
	// Settings are applied on top of those that every connection has.
	Settings map[string]string
	// Wrap, if set, replaces the socket, beneath any TLS.
	Wrap func(net.Conn) (net.Conn, error)
	// Observe, if set, may add hooks to the driver's configuration.
	Observe func(*pgconn.Config)
}

// Connect opens a connection to the member. End it with Close.
func (t Target) Connect(ctx context.Context, session ConnOptions) (*pgconn.PgConn, error) {
	cfg, err := t.ParseURL(t.Config().URL)
	if err != nil {
		return nil, err
	}
	all := settings.With(session.Settings)
	all["application_name"] = t.ApplicationName(session.Purpose)
	// The server ignores case, so a URL's spelling of a name would compete with ours.
	params := map[string]string{}
	for _, layer := range []map[string]string{cfg.RuntimeParams, all.AtLogin()} {
		for name, value := range layer {
			params[strings.ToLower(name)] = value
		}
	}
	cfg.RuntimeParams = params
	if session.Replication {
		cfg.RuntimeParams["replication"] = "database"
	} else if session.Physical {
		cfg.RuntimeParams["replication"] = "true"
	}
	if session.Wrap != nil {
		WrapSockets(cfg, session.Wrap)
	}
	if session.Observe != nil {
		session.Observe(cfg)
	}
	conn, err := LogIn(ctx, cfg, t.Config().URL, t.Logins)
	if err != nil || session.Physical {
		return conn, err
	}
	if err = all.Apply(ctx, conn); err == nil {
		err = t.Probed.check(ctx, conn)
	}
	if err != nil {
		Close(conn)
		return nil, dialError{err}
	}
	return conn, nil
}

// Dial is pgconn.ConnectConfig with an error of one line, fit to show in a status or to a client.
func Dial(ctx context.Context, cfg *pgconn.Config) (*pgconn.PgConn, error) {
	conn, err := pgconn.ConnectConfig(ctx, cfg)
	if err != nil {
		return nil, dialError{err}
	}
	return conn, nil
}

type dialError struct{ error }

func (e dialError) Unwrap() error { return e.error }

// Error gives each cause once. The driver has a line for each attempt, and tries an address with TLS and without.
func (e dialError) Error() string {
	cause := e.error
	if failure, ok := errors.AsType[*pgconn.ConnectError](cause); ok {
		cause = failure.Unwrap()
	}
	attempts := slices.Compact(strings.Split(cause.Error(), "\n"))
	for i, attempt := range attempts {
		if _, dial, ok := strings.Cut(attempt, "dial error: "); ok {
			attempts[i] = dial // it names the address again
		}
	}
	return "cannot connect: " + strings.Join(attempts, "; ")
}

// ParseURL prepares a connection to one of the member's URLs, with no settings of the tier's.
func (t Target) ParseURL(url string) (*pgconn.Config, error) {
	cfg, err := libpq.Parse(url)
	if err != nil {
		return nil, fmt.Errorf("read the member's URL: %w", err)
	}
	if cfg.ConnectTimeout == 0 {
		cfg.ConnectTimeout = connectTimeout
	}
	// A member sends nothing while slot creation waits, so only TCP can notice that it is gone.
	dialer := net.Dialer{KeepAliveConfig: net.KeepAliveConfig{
		Enable: true, Idle: 4 * time.Second, Interval: 2 * time.Second, Count: 3,
	}}
	cfg.DialFunc = dialer.DialContext
	return cfg, nil
}

// Close ends a connection without waiting for the member, whatever state either is in.
func Close(conn *pgconn.PgConn) {
	abort := time.AfterFunc(goodbyeTimeout, func() { socket.Abort(conn.Conn()) })
	defer abort.Stop()
	_ = conn.Close(context.Background()) // the socket is closed next in any case
	socket.Abort(conn.Conn())
}

// Query runs one statement and returns its rows as text, with NULL as the empty string.
func Query(ctx context.Context, conn *pgconn.PgConn, sql string) ([][]string, error) {
	results, err := conn.Exec(ctx, sql).ReadAll()
	if err != nil {
		return nil, err
	}
	var rows [][]string
	for _, result := range results {
		for _, values := range result.Rows {
			rows = append(rows, Text(values))
		}
	}
	return rows, nil
}

// Text copies a row's values.
func Text(values [][]byte) []string {
	text := make([]string, len(values))
	for i, value := range values {
		text[i] = string(value)
	}
	return text
}

// SQLState returns the code of an error that a server reported, and "" for any other.
func SQLState(err error) string {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		return failure.Code
	}
	return ""
}
