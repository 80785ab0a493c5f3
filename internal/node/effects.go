package node

import (
	"context"
	"time"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/keeper"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/placement"
	"github.com/freshet/freshet/internal/postgres/stream"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/reactor"
	"github.com/freshet/freshet/internal/wal"
)

const nudgeTimeout = 2 * time.Second

// Send implements keeper.Effects.
func (r *runner) Send(to placement.NodeID, message protocol.Message) { r.node.mesh.Send(to, message) }

// Probe implements keeper.Effects.
func (r *runner) Probe(member int, locks origin.Locks) { r.probes[member].post(locks) }

// Fill implements keeper.Effects.
func (r *runner) Fill(lease origin.Lease) {
	r.filler.Fill(lease, func(fill origin.Fill) {
		// The callback must not block, and may come while the lock is still held.
		go r.do(func(now clock.Instant) { r.keeper.Filled(now, lease.ID, fill) })
	})
}

// Nudge implements keeper.Effects.
func (r *runner) Nudge(primary int) {
	if !r.nudging.CompareAndSwap(false, true) {
		return
	}
	r.workers.Go(func() {
		defer r.nudging.Store(false)
		ctx, cancel := context.WithTimeout(r.ctx, nudgeTimeout)
		defer cancel()
		if err := stream.Nudge(ctx, r.target(primary)); err != nil {
			r.logger.Debug("nudge failed", "error", err)
		}
	})
}

// OpenStream implements keeper.Effects.
func (r *runner) OpenStream(id keeper.StreamID, member int) {
	ctx, cancel := context.WithCancel(r.ctx)
	target := r.target(member)
	sink := &streamSink{runner: r, id: id, cancel: cancel, logger: r.logger.With("member", target.Config().Name)}
	r.stream = sink
	target.Booted = r.booted[member]
	r.goTask(func(task *reactor.Task) {
		r.do(func(clock.Instant) { sink.task = task })
		target.Task = task
		err := stream.Run(ctx, target, sink)
		if ctx.Err() != nil {
			sink.logger.Info("stream closed")
		} else if last := r.streamFailure.Swap(new(err.Error())); last == nil || *last != err.Error() {
			sink.logger.Warn("stream ended", "error", err)
		}
		r.do(func(now clock.Instant) { r.keeper.StreamEnded(now, id, err) })
	})
}

// CloseStream implements keeper.Effects.
func (r *runner) CloseStream(keeper.StreamID) { r.stream.cancel() }

// Confirm implements keeper.Effects.
func (r *runner) Confirm(_ keeper.StreamID, lsn wal.LSN) { r.stream.confirmable.Store(uint64(lsn)) }
