package protocol

import (
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// MaxRuns is how many incarnations of a shard's primaries the tier remembers.
const MaxRuns = 16

// Run is what is known of the log that one incarnation wrote, and of how much of it has survived. PostgreSQL keeps no
// record of a restore that leaves the timeline as it is, nor of whether commits waited for a replica.
type Run struct {
	Booted  origin.ServerTime
	History wal.History
	// It wrote the log from Start to Held, if not further.
	Start wal.Seam
	Held  wal.LSN
	// Wrote is where later incarnations of the same history took up the log, which decides a token that a writer got
	// from this one. Kept is where one is known to have discarded some. That decides a token that a node made in this
	// one's name, since the node may not yet have heard of the next.
	Wrote, Kept wal.Seam
	// A promotion at Safe or later has all that it acknowledged, by the word of a quorum that was seen to be in force.
	// Safe is Never if there was none when it last answered.
	Safe wal.LSN
	// UpgradedTo is the database system that has its writes, at other positions, or zero.
	UpgradedTo wal.SystemID
	// Suspicion is about the present run, and zero if there is none.
	Suspicion Suspicion
}

// Suspicion says that the present run began further on than an earlier one was seen to get, where a discarded log also had records.
// So it may have that log, which parts from the earlier run's at Branch. A node that saw the run get as far as Unless lifts the suspicion.
type Suspicion struct {
	Branch wal.Seam
	Unless wal.LSN
}

// Is reports whether two accounts are of the same run.
func (r *Run) Is(other *Run) bool { return r.Booted == other.Booted && r.History.Equal(other.History) }

// Forsaken reports whether the store has gone back to a log from before the run, so that none of what it wrote counts,
// nor what it discarded. Its Wrote is then zero, and Kept is where the two logs part.
func (r *Run) Forsaken() bool { return r.Wrote == wal.Seam{} }

// Learn takes in another account of the same run, and reports whether that had news.
func (r *Run) Learn(other *Run) bool {
	wrote, kept, held, safe, suspicion := r.Wrote, r.Kept, r.Held, r.Safe, r.Suspicion
	r.Suspect(other.Suspicion)
	switch {
	case safe == wal.Never && held < other.Held:
		r.Safe = other.Safe
	case other.Safe != wal.Never || other.Held >= held:
		r.Safe = max(safe, other.Safe)
	}
	r.Start, r.Held, r.Wrote, r.Kept = r.Start.Min(other.Start), max(held, other.Held), wrote.Min(other.Wrote), kept.Min(other.Kept)
	return r.Wrote != wrote || r.Kept != kept || r.Held != held || r.Safe != safe || r.Suspicion != suspicion
}

// Suspect adds to the run's suspicion.
func (r *Run) Suspect(s Suspicion) {
	if own := r.Suspicion; own.Unless == 0 {
		r.Suspicion = s
	} else if s.Unless != 0 {
		r.Suspicion = Suspicion{own.Branch.Min(s.Branch), max(own.Unless, s.Unless)}
	}
}

// Lineage is what nodes tell each other, through the keepers, of the runs before the present one. So a node that
// starts after a loss can still report it. It holds only for the log of the incarnation that it names, and is immutable.
type Lineage struct {
	Booted  origin.ServerTime
	History wal.History
	// Rollbacks is as in Incarnation. A keeper that has not noticed one learns of it here.
	Rollbacks Count
	// Earlier is oldest first, as far as that is known.
	Earlier []Run
}

// Of reports whether the lineage is that of an incarnation.
func (g Lineage) Of(booted origin.ServerTime, history wal.History) bool {
	return g.Booted == booted && g.History.Equal(history)
}

// Merge adds what another lineage of the same incarnation knows, and reports whether that was anything.
func (g Lineage) Merge(other Lineage) (_ Lineage, news bool) {
	g.Earlier, other.Earlier = g.correctedBy(other), other.correctedBy(g)
	next := 0
	for _, theirs := range other.Earlier {
		if i := g.index(&theirs); i >= 0 {
			news, next = g.Earlier[i].Learn(&theirs) || news, i+1
			continue
		}
		// Only the servers' clocks can order two runs that no account has together.
		for next < len(g.Earlier) && g.Earlier[next].Booted < theirs.Booted && other.index(&g.Earlier[next]) < 0 {
			next++
		}
		if len(g.Earlier) < MaxRuns-1 {
			g.Earlier, next, news = slices.Insert(g.Earlier, next, theirs), next+1, true
		} else if next > 0 {
			g.Earlier, news = slices.Insert(g.Earlier, next, theirs)[1:], true
		}
	}
	return g, news
}

func (g Lineage) index(run *Run) int {
	return slices.IndexFunc(g.Earlier, func(r Run) bool { return r.Is(run) })
}

// correctedBy returns a copy of the earlier runs. A node that saw a restore, but missed that the log came back, takes too much for
// lost. So if a fuller account knows a run to be forsaken, that account says what is left of those which the run had cut.
func (g Lineage) correctedBy(fuller Lineage) []Run {
	runs := slices.Clone(g.Earlier)
	var undone []wal.LSN
	for _, r := range runs {
		if i := fuller.index(&r); i < 0 {
			return runs
		} else if fuller.Earlier[i].Forsaken() && !r.Forsaken() {
			undone = append(undone, r.Start.Replayed)
		}
	}
	for i := range runs {
		r := &runs[i]
		theirs := &fuller.Earlier[fuller.index(r)]
		if slices.Contains(undone, r.Wrote.Replayed) && !theirs.Forsaken() {
			r.Wrote = theirs.Wrote
		}
		if slices.Contains(undone, r.Kept.Replayed) {
			r.Kept = theirs.Kept
		}
	}
	return runs
}
