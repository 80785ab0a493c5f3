package traffic

import (
	"slices"
	"time"
)

const (
	// maxWorkers bounds a pacer's calls in flight, and so the memory that a stalled target can pin.
	maxWorkers = 200_000
	// A call that has taken longer than overdueAfter is looked at only that often.
	overdueAfter = 10 * time.Millisecond
)

// pool keeps a pacer's workers. It looks for those that have finished, because a list for them to
// join would make every answer wait for one lock.
type pool struct {
	// Each source has its own, so only some workers grow large slices or a goroutine. The one that
	// finished last goes first, while its memory is still in the processor's cache.
	idle                 [sources][]*worker
	all, recent, overdue []*worker
	nextOverdue          time.Duration
}

func (p *pool) busy() int { return len(p.recent) + len(p.overdue) }

func (p *pool) take(g *Generator, from source) (w *worker, ok bool) {
	if p.busy() == maxWorkers {
		return nil, false
	}
	if n := len(p.idle[from]); n > 0 {
		w, p.idle[from] = p.idle[from][n-1], p.idle[from][:n-1]
	} else {
		w = newWorker(g)
		p.all = append(p.all, w)
	}
	p.recent = append(p.recent, w)
	return w, true
}

// collect passes finished workers to count, and makes them idle.
func (p *pool) collect(now time.Duration, count func(*worker)) {
	finished := func(w *worker) bool {
		if w.unanswered.Load() > 0 {
			return false
		}
		count(w)
		p.idle[w.from] = append(p.idle[w.from], w)
		return true
	}
	if len(p.overdue) == 0 {
		p.nextOverdue = now + overdueAfter
	} else if now >= p.nextOverdue {
		p.overdue, p.nextOverdue = slices.DeleteFunc(touched(p.overdue), finished), now+overdueAfter
	}
	p.recent = slices.DeleteFunc(touched(p.recent), func(w *worker) bool {
		done := finished(w)
		if !done && now-w.due > overdueAfter {
			p.overdue = append(p.overdue, w)
			return true
		}
		return done
	})
}

// touched fetches what other cores wrote last. In one tight loop, the cache misses overlap.
func touched(workers []*worker) []*worker {
	for _, w := range workers {
		w.unanswered.Load()
	}
	return workers
}

func (p *pool) stop() {
	for _, w := range p.all {
		w.stop()
	}
}
