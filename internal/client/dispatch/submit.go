package dispatch

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
)

// Receiver takes the result for keys[index]. The row is valid only during the call, which may run
// on one of the dispatcher's goroutines, and must not block.
type Receiver interface {
	Receive(index int, row []byte, err error)
}

// ReceiverFunc is a function as a Receiver.
type ReceiverFunc func(index int, row []byte, err error)

// Receive implements Receiver.
func (f ReceiverFunc) Receive(index int, row []byte, err error) { f(index, row, err) }

// Request is what the keys of one submission have in common.
type Request struct {
	Mode read.Mode
	// Session is nil for reads without one.
	Session *token.Session
	// Behalf is set by a node that forwards, and for a background read.
	Behalf read.Behalf
}

// Submit starts a read of each key. The receiver may be called before it returns.
func (d *Dispatcher) Submit(ctx context.Context, request Request, receiver Receiver, keys ...string) {
	d.submit(ctx, request, receiver, false, keys)
}

// Wait reads each key, and passes its result to the receiver on the calling goroutine. That
// receiver may keep the row.
func (d *Dispatcher) Wait(ctx context.Context, request Request, receive func(index int, row []byte, err error), keys ...string) {
	if len(keys) == 0 {
		return
	}
	w := waiterPool.Get().(*waiter)
	if cap(w.results) < len(keys) {
		w.results = make([]result, len(keys))
	}
	w.results = w.results[:len(keys)]
	w.missing.Store(int64(len(keys)))
	d.submit(ctx, request, w, true, keys)
	// There is no need to watch the context: a sweep ends the calls whose context is done.
	<-w.done
	for i, result := range w.results {
		receive(i, result.row, result.err)
	}
	clear(w.results)
	if cap(w.results) <= maxPooledResults {
		waiterPool.Put(w)
	}
}

// waiter blocks a caller until its keys have results.
type waiter struct {
	results []result
	missing atomic.Int64
	done    chan struct{}
	// one spares a single get another cache line to move between cores.
	one [1]result
}

type result struct {
	row []byte
	err error
}

const maxPooledResults = 256

var waiterPool = sync.Pool{New: func() any {
	w := &waiter{done: make(chan struct{}, 1)}
	w.results = w.one[:]
	return w
}}

func (w *waiter) Receive(index int, row []byte, err error) {
	w.results[index] = result{row, err}
	if len(w.results) == 1 || w.missing.Add(-1) == 0 {
		w.done <- struct{}{}
	}
}

// submit and what it calls keep their frames small. A goroutine that was started for one read would
// otherwise outgrow its first stack, which costs more than the rest of the call.
func (d *Dispatcher) submit(ctx context.Context, request Request, receiver Receiver, blocks bool, keys []string) {
	var r query
	r.Request, r.receiver, r.ctx, r.blocks, r.lot = request, receiver, ctx, blocks, read.DrawLot(len(keys))
	d.begin(&r)
	d.start(&r, keys)
}

// start starts a read like r of each key, with indexes from r's on, or ends it if it cannot be made.
func (d *Dispatcher) start(r *query, keys []string) {
	if ended := r.ctx.Err(); ended != nil || len(keys) == 0 || slices.ContainsFunc(keys, tooLong) {
		d.sift(r, keys, ended)
	} else {
		d.enqueue(r, keys)
	}
}

// begin gives a read its times and its token.
func (d *Dispatcher) begin(r *query) {
	r.submitted = readClock()
	r.deadline = r.submitted + d.options.Timeout
	if deadline, ok := r.ctx.Deadline(); ok && isMonotonic(deadline) {
		r.heed(deadline, processStart) // which spares two more readings of clocks
	} else if ok {
		r.heed(deadline, time.Now())
	}
	if isBackground(r.ctx) {
		r.Behalf = read.InBackground
	}
	if r.Session != nil {
		r.token = r.Session.Begin()
	}
}

func isMonotonic(t time.Time) bool { return t != t.Round(0) }

// heed takes a context's deadline, if that is the earlier. One that has only a time of day is counted
// from now, since the wall clock may have been set since the process started.
func (r *query) heed(deadline, now time.Time) {
	if at, left := now.Sub(processStart), deadline.Sub(now); left < r.deadline-at {
		r.deadline, r.ctxDeadline = at+left, true
	}
}

// sift ends the reads that cannot be made, and starts the others.
func (d *Dispatcher) sift(r *query, keys []string, ended error) {
	first := r.index
	for index, key := range keys {
		switch r.index, r.key = first+int32(index), key; {
		case tooLong(key):
			r.key = key[:32] + "..."
			d.reject(r, fmt.Errorf("%w: a key may have at most %d bytes", ErrInvalid, keyspace.MaxKeyBytes))
		case ended != nil:
			d.reject(r, ended)
		default:
			d.enqueue(r, keys[index:index+1])
		}
	}
}

// reject ends a read that was never admitted.
func (d *Dispatcher) reject(r *query, err error) {
	d.rejected.Add(1)
	d.finish(r, nil, err, false)
}

func tooLong(key string) bool { return len(key) > keyspace.MaxKeyBytes }

// enqueue starts a read like r of each key, with indexes from r's on. There must be a key.
func (d *Dispatcher) enqueue(r *query, keys []string) {
	switch err := d.inbox.push(r, keys, d.options.MaxReads); {
	case err != nil:
		for _, r.key = range keys {
			d.reject(r, err)
			r.index++
		}
	case r.blocks:
		d.sendWithCompany()
	case r.submitted >= instant(d.gatherUntil.Load()):
		// A caller that does not wait may have more to ask, which will be here by the time that the bell is heard.
		d.bell.Ring()
	}
}

// repeat starts a read again, with its session's present token and the time that it has left.
func (d *Dispatcher) repeat(r query) {
	r.token, r.repeated = r.Session.Begin(), true
	if err := d.inbox.push(&r, []string{r.key}, d.options.MaxReads); err != nil {
		d.reject(&r, err)
	} else if d.due() {
		d.bell.Ring()
	}
}
