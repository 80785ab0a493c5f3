package traffic

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/client/decode"
	"github.com/freshet/freshet/internal/lab/bench/check"
	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/bench/stops"
	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/model/column"
)

var errOverloaded = errors.New("not sent: the generator has too many calls in flight")

// worker makes one call at a time. The pacer owns it from when it finishes until it starts again.
type worker struct {
	g *Generator
	call
	started time.Duration
	// outcomes has one entry for each key. A write's read-back adds a second.
	outcomes []outcome
	// The worker has finished when unanswered is zero.
	unanswered atomic.Int32
	// A worker moves between cores twice a call, and each cache line that it drags along costs more
	// than all of the call's bookkeeping. So its slices point in here until a multi-get outgrows it.
	oneKey     [1]trips.Key
	oneOutcome [1]outcome

	names   []string
	oneName [1]string
	// onOne and onEach are bound once, since making a method value allocates.
	onOne  freshet.Callback
	onEach freshet.ManyCallback
	// wake reaches the worker's goroutine, which exists from its first blocking call on.
	wake chan context.Context
}

type outcome struct {
	latency time.Duration
	err     error
}

func failed(err error) outcome { return outcome{report.Unanswered, err} }

func newWorker(g *Generator) *worker {
	w := &worker{g: g}
	w.keys, w.outcomes, w.names = w.oneKey[:0], w.oneOutcome[:0], w.oneName[:0]
	w.onOne, w.onEach = func(row freshet.Row, err error) { w.answered(0, row, err) }, w.answered
	return w
}

func (w *worker) start(ctx context.Context) {
	w.unanswered.Store(int32(len(w.keys)))
	if w.class == report.Write || w.class == report.Strict || w.class == report.Chain || w.g.Blocking {
		w.block(ctx)
		return
	}
	async, ok := w.reader().(AsyncReader)
	if !ok {
		w.block(ctx)
		return
	}
	w.prepare()
	if w.class == report.Multi {
		async.GetManyAsync(ctx, w.names, w.onEach)
	} else {
		async.GetAsync(ctx, w.names[0], w.onOne)
	}
}

func (w *worker) block(ctx context.Context) {
	if w.wake == nil {
		w.wake = make(chan context.Context, 1)
		go w.serve()
	}
	w.wake <- ctx
}

func (w *worker) stop() {
	if w.wake != nil {
		close(w.wake)
	}
}

func (w *worker) serve() {
	for ctx := range w.wake {
		w.prepare()
		switch w.class {
		case report.Multi:
			for i, result := range w.reader().GetMany(ctx, w.names) {
				w.answered(i, result.Row, result.Err)
			}
		case report.Strict:
			w.onOne(w.reader().GetStrict(ctx, w.names[0]))
		case report.Chain:
			w.handle(ctx)
			w.unanswered.Store(0)
		case report.Write:
			w.writeAndReadBack()
			w.unanswered.Store(0)
		default:
			w.onOne(w.reader().Get(ctx, w.names[0]))
		}
	}
}

func (w *worker) prepare() {
	w.outcomes = slices.Grow(w.outcomes[:0], len(w.keys))[:len(w.keys)]
	w.started = w.g.Now()
}

// giveUp records a call that no worker was free to make.
func (w *worker) giveUp() {
	w.started, w.outcomes = w.due+report.Unanswered, slices.Repeat([]outcome{failed(errOverloaded)}, len(w.keys))
}

func (w *worker) reader() Reader {
	if w.session == check.NoSession {
		return w.g.target
	}
	s := &w.g.sessions[w.session]
	s.last.Store(uint32(w.keys[len(w.keys)-1]) + 1)
	return s.Session
}

func (w *worker) answered(i int, row freshet.Row, err error) {
	if err != nil && w.repeats(err, 0, w.due) {
		go w.answerAgain(i, err) // A callback must not block.
		return
	}
	w.outcomes[i] = w.judge(w.keys[i], w.due, w.started, row, err)
	w.unanswered.Add(-1)
}

// judge has an answer checked, even one that came too late to count.
func (w *worker) judge(key trips.Key, due, start time.Duration, row freshet.Row, err error) outcome {
	end := w.g.Now()
	if err != nil {
		if errors.Is(err, freshet.ErrWriteLost) {
			w.g.Checker.ToldLost(check.Read{Key: key, Session: w.session, Start: start, End: end})
		}
		return failed(err)
	}
	w.g.Checker.Answered(check.Read{Key: key, Session: w.session, Strict: w.class == report.Strict, Start: start, End: end}, row)
	if end-due > w.g.Workload.Timeout() {
		return failed(context.DeadlineExceeded)
	}
	return outcome{latency: end - due}
}

// trip is what a handler decodes a row into.
type trip struct {
	ID, Rev      int64
	Status, Body string
}

func decodeAs(view trips.View, row freshet.Row) (err error) {
	switch view {
	case trips.TripRow:
		// This is the work of freshet.Decode, which would refuse the rows of other caches for having no types.
		err = decode.Typed(row, column.Type{Kinds: column.Free}, new(trip))
	case trips.NextStop:
		_, err = freshet.Decode[stops.Stop](row, nil)
	default:
		_, err = freshet.DecodeList[stops.Stop](row, nil)
	}
	return err
}

// handle makes a handler's gets in a row, all in one application.
func (w *worker) handle(ctx context.Context) {
	session, reply := w.reader(), func() {}
	traveller, travels := session.(Traveller)
	if travels {
		session, reply = traveller.Stay()
	}
	due, start := w.due, w.started
	for i, key := range w.keys {
		row, err := session.Get(ctx, w.names[i])
		_, row, err = w.repeat(session, w.names[i], due, start, row, err)
		reply()
		if err == nil && row != nil {
			err = decodeAs(key.View(), row)
		}
		w.outcomes[i] = w.judge(key, due, start, row, err)
		// The time that the checker takes is nobody's latency.
		if due = w.g.Now(); !travels {
			start = due // A request that has travelled knows only what its session did when it left.
		}
	}
}

func (w *worker) writeAndReadBack() {
	g, key := w.g, w.keys[0]
	acked, err := g.write(key.Trip(), w.change, w.session)
	if err != nil {
		w.outcomes[0] = failed(err)
		return
	}
	w.outcomes[0] = outcome{latency: acked - w.due}
	session := w.reader()
	if w.readBack && acked < g.Workload.Duration.Duration() {
		ctx, cancel := context.WithTimeout(context.WithValue(context.Background(), ownWriteKey{}, true), g.Workload.Timeout())
		defer cancel()
		start := g.Now()
		row, err := session.Get(ctx, w.names[0])
		start, row, err = w.repeat(session, w.names[0], acked, start, row, err)
		w.outcomes = append(w.outcomes, w.judge(key, acked, start, row, err))
	}
}
