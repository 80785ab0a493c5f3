package lineage

import (
	"slices"

	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// A machine that is rolled back with its memory writes a second log under the same run's name, and records that one's reach in the same note.
// So each part in that name is lost that lies where the first log may have reached.
//
// The machine cannot know of the rollback, and its writers' tokens keep the name. The nodes do know. Where the two logs overlap,
// they give their readers the run's name after so many rollbacks, which no part of the first log has.

// RollBack notes that the current run has lost log, of which the node knew as far as a position. The rest is taken to be under a segment.
func (g *Lineage) RollBack(known wal.LSN, count protocol.Count) {
	g.NoteRolledBack(known + g.segment())
	g.countRollbacks(count)
}

// NoteRolledBack takes another node's RolledBack.
func (g *Lineage) NoteRolledBack(end wal.LSN) {
	if g.Current != 0 && end > g.RolledBack() {
		g.runs = slices.Clone(g.runs)
		g.runs[len(g.runs)-1].RolledBack = end
	}
}

func (g *Lineage) countRollbacks(count protocol.Count) {
	if g.Current != 0 && count > g.Rollbacks() {
		g.runs = slices.Clone(g.runs)
		g.runs[len(g.runs)-1].Rollbacks = count
	}
}

// RolledBack returns that of the current run, or zero.
func (g *Lineage) RolledBack() wal.LSN {
	if g.Current == 0 {
		return 0
	}
	return g.runs[len(g.runs)-1].RolledBack
}

// Rollbacks returns that of the current run, or zero.
func (g *Lineage) Rollbacks() protocol.Count {
	if g.Current == 0 {
		return 0
	}
	return g.runs[len(g.runs)-1].Rollbacks
}

// nameAfter returns the run's name after so many rollbacks.
func (r *run) nameAfter(rollbacks protocol.Count) token.Incarnation {
	const spread = 0x278DDE6D // far from any time between two starts of a server
	return token.IncarnationOf(r.Booted + origin.ServerTime(rollbacks)*spread)
}

// nameAt returns the name in which a reader gets a position of the run's present log.
func (r *run) nameAt(lsn wal.LSN) token.Incarnation {
	if lsn < r.RolledBack {
		return r.nameAfter(r.Rollbacks)
	}
	return r.name
}

// rollbacksBefore returns after how many rollbacks of the run a part was made, if it is of that run. Other nodes may have counted one more.
func (r *run) rollbacksBefore(part *token.Part) (count protocol.Count, ofRun bool) {
	if r.RolledBack == 0 && r.Rollbacks == 0 {
		return 0, part.Incarnation == r.name
	}
	for count := range r.Rollbacks + 2 {
		if part.Incarnation == r.nameAfter(count) {
			return count, true
		}
	}
	return 0, false
}

// inRunsName returns a part as it would be had its run never been rolled back, and whether it may be of a log that a rollback discarded.
func (g *Lineage) inRunsName(part *token.Part) (_ token.Part, mayPrecedeRollback bool) {
	unmarked := *part
	unmarked.Incarnation = g.unmarked(part)
	plain := unmarked
	for i := range g.runs {
		r := &g.runs[i]
		if count, ofRun := r.rollbacksBefore(&unmarked); ofRun {
			outdated := part.Exact || (count < r.Rollbacks && !flaw.On(flaw.Rollback))
			plain.Incarnation = r.name
			mayPrecedeRollback = mayPrecedeRollback || (outdated && !part.Open() && part.Position.LSN < r.RolledBack)
		}
	}
	return plain, mayPrecedeRollback
}
