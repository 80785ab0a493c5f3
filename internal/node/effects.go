package node

import (
	"context"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/keeper"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/stream"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/reactor"
)

const forceTimeout = 2 * time.Second

// Send implements keeper.Effects.
func (r *runner) Send(to placement.NodeID, message protocol.Message) { r.node.send(to, message) }

// Probe implements keeper.Effects.
func (r *runner) Probe(member int, question origin.Question) {
	r.queries[postgres.Probe]++
	r.probes[member].post(question)
}

// Fill implements keeper.Effects.
func (r *runner) Fill(lease origin.Lease) {
	r.queries[fills]++
	r.filler.Fill(lease, func(fill origin.Fill) {
		r.filled.mu.Lock()
		defer r.filled.mu.Unlock()
		r.filled.list = append(r.filled.list, filledLease{lease.ID, fill})
		if len(r.filled.list) == 1 {
			r.node.loop.Soon(r.takeFills)
		}
	})
}

// filledLeases wait for the keeper, which takes a round trip's fills in one step.
type filledLeases struct {
	mu   sync.Mutex
	list []filledLease
}

type filledLease struct {
	id   origin.LeaseID
	fill origin.Fill
}

func (r *runner) takeFills() {
	r.filled.mu.Lock()
	list := r.filled.list
	r.filled.list = nil
	r.filled.mu.Unlock()
	r.do(func(now clock.Instant) {
		for _, filled := range list {
			r.keeper.Filled(now, filled.id, filled.fill)
		}
	})
}

// ForceRecord implements keeper.Effects.
func (r *runner) ForceRecord(primary int) {
	if !r.forcingRecord.CompareAndSwap(false, true) {
		return
	}
	r.queries[postgres.ForceRecord]++
	r.workers.Go(func() {
		defer r.forcingRecord.Store(false)
		ctx, cancel := context.WithTimeout(r.ctx, forceTimeout)
		defer cancel()
		if err := stream.ForceRecord(ctx, r.target(primary)); err != nil {
			r.logger.Debug("cannot force a WAL record", "member", r.target(primary).Config().Name, "error", err)
		}
	})
}

// OpenStream implements keeper.Effects.
func (r *runner) OpenStream(id keeper.StreamID, member int) {
	r.queries[postgres.Stream]++
	ctx, cancel := context.WithCancelCause(r.ctx)
	target := r.target(member)
	sink := &streamSink{now: clock.Now, runner: r, id: id, cancel: cancel, logger: r.logger.With("member", target.Config().Name)}
	r.stream = sink
	target.Probed = r.probed[member]
	r.goTask(func(task *reactor.Task) {
		r.do(func(clock.Instant) { sink.task = task })
		target.Loop = task
		err := r.node.runStream(ctx, target, sink)
		if ctx.Err() != nil {
			sink.logger.Info("stream closed", "reason", context.Cause(ctx))
		} else if last := r.streamFailure.Swap(new(err.Error())); last == nil || *last != err.Error() {
			sink.logger.Warn("stream ended", "error", err)
		}
		r.do(func(now clock.Instant) { r.keeper.StreamEnded(now, id, err) })
	})
}

// CloseStream implements keeper.Effects.
func (r *runner) CloseStream(_ keeper.StreamID, why error) { r.stream.cancel(why) }

// Confirm implements keeper.Effects.
func (r *runner) Confirm(_ keeper.StreamID, lsn wal.LSN) { r.stream.confirmable.Store(uint64(lsn)) }
