package scout

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/wal"
)

// maxBacklog is the most log that a scout reads to get to its starting point.
const maxBacklog = 4 << 30

// plan is what a scout has to know before it reads.
type plan struct {
	origin.ScoutStart
	tables       *tables
	segmentBytes wal.LSN
	// from is a record's start, before which no transaction that commits later than After has written.
	from wal.LSN
	// The tables were described as of some position up to describedAt. Until the scout has got
	// there, it may yet meet the commit that gave them this shape.
	describedAt wal.LSN
}

// startSQL borrows the promise of a stream's slot: the log from restart_lsn on is kept, and has
// the whole of every transaction that commits after confirmed_flush_lsn. It also makes sure that
// the sender, which takes no SQL, is a process of this server.
const startSQL = `SELECT restart_lsn, confirmed_flush_lsn, pg_size_bytes(current_setting('wal_segment_size'))
FROM pg_replication_slots
WHERE starts_with(slot_name, 'freshet_') AND database = current_database()
  AND restart_lsn IS NOT NULL AND confirmed_flush_lsn IS NOT NULL
  AND EXISTS (SELECT FROM pg_stat_activity WHERE pid = %d AND application_name = current_setting('application_name'))
ORDER BY confirmed_flush_lsn LIMIT 1`

// prepare returns a connection to a sender, and the plan for it.
func prepare(ctx context.Context, target postgres.Target, after wal.LSN) (*pgconn.PgConn, plan, error) {
	conn, err := target.Connect(ctx, postgres.Session{Purpose: postgres.Scout})
	if err != nil {
		return nil, plan{}, err
	}
	defer postgres.Close(conn)
	if rows, err := postgres.Query(ctx, conn, "SELECT WHERE pg_is_in_recovery()"); err != nil {
		return nil, plan{}, err
	} else if len(rows) == 0 {
		return nil, plan{}, errors.New("the member is a primary")
	}
	sender, err := Connect(ctx, target, postgres.Scout)
	if err != nil {
		return nil, plan{}, err
	}
	p := plan{ScoutStart: origin.ScoutStart{After: after}}
	if p.tables, p.Fingerprint, err = loadTables(ctx, conn, target.Spec); err == nil {
		err = p.locate(ctx, conn, sender)
	}
	if err != nil {
		postgres.Close(sender)
		return nil, plan{}, err
	}
	return sender, p, nil
}

func (p *plan) locate(ctx context.Context, conn, sender *pgconn.PgConn) error {
	slot, err := postgres.Query(ctx, conn, fmt.Sprintf(startSQL, sender.PID()))
	if err != nil {
		return fmt.Errorf("find a starting point: %w", err)
	}
	system, err := postgres.Query(ctx, sender, "IDENTIFY_SYSTEM")
	if err != nil {
		return fmt.Errorf("identify the system: %w", err)
	}
	if len(slot) != 1 || len(system) != 1 || len(system[0]) < 3 {
		return errors.New("the member has no stream's slot to start from")
	}
	from, fromErr := wal.ParseLSN(slot[0][0])
	confirmed, confirmedErr := wal.ParseLSN(slot[0][1])
	segmentBytes, segmentErr := strconv.ParseUint(slot[0][2], 10, 32)
	timeline, timelineErr := strconv.ParseUint(system[0][1], 10, 32)
	held, heldErr := wal.ParseLSN(system[0][2])
	p.from, p.After, p.describedAt = from, max(p.After, confirmed), held
	p.segmentBytes, p.Timeline = wal.LSN(segmentBytes), wal.Timeline(timeline)
	if p.After > from+maxBacklog {
		return fmt.Errorf("an open transaction may have begun %d MB of log ago", (p.After-from)>>20)
	}
	return errors.Join(fromErr, confirmedErr, segmentErr, timelineErr, heldErr)
}
