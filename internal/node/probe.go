package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/postgres/probe"
	"github.com/freshet/freshet/internal/reactor"
)

// probeTimeout includes connecting, and reading a changed catalog.
const probeTimeout = 2 * time.Second

// requests carries a keeper's requests for one member's probes, each of which names the locks
// to hold. There is one at a time.
type requests struct {
	waiting chan origin.Locks
	prober  atomic.Pointer[reactor.Task]
}

func newRequests() *requests { return &requests{waiting: make(chan origin.Locks, 1)} }

func (q *requests) post(locks origin.Locks) {
	q.waiting <- locks
	if task := q.prober.Load(); task != nil {
		task.Wake()
	}
}

// probeLoop answers the requests for one member.
func (r *runner) probeLoop(task *reactor.Task, member int, requests *requests) {
	requests.prober.Store(task)
	defer context.AfterFunc(r.ctx, task.Wake)()
	target := r.target(member)
	target.Task = task
	prober, failing := probe.New(target), false
	defer func() { prober.Close() }()
	for r.ctx.Err() == nil {
		if len(requests.waiting) == 0 {
			task.Wait(time.Hour)
			continue
		}
		locks := <-requests.waiting
		ctx, cancel := context.WithTimeout(r.ctx, probeTimeout)
		sample, err := prober.Probe(ctx, locks)
		cancel()
		if err == nil {
			if failing {
				r.logger.Info("member answers again", "member", target.Config().Name)
			}
			failing = false
			r.do(func(now clock.Instant) {
				r.booted[member] = sample.Booted
				r.keeper.Probed(now, member, sample)
			})
			continue
		}
		if !failing && r.ctx.Err() == nil {
			r.logger.Warn("probe failed", "member", target.Config().Name, "error", err)
		}
		failing = true
		r.do(func(now clock.Instant) { r.keeper.ProbeFailed(now, member, err) })
		if password := r.target(member).Password; password != target.Password {
			prober.Close()
			target.Password = password
			prober = probe.New(target)
		}
	}
}
