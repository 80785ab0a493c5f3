package guard

import (
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// quiet finds how far a lone primary's log had got when its last transaction ended.
//
// A fill's upper bound is the end of the log, and goes into its reader's token. But the log may end in records
// that change no row, such as a checkpoint. If a standby were promoted without those, the session would be told
// of a lost write for nothing. So the bound is lowered to this position, and the fill need not wait for the rest to be flushed.
type quiet struct {
	// run is the primary's Started.
	run      origin.ServerTime
	snapshot origin.Snapshot
	// since, unless zero, is past every commit that snapshot shows.
	since wal.LSN
}

// observe takes the primary's next sample. Its positions were read before its own snapshot, but after the last one.
func (q *quiet) observe(s *origin.Sample) {
	if !s.Primary || s.Started != q.run || s.Snapshot.Next != q.snapshot.Next || !slices.Equal(s.Snapshot.Running, q.snapshot.Running) {
		*q = quiet{run: s.Started, snapshot: s.Snapshot}
	} else if q.since == 0 {
		q.since = max(s.Held, origin.PrimaryUpper(s.Inserted))
	}
}
