package dispatch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/wire"
)

// Receiver takes the result for keys[index]. The row is valid only during the call, which may run
// on one of the dispatcher's goroutines, and must not block.
type Receiver interface {
	Receive(index int, row []byte, err error)
}

// Session is where a read gets its token, and leaves the next.
type Session interface {
	Token() string
	// Advance notes that a node answered the token sent with the token next.
	Advance(sent string, next []byte)
}

// Request is what the keys of one submission have in common.
type Request struct {
	Mode wire.Mode
	// Session is nil for reads without one.
	Session Session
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
	w.results[index] = result{bytes.Clone(row), err}
	if len(w.results) == 1 || w.missing.Add(-1) == 0 {
		w.done <- struct{}{}
	}
}

func (d *Dispatcher) submit(ctx context.Context, request Request, receiver Receiver, blocks bool, keys []string) {
	now := readClock()
	r := read{Request: request, receiver: receiver, ctx: ctx, submitted: now, deadline: now + d.options.Timeout, blocks: blocks}
	if deadline, ok := ctx.Deadline(); ok && deadline.Sub(processStart) < r.deadline {
		r.deadline, r.ctxDeadline = deadline.Sub(processStart), true
	}
	if request.Session != nil {
		r.token = request.Session.Token()
	}
	ended := ctx.Err()
	if ended != nil && errors.Is(ended, context.DeadlineExceeded) {
		ended = fmt.Errorf("%w: %w", ErrUnavailable, ended)
	}
	if ended == nil && len(keys) > 0 && !slices.ContainsFunc(keys, tooLong) {
		d.enqueue(r, keys...)
		return
	}
	for index, key := range keys {
		switch r.index, r.key = int32(index), key; {
		case tooLong(key):
			r.key = key[:32] + "..."
			r.fail(fmt.Errorf("%w: a key may have at most %d bytes", ErrInvalid, keyspace.MaxKeyBytes))
		case ended != nil:
			r.fail(ended)
		default:
			d.enqueue(r, key)
		}
	}
}

func tooLong(key string) bool { return len(key) > keyspace.MaxKeyBytes }

func (d *Dispatcher) push(r *read, keys []string) error {
	wake, err := d.inbox.push(r, keys, d.options.MaxReads)
	if wake {
		signal(d.wake)
	}
	return err
}

// failAll fails a read like r of each key, unless err is nil.
func (r *read) failAll(keys []string, err error) {
	for i := 0; err != nil && i < len(keys); i++ {
		r.receiver.Receive(int(r.index)+i, nil, readError(keys[i], err))
	}
}
