package scout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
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
	// forks end the earlier timelines that the scout has to read.
	forks []wal.Position
}

// senderSQL makes sure that the sender, which takes no SQL, is a process of this server.
const senderSQL = `SELECT pg_size_bytes(current_setting('wal_segment_size')) FROM pg_stat_activity
WHERE pid = %d AND application_name = current_setting('application_name')`

// restartSQL borrows the origin.Restart of a stream's slot, which also keeps the log from there on.
const restartSQL = `SELECT restart_lsn, confirmed_flush_lsn FROM pg_replication_slots
WHERE starts_with(slot_name, 'freshet_') AND database = current_database()
  AND restart_lsn IS NOT NULL AND confirmed_flush_lsn IS NOT NULL
ORDER BY confirmed_flush_lsn LIMIT 1`

// prepare returns a connection to a sender, and the plan for it.
func prepare(ctx context.Context, target postgres.Target, request origin.ScoutRequest) (*pgconn.PgConn, plan, error) {
	conn, err := target.Connect(ctx, postgres.ConnOptions{Purpose: postgres.Scout})
	if err != nil {
		return nil, plan{}, err
	}
	defer postgres.Close(conn)
	sender, err := Connect(ctx, target, postgres.Scout)
	if err != nil {
		return nil, plan{}, err
	}
	p := plan{ScoutStart: origin.ScoutStart{After: request.After}, from: request.From, forks: request.History.Forks}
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
	if p.from == 0 {
		slot, err := postgres.Query(ctx, conn, restartSQL)
		if err != nil || len(slot) != 1 {
			return fmt.Errorf("find a starting point: %w", cmp.Or(err, errors.New("the member has no stream's slot")))
		}
		from, fromErr := wal.ParseLSN(slot[0][0])
		confirmed, confirmedErr := wal.ParseLSN(slot[0][1])
		if p.from, p.After = from, max(p.After, confirmed); fromErr != nil || confirmedErr != nil {
			return errors.Join(fromErr, confirmedErr)
		}
	}
	server, serverErr := postgres.Query(ctx, conn, fmt.Sprintf(senderSQL, sender.PID()))
	system, systemErr := postgres.Query(ctx, sender, "IDENTIFY_SYSTEM")
	if err := errors.Join(serverErr, systemErr); err != nil {
		return fmt.Errorf("identify the system: %w", err)
	}
	if len(server) != 1 || len(system) != 1 || len(system[0]) < 3 {
		return errors.New("the sender is not on the server that was probed")
	}
	segmentBytes, segmentErr := strconv.ParseUint(server[0][0], 10, 32)
	timeline, timelineErr := strconv.ParseUint(system[0][1], 10, 32)
	held, heldErr := wal.ParseLSN(system[0][2])
	p.segmentBytes, p.Timeline, p.Described = wal.LSN(segmentBytes), wal.Timeline(timeline), held
	if p.Described > p.from+maxBacklog {
		return fmt.Errorf("it would have to start %d MB of log ago", (p.Described-p.from)>>20)
	}
	return errors.Join(segmentErr, timelineErr, heldErr)
}
