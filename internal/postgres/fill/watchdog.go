package fill

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/settings"
)

// A member may have no timer that ends a frozen node's fill, and no other node need be running. So while a filler has such
// a connection, it keeps one more session supplied with rounds of waiting, each of which ends with EndStuck's statement.
// Those that a frozen node has already sent outlast the patience for its last fill.
const (
	watchdogRound  = time.Second
	roundsAhead    = int(settings.Patience/watchdogRound) + 3
	watchdogRedial = time.Second
)

// roundSQL sleeps in short transactions, since each holds a snapshot that replay may have to wait for.
var roundSQL = fmt.Sprintf(`DO $$ BEGIN
  FOR i IN 1..%d LOOP
    PERFORM pg_sleep(0.01);
    COMMIT;
  END LOOP;
  PERFORM %s;
END $$`, watchdogRound/(10*time.Millisecond), endingSQL)

// watchdog is that session. Filler.mu guards it.
type watchdog struct {
	// users counts the connections that need it.
	users int
	stop  context.CancelFunc
}

// watch has a member watched until the result is called.
func (f *Filler) watch(url string) (release func()) {
	target, known := f.options.Targets[url]
	if !known {
		return func() {}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	w := f.watchdogs[target.Config().URL]
	if w == nil {
		w = new(watchdog)
		f.watchdogs[target.Config().URL] = w
		f.startWatchdog(w, target)
	}
	w.users++
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		if w.users--; w.users == 0 {
			w.stop()
			delete(f.watchdogs, target.Config().URL)
		}
	}
}

func (f *Filler) startWatchdog(w *watchdog, target postgres.Target) {
	var ctx context.Context
	ctx, w.stop = context.WithCancel(f.ctx)
	f.workers.Go(func() {
		// A member that refuses the session still gets its fills.
		for postgres.SQLState(supplyRounds(ctx, target)) != insufficientPrivilege {
			select {
			case <-ctx.Done():
				return
			case <-time.After(watchdogRedial):
			}
		}
	})
}

func supplyRounds(ctx context.Context, target postgres.Target) error {
	conn, err := target.Connect(ctx, postgres.ConnOptions{Purpose: postgres.Watchdog, Settings: map[string]string{"statement_timeout": "0"}})
	if err != nil {
		return err
	}
	defer postgres.Close(conn)
	for lacking := roundsAhead; ; {
		for ; lacking > 0; lacking-- {
			conn.Frontend().SendQuery(&pgproto3.Query{String: roundSQL})
		}
		if err := conn.Frontend().Flush(); err != nil {
			return err
		}
		message, err := conn.ReceiveMessage(ctx)
		if err != nil {
			return err
		}
		switch message := message.(type) {
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			lacking++
		}
	}
}
