package scout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
)

// ErrWritten says that a log has the commit of a write.
var ErrWritten = errors.New("a write was committed")

var errBeganEarlier = errors.New("a transaction was committed whose start has not been read")

// statisticsOIDs are those of pg_statistic, pg_statistic_ext_data and their TOAST tables.
var statisticsOIDs = []uint32{2619, 2840, 3429, 3430}

// Audit reads a deposed primary's log past its fork, to show that it has committed no write there. ANALYZE and a rollback
// end a transaction as a write does, so no snapshot can show that.
type Audit struct {
	Fork wal.LSN
	// NamesKeys holds only for the first reading. If that finds writes, Dispute has their keys.
	NamesKeys bool
	Dispute   *origin.Dispute
	// written says that the commit of another write has been read.
	written bool
	// The log has been read through one position, and the next record begins at another.
	through, next wal.LSN
	// All records of the transactions from firstWhole on have been read. It is zero until the log has told.
	firstWhole origin.XID
	// writers has the open transactions that have written.
	writers map[origin.XID]bool
	// statistics describes statisticsOIDs in the shard's database. Giving one a new file counts as a write.
	statistics []storage
}

// Extend returns nil if no write's commit lies between the fork and the end of the log that a sample shows, but for those of Dispute.
func (a *Audit) Extend(ctx context.Context, target postgres.Target, sample *origin.Sample) (err error) {
	// A log that ends earlier is a twin's, or has been restored, and shares nothing that it gains.
	a.Fork = min(a.Fork, sample.Held)
	switch {
	case sample.Held <= max(a.Fork, a.through):
	case a.next != 0:
		err = a.read(ctx, target, sample, newLogReader(a.next, sample.Segment))
	default:
		err = a.begin(ctx, target, sample)
	}
	if a.written {
		err = ErrWritten
	}
	if err != nil {
		*a = Audit{Fork: a.Fork}
		return fmt.Errorf("audit of %s: %w", target, cmp.Or(context.Cause(ctx), err))
	}
	a.NamesKeys = false
	return nil
}

func (a *Audit) begin(ctx context.Context, target postgres.Target, sample *origin.Sample) (err error) {
	a.statistics, err = describeStatistics(ctx, target)
	err = cmp.Or(err, errBeganEarlier)
	for from := fileBefore(a.Fork, sample.Segment); errors.Is(err, errBeganEarlier) && from+farLog >= a.Fork; from = fileBefore(from, sample.Segment) {
		log := newLogReader(from, sample.Segment)
		log.seeking, a.firstWhole, a.writers = true, 0, map[origin.XID]bool{}
		if err = a.read(ctx, target, sample, log); err == nil && a.written && a.NamesKeys {
			a.Dispute, err = a.nameKeys(ctx, target, sample, from)
			a.written = err != nil
		}
	}
	return err
}

func describeStatistics(ctx context.Context, target postgres.Target) ([]storage, error) {
	conn, err := target.Connect(ctx, postgres.ConnOptions{Purpose: postgres.Survey})
	if err != nil {
		return nil, err
	}
	defer postgres.Close(conn)
	return describe(ctx, conn, statisticsOIDs)
}

func (a *Audit) read(ctx context.Context, target postgres.Target, sample *origin.Sample, log *logReader) error {
	err := readThrough(ctx, target, sample.History, log, sample.Held, a.note)
	a.through, a.next = sample.Held, max(log.through, log.next)
	return err
}

func (a *Audit) note(r record) error {
	p, err := r.open()
	if err != nil {
		return err
	}
	switch op := r.info & operationMask; {
	case r.manager == standbyManager && op == runningTransactions:
		p.main.Take(12) // how many are running
		a.firstWhole = cmp.Or(a.firstWhole, p.main.xid())
	case r.manager == logManager && r.info&0xF0 == shutdownCheckpoint:
		p.main.Take(24) // where replay would begin, and on which timeline
		a.firstWhole = cmp.Or(a.firstWhole, p.main.xid())
	case r.manager == transactionManager && (op == commit || op == commitPrepared || op == abort || op == abortPrepared):
		return a.end(r, p, r.end > a.Fork && (op == commit || op == commitPrepared))
	case r.xid != 0 && writesBeside(a.statistics, r, p.file):
		if a.writers[r.xid] = true; len(a.writers) > maxOpen {
			return errTooManyOpen
		}
	}
	return p.main.err()
}

func (a *Audit) end(r record, p payload, counts bool) error {
	xids, _, err := r.ended(p.main, nil)
	if err != nil {
		return err
	}
	a.written = a.written || counts && slices.ContainsFunc(xids, func(xid origin.XID) bool { return a.writers[xid] })
	if counts && (a.firstWhole == 0 || xids[len(xids)-1].Before(a.firstWhole)) {
		return errBeganEarlier
	}
	for _, xid := range xids {
		delete(a.writers, xid)
	}
	return nil
}

// writesBeside reports whether a record may change a row that the shard's database sees, other than the planner's statistics.
func writesBeside(statistics []storage, r record, f file) bool {
	seen := f.Database == 0 || f.Database == statistics[0].File.Database
	isStatistics := slices.ContainsFunc(statistics, func(s storage) bool { return s.File == f })
	return r.changesRows() && seen && !isStatistics || r.manager >= firstCustomManager
}
