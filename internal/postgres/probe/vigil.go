package probe

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/refusal"
)

const (
	// stepPatience is how long a step of a probe may take before it is overdue. Most probes have one step.
	stepPatience = 2 * time.Second
	// longestStep ends the wait for a backend that hangs in the middle of its work.
	longestStep = 30 * time.Second
	// witnessLead lets probes that fell silent in one round share a witness.
	witnessLead = 100 * time.Millisecond
	// A server that answers a witness within quickLogin is not what holds up a probe's own login.
	quickLogin = stepPatience / 4
)

// ErrOverdue says that a step of a probe has run out of patience.
var ErrOverdue = fmt.Errorf("it does not answer: %w", context.DeadlineExceeded)

// Backend is the process that serves a probe's session. It is zero while the probe connects.
type Backend struct {
	booted origin.ServerTime
	pid    origin.PID
}

// Vigil tells a slow probe from a dead connection. To drop a slow one would feed an overload:
//
//  1. A busy server takes too long over one probe, and its session is closed.
//  2. The next probe must log in and read the whole catalog, which takes longer still.
//
// So a new connection, the witness, looks for the session of an overdue probe. The probe is given up only if a new
// session would do better. A late answer is safe, since it is dated by its question.
type Vigil struct {
	redials *Redials
	target  postgres.Target
	overdue func()
	timer   *time.Timer
	// ctx is the probe's, and giveUp ends it.
	ctx    context.Context //nolint:containedctx // the timer's function has no caller to take it from
	giveUp context.CancelCauseFunc

	mu   sync.Mutex
	step step
}

// step is a part of a probe.
type step struct {
	began   clock.Instant
	backend Backend
}

// Watch begins the vigil over one probe, which must use the context. Overdue is called, from another
// goroutine, whenever a step has run out of patience. That call may come just after End.
func (rs *Redials) Watch(ctx context.Context, target postgres.Target, backend Backend, overdue func()) (context.Context, *Vigil) {
	v := &Vigil{redials: rs, target: target, overdue: overdue, step: step{clock.Now(), backend}}
	v.ctx, v.giveUp = context.WithCancelCause(ctx)
	v.mu.Lock()
	defer v.mu.Unlock()
	v.timer = time.AfterFunc(stepPatience, v.inquire)
	return v.ctx, v
}

// Step says that the probe has come to its next step. It fits Prober.Progress.
func (v *Vigil) Step(backend Backend) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.step = step{clock.Now(), backend}
	v.timer.Reset(stepPatience)
}

// End ends the vigil and its context.
func (v *Vigil) End() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.timer.Stop()
	v.giveUp(nil)
}

func (v *Vigil) inquire() {
	v.mu.Lock()
	late := v.step
	v.mu.Unlock()
	v.overdue()
	asked := clock.Now()
	witness := newRequest(v.target, asked.Add(-witnessLead))
	witness.witness = true
	reached, err := v.redials.serve(v.ctx, witness)
	now := clock.Now()

	v.mu.Lock()
	defer v.mu.Unlock()
	switch {
	case v.step != late || v.ctx.Err() != nil: // The probe has gone on meanwhile.
	case now.Sub(late.began) < longestStep && late.backend.worthWaiting(reached, err, now.Sub(asked)):
		v.timer.Reset(stepPatience - now.Sub(asked))
	default:
		v.giveUp(ErrOverdue)
	}
}

// worthWaiting takes the outcome of a witness, and how long that took.
func (b Backend) worthWaiting(reached Reached, err error, took time.Duration) bool {
	switch {
	case err != nil:
		// A new session would get no further. Any other failure is better reported by the next probe.
		return pgconn.Timeout(err) || errors.Is(err, context.DeadlineExceeded) || refusal.Full(err)
	case b == Backend{}:
		return took > quickLogin
	}
	return reached.Booted == b.booted && slices.Contains(reached.working, b.pid)
}

// Backend returns that of the prober's session.
func (p *Prober) Backend() Backend {
	if p.session == nil {
		return Backend{}
	}
	return Backend{p.session.booted, origin.PID(p.session.conn.PID())}
}
