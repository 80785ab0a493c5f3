package stream

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/settings"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

const (
	// boundarySQL returns a position that lies inside no record, and whether the member is a primary.
	boundarySQL = `SELECT CASE WHEN replica THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_insert_lsn() END, NOT replica FROM pg_is_in_recovery() replica`
	// The function would stop at a primary's flush position, which can lie inside a commit's record.
	advanceSQL = `SELECT (pg_replication_slot_advance(%[1]s, %[2]s)).end_lsn
WHERE %[2]s <= CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END`
)

// outgrow advances a new slot until its decoder no longer reads the log of its making. It returns the new
// start, and whether that took less than the limit.
//
// The transactions that a new slot overlooks have all ended by its first start. What lasts is the decoder's view of the catalog
// from before then, and whatever it has cached under that view. A decoder that reads from a later position has neither:
// it builds its view from a saved state, in which all transactions that old count as ended.
//
// PostgreSQL saves such a state at a list of running transactions, and restarts from it once a later list shows that they have ended.
func (m *making) outgrow(ctx context.Context, target postgres.Target, conn *pgconn.PgConn, slot string, made origin.StreamStart) (origin.StreamStart, bool, error) {
	start := made
	m.awaitsRecords()
	for began := time.Now(); time.Since(began) < m.limit; time.Sleep(advancePause(time.Since(began))) {
		if ended, err := awaitWriters(ctx, conn, onPrimary, m.limit-time.Since(began)); !ended {
			return start, false, err
		}
		after, err := advance(ctx, target, conn, slot)
		if err == nil {
			start.After = max(start.After, after)
			start.From, err = restartOf(ctx, conn, slot)
		}
		if err != nil || start.From >= made.After {
			return start, err == nil, err
		}
	}
	return start, false, nil
}

// advancePause spaces advances out ever more, since the member logs each. But it ends an idle session, and the slot with it.
func advancePause(spent time.Duration) time.Duration {
	return min(max(blockerPoll, spent/8), settings.Patience/4)
}

// advance moves a slot to the end of the log, and returns that. It returns zero if that is not flushed yet.
func advance(ctx context.Context, target postgres.Target, conn *pgconn.PgConn, slot string) (wal.LSN, error) {
	boundary, err := postgres.Query(ctx, conn, boundarySQL)
	if len(boundary) != 1 {
		return 0, cmp.Or(err, errNoPosition)
	}
	if boundary[0][1] == "t" {
		_ = ForceRecord(ctx, target) // without a free slot, the primary's own lists have to do
	}
	moved, err := postgres.Query(ctx, conn, fmt.Sprintf(advanceSQL, sqltext.Literal(slot), sqltext.Literal(boundary[0][0])+"::pg_lsn"))
	if len(moved) == 0 {
		return 0, err
	}
	return wal.ParseLSN(moved[0][0])
}
