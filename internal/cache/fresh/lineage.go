package fresh

import (
	"slices"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// maxIncarnations is how many incarnations of a shard's primaries a node remembers.
const maxIncarnations = 16

// Lineage lists the runs of a shard's primaries (incarnations) that a node has seen, and how much of each one's
// log has survived the failovers and restores since. A token names the run that it came from, so this
// tells whether its write still exists.
type Lineage struct {
	// Incarnations is oldest first, and immutable once published.
	Incarnations []incarnation
	// Current is the last of incarnations, or zero if the history's primary has not been heard from. What it
	// has of other incarnations' log ends at or before resumed.
	Current token.Incarnation
	Resumed wal.LSN
	// Astray names the replicas that have another log than the primary from strayed on, under the
	// same timeline number. If one is promoted, its history will not show what that discards.
	Astray  []string
	Strayed wal.LSN
	// Replaced is where the log of another database system ended, until this one's primary has been heard from.
	Replaced wal.LSN
	// Unanimous is an instant since which every member has answered, and shown no later incarnation or history.
	Unanimous clock.Instant
}

type incarnation struct {
	Name     token.Incarnation
	Timeline wal.Timeline
	// A token that a writer got from this run is lost if its position is past Wrote. One that a node made in this
	// run's name is lost if it is past Kept. That may be later, since the node may not yet have heard of the next run.
	Wrote, Kept wal.LSN
}

func (g *Lineage) cut(wrote, kept wal.LSN) {
	g.Incarnations = slices.Clone(g.Incarnations)
	for i := range g.Incarnations {
		r := &g.Incarnations[i]
		r.Wrote, r.Kept = min(r.Wrote, wrote), min(r.Kept, kept)
	}
}

// Fork notes a new history, which has the old one's log up to shared.
func (g *Lineage) Fork(shared wal.LSN) {
	g.cut(shared, shared)
	g.Current = 0
}

// upgradeGap tells pg_upgrade from other ways to a new database system or a lower timeline. It takes
// up the log at least one whole segment past the old one's end, where a restore takes it up before
// that end, and initdb near zero.
const upgradeGap wal.LSN = 16 << 20

// Replace notes that the new history is of another database system than the log which ended at end.
func (g *Lineage) Replace(end wal.LSN) { g.Replaced = max(1, end) }

// Follow notes the current incarnation.
func (g *Lineage) Follow(next protocol.Incarnation, timeline wal.Timeline) {
	if g.Replaced != 0 && next.Resumed >= g.Replaced+upgradeGap {
		g.Incarnations = nil // Nothing of theirs is lost, so their parts are only foreign.
	}
	g.Replaced = 0
	name := token.IncarnationOf(next.Booted)
	if name == g.Current {
		next.Resumed = min(next.Resumed, g.Resumed)
	}
	if g.Current, g.Resumed = name, next.Resumed; next.Lost {
		g.cut(g.Resumed, g.Resumed)
	} else {
		g.cut(g.Resumed, wal.Never)
	}
	if slices.Contains(g.Astray, next.Member) {
		g.cut(g.Strayed, g.Strayed)
	}
	if len(g.Astray) == 0 {
		g.Strayed = g.Resumed
	}
	g.Astray = next.Astray
	g.Incarnations = slices.DeleteFunc(g.Incarnations, func(r incarnation) bool { return r.Name == name })
	g.Incarnations = append(g.Incarnations[max(0, len(g.Incarnations)+1-maxIncarnations):], incarnation{name, timeline, wal.Never, wal.Never})
}

// Knows reports whether the node has seen the incarnation that booted at a time.
func (g *Lineage) Knows(booted origin.ServerTime) bool {
	return g.find(token.IncarnationOf(booted)) != nil
}

func (g *Lineage) find(name token.Incarnation) *incarnation {
	for i := len(g.Incarnations) - 1; i >= 0; i-- {
		if g.Incarnations[i].Name == name {
			return &g.Incarnations[i]
		}
	}
	return nil
}

// place moves a part to a position of the history, in the name of the last incarnation known to have it.
func (v *View) place(part *token.Part, at wal.Position) {
	part.Position, part.Incarnation, part.Exact = at, v.Lineage.Current, false
	for _, r := range slices.Backward(v.Lineage.Incarnations) {
		if r.Timeline == at.Timeline && at.LSN <= r.Kept {
			part.Incarnation = r.Name
			return
		}
	}
	if part.Incarnation != 0 {
		part.Position.Timeline = v.History.Timeline
	}
}

// fate is what a node can tell of a part's position.
type fate uint8

const (
	// familiar: whatever the part stands for lies at or below its LSN, on the log that the node follows.
	familiar fate = iota
	// foreign: it may be of another log, so its LSN says nothing. It names no incarnation, or an unknown one.
	foreign
	// doubtful: it is lost, unless the node has yet to hear of something.
	doubtful
	// lost: the store has discarded it.
	lost
)

// judge returns the fate of a part that a read brought, and where what is left of its log ends.
func (v *View) judge(part *token.Part, arrived clock.Instant) (fate, wal.LSN) {
	g, timeline := &v.Lineage, part.Position.Timeline
	fork, onHistory := v.History.End(timeline)
	end, r := fork, g.find(part.Incarnation)
	known := r != nil && r.Timeline == timeline
	switch {
	case flaw.On(flaw.Incarnation):
		known = onHistory
	case known && part.Exact:
		end = min(end, r.Wrote)
	case known:
		end = min(end, r.Kept)
	case part.Exact && g.Current != 0:
		end = min(end, g.Resumed)
	}

	switch {
	case onHistory && part.Position.LSN <= end:
	case known && g.Replaced != 0:
		return doubtful, end
	case r == nil && timeline > v.History.Timeline && part.Position.LSN < g.Resumed-min(g.Resumed, upgradeGap):
		// It is from before an upgrade, which goes back to timeline 1.
	case v.Quorum && (onHistory || flaw.On(flaw.Undone)):
		// Past a fork the write itself survived, and only the position sampled after it did not.
		// But no quorum stands against a restore, which ends a log before its fork, once the replicas
		// have followed that too. Nor does it against a failover that is undone, timeline and all.
		if known && onHistory && end < fork {
			return lostIf(v.Horizon != 0), end
		}
		// Or else the node has yet to hear that the old primary is back, and has written there.
		known = known && flaw.On(flaw.Undone)
	case known:
		return lost, end
	case part.Exact:
		return lostIf(g.Unanimous >= arrived), end
	case 0 < timeline && timeline < v.History.Timeline: // timelines start at 1
		return lost, end
	}
	if known && onHistory {
		return familiar, end
	}
	return foreign, end
}

func lostIf(sure bool) fate {
	if sure {
		return lost
	}
	return doubtful
}

// implies reports whether the staleness bound asks for all that a part does.
func (v *View) implies(part *token.Part, arrived clock.Instant) bool {
	if part.Position.LSN > v.Settled {
		return false
	}
	f, _ := v.judge(part, arrived)
	if f != foreign {
		return f == familiar
	}
	// An unknown incarnation may be a later one.
	_, onHistory := v.History.End(part.Position.Timeline)
	return onHistory && v.Lineage.Unanimous >= arrived
}
