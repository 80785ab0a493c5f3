package origin

import "github.com/freshet/freshet/internal/model/wal"

// Lookback asks whether a primary's physical log has a landmark, and whether a server started or stopped in it afterwards.
type Lookback struct {
	Landmark Landmark
	// Only a start or a stop counts whose record ends after After, and before Through.
	After, Through wal.LSN
}

// LookbackResult is what the log showed.
type LookbackResult struct {
	Outcome LookbackOutcome
	// Interrupted is where the record of the first such start or stop begins, or zero. It is set only if the landmark was found.
	Interrupted wal.LSN
}

// LookbackOutcome says what became of the landmark.
type LookbackOutcome uint8

const (
	// LogUnread says that the member refused the connection, or did not answer in time.
	LogUnread LookbackOutcome = iota
	// LogRemoved says that the member no longer has the file.
	LogRemoved
	// LandmarkMissing says that the log has another stamp in its place.
	LandmarkMissing
	// LandmarkFound says that the log is the same that far.
	LandmarkFound
)
