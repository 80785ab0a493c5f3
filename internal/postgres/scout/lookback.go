package scout

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
)

// LookBack looks for a landmark in a member's log, and then for the first record of a server's start or stop.
// With an error, the result says whether the member has removed that log.
func LookBack(ctx context.Context, target postgres.Target, request origin.Lookback, history wal.History, segment wal.LSN) (origin.LookbackResult, error) {
	result, err := lookBack(ctx, target, request, history, segment)
	if err == nil {
		return result, nil
	}
	const undefinedFile = "58P01"
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == undefinedFile {
		result.Outcome = origin.LogRemoved
	}
	return result, err
}

func lookBack(ctx context.Context, target postgres.Target, request origin.Lookback, history wal.History, segment wal.LSN) (origin.LookbackResult, error) {
	landmark := request.Landmark
	found, _, err := Survey(ctx, target, origin.SurveyRequest{Through: landmark.Through, History: history, Segment: segment})
	if err != nil {
		return origin.LookbackResult{}, err
	} else if found.Stamp != landmark.Stamp {
		return origin.LookbackResult{Outcome: origin.LandmarkMissing}, nil
	}
	result := origin.LookbackResult{Outcome: origin.LandmarkFound}
	if request.Through <= request.After {
		return result, nil
	}
	// The record may begin on the page before the one where it ends.
	log := newLogReader(max(request.After-request.After%pageBytes-pageBytes, fileBefore(request.After, segment)), segment)
	log.seeking = true
	err = readThrough(ctx, target, history, log, request.Through, func(r record) error {
		if r.interruptsRun() && request.After < r.end && r.end < request.Through {
			result.Interrupted = log.began
			return errArrived
		}
		return nil
	})
	if err != nil {
		return origin.LookbackResult{}, fmt.Errorf("look-back on %s: %w", target, cmp.Or(context.Cause(ctx), err))
	}
	return result, nil
}

// interruptsRun reports whether a server wrote the record as it stopped, recovered from a crash, or was promoted.
// One of these lies between the writes of any two runs. A recovery from a crash ends with the same kind of checkpoint as a stop.
func (r record) interruptsRun() bool {
	kind := r.info & 0xF0
	return r.manager == logManager && (kind == shutdownCheckpoint || kind == endOfRecovery)
}
