package node

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/keeper"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres/stream"
)

// streamSink passes one stream to its keeper.
type streamSink struct {
	runner      *runner
	id          keeper.StreamID
	cancel      context.CancelCauseFunc
	logger      *slog.Logger
	confirmable atomic.Uint64

	// pause is the keeper's StreamPause. Its fall to zero ends a rest.
	pause atomic.Int64
	now   func() clock.Instant
	// task is set, under the runner's lock, before the stream starts.
	task task
}

// task is the part of a reactor.Task that a sink needs.
type task interface {
	Wait(timeout time.Duration)
	Wake()
	Leave()
}

// bulkChanges is the size of a commit that takes too long to pass on from the loop.
const bulkChanges = 1000

func (s *streamSink) Started(start origin.StreamStart) {
	s.runner.streamFailure.Store(nil)
	s.logger.Info("stream started", "at", start.After, "copied", start.Copied)
	s.runner.do(func(now clock.Instant) { s.runner.keeper.StreamStarted(now, s.id, start) })
}

var _ stream.RecordForcer = (*streamSink)(nil)

func (s *streamSink) AwaitsRecords() {
	s.runner.do(func(now clock.Instant) { s.runner.keeper.StreamAwaitsRecords(now, s.id) })
}

func (s *streamSink) Progress(commits []origin.Commit, through wal.LSN) {
	if slices.ContainsFunc(commits, func(c origin.Commit) bool { return len(c.Changes) >= bulkChanges }) {
		s.task.Leave()
	}
	choked := false
	s.runner.do(func(now clock.Instant) {
		s.runner.keeper.StreamProgress(now, s.id, commits, through)
		choked = s.runner.keeper.StreamChoked()
	})
	if choked {
		s.awaitRoom(s.runner.streamChoked)
	}
}

// A choked stream looks for room every roomCheck. If no probe comes it goes on after roomPatience, since its member must hear from it.
const roomCheck, roomPatience = 2 * time.Millisecond, 250 * time.Millisecond

func (s *streamSink) awaitRoom(choked func() bool) {
	for began := s.now(); choked() && s.now().Sub(began) < roomPatience; {
		s.task.Wait(roomCheck)
	}
}

func (r *runner) streamChoked() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.ctx.Err() == nil && r.keeper.StreamChoked()
}

func (s *streamSink) Catalog() *origin.Catalog { return s.runner.catalog.Load() }

func (s *streamSink) Confirmable() wal.LSN { return wal.LSN(s.confirmable.Load()) }

func (s *streamSink) setPause(pause time.Duration) {
	if before := s.pause.Swap(int64(pause)); pause == 0 && before != 0 && s.task != nil {
		s.task.Wake()
	}
}

// Rest implements stream.Pacer.
func (s *streamSink) Rest() {
	began := s.now()
	for now := began; ; now = s.now() {
		pause := time.Duration(s.pause.Load())
		if pause == 0 || now >= began.Next(pause) {
			return
		}
		s.task.Wait(began.Next(pause).Sub(now))
	}
}
