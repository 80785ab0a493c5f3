package ticket

import (
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// SnapshotOf returns a primary's snapshot with whole ids, given its positions afterwards.
func SnapshotOf(s origin.Snapshot, flushedAfter, insertedAfter wal.LSN) Snapshot {
	whole := Snapshot{Xmin: s.Oldest, Xmax: s.Full(s.Next), Through: flushedAfter, Inserted: insertedAfter}
	if flaw.On(flaw.ReplicaSnapshot) {
		return whole
	} else if len(s.Running) > 0 {
		whole.Running = make([]ID, len(s.Running))
	}
	for i, xid := range s.Running {
		whole.Running[i] = s.Full(xid)
	}
	return whole
}
