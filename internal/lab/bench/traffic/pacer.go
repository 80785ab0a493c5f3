package traffic

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/freshet/freshet/internal/lab/bench/check"
	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/nap"
)

// pacer sends some of a generator's calls. Its goroutine alone touches it, except for the errands.
type pacer struct {
	*Generator
	// These are the pacer's parts of the reads of hot rows, and of the ordinary reads.
	hotShare, readShare float64

	rng     *rand.Rand
	mix     mix
	tally   *report.Tally
	workers pool
	names   strings.Builder

	mu      sync.Mutex
	errands []func()
	stopped bool
}

// deadlineGrain is how long calls share one context. A call is given up to that much longer than
// its timeout, but an answer that comes after the timeout still counts as none.
const deadlineGrain = 5 * time.Millisecond

// burst is how many calls the pacer sends before it collects finished workers. Without a limit, a
// pacer that is behind keeps making new ones, which are slower, and never catches up.
const burst = 256

// longestSleep bounds how long an idle pacer keeps errands waiting.
const longestSleep = 20 * time.Millisecond

// Run sends the load from the start of warm-up to the end, and returns once every call has ended.
func (g *Generator) Run(ctx context.Context) (*report.Tally, error) {
	var others sync.WaitGroup
	for _, helper := range g.helpers {
		others.Go(func() { helper.pace(ctx) })
	}
	if g.groups != nil {
		others.Go(func() { g.groups.run(ctx) })
	}
	sending, stop := context.WithCancel(ctx)
	others.Go(func() { g.handOver(sending) })
	whole := report.NewTally(g.Workload, g.Share.Shards)
	var untimed error
	if g.Breakdown {
		others.Go(func() { untimed = g.timeBareTrips(sending, whole) })
	}
	var unwatched error
	if g.Workload.Watches != nil {
		others.Go(func() { whole.Watches, unwatched = g.watch(sending) })
	}
	g.main.pace(ctx)
	stop()
	others.Wait()
	g.breakdown.addTo(whole)
	for _, p := range g.pacers() {
		if err := whole.Merge(p.tally); err != nil {
			return nil, err
		}
	}
	return whole, errors.Join(ctx.Err(), untimed, unwatched)
}

func (p *pacer) pace(ctx context.Context) {
	defer p.stopErrands()
	sleeper := nap.New()
	defer sleeper.Close()
	defer p.workers.stop()

	w := p.Workload
	p.begin()
	deadline := sharedDeadline{until: p.mix.next}
	for end, sent := w.Duration.Duration(), 0; p.mix.next < end && ctx.Err() == nil || p.workers.busy() > 0; {
		if sent < burst {
			sleeper.Sleep(p.untilTick())
		}
		p.collect()
		p.runErrands()
		if sent = 0; ctx.Err() == nil {
			sent = p.sendDue(ctx, &deadline, min(p.Now(), end-1))
		}
	}
}

// untilTick passes over the ticks that would find nothing to do.
func (p *pacer) untilTick() time.Duration {
	now := p.Now()
	wake := now
	if p.workers.busy() == 0 {
		wake = min(max(p.mix.next, now), now+longestSleep)
	}
	return wake - now + p.Tick - (wake%p.Tick+p.Tick)%p.Tick
}

type sharedDeadline struct {
	ctx   context.Context
	until time.Duration
}

func (d *sharedDeadline) renew(parent context.Context, p *pacer, due time.Duration) {
	d.until = due + deadlineGrain
	ctx, cancel := context.WithDeadline(parent, p.zero.Add(d.until+p.Workload.Timeout()))
	_ = cancel // The deadline releases it. Cancelling sooner would cut the calls short.
	d.ctx = ctx
}

// sendDue starts up to a burst of the calls that are due by now, and returns how many. Each step is
// a loop of its own, so that the cache misses of different calls overlap.
func (p *pacer) sendDue(ctx context.Context, deadline *sharedDeadline, now time.Duration) (sent int) {
	drawn := make([]*worker, 0, burst)
	if p != p.main {
		p.churning.RLock()
	}
	for ; sent < burst && p.mix.next <= now; sent++ {
		from := p.drawSource()
		w, ok := p.workers.take(p.Generator, from)
		if !ok {
			w = &worker{}
		}
		if p.draw(&w.call, from); ok {
			drawn = append(drawn, w)
			p.name(w)
		} else {
			w.giveUp()
			p.count(w)
		}
		p.advance()
	}
	if p != p.main {
		p.churning.RUnlock()
	}
	for _, w := range drawn {
		if w.session != check.NoSession {
			p.sessions[w.session].last.Load()
		}
	}
	for _, w := range drawn {
		if w.due >= deadline.until {
			deadline.renew(ctx, p, w.due)
		}
		w.start(deadline.ctx)
	}
	return sent
}

// name spells a call's keys. Some hundreds share one allocation.
func (p *pacer) name(w *worker) {
	w.names = w.names[:0]
	var buffer [32]byte
	for _, key := range w.keys {
		name := key.View().AppendCacheKey(buffer[:0], p.Share.ID(key))
		if p.names.Cap()-p.names.Len() < len(name) {
			p.names.Reset()
			p.names.Grow(8 << 10)
		}
		p.names.Write(name)
		w.names = append(w.names, p.names.String()[p.names.Len()-len(name):])
	}
}

// churn changes the parts that rows play.
func (p *pacer) churn(change func()) {
	p.churning.Lock()
	defer p.churning.Unlock()
	change()
}

func (p *pacer) collect() { p.workers.collect(p.Now(), p.count) }

func (p *pacer) count(w *worker) {
	t, shard := p.tally, p.Share.Shard(w.keys[0])
	t.Sent(w.due, w.started-w.due)
	if i := slices.IndexFunc(w.outcomes, func(o outcome) bool { return o.err != nil }); i >= 0 && w.due >= 0 {
		t.Error(reason(w.outcomes[i].err), 1)
	}
	switch first := w.outcomes[0]; w.class {
	case report.Multi:
		slowest := time.Duration(0)
		for i, o := range w.outcomes {
			t.Key(w.due, p.Share.Shard(w.keys[i]), o.latency)
			slowest = max(slowest, o.latency)
		}
		t.MultiGet(w.due, slowest)
	case report.Chain:
		due := w.due
		for i, o := range w.outcomes {
			t.Get(report.Ordinary, w.due, p.Share.Shard(w.keys[i]), o.latency)
			due = min(due+o.latency, w.due+report.Unanswered)
		}
		t.Chain(w.due, due-w.due)
	case report.Write:
		t.Write(w.due, shard, first.latency)
		if len(w.outcomes) > 1 {
			t.Get(report.OwnWrite, w.due+first.latency, shard, w.outcomes[1].latency)
		}
		if w.change == insert && first.err == nil {
			p.churn(func() { p.shards[shard].born(w.keys[0].Trip(), p.Workload.Data.Churn, p.rng) })
		}
	default:
		t.Get(w.class, w.due, shard, first.latency)
	}
}

// reason puts N for each number in an error, so that errors of one kind are counted together.
func reason(err error) string {
	text := err.Error()
	inNumber := false
	return strings.Map(func(r rune) rune {
		wasInNumber := inNumber
		switch inNumber = unicode.IsDigit(r); {
		case !inNumber:
			return r
		case wasInNumber:
			return -1
		}
		return 'N'
	}, text[:min(len(text), 200)])
}

func (p *pacer) runErrands() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, errand := range p.errands {
		errand()
	}
	p.errands = nil
}

func (p *pacer) stopErrands() {
	p.mu.Lock()
	p.stopped = true
	p.mu.Unlock()
	p.runErrands()
}
