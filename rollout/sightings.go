package rollout

import (
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

// maxSightings bounds the memory at a few megabytes. To forget one only makes its session wait again.
const maxSightings = 1 << 17

// sightings dates what sessions have seen in Freshet. All that is known is that it was logged before this process first found it in a token.
type sightings struct {
	mu    sync.Mutex
	times map[uint64]time.Time
}

func (s *sightings) first(seen []byte) time.Time {
	digest := xxhash.Sum64(seen)
	s.mu.Lock()
	defer s.mu.Unlock()
	if first, known := s.times[digest]; known {
		return first
	}
	if s.times == nil {
		s.times = map[uint64]time.Time{}
	}
	// To forget all at once could leave a busy process with none that is old enough to count.
	for other := range s.times {
		if len(s.times) < maxSightings {
			break
		}
		delete(s.times, other)
	}
	s.times[digest] = time.Now()
	return s.times[digest]
}
