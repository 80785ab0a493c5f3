package protocol

import (
	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/wal"
)

// Scouted runs ahead of a Feed that is late. It names every key of the registration's slots that
// changed after From, up to and including To, and carries no rows. The history and the facts of
// its report hold for all of it.
type Scouted struct {
	From, To wal.LSN
	Commits  []origin.Commit
	// Horizon is an instant before which every acknowledged write lies at or below To.
	Horizon clock.Instant
}

func (s *Scouted) size() (size int) {
	if s != nil {
		for _, commit := range s.Commits {
			size += CommitSize(commit)
		}
	}
	return size
}
