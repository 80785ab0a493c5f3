package origin

import "github.com/freshet/freshet/internal/model/wal"

// StreamStart says what a stream reads: every commit that ends after a position.
type StreamStart struct {
	After wal.LSN
	// From is as in Restart.
	From wal.LSN
	// Copied says that it took up where another stream stood, and so waited for no open transaction.
	Copied bool
}

// Restart is what a slot once promised: the log from the record at From on has the whole of every
// transaction that commits later than After. That stays true when the slot is gone.
type Restart struct{ From, After wal.LSN }

// ScoutRequest asks for the keys of every commit of a history that ends after a position.
type ScoutRequest struct {
	// From may be zero. The scout then starts from a stream's slot, and perhaps later than After.
	Restart
	History wal.History
	// SameCatalog ends the scout before any of those commits that changes a catalog.
	SameCatalog bool
}

// ScoutStart says what a scout reads: the keys of every commit that ends after a position, up to
// the end of one timeline, in the tables of one catalog.
type ScoutStart struct {
	After       wal.LSN
	Timeline    wal.Timeline
	Fingerprint Fingerprint
	// Described is a position by which the catalog had become true. The commits up to there may come as
	// one, which has no XID, so the scout's word holds for no position in between.
	Described wal.LSN
}
