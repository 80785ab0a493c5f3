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

// measureFloors works out where each run's surviving writes begin.
func (g *Lineage) measureFloors() {
	var floor wal.LSN
	for i, r := range slices.Backward(g.runs) {
		if g.runs[i].floor = max(floor, r.Restored.At); r.Restored.At != 0 && r.Restored.At <= r.shared {
			floor = wal.Never
		}
	}
}
