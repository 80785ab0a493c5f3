package fresh

import (
	"slices"

	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// A machine that is rolled back with its memory writes a second log under the same run's name, and records that one's reach in the same note.
// A writer's token does not say which of the two it is of. So each is lost that lies where the first may have reached.

// RollBack notes that the current run has lost log, of which the node knew as far as a position. The rest is taken to be under a segment.
func (g *Lineage) RollBack(known wal.LSN) { g.NoteRolledBack(known + g.segment()) }

// NoteRolledBack takes another node's RolledBack.
func (g *Lineage) NoteRolledBack(end wal.LSN) {
	if g.Current != 0 && end > g.RolledBack() {
		g.runs = slices.Clone(g.runs)
		g.runs[len(g.runs)-1].RolledBack = end
	}
}

// RolledBack returns that of the current run, or zero.
func (g *Lineage) RolledBack() wal.LSN {
	if g.Current == 0 {
		return 0
	}
	return g.runs[len(g.runs)-1].RolledBack
}

func (g *Lineage) mayPrecedeRollback(part *token.Part) bool {
	return part.Exact && !part.Open() && slices.ContainsFunc(g.runs, func(r run) bool { return r.name == part.Incarnation && part.Position.LSN < r.RolledBack })
}
