package rollout

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

// maxSightings bounds the memory at a few megabytes. To forget one only makes its session wait again.
const maxSightings = 1 << 17

// sightings tells when the query may follow what a session has seen in Freshet. It may not at once:
//
//  1. A commit reaches the replicas, and Freshet answers with it.
//  2. The primary has yet to hear from them, so it still shows the row from before.
//
// Nodes take such a change out of the token once it is as old as the bound. When no node is asked,
// or none answers, all that is known is that it came before this process first saw it there.
type sightings struct {
	mu    sync.Mutex
	first map[uint64]time.Time
}

// untilOld returns how long it takes until the result of token.Seen is surely as old as the bound.
func (s *sightings) untilOld(seen string) time.Duration {
	if seen == "" {
		return 0
	}
	digest := xxhash.Sum64String(seen)
	s.mu.Lock()
	defer s.mu.Unlock()
	if first, known := s.first[digest]; known {
		return bound - time.Since(first)
	}
	if s.first == nil || len(s.first) == maxSightings {
		s.first = map[uint64]time.Time{}
	}
	s.first[digest] = time.Now()
	return bound
}

func (s *sightings) await(ctx context.Context, seen string) error {
	select {
	case <-time.After(s.untilOld(seen)):
		return nil
	case <-ctx.Done():
		return fmt.Errorf("rollout: wait for the database to show what the session saw in Freshet: %w", ctx.Err())
	}
}
