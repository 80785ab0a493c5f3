package stream

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog"
	"github.com/freshet/freshet/internal/postgres/settings"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

const (
	lockNotAvailable, queryCanceled = "55P03", "57014"
	// copyAfter is how long a new slot may take if there is one to copy. A copy is ready at once,
	// but has to decode again up to 30 s of log.
	copyAfter = 300 * time.Millisecond
	// blockerPoll is how often a stream that waits for a transaction looks whether it has ended.
	blockerPoll = 100 * time.Millisecond
)

// slotPrefix sets apart the slots that may be copied. Those of earlier releases begin with freshet_ too, but were neither
// checked for DDL nor kept at a boundary.
const slotPrefix = "freshet_s_"

var errNoPosition = errors.New("the reply names no starting point")

func slotName() string { return slotPrefix + strings.ToLower(rand.Text()) }

// standingSQL finds the slot of another stream that is furthest on. One that is not streaming yet may be unsound.
const standingSQL = `SELECT slot_name FROM pg_replication_slots
WHERE starts_with(slot_name, '` + slotPrefix + `') AND temporary AND database = current_database()
  AND confirmed_flush_lsn IS NOT NULL AND wal_status <> 'lost' AND NOT coalesce(conflicting, false)
  AND (SELECT starts_with(query, 'START_REPLICATION') FROM pg_stat_get_activity(active_pid) WHERE pid = active_pid)
ORDER BY confirmed_flush_lsn DESC LIMIT 1`

// making is what the attempts at one stream's slot share.
type making struct {
	// limit is the time for an attempt. It only grows, since writers that outlasted it once may do so again.
	limit time.Duration
	// awaitsRecords is that of the RecordForcer.
	awaitsRecords func()
}

func newMaking(sink Sink) *making {
	m := &making{limit: settings.Patience, awaitsRecords: func() {}}
	if forcer, ok := sink.(RecordForcer); ok {
		m.awaitsRecords = forcer.AwaitsRecords
	}
	return m
}

// createSoundSlot makes a temporary slot whose decoder knows the published tables as they are.
//
// PostgreSQL does not see to that. While a new slot waits for the first open transactions, it ignores
// all commits. If one of those was DDL, the slot may decode under the catalog from before it, and leave
// out a whole table, for as long as it lasts. So a slot that was made across such DDL is moved on: see outgrow.
// A copy is as sound as its original, since it decodes from the same place.
func (m *making) createSoundSlot(ctx context.Context, target postgres.Target, conn *pgconn.PgConn, slot string) (origin.StreamStart, error) {
	for ; ; m.limit *= 2 {
		before, err := postgres.Query(ctx, conn, catalog.PublishedSQL)
		if err != nil {
			return origin.StreamStart{}, fmt.Errorf("read the catalog: %w", err)
		}
		start, err := m.createSlot(ctx, target, conn, slot)
		if err != nil || start.Copied {
			return start, err
		}
		after, err := postgres.Query(ctx, conn, catalog.PublishedSQL)
		sound := slices.EqualFunc(before, after, slices.Equal)
		if err == nil && !sound {
			start, sound, err = m.outgrow(ctx, target, conn, slot, start)
		}
		if err == nil && sound {
			// A new slot can start after a commit that a primary does not show yet, as when that waits for a replica. No stream
			// would carry it, and a fill would not see it. Nothing says which transactions have logged their commit, so all must end.
			var shown bool
			if shown, err = awaitWriters(ctx, conn, onPrimary, m.limit); shown {
				return start, nil
			}
		}
		if err == nil {
			_, err = postgres.Query(ctx, conn, "SELECT pg_drop_replication_slot("+sqltext.Literal(slot)+")")
		}
		if err != nil {
			return start, fmt.Errorf("check a new slot: %w", err)
		}
	}
}

