package stream

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// watchdogSQL cancels the making of a slot after so many milliseconds. It sleeps in short transactions,
// since each holds a snapshot that replay may have to wait for.
const watchdogSQL = `DO $$ BEGIN
  WHILE clock_timestamp() < statement_timestamp() + %d * interval '1 ms' LOOP
    PERFORM pg_sleep(0.01);
    COMMIT;
  END LOOP;
  PERFORM pg_cancel_backend(active_pid) FROM pg_replication_slots WHERE slot_name = %s AND confirmed_flush_lsn IS NULL;
END $$`

// startWatchdog stands in for transaction_timeout on a replica of PostgreSQL 16, where no timer ends a slot's wait for a
// transaction. A second session does, even if this node freezes. A member that refuses that session still gets its stream.
func startWatchdog(ctx context.Context, target postgres.Target, maker *pgconn.PgConn, slot string, after time.Duration) (stop func()) {
	if !strings.HasPrefix(maker.ParameterStatus("server_version"), "16") || maker.ParameterStatus("in_hot_standby") != "on" {
		return func() {}
	}
	conn, err := target.Connect(ctx, postgres.ConnOptions{Purpose: postgres.Watchdog, Settings: map[string]string{"statement_timeout": "0"}})
	if err != nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	result := conn.Exec(ctx, fmt.Sprintf(watchdogSQL, after.Milliseconds(), sqltext.Literal(slot))) // it has been sent
	return func() {
		cancel()
		_ = result.Close()
		postgres.Close(conn)
	}
}
