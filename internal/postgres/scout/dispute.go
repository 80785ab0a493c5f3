package scout

import (
	"context"
	"errors"
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/changes"
)

// nameKeys reads the log again, from before the start of every write past the fork. It returns ErrWritten unless it can list all their keys.
func (a *Audit) nameKeys(ctx context.Context, target postgres.Target, sample *origin.Sample, from wal.LSN) (*origin.Dispute, error) {
	conn, err := target.Connect(ctx, postgres.ConnOptions{Purpose: postgres.Survey})
	if err != nil {
		return nil, err
	}
	tables, fingerprint, err := loadTables(ctx, conn, target.Spec)
	if postgres.Close(conn); err != nil {
		return nil, err
	}
	d := newDecoder(tables, origin.ScoutStart{After: a.Fork}, new(changes.Memory))
	d.sameCatalog, d.statistics = true, a.statistics
	defer d.close()

	dispute, log := &origin.Dispute{Fingerprint: fingerprint}, newLogReader(from, sample.Segment)
	log.seeking = true
	return dispute, readThrough(ctx, target, sample.History, log, sample.Held, func(r record) error {
		err := d.decode(r)
		unlisted := func(c origin.Commit) bool { return !dispute.Add(c) }
		if errors.Is(err, errCatalog) || slices.ContainsFunc(d.take(), unlisted) {
			return ErrWritten
		}
		return err
	})
}