// createSlot makes a temporary slot.
//
// Creation waits for the write transactions that are open, and holds WAL meanwhile. The member
// cannot tell whether a node that waits so is frozen. So each attempt has a time limit, and a long
// transaction is waited out with no slot. The limit doubles, for where those always overlap.
func (m *making) createSlot(ctx context.Context, target postgres.Target, conn *pgconn.PgConn, slot string) (start origin.StreamStart, err error) {
	standing, err := postgres.Query(ctx, conn, standingSQL)
	if len(standing) > 0 {
		if start.After, err = m.attemptSlot(ctx, target, conn, slot, copyAfter); err == nil && start.After == 0 {
			start.Copied = true
			start.After, err = queryLSN(ctx, conn, fmt.Sprintf("SELECT lsn FROM pg_copy_logical_replication_slot(%s, '%s', true)",
				sqltext.Literal(standing[0][0]), slot))
		}
	}
	for err == nil && start.After == 0 {
		var blocker string
		if blocker, err = oldestWriter(ctx, conn); err != nil {
			break
		}
		if start.After, err = m.attemptSlot(ctx, target, conn, slot, m.limit); err == nil && start.After == 0 {
			m.limit *= 2
			err = outwait(ctx, conn, blocker)
		}
	}
	if err == nil {
		start.From, err = restartOf(ctx, conn, slot)
	}
	if err != nil {
		return start, fmt.Errorf("create a slot: %w", err)
	}
	return start, nil
}

// restartOf returns the position from which a slot's decoder reads the log.
func restartOf(ctx context.Context, conn *pgconn.PgConn, slot string) (wal.LSN, error) {
	return queryLSN(ctx, conn, "SELECT restart_lsn FROM pg_replication_slots WHERE slot_name = "+sqltext.Literal(slot))
}

func queryLSN(ctx context.Context, conn *pgconn.PgConn, sql string) (wal.LSN, error) {
	rows, err := postgres.Query(ctx, conn, sql)
	if len(rows) != 1 {
		return 0, cmp.Or(err, errNoPosition)
	}
	return wal.ParseLSN(rows[0][0])
}

// oldestWriter returns the id of the oldest open write transaction, or "" if there is none.
func oldestWriter(ctx context.Context, conn *pgconn.PgConn) (string, error) {
	rows, err := postgres.Query(ctx, conn, "SELECT id FROM pg_snapshot_xmin(pg_current_snapshot()) id WHERE age(id::xid) > 0")
	if len(rows) == 0 {
		return "", err
	}
	return rows[0][0], nil
}

// outwait returns once a transaction is no longer the oldest writer.
func outwait(ctx context.Context, conn *pgconn.PgConn, blocker string) error {
	for blocker != "" {
		if oldest, err := oldestWriter(ctx, conn); err != nil || oldest != blocker {
			return err
		}
		time.Sleep(blockerPoll)
	}
	return nil
}

// ForceRecord makes a primary log and flush the list of its running transactions, by creating a
// temporary slot and dropping it. Slot creation on a replica waits for that record, and the
// flush completes a record that an open transaction has left half written. ForceRecord changes no
// data and takes no transaction id.
func ForceRecord(ctx context.Context, primary postgres.Target) error {
	conn, err := primary.Connect(ctx, postgres.ConnOptions{
		Purpose: postgres.ForceRecord,
		// The record is logged before creation waits for open transactions, so it need not finish.
		Settings: map[string]string{"lock_timeout": "10ms", "statement_timeout": "1s"},
	})
	if err != nil {
		return err
	}
	defer postgres.Close(conn)

	rows, err := postgres.Query(ctx, conn, `SELECT pg_catalog.pg_drop_replication_slot(
		(pg_catalog.pg_create_logical_replication_slot('`+slotName()+`', 'pgoutput', true)).slot_name)
		WHERE NOT pg_catalog.pg_is_in_recovery()`)
	if postgres.SQLState(err) == lockNotAvailable {
		return nil
	}
	if err == nil && len(rows) == 0 {
		return errors.New("the member is not a primary")
	}
	return err
}
