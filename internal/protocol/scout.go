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
	// Landmark, if set, asks for a Verdict, and for a scout that reaches back to it.
	Landmark origin.Landmark
}

// Full reports whether the piece, which may be nil, is of the size at which keepers cut them. More is then likely to wait.
func (s *Scouted) Full() bool { return s.size() >= PollAfterBytes }

func (s *Scouted) size() (size int) {
	if s != nil {
		for _, commit := range s.Commits {
			size += CommitSize(commit)
		}
	}
	return size
}

// Verdict answers a Gap that has a landmark.
type Verdict struct {
	Landmark origin.Landmark
	Applied  wal.LSN
	Finding  Finding
}

// Finding says whether a keeper's log is the one that a node has applied.
type Finding uint8

const (
	// Pending says that the keeper is still looking.
	Pending Finding = iota
	// SameLog has the landmark, and changes no cached row from there to the node's position.
	SameLog
	// OtherLog has another stamp at the landmark's position.
	OtherLog
	// Unproved says that the keeper cannot tell.
	Unproved
	// Repeatable says that the log has the stamp, but that another run's could too. Only a Changed has it.
	Repeatable
)
