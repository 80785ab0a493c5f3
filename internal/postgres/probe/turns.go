package probe

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/config"
)

const (
	// A node sets up at most mostTurns sessions at one address at once. Only a shard's first keeper may have those past spareTurns.
	mostTurns, spareTurns = 4, 2
	// A turn ends longestTurn after its login, so that a large catalog or a distant server holds up no other shard for long.
	longestTurn = time.Second
)

// Turns limits the probe sessions that a node sets up at one address. A stall ends all that a server has, and calls in
// every shard's reserves. Were they all set up at once, none would be ready before the last, and the application's own
// logins would time out among them. Its zero value is ready.
type Turns struct {
	mu     sync.Mutex
	queues map[config.Address]*queue
}

type queue struct {
	taken int
	// waiting is in the order of rank, and then of arrival.
	waiting []*turn
}

// turn is the right to set up one session. Begun is closed when it is granted.
type turn struct {
	rank  int
	begun chan struct{}
}

func (t *turn) fitsBeside(taken int) bool {
	return taken < spareTurns || (t.rank == 0 && taken < mostTurns)
}

// Take waits for a turn, for a keeper of a rank. The result ends the turn, and may be called more than once.
func (ts *Turns) Take(ctx context.Context, address config.Address, rank int) (end func(), err error) {
	t := &turn{rank: rank, begun: make(chan struct{})}
	ts.change(address, func(q *queue) {
		q.waiting = append(q.waiting, t)
		slices.SortStableFunc(q.waiting, func(a, b *turn) int { return a.rank - b.rank })
	})
	end = sync.OnceFunc(func() {
		ts.change(address, func(q *queue) {
			if i := slices.Index(q.waiting, t); i >= 0 {
				q.waiting = slices.Delete(q.waiting, i, i+1)
			} else {
				q.taken--
			}
		})
	})
	select {
	case <-t.begun:
		return end, nil
	case <-ctx.Done():
		end()
		return nil, ctx.Err()
	}
}

// change edits an address's queue, and grants the turns that then fit.
func (ts *Turns) change(address config.Address, edit func(*queue)) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.queues == nil {
		ts.queues = map[config.Address]*queue{}
	}
	q := ts.queues[address]
	if q == nil {
		q = new(queue)
		ts.queues[address] = q
	}
	edit(q)
	for len(q.waiting) > 0 && q.waiting[0].fitsBeside(q.taken) {
		close(q.waiting[0].begun)
		q.waiting, q.taken = q.waiting[1:], q.taken+1
	}
	if q.taken == 0 {
		delete(ts.queues, address)
	}
}

// awaitTurn returns the function that ends the prober's turn.
func (p *Prober) awaitTurn(ctx context.Context) (end func(), err error) {
	if p.Turn == nil {
		return func() {}, nil
	}
	p.target.Caller().Leave()
	p.progress()
	return p.Turn(ctx)
}
