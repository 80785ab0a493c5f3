package traffic

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/bench/check"
	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/bench/stall"
	"github.com/freshet/freshet/internal/lab/bench/trips"
)

// Watcher is a Target that has watches.
type Watcher interface {
	// Watch is the Go client's, in a new session.
	Watch(ctx context.Context, key string) iter.Seq2[freshet.Row, error]
}

// watchers are a generator's share of a workload's, each on a goroutine of its own.
type watchers struct {
	*Generator
	target     Watcher
	notCurrent atomic.Int64
	stalls     func() []stall.Stall
	// end is when they stop. Stopping a million takes a while, in which nothing is judged.
	end time.Duration

	mu    sync.Mutex
	tally report.WatchTally
	err   error
}

// watch runs the watchers until ctx ends. They all start at once, and are dealt over the active rows in order of rank.
func (g *Generator) watch(ctx context.Context) (report.WatchTally, error) {
	target, able := g.target.(Watcher)
	if !able {
		return report.WatchTally{}, errors.New("the workload has watches, and this cache has none")
	}
	ws := &watchers{Generator: g, target: target, end: g.Workload.Duration.Duration()}
	recorder := stall.NewRecorder(g.Now)
	ws.stalls = recorder.Stalls
	// The recorder outlasts the watchers. Without it, the time since its last sample would pass for a stall.
	recording, stopRecording := context.WithCancel(context.WithoutCancel(ctx))
	defer stopRecording()
	go recorder.Run(recording)
	var running sync.WaitGroup
	running.Go(func() { ws.sample(ctx) })
	each := g.Workload.Watches.Count / g.Share.Generators
	for rank := range each {
		for shard := range g.shards {
			running.Go(func() { ws.run(ctx, shard, rank) })
		}
	}
	running.Wait()
	ws.tally.Watchers = each * len(g.shards)
	for _, s := range recorder.Stalls() {
		if s.From < ws.end {
			ws.tally.Stalls.Add(s)
		}
	}
	return ws.tally, ws.err
}

func (ws *watchers) sample(ctx context.Context) {
	for at := time.Duration(0); at < ws.end; at += report.WatchSlot {
		select {
		case <-ctx.Done():
			return
		case <-time.After(at - ws.Now()):
			ws.tally.NotCurrent = append(ws.tally.NotCurrent, ws.notCurrent.Load())
		}
	}
}

func (ws *watchers) run(ctx context.Context, shard, rank int) {
	for p := ws.shards[shard]; ctx.Err() == nil && ws.Now() < ws.end; rank = rand.Int() {
		ws.churning.RLock()
		key := *p.rank(rank % len(p.active))
		ws.churning.RUnlock()
		ws.follow(ctx, key)
	}
}

// follow watches a row for one lifetime.
func (ws *watchers) follow(ctx context.Context, key trips.Key) {
	stopAt := ws.end
	if mean := ws.Workload.Watches.Lifetime.Duration(); mean > 0 {
		lifetime := time.Duration(rand.ExpFloat64() * float64(mean))
		stopAt = min(stopAt, ws.Now()+lifetime)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if stopAt < ws.end { // A million timers would take a core of Go's scheduler.
		defer time.AfterFunc(stopAt-ws.Now(), cancel).Stop()
	}
	state, lapsed := check.Watch{Key: key, Stalls: ws.stalls}, false
	for row, err := range ws.target.Watch(ctx, ws.Share.ID(key).CacheKey()) {
		now := ws.Now()
		if ctx.Err() != nil || now >= stopAt {
			break
		}
		switch {
		case err == nil:
			ws.Checker.Told(&state, now, row, ws.woke)
		case errors.Is(err, freshet.ErrWriteLost):
			ws.Checker.ToldWatchLost(&state, now)
		case errors.Is(err, freshet.ErrNotCurrent), errors.Is(err, freshet.ErrClosed):
			ws.Checker.Doubts(&state, now)
		default:
			ws.fail(ctx, err)
		}
		if lapsed != (err != nil) {
			lapsed = !lapsed
			ws.count(lapsed)
		}
	}
	ws.Checker.Doubts(&state, min(ws.Now(), stopAt))
	if lapsed {
		ws.count(false)
	}
}

func (ws *watchers) count(lapsed bool) {
	if lapsed {
		ws.notCurrent.Add(1)
	} else {
		ws.notCurrent.Add(-1)
	}
}

func (ws *watchers) woke(acked, took time.Duration) {
	if acked >= 0 {
		ws.mu.Lock()
		defer ws.mu.Unlock()
		ws.tally.WakeUps.Add(took)
	}
}

// fail keeps an error that ends a watch, and holds the watcher so that it does not meet the same again and again.
func (ws *watchers) fail(ctx context.Context, err error) {
	ws.mu.Lock()
	ws.err = err
	ws.mu.Unlock()
	<-ctx.Done()
}
