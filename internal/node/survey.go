package node

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/settings"
	"github.com/freshet/freshet/internal/postgres/survey"
)

// scanIdle is how long a connection is kept for the next stretch.
const scanIdle = 3 * time.Second

// scanJob is a stretch to read, and the server that must answer.
type scanJob struct {
	scan   *origin.Scan
	probed postgres.Identity
}

// offerScan passes on a stretch that is due. The caller holds the lock. The keeper asks for one at a time, so this never blocks.
func (r *runner) offerScan(now clock.Instant) {
	if scan := r.keeper.NextScan(now); scan != nil {
		r.scans <- scanJob{scan, r.probed[scan.Member]}
	}
}

// scanLoop reads the stretches, until the runner stops.
func (r *runner) scanLoop() {
	s := scanner{runner: r}
	defer s.hangUp()
	failing := false
	for {
		var idle <-chan time.Time
		if s.conn != nil {
			idle = time.After(scanIdle)
		}
		select {
		case <-r.ctx.Done():
			return
		case <-idle:
			s.hangUp()
		case job := <-r.scans:
			stretch, err := s.read(job)
			if err != nil {
				stretch = nil
			}
			failed := err != nil && !errors.Is(err, survey.ErrVoid)
			if failed {
				if s.hangUp(); !failing && r.ctx.Err() == nil {
					r.logger.Warn("cannot scan a table's keys", "table", job.scan.Table.Name, "error", err)
				}
			}
			failing = failed
			r.do(func(now clock.Instant) { r.keeper.Scanned(now, stretch) })
		}
	}
}

// scanner holds the connection of the last job.
type scanner struct {
	runner *runner
	conn   *pgconn.PgConn
	last   scanJob
}

func (s *scanner) read(job scanJob) (_ *origin.Stretch, err error) {
	ctx, cancel := context.WithTimeout(s.runner.ctx, 2*settings.Patience)
	defer cancel()
	if s.conn == nil || job.scan.Member != s.last.scan.Member || job.probed != s.last.probed {
		s.hangUp()
		target := s.runner.target(job.scan.Member)
		target.Probed = job.probed
		if s.conn, err = survey.Connect(ctx, target); err != nil {
			return nil, err
		}
	}
	s.last = job
	return survey.Read(ctx, s.conn, job.scan)
}

func (s *scanner) hangUp() {
	if s.conn != nil {
		postgres.Close(s.conn)
		s.conn = nil
	}
}
