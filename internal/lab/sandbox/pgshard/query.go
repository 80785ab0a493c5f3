package pgshard

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	pollInterval = 10 * time.Millisecond
	pollPatience = 2 * time.Minute
)

// Exec runs SQL as the superuser on a connection of its own. Without arguments, the text may
// hold several statements.
func (m *Member) Exec(ctx context.Context, sql string, args ...any) error {
	return m.connected(ctx, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, sql, args...)
		return err
	})
}

// Value runs a query of one row and one column as the superuser on a connection of its own.
func Value[T any](ctx context.Context, m *Member, sql string, args ...any) (value T, err error) {
	err = m.connected(ctx, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, sql, args...).Scan(&value)
	})
	return value, err
}

// Await waits until a query of one boolean returns true. It keeps its connection, since each new
// one is a new server process.
func (m *Member) Await(ctx context.Context, what, sql string, args ...any) error {
	var conn *pgx.Conn
	defer func() {
		if conn != nil {
			conn.Close(ctx)
		}
	}()
	return poll(ctx, what, func() (err error) {
		if m.running() == nil {
			return fatal{errors.New(m.Name + " is down")}
		}
		if conn == nil || conn.IsClosed() {
			if conn, err = pgx.Connect(ctx, m.DSN); err != nil {
				return fmt.Errorf("%s: %w", m.Name, err)
			}
		}
		var done *bool
		if err := conn.QueryRow(ctx, sql, args...).Scan(&done); err != nil {
			return fmt.Errorf("%s: %w", m.Name, err)
		}
		if done == nil || !*done {
			return errors.New("not yet")
		}
		return nil
	})
}

func (m *Member) connected(ctx context.Context, use func(*pgx.Conn) error) error {
	conn, err := pgx.Connect(ctx, m.DSN)
	if err == nil {
		defer conn.Close(ctx)
		err = use(conn)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", m.Name, err)
	}
	return nil
}

// fatal is an error that trying again cannot cure.
type fatal struct{ error }

// poll calls try until it succeeds.
func poll(ctx context.Context, what string, try func() error) error {
	deadline := time.Now().Add(pollPatience)
	for {
		err := try()
		if err == nil {
			return nil
		}
		if _, hopeless := errors.AsType[fatal](err); hopeless || time.Now().After(deadline) {
			return fmt.Errorf("wait for %s: %w", what, err)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for %s: %w (%w)", what, ctx.Err(), err)
		case <-time.After(pollInterval):
		}
	}
}
