package protocol

import (
	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/wal"
)

// Run is one run of the primary of a history. The zero Run says that none is known.
//
// A timeline's number does not prove that its log only ever grew. A primary restored from a disk
// snapshot writes other records at the same positions, and so does the second of two replicas
// that were promoted without hearing of each other.
type Run struct {
	Member string
	Booted origin.ServerTime
	// The run took up the log at or before Resumed, and has since flushed as far as Held.
	Resumed, Held wal.LSN
	// Lost says that the run is known to lack log that the history once had.
	Lost bool
	// Astray names the replicas that still have that log.
	Astray []string
	// Seen is an instant after which it still answered.
	Seen clock.Instant
}

// Undoes reports whether the run lacks log that an earlier run of the same history had.
func (r Run) Undoes(earlier Run) bool {
	return earlier.Booted != 0 && r.Booted != earlier.Booted && (r.Member != earlier.Member || r.Resumed < earlier.Held)
}
