package origin

import "github.com/freshet/freshet/internal/wal"

// ScoutStart says what a scout reads: the keys of every commit that ends after a position, on one
// timeline, in the tables of one catalog.
type ScoutStart struct {
	After       wal.LSN
	Timeline    wal.Timeline
	Fingerprint Fingerprint
}
