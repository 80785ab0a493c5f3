package rig

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/lab/bench/traffic"
	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/workload"
)

// drainPatience outlasts any write but a bulk transaction, which the sandbox waits out itself.
const drainPatience = 3 * time.Second

// routes lets writes skip the child while nothing can change hands. During a fault that may move
// a primary or a range, each write passes through the sandbox's gate.
type routes struct {
	mu     sync.Mutex
	info   sandbox.Info
	moving int
	// direct counts the writes in flight that skipped the gate.
	direct *sync.WaitGroup
}

func (r *routes) start(info sandbox.Info) { r.info, r.direct = info, new(sync.WaitGroup) }

// Route is the traffic.Router of the sandbox.
func (r *Rig) Route(ctx context.Context, id trips.ID) (traffic.Route, error) {
	r.routes.mu.Lock()
	if r.routes.moving == 0 {
		defer r.routes.mu.Unlock()
		dsn, err := r.routes.info.PrimaryFor(int64(id))
		if err != nil {
			return traffic.Route{}, err
		}
		r.routes.direct.Add(1)
		return traffic.Route{DSN: dsn, Done: r.routes.direct.Done}, nil
	}
	r.routes.mu.Unlock()

	// The child keeps the deadline, so that a ticket is never issued to a caller who has left.
	deadline, _ := ctx.Deadline()
	ctx = context.WithoutCancel(ctx)
	ticket, err := call[Ticket](ctx, r, "BeginWrite", Write{ID: id, Deadline: deadline})
	return traffic.Route{DSN: ticket.DSN, Done: func() { _, _ = call[none](ctx, r, "EndWrite", ticket) }}, err
}

// Fault runs a fault now, and returns when it has ended.
func (r *Rig) Fault(ctx context.Context, f workload.Fault) error {
	drains := f.Do == workload.Switchover || f.Do == workload.RangeMove
	if !drains && f.PromoteAfter == nil && f.Do != workload.PrimaryZombie {
		_, err := call[none](ctx, r, "Fault", f)
		return err
	}
	r.routes.mu.Lock()
	r.routes.moving++
	direct := r.routes.direct
	r.routes.mu.Unlock()
	if drains {
		drained := make(chan struct{})
		go func() {
			direct.Wait()
			close(drained)
		}()
		select {
		case <-drained:
		case <-time.After(drainPatience):
		}
	}
	_, faultErr := call[none](ctx, r, "Fault", f)

	r.routes.mu.Lock()
	defer r.routes.mu.Unlock()
	info, err := r.Info(ctx)
	if r.routes.moving--; r.routes.moving == 0 && err == nil {
		r.routes.start(info)
	}
	return errors.Join(faultErr, err)
}
