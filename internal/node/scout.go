package node

import (
	"context"
	"time"

	"github.com/freshet/freshet/internal/keeper"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/refusal"
	"github.com/freshet/freshet/internal/postgres/scout"
)

// scouting is a runner's scout. It belongs to the runner's lock.
type scouting struct {
	cancel context.CancelFunc
	// refused says that the last scout was turned away, and that the log has said so.
	refused bool
}

// OpenScout implements keeper.Effects.
func (r *runner) OpenScout(id keeper.ScoutID, member int, request origin.ScoutRequest) {
	r.queries[postgres.Scout]++
	ctx, cancel := context.WithCancel(r.ctx)
	r.scouting.cancel = cancel
	target := r.target(member)
	target.Probed = r.probed[member]
	logger := r.logger.With("member", target.Config().Name)
	r.workers.Go(func() {
		sink := &scoutSink{runner: r, id: id}
		err := scout.Run(ctx, target, request, sink)
		r.do(func(now clock.Instant) {
			refused := refusal.Lasting(err)
			if ctx.Err() != nil {
				if sink.started {
					logger.Info("scout closed")
				}
			} else if !refused || !r.scouting.refused {
				logger.Warn("scout ended", "error", err)
			}
			r.scouting.refused = refused
			r.keeper.ScoutEnded(now, id)
		})
	})
}

// CloseScout implements keeper.Effects.
func (r *runner) CloseScout() { r.scouting.cancel() }

// scoutSink passes what one scout finds to its keeper.
type scoutSink struct {
	runner  *runner
	id      keeper.ScoutID
	started bool
}

func (s *scoutSink) Started(start origin.ScoutStart) {
	s.started = true
	s.runner.logger.Info("a scout reads the keys that the stream lacks", "after", start.After)
	s.runner.do(func(now clock.Instant) { s.runner.keeper.ScoutStarted(now, s.id, start) })
}

func (s *scoutSink) Progress(commits []origin.Commit, through wal.LSN) {
	s.runner.do(func(now clock.Instant) { s.runner.keeper.ScoutProgress(now, s.id, commits, through) })
}

func (s *scoutSink) Inside(from, to wal.LSN) {
	s.runner.do(func(clock.Instant) { s.runner.keeper.ScoutInside(s.id, from, to) })
}

// surveyTimeout is less than nodes wait for a gap to be closed.
const surveyTimeout = 2 * time.Second

// Survey implements keeper.Effects.
func (r *runner) Survey(id keeper.StreamID, member int, request origin.SurveyRequest) {
	r.readLog(member, func(ctx context.Context, target postgres.Target) {
		found, also, err := scout.Survey(ctx, target, request)
		if err != nil {
			r.logger.Debug("cannot read a landmark of the WAL", "error", err)
		}
		r.do(func(now clock.Instant) { r.keeper.Surveyed(now, id, found, also...) })
	})
}

// LookBack implements keeper.Effects.
func (r *runner) LookBack(member int, request origin.Lookback, history wal.History, segment wal.LSN) {
	r.readLog(member, func(ctx context.Context, target postgres.Target) {
		result, err := scout.LookBack(ctx, target, request, history, segment)
		if err != nil {
			r.logger.Info("cannot check in the WAL that the primary has the log which the nodes knew", "error", err)
		}
		r.do(func(clock.Instant) { r.keeper.LookedBack(result) })
	})
}

// readLog has a worker read a member's physical log, once the node's spare sender there is free.
func (r *runner) readLog(member int, read func(context.Context, postgres.Target)) {
	r.queries[postgres.Survey]++
	target := r.target(member)
	target.Probed = r.probed[member]
	r.workers.Go(func() {
		spare := target.SpareSender()
		if spare.Acquire(r.ctx, 1) != nil {
			return
		}
		defer spare.Release(1)
		ctx, cancel := context.WithTimeout(r.ctx, surveyTimeout)
		defer cancel()
		read(ctx, target)
	})
}
