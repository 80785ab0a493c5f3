package lineage

import (
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// What nodes see of two runs does not show that the second has the first one's log:
//
//  1. Run A takes a write at 150, and stops.
//  2. A copy from 100 is restored, writes on to 300 with no node watching, and restarts as B.
//
// The database's notes do. The copy lacks A's, or else was of a running server and had to recover.

// Heed takes the current run's notes and heritage, and reports whether they were news.
func (g *Lineage) Heed(notes []origin.Note, heritage origin.Heritage) (news bool) {
	if len(notes) == 0 || g.Current == 0 || g.Noted() == origin.StampOfNotes(notes) {
		return false
	}
	own, earlier := notes[len(notes)-1], notes[:len(notes)-1]
	for _, badge := range own.Badges {
		g.Succeed(badge)
	}
	g.runs = slices.Clone(g.runs)
	current := &g.runs[len(g.runs)-1]
	g.notes, current.Recovery = notes, own.Recovery
	if len(earlier) > 0 && (own.Interlude != 0 || current.InterludeAfter == 0) {
		current.Interlude, current.InterludeAfter = own.Interlude, earlier[len(earlier)-1].Booted
	}
	// A probe that first came after a checkpoint gave only a bound.
	first := notes[slices.IndexFunc(notes, func(n origin.Note) bool { return n.Booted == own.Booted })]
	if began := max(first.Began, g.history.Began()); began < current.Start.Replayed {
		current.Start = wal.SeamAt(began)
	}
	g.measure()
	if floor := g.notedFloor(g.Current); floor != 0 {
		g.Restore(protocol.Restored{Heritage: heritage, At: floor})
	}
	return true
}

// Noted tells which notes the lineage has.
func (g *Lineage) Noted() origin.NoteStamp { return origin.StampOfNotes(g.notes) }

// noteOf returns the place of a run's last note, or -1.
func (g *Lineage) noteOf(name token.Incarnation) int {
	for i, note := range slices.Backward(g.notes) {
		if token.IncarnationOf(note.Booted) == name {
			return i
		}
	}
	return -1
}

// notedFrom returns a position past all that survives of runs which are older than the notes. Nothing does if these came by a dump.
func (g *Lineage) notedFrom() wal.LSN {
	if g.notes[0].Replaced {
		return 0
	}
	return g.notes[0].Began
}

// notedEnd returns how far the notes show the log of one of their runs to have survived.
func (g *Lineage) notedEnd(i int) wal.LSN {
	if i == len(g.notes)-1 {
		return wal.Never
	}
	note, next := g.notes[i], g.notes[i+1]
	if g.resetSince(i) {
		return wal.Reset
	}
	promoted, interlude := g.promoted(note, next), g.interlude(note, next)
	// Whatever has replayed log may have been a copy from the middle of the run.
	replayed := interlude != 0 || (promoted || next.Recovered) && note.Upgraded == next.Upgraded
	if replayed && !g.watched(note, next) || !promoted && (g.missed(interlude) || replayed && next.Copies(note)) {
		return max(note.Began, note.Reach)
	}
	return next.Began
}

func (g *Lineage) promoted(note, next origin.Note) bool {
	return slices.ContainsFunc(g.history.Forks, func(fork wal.Position) bool { return note.Began < fork.LSN && fork.LSN <= next.Began })
}

// interlude returns a recovery between two notes, or zero. A run that makes no note takes the sign of that with it, so nodes remember it.
func (g *Lineage) interlude(note, next origin.Note) origin.Recovery {
	for _, r := range g.runs {
		if r.InterludeAfter == note.Booted && g.missed(r.Interlude) {
			return r.Interlude
		}
	}
	return next.Interlude
}

// missed reports whether there was a recovery, and no node saw its run.
func (g *Lineage) missed(recovery origin.Recovery) bool {
	return recovery != 0 && !slices.ContainsFunc(g.runs, func(r run) bool { return r.Recovery == recovery })
}

// watched reports whether some node saw each run give way to the next, from one note to another.
func (g *Lineage) watched(note, next origin.Note) bool {
	missed := func(r run) bool {
		between := r.Booted == note.Booted || note.Began <= r.Start.Replayed && r.Start.Replayed <= min(next.Began, r.shared)
		return between && r.Booted != next.Booted && r.name != g.Current && !r.Watched
	}
	return slices.ContainsFunc(g.runs, func(r run) bool { return r.Booted == note.Booted }) && !slices.ContainsFunc(g.runs, missed)
}

// notedFloor returns where a run's surviving writes begin. A dump has replaced those before.
func (g *Lineage) notedFloor(name token.Incarnation) (floor wal.LSN) {
	for i, note := range g.notes {
		if token.IncarnationOf(note.Booted) != name {
			continue
		} else if note.Replaced {
			floor = wal.Never
		} else if i > 0 && g.notes[i-1].Replaced {
			floor = note.Began
		}
	}
	return floor
}

// resetSince reports whether pg_resetwal may have thrown log away since a note, which can then have outlived the rows.
// If no node saw that start and its file is gone, all that shows is a recovery, and a log that goes on in a later segment.
func (g *Lineage) resetSince(i int) bool {
	note := g.notes[i]
	if slices.ContainsFunc(g.notes[i+1:], origin.Note.FollowsReset) {
		return true
	}
	if i+1 < len(g.notes) {
		if next := g.notes[i+1]; g.missed(g.interlude(note, next)) && !g.promoted(note, next) && !next.Adjoins(note, g.segment()) {
			return true
		}
	}
	return slices.ContainsFunc(g.runs, func(r run) bool { return r.Start.Replayed == wal.Reset && r.Booted > note.Booted })
}

// measureNotes works out how much of each earlier run the notes leave. Past a fork that is for the history to say.
func (g *Lineage) measureNotes() {
	if len(g.notes) == 0 {
		return
	}
	for i := range len(g.runs) - 1 {
		r := &g.runs[i]
		end, inherited := wal.Never, g.inheritedEnd(r)
		switch n := g.noteOf(r.name); {
		case r.History.System != g.history.System && !g.upgraded(r):
		case n >= 0:
			end = g.notedEnd(n)
			r.NoteChange(min(r.Wrote.Replayed, r.shared))
		case r.Start.Replayed < max(g.notedFrom(), g.notes[0].GuardedFrom) && !g.mayHaveLostToTwin(r):
			if inherited == wal.Never {
				continue // It is older than they are, or needed none.
			}
		case r.HasWritten() || !r.seenToItsEnd(&g.runs[i+1]):
			end = r.Start.Replayed
		}
		r.unnoted, r.disinherited = 0, inherited != wal.Never
		if end = min(end, inherited); end < r.shared {
			r.unnoted = end + 1
		}
	}
}

// inheritedEnd returns how much is left of the log that a run with no note began with, or Never if nothing shows that to be cut short.
func (g *Lineage) inheritedEnd(r *run) wal.LSN {
	began := r.Start.Replayed
	if r.InterludeAfter == 0 || g.noteOf(r.name) >= 0 || began > r.shared || began < g.notedFrom() {
		return wal.Never
	}
	n := g.noteOf(token.IncarnationOf(r.InterludeAfter))
	if n < 0 {
		return 0
	} else if n == len(g.notes)-1 {
		return wal.Never
	} else if next := g.notes[n+1]; next.Began < began || next.Interlude != r.Interlude && g.missed(next.Interlude) && !g.promoted(g.notes[n], next) {
		return g.notedEnd(n)
	}
	return wal.Never
}

// seam returns where the log ends that a writer's part of a run can stand for, or else a reader's. Keepers see to it that both lie in the run's own log.
func (r *run) seam(writer bool) wal.Seam {
	seam := r.Wrote
	// A run with no write before the fork has no note, and its readers saw the rows that it began with.
	if idle := !writer && r.Watched && !r.disinherited && (!r.HasWritten() || r.Changed > r.shared); r.unnoted != 0 && r.unnoted <= seam.Replayed && !idle {
		seam = wal.SeamAt(r.unnoted - 1) // No page's end is spared, since the record that a crash tore lies further on.
	}
	// A replica's bound may lie one byte into a record that never came.
	if bound := seam.Replayed + 1; !writer && seam.Replayed != wal.Never && !r.Kept.Lacks(bound) {
		seam = wal.Seam{Replayed: bound, Resumed: max(bound, seam.Resumed)}
	}
	return seam
}

// endsShutdown reports whether a position is the end of a run's last checkpoint, or a replica's bound within it. Replicas replay that, and the next run counts from its start.
func (g *Lineage) endsShutdown(r *run, lsn wal.LSN) bool {
	at := r.Wrote.Replayed
	endsCheckpoint := lsn == at+1 || origin.LastWhole(lsn) == wal.CheckpointEnd(at, g.segment())
	restartsThere := func(next run) bool { return next.Clean && next.Start.Replayed == at && next.History.Equal(r.History) }
	return endsCheckpoint && (r.Interrupted == at || slices.ContainsFunc(g.runs, restartsThere))
}

// noteBytes is less log than a note, a write and a shutdown take.
const noteBytes = 512

// seenToItsEnd reports whether a restart left this run no room for a write that nodes did not see.
// Any two logs can end with a segment, and a deposed primary can write on.
func (r *run) seenToItsEnd(next *run) bool {
	at := next.Start.Replayed
	return next.History.Equal(r.History) && !next.Start.Lacks(r.Held) && at <= r.Held+noteBytes && at%wal.SmallestSegment > noteBytes
}
