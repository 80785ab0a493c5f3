package protocol

import (
	"cmp"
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
	// Wrote is where later incarnations of the same history took up the log, which decides its tokens.
	// Kept is where one is known to have discarded some.
	Wrote, Kept wal.Seam
	// A promotion at Safe or later has all that it acknowledged, by the word of a quorum that was seen to be in force.
	// Safe is Never if there was none when it last answered.
	Safe wal.LSN
	// UpgradedTo is the database system that has its writes, at other positions, or zero.
	UpgradedTo wal.SystemID
	// Heritage tells an upgrade of its database from a dump. It is zero if it is not known.
	Heritage origin.Heritage `json:",omitempty"`
	// Twin is as in Incarnation.
	Twin wal.LSN `json:",omitempty"`
	Idle Idle    `json:",omitzero"`

	Restored Restored `json:",omitzero"`
	// Recovery is as in origin.Note, and NextXID as in Incarnation.
	Recovery origin.Recovery `json:",omitempty"`
	NextXID  origin.XID      `json:",omitempty"`
	// Interlude is as in its own origin.Note, which followed that of the run that booted at InterludeAfter.
	Interlude      origin.Recovery   `json:",omitempty"`
	InterludeAfter origin.ServerTime `json:",omitempty"`
	// Changed is the first position by which it was seen to have a commit to a cached table, or its note, or zero.
	Changed wal.LSN `json:",omitempty"`
	// Clean says that it began after a clean stop, so that Start is where the checkpoint of that begins.
	Clean bool `json:",omitempty"`
	// Interrupted is where a look-back found the record of its stop, or of a later run's start, or zero.
	Interrupted wal.LSN `codec:"ignorable" json:",omitempty"`
	// Its machine was rolled back with its memory, so before RolledBack its name stands for two logs. That is zero if no node knows of any.
	RolledBack wal.LSN `json:",omitempty"`
	// Rollbacks is as in Incarnation. It gives the run a new name for its readers.
	Rollbacks Count `codec:"ignorable" json:",omitempty"`
	// Watched says that some node was in touch with the keepers from its last answer until the next run's first.
	Watched bool `json:",omitempty"`
}

// Restored says that a dump had replaced the database's contents by a position of a run, and gave them a heritage. It is zero if none has.
type Restored struct {
	Heritage origin.Heritage
	At       wal.LSN
}

// Join returns the later of two restores, or the closer bound of one.
func (r Restored) Join(other Restored) Restored {
	if r.Heritage.SameTable(other.Heritage) == (other.At < r.At) {
		return other
	}
	return r
}

// Idle says that a timeline began in the log of the run that booted at After, and that nothing cached changed from there to Through.
type Idle struct {
	After   origin.ServerTime
	Through wal.LSN
}

// HasWritten reports whether a commit of the run itself has been seen.
func (r *Run) HasWritten() bool { return r.Changed > r.Start.Replayed }

// NoteChange takes a position by which some run had written, and reports whether that is news of this one.
func (r *Run) NoteChange(by wal.LSN) (news bool) {
	if news = by > r.Start.Replayed && (!r.HasWritten() || by < r.Changed); news {
		r.Changed = by
	}
	return news
}

// Is reports whether two accounts are of the same run.
func (r *Run) Is(other *Run) bool { return r.Booted == other.Booted && r.History.Equal(other.History) }

// Learn takes in another account of the same run, and reports whether that had news.
func (r *Run) Learn(other *Run) bool {
	wrote, kept, held, safe, twin := r.Wrote, r.Kept, r.Held, r.Safe, r.Twin
	restored, further := r.Restored, r.NoteChange(other.Changed)
	if other.Watched && !r.Watched || other.Clean && !r.Clean {
		r.Watched, r.Clean, further = r.Watched || other.Watched, r.Clean || other.Clean, true
	}
	if other.RolledBack > r.RolledBack || other.Rollbacks > r.Rollbacks {
		r.RolledBack, r.Rollbacks, further = max(r.RolledBack, other.RolledBack), max(r.Rollbacks, other.Rollbacks), true
	}
	r.Interrupted = cmp.Or(r.Interrupted, other.Interrupted)
	r.Twin, r.Restored = max(twin, other.Twin), restored.Join(other.Restored)
	if r.Recovery = cmp.Or(r.Recovery, other.Recovery); held < other.Held {
		r.Recovery, r.NextXID = cmp.Or(other.Recovery, r.Recovery), other.NextXID
	}
	if r.Interlude == 0 && other.Interlude != 0 || r.InterludeAfter == 0 && other.InterludeAfter != 0 {
		r.Interlude, r.InterludeAfter, further = other.Interlude, other.InterludeAfter, true
	}
	idler := other.Idle.Through > r.Idle.Through
	if idler {
		r.Idle = other.Idle
	}
	switch {
	case safe == wal.Never && held < other.Held:
		r.Safe = other.Safe
	case other.Safe != wal.Never || other.Held >= held:
		r.Safe = max(safe, other.Safe)
	}
	r.Start, r.Held, r.Wrote, r.Kept = r.Start.Min(other.Start), max(held, other.Held), wrote.Min(other.Wrote), kept.Min(other.Kept)
	return r.Wrote != wrote || r.Kept != kept || r.Held != held || r.Safe != safe || r.Twin != twin || idler || further || r.Restored != restored
}

// Lineage is what nodes tell each other, through the keepers, of the runs before the present one. So a node that
// missed a loss can still report it. It holds only for the log of the incarnation that it names, and is immutable.
type Lineage struct {
	Booted  origin.ServerTime
	History wal.History
	// Rollbacks is as in Incarnation. A keeper that has not noticed one learns of it here.
	Rollbacks Count
	// Restored and RolledBack are those of the present run.
	Restored   Restored
	RolledBack wal.LSN `json:",omitempty"`
	// Earlier is oldest first, as far as that is known.
	Earlier []Run
}

// Of reports whether the lineage is that of an incarnation.
func (g Lineage) Of(booted origin.ServerTime, history wal.History) bool {
	return g.Booted == booted && g.History.Equal(history)
}

// Merge adds what another lineage of the same incarnation knows, and reports whether that was anything.
func (g Lineage) Merge(other Lineage) (_ Lineage, news bool) {
	g.Earlier = slices.Clone(g.Earlier)
	restored := g.Restored.Join(other.Restored)
	news = restored != g.Restored || other.RolledBack > g.RolledBack
	g.Restored, g.RolledBack = restored, max(g.RolledBack, other.RolledBack)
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
