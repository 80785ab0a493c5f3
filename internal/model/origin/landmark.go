package origin

import "github.com/freshet/freshet/internal/model/wal"

// Stamp identifies a commit or a checkpoint by its time and its place. A machine that is rolled back writes to the same
// places again, and often the very same bytes, but not at the same microseconds. Zero says that the stamp is not known.
type Stamp uint64

// StampOf makes the stamp of a record, from its end and the time in it.
func StampOf(end wal.LSN, time uint64) Stamp {
	const spread = 0x9E3779B97F4A7C15 // odd, so that no two ends give one product
	return Stamp(uint64(end)*spread + time)
}

// Landmark tells a log from any other of the same run: the last commit or checkpoint that ends at or before Through has this Stamp.
// Two logs with one landmark have the same commits that far.
type Landmark struct {
	Through wal.LSN
	Stamp   Stamp
}

// Later returns the later of two landmarks, or the one that has a stamp.
func (l Landmark) Later(other Landmark) Landmark {
	if other.Through > l.Through || other.Through == l.Through && l.Stamp == 0 {
		return other
	}
	return l
}

// Surveyed is the outcome of a survey, which has no stamp if it failed.
type Surveyed struct {
	Landmark
	// Relayed says that the commit is a subscription's. It has the publisher's time, so a restored copy can write its stamp again.
	Relayed bool
}

// SurveyRequest asks for the landmark of a member's log at a position.
type SurveyRequest struct {
	Through wal.LSN
	// Also has later positions, in order, whose landmarks are wanted if the same reading gives them.
	Also    []wal.LSN
	History wal.History
	// Segment is the size of a file of the log.
	Segment wal.LSN
}

// ConnectionID is drawn at random for each connection of a prober. A server that is rolled back uses its process ids again.
type ConnectionID uint64
