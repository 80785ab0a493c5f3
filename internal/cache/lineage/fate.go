package lineage

import (
	"slices"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// Fate is what a node can tell of a part's position.
type Fate uint8

// The fates, from the best to the worst.
const (
	// Familiar: whatever the part stands for lies at or below its LSN, on the log that the node follows.
	Familiar Fate = iota
	// Alien: it is of another store, and is passed on as it is. A read of its key takes a new proof at first, since a
	// server that was set up afresh may have just taken this shard's place.
	Alien
	// Foreign: it may be of another log, so its LSN says nothing, but nothing shows that its write is gone.
	Foreign
	// Doubtful: it is lost, unless the node has yet to hear of something.
	Doubtful
	// Lost: the store has discarded it.
	Lost
)

// Judge returns the fate of a part that a read brought, and where what is left of its log ends.
//
// A part is lost only on news that is later than the read. Until then the store may have gone back to the part's log.
func (v *Log) Judge(brought *token.Part, arrived clock.Instant) (Fate, wal.LSN) {
	g := &v.Lineage
	plain, mayPrecedeRollback := g.inRunsName(brought)
	part := &plain
	if end, onHistory := v.History.End(part.Position.Timeline); flaw.On(flaw.Incarnation) && onHistory && part.Position.LSN <= end {
		return Familiar, end
	}
	if v.lacksMark(part) {
		return LostIf(v.Confirmed(arrived) && v.Horizon >= arrived), 0 // Only a proof shows that the part's mark is not the newer.
	}
	if part.IsTicket() && part.Incarnation != g.Current && !mayPrecedeRollback {
		return v.judgeEnded(part, arrived), 0
	}
	f, end := v.infer(part, arrived)
	// Only a writer's part of an earlier run can be checked against the database's record of that run.
	checkable := part.Exact && part.Incarnation != g.Current && !v.Disowns(part)
	switch {
	case f != Alien && g.awaitsLookback(part):
		return Doubtful, end
	case mayPrecedeRollback && !v.Disowns(part):
		return LostIf(v.Confirmed(arrived)), 0
	case !checkable:
	case f >= Doubtful && v.hasRecordOf(part):
		return Foreign, end
	case f < Doubtful && g.lacksRecordOf(part):
		return LostIf(v.Confirmed(arrived) && g.progress.Seen >= arrived), 0
	case f == Lost && part.Recorded() && g.Current == 0:
		return Doubtful, end // The next primary will tell.
	}
	return f, end
}

// infer is Judge by all but the database's record of how far each run got, which overrules it: see reach.go.
func (v *Log) infer(part *token.Part, arrived clock.Instant) (Fate, wal.LSN) {
	g := &v.Lineage
	r := g.find(part)
	switch {
	case r == nil && !part.Open() && g.awaitsRecall(part):
		return Doubtful, 0
	case v.Succeeds(part):
		return LostIf(v.Confirmed(arrived)), 0
	case r == nil && v.Disowns(part):
		return Alien, 0
	case part.Open() && part.Incarnation == g.Current:
		return Familiar, wal.Never
	case part.Open():
		return Foreign, wal.Never
	case r == nil:
		return v.judgeStranger(part, arrived)
	}
	return v.judgeOfRun(r, part, arrived)
}

// judgeOfRun is infer for a part of a run that the node knows.
func (v *Log) judgeOfRun(r *run, part *token.Part, arrived clock.Instant) (Fate, wal.LSN) {
	g, lsn, seam := &v.Lineage, part.Place().LSN, r.seam(part.Exact)
	if !part.Exact && g.endsShutdown(r, lsn) {
		lsn = r.Wrote.Replayed
	}
	end := min(r.shared, seam.Replayed, r.suspected.Replayed)

	pastFork := lsn > r.shared
	pastSafeFailover := pastFork && r.outlives(v.History)
	upgradeUndone := r.UpgradedTo != 0 && r.History.System != v.History.System
	onlySuspected := !r.Wrote.Lacks(lsn) && seam.Min(r.suspected).Lacks(min(lsn, r.shared))
	pastCurrentLog := part.Exact && r.name == g.Current && v.pastItsLog(part)
	switch {
	case lsn < r.floor:
		return LostIf(v.Confirmed(arrived)), 0
	case pastFork && g.replaced != nil: // The database may have been upgraded.
		return Doubtful, end
	case pastSafeFailover && part.Confirmed() && g.Current == 0: // The next primary's notes will tell.
		return Doubtful, end
	case pastSafeFailover && !seam.Lacks(r.shared) && !g.confirmedPast(part, r.shared):
		return Foreign, end
	case pastFork && !part.Exact && (g.idleAt(r, lsn) || g.lullSpans(r, lsn)): // A writer may have changed what no feed shows.
		return Foreign, end
	case pastFork && flaw.On(flaw.Undone) && v.Quorum:
		return Foreign, end
	case pastFork && upgradeUndone, onlySuspected:
		// The node may have missed what others saw: the rollback of that upgrade, or the end of the last run.
		return LostIf(v.Confirmed(max(arrived, g.Conferred))), end
	case pastFork, seam.Lacks(lsn):
		return LostIf(v.Confirmed(arrived)), end
	case g.upgraded(r), v.Disowns(part): // of another database on the same server, or from before a new set-up
		return Foreign, end
	case pastCurrentLog && g.progress.Seen >= arrived:
		// The primary reports less log than it once flushed, without a restart. So its machine was rolled back.
		return LostIf(v.Confirmed(arrived)), g.progress.Held
	}
	return Familiar, end
}

// Disowns reports whether a part has the badge of another shard than the view's.
func (v *Log) Disowns(part *token.Part) bool { return part.Badge != 0 && part.Badge != v.Badge }

// outlives reports whether a history left the run's at a failover that kept all its acknowledged writes.
// A token lies a little past its write, so one past that fork has lost nothing.
func (r *run) outlives(history wal.History) bool {
	fork, _ := history.End(r.History.Timeline)
	keptAcknowledged := r.Safe <= fork && !slices.Contains(history.Targeted, r.History.Timeline)
	return history.Descends(r.History) && (keptAcknowledged || flaw.On(flaw.Excuse))
}

// confirmedPast reports whether a part past a fork itself shows that the failover lost log which a quorum had. Notes show that the set-up is new enough to tell.
func (g *Lineage) confirmedPast(part *token.Part, fork wal.LSN) bool {
	return part.Confirmed() && len(g.notes) > 0 && g.notedFrom() < fork
}

// idleAt reports whether a position of a timeline that was given up has just the rows that its fork has, and the fork has survived:
//
//  1. B is promoted at 100, and takes no write. A session reads a row there, as of 120.
//  2. B dies, and the shard goes on with the old primary. The session has lost nothing.
func (g *Lineage) idleAt(r *run, lsn wal.LSN) bool {
	if lsn > r.Idle.Through || !g.surelyHas(r, lsn) {
		return false
	}
	fork := r.History.Began()
	i := slices.IndexFunc(g.runs, func(before run) bool {
		return before.Booted == r.Idle.After && r.History.Descends(before.History)
	})
	return i >= 0 && fork <= min(r.shared, g.runs[i].shared) && g.surelyHas(&g.runs[i], fork) && g.progress.Held >= fork
}

// surelyHas reports whether no restore, no note and no twin casts doubt on a run's log up to a position.
func (g *Lineage) surelyHas(r *run, lsn wal.LSN) bool {
	return !r.Wrote.Min(r.seam(false)).Min(r.suspected).Lacks(lsn) && g.twinFork(r.History.Timeline) == wal.Never
}

// judgeStranger is Judge for a part that names no run, or one that the node does not know. It is kept only if the database's
// notes have that run. Otherwise it is lost, once no later run has answered and the other nodes have had their say.
func (v *Log) judgeStranger(part *token.Part, arrived clock.Instant) (Fate, wal.LSN) {
	g, at := &v.Lineage, part.Place()
	fork, onHistory := v.History.End(at.Timeline)
	excusedByQuorum := v.Quorum && v.failedOver(at.Timeline) && !g.confirmedPast(part, fork)
	kept := (onHistory && (at.LSN <= fork || excusedByQuorum)) || (v.Quorum && flaw.On(flaw.Undone))
	verdict := LostIf(v.Confirmed(arrived) && g.progress.Seen >= arrived)
	switch n := g.noteOf(part.Incarnation); {
	case at.LSN < g.floor():
		return verdict, 0
	case part.Incarnation == 0, !part.Exact && part.Badge != v.Badge:
		// It names no run, or no store. Only its position can tell, and timelines start at 1.
		if kept || at.Timeline == 0 || at.Timeline > v.History.Timeline {
			return Foreign, fork
		}
		return LostIf(v.Confirmed(arrived)), fork
	case n < 0, at.LSN < g.notedFloor(part.Incarnation):
	case g.notes[n].Upgraded && !g.notes[min(n+1, len(g.notes)-1)].Upgraded && at.LSN > g.notes[n].Reach:
		// An upgrade leaves no sign of a restore just before it.
	case g.notes[n].Upgraded && at.LSN <= g.notedEnd(n) && v.mayPrecedeUpgrade(part):
		return Foreign, fork
	case part.Exact && part.Incarnation != g.Current && min(at.LSN, fork) > g.Resumed():
	case !g.notes[n].Upgraded && kept && min(at.LSN, fork) <= g.notedEnd(n):
		return Foreign, fork
	}
	if kept && !v.Confirmed(g.Conferred) {
		return Doubtful, fork
	}
	return verdict, fork
}

// mayPrecedeUpgrade reports whether a part can be from before an upgrade, which goes back to timeline 1 and takes up the log well past the old one's end.
func (v *Log) mayPrecedeUpgrade(part *token.Part) bool {
	if v.Lineage.MadeIn(v.History.System, part) || (part.Badge != 0 && v.Birthplace == v.History.System) {
		return false
	} else if len(v.History.Forks) > 0 {
		return part.Position.LSN+v.Lineage.segment() < v.History.Forks[0].LSN
	}
	return part.Position.LSN+v.Lineage.segment() < v.Lineage.Resumed()
}

// failedOver reports whether nothing shows that the history lost acknowledged writes when it left a timeline.
func (v *Log) failedOver(from wal.Timeline) bool {
	for _, r := range slices.Backward(v.Lineage.runs) {
		if r.History.Timeline == from && v.History.Descends(r.History) {
			return r.outlives(v.History)
		}
	}
	return !slices.Contains(v.History.Targeted, from)
}

// Confirmed reports whether the log that the node follows has been shown to be the store's since an instant.
// The address of a lone member may have moved under a proof.
func (v *Log) Confirmed(since clock.Instant) bool { return v.ConfirmedAt() >= since }

// ConfirmedAt returns the last such instant.
func (v *Log) ConfirmedAt() clock.Instant {
	if v.Solo {
		return v.Lineage.Unanimous
	} else if v.Lineage.progress.Twin != 0 {
		return v.Horizon // Only a proof shows that the node follows the right twin.
	}
	return max(v.Lineage.Unanimous, v.Horizon)
}

// LostIf returns the fate of a part that seems lost, given whether the news of that is later than the read.
func LostIf(sure bool) Fate {
	if sure {
		return Lost
	}
	return Doubtful
}
