package lineage

import (
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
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

// RestoreSince is Restore for a node that knows only that it came after some contents. The notes may tell which runs were before it,
// or that the store has instead gone back to earlier contents.
func (g *Lineage) RestoreSince(before origin.Contents, restored protocol.Restored) {
	if before == 0 || before == g.Contents() || !slices.ContainsFunc(g.notes, func(n origin.Note) bool { return n.Replaced || token.IncarnationOf(n.Booted) != g.Current }) {
		g.Restore(restored)
		return
	}
	g.runs = slices.Clone(g.runs)
	for i := range g.runs {
		r := &g.runs[i]
		switch n, floor := g.noteOf(r.name), g.notedFloor(r.name); {
		case n < 0:
			r.cut(wal.SeamAt(wal.Reset), true)
		case floor != 0:
			r.Restored = r.Restored.Join(protocol.Restored{Heritage: restored.Heritage, At: floor})
		case !g.isCurrent(i) && g.notes[n].Began < r.Restored.At && !r.Restored.Heritage.SameTable(restored.Heritage):
			r.cut(wal.SeamAt(r.Restored.At-1), true) // The store has gone back to before that dump.
		case r.Booted == g.notes[0].Booted: // A dump with no notes may have been set up in this run.
			r.Restored = r.Restored.Join(protocol.Restored{Heritage: restored.Heritage, At: g.notes[0].Began})
		}
	}
	g.measure()
}

// Contents is that of the current run's note, or zero.
func (g *Lineage) Contents() origin.Contents { return contentsOf(g.notes) }

func contentsOf(notes []origin.Note) origin.Contents {
	if len(notes) == 0 {
		return 0
	}
	return notes[len(notes)-1].Contents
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

// maxMarks bounds the marks that a lineage keeps. A part with an older one is judged as one of an unknown run.
const maxMarks = 8

// NoteMark takes the mark that the database now puts in its tokens.
func (g *Lineage) NoteMark(mark origin.RestoreMark) {
	if mark != g.Mark() {
		earlier := slices.DeleteFunc(slices.Clone(g.marks), func(m origin.RestoreMark) bool { return m == mark })
		g.marks = append(earlier[max(0, len(earlier)+1-maxMarks):], mark)
	}
}

// Mark returns the present one, or zero.
func (g *Lineage) Mark() origin.RestoreMark {
	if len(g.marks) == 0 {
		return 0
	}
	return g.marks[len(g.marks)-1]
}

// MadeIn reports whether a part names a database system, before or after any restore that the node knows of. The part's position tells which of its writes are left.
func (g *Lineage) MadeIn(system wal.SystemID, part *token.Part) bool {
	named := token.DatabaseOf(system)
	return part.Database == named || slices.ContainsFunc(g.marks, func(mark origin.RestoreMark) bool { return part.Database == named.After(mark) })
}

// lacksMark reports whether a writer's part is from after a table's restore began, and lacks the mark that the node knows. It may have replaced a lost one:
//
//  1. A session writes to trips. A transaction notes a restore at 100, and puts back an earlier trips.
//  2. The session writes to another table at 200. Its token has the old mark, and so takes the first one's place.
//  3. The restore commits.
func (v *Log) lacksMark(part *token.Part) bool {
	g := &v.Lineage
	if !v.RenewsMark || g.tableRestored == 0 || part.Position.LSN < g.tableRestored || !part.Exact || part.Database == 0 || v.Disowns(part) {
		return false
	}
	marked := part.Database == token.DatabaseOf(v.History.System).After(g.Mark()) || part.Database == token.Unnamed.After(g.Mark())
	return !marked && (part.Incarnation == g.Current || g.MadeIn(v.History.System, part))
}

// namesDatabase is Part.NamesDatabase, and also knows the parts that name only a restore.
func (g *Lineage) namesDatabase(part *token.Part) bool {
	onlyARestore := func(mark origin.RestoreMark) bool { return mark != 0 && part.Database == token.Unnamed.After(mark) }
	return part.NamesDatabase() && !slices.ContainsFunc(g.marks, onlyARestore)
}

// markOf returns the mark that goes into a run's name in readers' parts, which is zero unless a dump may have been restored during that run.
func (g *Lineage) markOf(r *run) origin.RestoreMark {
	if r.floor > r.Start.Replayed {
		return g.Mark()
	}
	return 0
}

// unmarked returns the name of a part's run, less the present mark. A name with an earlier mark is of no known run, so its part is lost.
func (g *Lineage) unmarked(part *token.Part) token.Incarnation {
	if g.Mark() == 0 || part.Exact || part.Open() {
		return part.Incarnation
	}
	plain := token.Part{Incarnation: part.Incarnation.Before(g.Mark())}
	known := g.noteOf(plain.Incarnation) >= 0
	for i := range g.runs {
		_, ofRun := g.runs[i].rollbacksBefore(&plain)
		known = known || ofRun
	}
	if known {
		return plain.Incarnation
	}
	return part.Incarnation
}

// SetApart keeps a reader's part from before a dump from merging with later ones that have no mark, as release 0.5's rollout makes them.
// It reports whether the part was such a one. That becomes a writer's which names no database, and is lost as either.
func (v *Log) SetApart(part *token.Part) bool {
	g := &v.Lineage
	replaced := part.Position.LSN < g.floor() && part.Seen() && part.Incarnation == g.Current && !v.Disowns(part)
	if replaced {
		part.Exact = true
	}
	return replaced
}

// floor is where the surviving writes of the present log begin, as far as is known.
func (g *Lineage) floor() wal.LSN { return max(g.Restored().At, g.tableRestored) }

// measureFloors works out where each run's surviving writes begin.
func (g *Lineage) measureFloors() {
	floor := g.tableRestored
	for i, r := range slices.Backward(g.runs) {
		noted, n := g.notedFloor(r.name), g.noteOf(r.name)
		// A recovery or a snapshot may have undone the restore. The run's note is then not from a dump, nor from a set-up after one.
		if r.Restored.At > min(r.shared, r.Wrote.Replayed) && noted == 0 && (n > 0 || n == 0 && i == 0) {
			g.runs[i].floor = max(floor, g.notedFrom())
			continue
		}
		if noted != wal.Never && r.Restored.At != 0 {
			noted = 0 // A note is made only at the first write, so nodes may have a closer bound.
		}
		if g.runs[i].floor = max(floor, r.Restored.At, noted); r.Restored.At != 0 && r.Restored.At <= r.shared {
			floor = wal.Never
		}
	}
}
