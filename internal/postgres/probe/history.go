package probe

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
)

// loadHistory asks the member how it came to a timeline.
func loadHistory(ctx context.Context, conn *pgconn.PgConn, system wal.SystemID, timeline wal.Timeline) (wal.History, error) {
	history := wal.History{System: system, Timeline: timeline}
	if timeline == 1 {
		return history, nil // the first timeline has no history file
	}
	rows, err := postgres.Query(ctx, conn, fmt.Sprintf("TIMELINE_HISTORY %d", timeline))
	if err != nil {
		return history, fmt.Errorf("read the history of timeline %d: %w", timeline, err)
	}
	if len(rows) != 1 || len(rows[0]) != 2 {
		return history, errShape
	}
	history.Forks, history.Targeted, err = parseForks(rows[0][1])
	return history, err
}

// promoted is the reason that PostgreSQL gives, in any locale, for a fork at the end of all the log that it had.
const promoted = "no recovery target specified"

// parseForks reads a history file, whose lines are a timeline, its last LSN and a reason.
//
// A recovery names the timeline that it was heading for as its parent, even if it stopped before that one began.
// Its line then has a lower LSN than those above it, and it is there that the history leaves them all.
func parseForks(file string) (forks []wal.Position, targeted []wal.Timeline, err error) {
	for line := range strings.Lines(file) {
		fields := strings.Fields(line)
		if len(fields) == 0 || fields[0][0] == '#' {
			continue
		}
		timeline, err := strconv.ParseUint(fields[0], 10, 32)
		if err != nil || len(fields) < 2 {
			return nil, nil, fmt.Errorf("malformed timeline history line %q", line)
		}
		end, err := wal.ParseLSN(fields[1])
		if err != nil {
			return nil, nil, err
		}
		forks = append(forks, wal.Position{Timeline: wal.Timeline(timeline), LSN: end})
		for i := range forks {
			cut := forks[i].LSN > end || i == len(forks)-1 && strings.Join(fields[2:], " ") != promoted
			if forks[i].LSN = min(forks[i].LSN, end); cut && !slices.Contains(targeted, forks[i].Timeline) {
				targeted = append(targeted, forks[i].Timeline)
			}
		}
	}
	return forks, targeted, nil
}
