package probe

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
)

func TestAnOverdueProbeIsGivenUpOnlyIfANewSessionWouldDoBetter(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	target := shard.Target(shard.Primary())
	booted := open(t, shard, shard.Primary()).take(none).Booted
	const slow, silent = "SELECT pg_sleep(3.5)", ""
	for name, c := range map[string]struct {
		sql    string
		booted origin.ServerTime
		want   error
	}{
		"its backend is at work":           {slow, booted, nil},
		"its question has been lost":       {silent, booted, ErrOverdue},
		"the address leads somewhere else": {"SELECT pg_sleep(20)", booted + 1, ErrOverdue},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			conn, err := target.Connect(t.Context(), postgres.ConnOptions{Purpose: postgres.Probe, Replication: true,
				Settings: map[string]string{"statement_timeout": "0", "idle_session_timeout": "0"}})
			if err != nil {
				t.Fatal(err)
			}
			defer postgres.Close(conn)
			var overdue atomic.Bool
			began := clock.Now()
			ctx, vigil := new(Redials).Watch(t.Context(), target, Backend{c.booted, origin.PID(conn.PID())}, func() { overdue.Store(true) })
			defer vigil.End()
			if c.sql == silent {
				<-ctx.Done()
			} else {
				_, _ = postgres.Query(ctx, conn, c.sql) // The context says how it ended.
			}
			if got := context.Cause(ctx); !errors.Is(got, c.want) || !overdue.Load() || clock.Now().Sub(began) >= longestStep {
				t.Errorf("it ended with %v after %v, and was reported overdue: %t", got, clock.Now().Sub(began), overdue.Load())
			}
		})
	}
}

func TestAProbeOutwaitsAServerThatGivesANewSessionNoMore(t *testing.T) {
	session, connecting := Backend{1, 2}, Backend{}
	full := fmt.Errorf("cannot connect: %w", &pgconn.PgError{Code: "53300"})
	for name, c := range map[string]struct{ got, want bool }{
		"the witness hangs too":            {session.worthWaiting(Reached{}, context.DeadlineExceeded, redialTimeout), true},
		"the server has no room":           {session.worthWaiting(Reached{}, full, 0), true},
		"nothing listens":                  {session.worthWaiting(Reached{}, errors.New("connection refused"), 0), false},
		"every login is slow":              {connecting.worthWaiting(Reached{Booted: 1}, nil, 2*quickLogin), true},
		"only the probe's own login hangs": {connecting.worthWaiting(Reached{Booted: 1}, nil, quickLogin/2), false},
	} {
		if c.got != c.want {
			t.Errorf("if %s, it waits: %t", name, c.got)
		}
	}
}
