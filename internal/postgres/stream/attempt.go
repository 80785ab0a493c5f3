package stream

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
)

// cancelGrace is how long after an attempt's limit the member ends it by itself, if no cancel request has come.
const cancelGrace = 2 * time.Second

// backstopSQL arms the timers that end the replication command for a frozen node. It ignores statement_timeout.
// The first covers every wait, but PostgreSQL 16 lacks it. There, the second covers a wait for log, and the
// third a primary's wait for a transaction. A replica's is left to startWatchdog.
const backstopSQL = `BEGIN; SELECT set_config(name, '%d', true)
FROM unnest('{transaction_timeout, wal_sender_timeout, lock_timeout}'::text[]) name WHERE current_setting(name, true) IS NOT NULL`

// attemptSlot makes a temporary slot and returns where it starts, or zero if either of its two waits outlasts the limit.
func (m *making) attemptSlot(ctx context.Context, target postgres.Target, conn *pgconn.PgConn, slot string, limit time.Duration) (wal.LSN, error) {
	// No timer ends a replica's wait for a transaction in PostgreSQL 16. So those that it knows of are awaited with no slot.
	if ended, err := awaitWriters(ctx, conn, onReplica, limit); !ended {
		return 0, err
	}
	defer startWatchdog(ctx, target, conn, slot, limit+cancelGrace)()
	m.awaitsRecords()
	cancelled := make(chan struct{})
	timer := time.AfterFunc(limit, func() {
		defer close(cancelled)
		ctx, cancel := context.WithTimeout(ctx, cancelGrace)
		defer cancel()
		_ = conn.CancelRequest(ctx) // the member's own timers follow
	})
	start, err := commandSlot(ctx, conn, slot, limit+cancelGrace)
	if !timer.Stop() {
		<-cancelled // or it could hit the next statement
	}
	if state := postgres.SQLState(err); err == nil || state == queryCanceled || state == lockNotAvailable {
		_, err = postgres.Query(ctx, conn, "ROLLBACK") // a slot is no part of the transaction
	}
	return start, err
}

// commandSlot makes a temporary slot, in a transaction that it leaves open.
//
// The SQL function would hold a snapshot while it waits for replay, and replay of a vacuum would wait for that snapshot.
func commandSlot(ctx context.Context, conn *pgconn.PgConn, slot string, backstop time.Duration) (start wal.LSN, failure error) {
	out := conn.Frontend()
	out.Send(&pgproto3.Query{String: fmt.Sprintf(backstopSQL, backstop.Milliseconds())})
	out.Send(&pgproto3.Query{String: "CREATE_REPLICATION_SLOT " + slot + " TEMPORARY LOGICAL pgoutput (SNAPSHOT 'nothing')"})
	out.Send(postgres.StatusUpdate(0, 0, false)) // wal_sender_timeout runs only once the sender has had one
	if err := out.Flush(); err != nil {
		return 0, err
	}
	for answered := 0; answered < 2; {
		message, err := conn.ReceiveMessage(ctx)
		switch message := message.(type) {
		case *pgproto3.DataRow:
			if answered == 1 && len(message.Values) > 1 {
				start, err = wal.ParseLSN(string(message.Values[1]))
			}
		case *pgproto3.ErrorResponse:
			failure = cmp.Or[error](failure, pgconn.ErrorResponseToPgError(message))
		case *pgproto3.ReadyForQuery:
			answered++
		}
		if err != nil {
			return 0, err
		}
	}
	if failure != nil {
		return 0, failure
	}
	return start, nil
}
