package traffic

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// aboutToEnd has no time left, but ends only when it is told to.
type aboutToEnd struct{ context.Context }

func (aboutToEnd) Deadline() (time.Time, bool) { return time.Now(), true }

func TestALateWriteFailsButKeepsItsConnection(t *testing.T) {
	route := Route{DSN: pgtest.Start(t, pgtest.Options{}).Primary().DSN, Done: func() {}}
	s := newStore(func(context.Context, trips.ID) (Route, error) { return route, nil }, 1)
	defer s.close()
	s.prepare, s.leastTurn = "SELECT", time.Minute
	write := func(ctx context.Context, midway func()) (backend int, err error) {
		err = s.transact(ctx, 0, "BEGIN", func(ctx context.Context, tx pgx.Tx) error {
			midway()
			return tx.QueryRow(ctx, "SELECT pg_backend_pid()").Scan(&backend)
		})
		return backend, err
	}

	first, err := write(t.Context(), func() {})
	for errors.Is(err, context.DeadlineExceeded) { // A busy machine may not connect within writeTimeout.
		first, err = write(t.Context(), func() {})
	}
	if err != nil {
		t.Fatal(err)
	}
	ctx, end := context.WithCancel(t.Context())
	defer end()
	if _, err := write(aboutToEnd{ctx}, end); !errors.Is(err, context.Canceled) {
		t.Errorf("the late write got %v", err)
	}
	if next, err := write(t.Context(), func() {}); err != nil || next != first {
		t.Errorf("the next write had backend %d after %d, and got %v", next, first, err)
	}
}
