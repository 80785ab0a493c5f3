package node

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/probe"
	"github.com/freshet/freshet/internal/postgres/refusal"
	"github.com/freshet/freshet/internal/reactor"
)

// requests carries a keeper's requests for one member's probes. There is one at a time.
type requests struct {
	waiting chan origin.Question
	prober  atomic.Pointer[reactor.Task]
	// reached is the origin.ServerTime that the last redial found, until the prober takes it.
	reached atomic.Int64
	// blind says that the last redial failed.
	blind atomic.Bool
}

func newRequests() *requests { return &requests{waiting: make(chan origin.Question, 1)} }

func (q *requests) post(question origin.Question) {
	q.waiting <- question
	if task := q.prober.Load(); task != nil {
		task.Wake()
	}
}

// probeLoop answers the requests for one member.
func (r *runner) probeLoop(task *reactor.Task, member int, requests *requests) {
	requests.prober.Store(task)
	defer context.AfterFunc(r.ctx, task.Wake)()
	tables, target := r.tables.Load(), r.target(member)
	target.Loop = task
	prober, failing := probe.New(target), false
	defer prober.Close()
	prober.Turn = func(ctx context.Context) (func(), error) {
		return r.node.turns.Take(ctx, target.Config().Address(), r.rank())
	}
	notices := notices{watchedAt: clock.Now(), began: clock.Now()}
	var claim probe.Claim
	var audit audit
	logger := r.logger.With("member", target.Config().Name)
	overdue := func() { r.do(func(now clock.Instant) { r.keeper.ProbeOverdue(now, member, probe.ErrOverdue) }) }
	for r.ctx.Err() == nil {
		if len(requests.waiting) == 0 {
			task.Wait(time.Hour)
			continue
		}
		question := <-requests.waiting
		if latest := r.tables.Load(); latest != tables {
			tables = latest
			prober.SetTables(*latest)
		}
		prober.SetInterlock(r.interlock())
		prober.Follow(origin.ServerTime(requests.reached.Swap(0)))
		ctx, vigil := r.node.redials.Watch(r.ctx, target, prober.Backend(), overdue)
		prober.Progress = vigil.Step
		sample, err := prober.Ask(ctx, question)
		if err == nil {
			err = notices.exchange(ctx, r.node, prober)
		}
		if err == nil {
			err = r.seekCompany(ctx, &claim, prober, question, &sample.Interlock)
		}
		if err != nil {
			err = cmp.Or(context.Cause(ctx), err)
		}
		vigil.End()
		r.yieldToShutdown(target, err)
		switch {
		case err != nil && !failing && r.ctx.Err() == nil:
			logger.Warn("probe failed", "error", err)
		case err == nil && failing:
			logger.Info("member answers again")
		}
		failing = err != nil
		if failing {
			r.do(func(now clock.Instant) { r.keeper.ProbeFailed(now, member, err) })
			continue
		}
		audit.annotate(r, task, member, &sample, question.History)
		if sample.Overheld {
			logger.Warn("giving up a stream whose slot holds more WAL than four times max_wal_size")
		}
		r.do(func(now clock.Instant) {
			r.probed[member] = postgres.IdentityOf(sample)
			r.keeper.Probed(now, member, sample)
		})
	}
}

// Redial implements keeper.Effects.
func (r *runner) Redial(member int, since clock.Instant) {
	r.queries[postgres.Redial]++
	r.workers.Go(func() {
		target, requests := r.target(member), r.probes[member]
		reached, err := r.node.redials.Redial(r.ctx, target, since)
		r.yieldToShutdown(target, err)
		// A lone address may lead to the old primary once more, after that has become a replica.
		if err == nil && (reached.Primary || len(r.probes) > 1) {
			requests.reached.Store(int64(reached.Booted))
		}
		var primary origin.ServerTime
		if reached.Primary {
			primary = reached.Booted
		}
		if wasBlind := requests.blind.Swap(err != nil); err != nil && !wasBlind && r.ctx.Err() == nil {
			r.logger.Warn("a new connection to a member failed", "member", target.Config().Name, "error", err)
		}
		r.do(func(now clock.Instant) { r.keeper.Redialed(now, member, max(since, reached.Left), primary, err) })
	})
}

// yieldToShutdown closes the fills' connections to a member that has turned a new one away. A smart shutdown waits for those, but not for WAL senders.
func (r *runner) yieldToShutdown(target postgres.Target, err error) {
	if refusal.ShuttingDown(err) {
		r.filler.HangUp(target.Config().URL)
	}
}
