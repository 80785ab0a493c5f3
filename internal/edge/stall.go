package edge

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

// noteProgress gives a client whose output is blocked more time.
func (s *connection) noteProgress() { s.sendBy.set(clock.Now(), s.patience()) }

// patience is how long a client may seem to take none of its replies. TCP tells of a reader's progress only once
// it has freed a large part of its buffer, which can take minutes of small rows. The pool has no need of a short
// timeout: it evicts when it must.
func (s *connection) patience() time.Duration {
	if s.frames != nil || !s.mayRead || s.rowBytes > largeRowBytes {
		return stallTimeout
	}
	return slowReaderTimeout
}
