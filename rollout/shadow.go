package rollout

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/client/compare"
)

const (
	// maxComparisons may be under way, of which maxFollowed may be following a difference.
	maxComparisons, maxFollowed = 64, 16
	maxExamples                 = 32
)

// shadow runs comparisons in the background, within limits, and counts their verdicts.
type shadow struct {
	// patience is how long a difference must last to be wrong.
	patience time.Duration
	onWrong  func(Mismatch)
	open     context.Context
	cancel   context.CancelFunc
	workers  sync.WaitGroup

	mu       sync.Mutex
	running  int
	followed map[string]bool
	stats    Stats
}

func newShadow(lag time.Duration, onWrong func(Mismatch)) *shadow {
	// After one lag the query shows the stretch that Freshet was watched in. A replica that stalls shows a new moment of it in each further one.
	s := &shadow{patience: 3 * lag, onWrong: onWrong, followed: map[string]bool{}}
	s.open, s.cancel = context.WithCancel(context.Background())
	return s
}

// start compares a key's sources, unless there is no room. Queried is nil if the query has yet to run.
func (s *shadow) start(request context.Context, from sources, queried compare.Fields) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.running == maxComparisons || s.open.Err() != nil {
		s.stats.Skipped++
		return
	}
	s.running++
	s.workers.Go(func() {
		defer s.leave()
		// The query may need the request's values, such as its tenant.
		ctx, cancel := context.WithTimeout(freshet.WithSession(context.WithoutCancel(request), nil), s.patience*2+time.Minute)
		defer cancel()
		defer context.AfterFunc(s.open, cancel)()
		result := s.judgeSafely(ctx, from, queried)
		s.count(result) // A callback that hangs must not keep Wrong at zero.
		if result.verdict == wrong && s.onWrong != nil {
			s.tell(result.mismatch)
		}
	})
}

func (s *shadow) tell(m Mismatch) {
	defer func() {
		if cause := recover(); cause != nil {
			s.noteError(fmt.Errorf("call OnWrong for %q: panic: %v", m.Key, cause))
		}
	}()
	s.onWrong(m)
}

func (s *shadow) leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running--
}

// judgeSafely does for the application's code what its HTTP server would: a panic does not end the process.
func (s *shadow) judgeSafely(ctx context.Context, from sources, queried compare.Fields) (result outcome) {
	defer func() {
		if cause := recover(); cause != nil {
			result = outcome{err: fmt.Errorf("compare %q: panic: %v", from.key, cause)}
		}
	}()
	return s.judge(ctx, from, queried)
}

func (s *shadow) count(result outcome) {
	if result.err != nil && s.open.Err() == nil {
		s.noteError(result.err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	all := &s.stats
	*[...]*uint64{undecided: &all.Undecided, equal: &all.Equal, late: &all.Late, ahead: &all.Ahead, wrong: &all.Wrong, refused: &all.Refused}[result.verdict]++
	if result.verdict == wrong {
		examples := append(slices.DeleteFunc(all.Examples, result.mismatch.resembles), result.mismatch)
		all.Examples = examples[max(0, len(examples)-maxExamples):]
	}
}

// claim gives a key one of the places for following, so that a busy key cannot take them all.
func (s *shadow) claim(key string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.followed[key] || len(s.followed) == maxFollowed {
		return false
	}
	s.followed[key] = true
	return true
}

func (s *shadow) release(key string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.followed, key)
}

func (s *shadow) noteError(err error) {
	text := err.Error()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stats.LastError = text
}

func (s *shadow) snapshot() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	stats := s.stats
	stats.Examples = slices.Clone(stats.Examples)
	return stats
}

func (s *shadow) close() {
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	s.workers.Wait()
}
