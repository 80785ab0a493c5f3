package fresh

import (
	"slices"

	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// A dump that is restored over a database discards its writes, and leaves the server, its run and its log as they were.
// Only the set-up's own tables show it, by being new. All that was written before them counts as lost.

// Restore notes that the current run has been found with such tables. It does nothing while no run is current.
func (g *Lineage) Restore(restored protocol.Restored) {
	if g.Current == 0 || g.Restored().Join(restored) == g.Restored() {
		return
	}
	g.runs = slices.Clone(g.runs)
	g.runs[len(g.runs)-1].Restored = g.Restored().Join(restored)
	g.measure()
}

// Restored returns the current run's last such restore, or zero.
func (g *Lineage) Restored() protocol.Restored {
	if g.Current == 0 {
		return protocol.Restored{}
	}
	return g.runs[len(g.runs)-1].Restored
}

// RestoreTable notes where the database says that a single table was last restored, which counts for the whole shard too.
func (g *Lineage) RestoreTable(at wal.LSN) {
	if at != g.tableRestored {
		g.runs, g.tableRestored = slices.Clone(g.runs), at
		g.measure()
	}
}

// TableRestored returns that position, or zero.
func (g *Lineage) TableRestored() wal.LSN { return g.tableRestored }

// floor is where the surviving writes of the present log begin, as far as is known.
func (g *Lineage) floor() wal.LSN { return max(g.Restored().At, g.tableRestored) }

// measureFloors works out where each run's surviving writes begin.
func (g *Lineage) measureFloors() {
	floor := g.tableRestored
	for i, r := range slices.Backward(g.runs) {
		if g.runs[i].floor = max(floor, r.Restored.At, g.notedFloor(r.name)); r.Restored.At != 0 && r.Restored.At <= r.shared {
			floor = wal.Never
		}
	}
}
