package protocol

import (
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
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

// Gap says where a scout must start, to name every key that changed after a node's position.
type Gap struct {
	From wal.LSN
	// These name the log that the node follows.
	System   wal.SystemID
	Timeline wal.Timeline
	Booted   origin.ServerTime
	// Tally is the primary's, from before the gap.
	Tally origin.Tally
}

func (s *Scouted) size() (size int) {
	if s != nil {
		for _, commit := range s.Commits {
			size += CommitSize(commit)
		}
	}
	return size
}
