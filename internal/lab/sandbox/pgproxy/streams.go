package pgproxy

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// Streams disturbs a shard's change streams, through all the proxies that share it. The zero
// value leaves them alone, and is safe for concurrent use.
type Streams struct {
	mu     sync.Mutex
	delays []time.Duration
	cuts   int
	open   map[context.Context]func() // how to hang up each stream
}

// Delay makes everything that is streamed arrive late, until undone. Undoing it releases the
// backlog. Where delays overlap, the longest applies.
func (s *Streams) Delay(delay time.Duration) (undo func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.delays = append(s.delays, delay)
	return sync.OnceFunc(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		i := slices.Index(s.delays, delay)
		s.delays = slices.Delete(s.delays, i, i+1)
	})
}

// Cut closes the streams and refuses new ones, until undone.
func (s *Streams) Cut() (undo func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cuts++
	for _, hangUp := range s.open {
		hangUp()
	}
	return sync.OnceFunc(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.cuts--
	})
}

func (s *Streams) delay() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.delays) == 0 {
		return 0
	}
	return slices.Max(s.delays)
}

// admit registers a connection, which lasts as long as ctx.
func (s *Streams) admit(ctx context.Context, hangUp func()) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cuts > 0 {
		return errors.New("streams are cut")
	}
	if s.open == nil {
		s.open = map[context.Context]func(){}
	}
	s.open[ctx] = hangUp
	context.AfterFunc(ctx, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.open, ctx)
	})
	return nil
}
