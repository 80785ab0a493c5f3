package lineage

import (
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// Nothing that nodes see, and no note of where a run began, tells these two apart:
//
//  1. Run A takes a write at 150, writes on to 300, and crashes.
//  2. A copy of A from 100 is restored, writes only uncached tables up to 300, and crashes.
//
// So before freshet.token gives a position, it commits a record that its run got so far. Only that run writes the record, and it
// writes one log. The store has the position exactly if it has the record, whatever was restored, promoted or seen in between.

// hasRecordOf reports whether the database says that it has an earlier run's log as far as a writer's part, and the rows that this wrote.
func (v *Log) hasRecordOf(part *token.Part) bool {
	g := &v.Lineage
	if r := g.find(part); g.Restored().At != 0 || part.Position.LSN < max(g.floor(), g.notedFloor(part.Incarnation)) || r != nil && part.Position.LSN < r.floor {
		return false
	}
	for i, note := range g.notes {
		ours := !note.Replaced && (note.Upgraded || !g.namesDatabase(part) || g.MadeIn(v.History.System, part))
		if ours && token.IncarnationOf(note.Booted) == part.Incarnation && part.Asks() <= note.Reach {
			return !g.resetSince(i) && part.Asks() <= g.Resumed()
		}
	}
	return false
}

// lacksRecordOf reports whether a part says that it was recorded, and the database has no such record.
func (g *Lineage) lacksRecordOf(part *token.Part) bool {
	return part.Recorded() && part.Asks() > g.recordedEnd(part.Incarnation)
}

// recordedEnd returns a position past which the database has no record of a run. One that is older than the notes ended before the first began.
func (g *Lineage) recordedEnd(name token.Incarnation) wal.LSN {
	if len(g.notes) == 0 || name == g.Current {
		return wal.Never
	}
	end := g.notedFrom()
	for _, note := range g.notes {
		if token.IncarnationOf(note.Booted) == name {
			end = max(end, note.Reach)
		}
	}
	return end
}
