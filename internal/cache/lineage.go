package cache

import (
	"slices"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/flaw"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/token"
	"github.com/freshet/freshet/internal/wal"
)

// maxRuns is how many runs of a shard's primaries a node remembers.
const maxRuns = 16

// lineage is the runs of a shard's primaries that a node has seen, and what is left of each one's log.
type lineage struct {
	// runs is oldest first, and immutable once published.
	runs []run
	// current is the last of runs, or zero if the history's primary has not been heard from. What it
	// has of other runs' log ends at or before resumed.
	current token.Run
	resumed wal.LSN
	// astray names the replicas that have another log than the primary from strayed on, under the
	// same timeline number. If one is promoted, its history will not show what that discards.
	astray  []string
	strayed wal.LSN
	// unanimous is an instant since which every member has answered, and shown no later run or history.
	unanimous clock.Instant
}

type run struct {
	name     token.Run
	timeline wal.Timeline
	// What the run itself wrote past wrote is gone. So is all past kept that nodes served in its
	// name, some of which its successor may have written before they heard of it.
	wrote, kept wal.LSN
}

func (g *lineage) cut(wrote, kept wal.LSN) {
	g.runs = slices.Clone(g.runs)
	for i := range g.runs {
		r := &g.runs[i]
		r.wrote, r.kept = min(r.wrote, wrote), min(r.kept, kept)
	}
}

// fork notes a new history, which has the old one's log up to shared.
func (g *lineage) fork(shared wal.LSN) {
	g.cut(shared, shared)
	g.current = 0
}

// follow notes the current run.
func (g *lineage) follow(next protocol.Run, timeline wal.Timeline) {
	name := token.RunOf(next.Booted)
	if name == g.current {
		next.Resumed = min(next.Resumed, g.resumed)
	}
	if g.current, g.resumed = name, next.Resumed; next.Lost {
		g.cut(g.resumed, g.resumed)
	} else {
		g.cut(g.resumed, wal.Never)
	}
	if slices.Contains(g.astray, next.Member) {
		g.cut(g.strayed, g.strayed)
	}
	if len(g.astray) == 0 {
		g.strayed = g.resumed
	}
	g.astray = next.Astray
	g.runs = slices.DeleteFunc(g.runs, func(r run) bool { return r.name == name })
	g.runs = append(g.runs[max(0, len(g.runs)+1-maxRuns):], run{name, timeline, wal.Never, wal.Never})
}

func (g *lineage) find(name token.Run) *run {
	for i := len(g.runs) - 1; i >= 0; i-- {
		if g.runs[i].name == name {
			return &g.runs[i]
		}
	}
	return nil
}

// place moves a part to a position of the history, in the name of the last run known to have it.
func (v *view) place(part *token.Part, at wal.Position) {
	part.Position, part.Run, part.Exact = at, v.lineage.current, false
	for _, r := range slices.Backward(v.lineage.runs) {
		if r.timeline == at.Timeline && at.LSN <= r.kept {
			part.Run = r.name
			return
		}
	}
	if part.Run != 0 {
		part.Position.Timeline = v.history.Timeline
	}
}

// fate is what a node can tell of a part's position.
type fate uint8

const (
	// familiar: whatever the part stands for lies at or below its LSN, on the log that the node follows.
	familiar fate = iota
	// foreign: it may be of another log, so its LSN says nothing. It names no run, or an unknown one.
	foreign
	// doubtful: it is lost, unless the node has yet to hear of something.
	doubtful
	// lost: the store has discarded it.
	lost
)

// judge returns the fate of a part that a read brought, and where what is left of its log ends.
func (v *view) judge(part *token.Part, arrived clock.Instant) (fate, wal.LSN) {
	g, timeline := &v.lineage, part.Position.Timeline
	end, onHistory := v.history.End(timeline)
	r := g.find(part.Run)
	known := r != nil && r.timeline == timeline
	switch {
	case flaw.On(flaw.Run):
		known = onHistory
	case known && part.Exact:
		end = min(end, r.wrote)
	case known:
		end = min(end, r.kept)
	case part.Exact && g.current != 0:
		end = min(end, g.resumed)
	}

	switch {
	case onHistory && part.Position.LSN <= end:
	case v.quorum:
		// Past a fork the write itself survived, and only the position sampled after it did not.
		// But no quorum stands against a restore, once the replicas have followed that too.
		if known && part.Exact && timeline == v.history.Timeline {
			return lostIf(v.horizon != 0), end
		}
	case known:
		return lost, end
	case part.Exact:
		return lostIf(g.unanimous >= arrived), end
	case 0 < timeline && timeline < v.history.Timeline: // timelines start at 1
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
func (v *view) implies(part *token.Part, arrived clock.Instant) bool {
	if part.Position.LSN > v.settled {
		return false
	}
	f, _ := v.judge(part, arrived)
	if f != foreign {
		return f == familiar
	}
	// An unknown run may be a later one. A part without a run has to go by its number in the end.
	_, onHistory := v.history.End(part.Position.Timeline)
	return onHistory && (part.Run == 0 || v.lineage.unanimous >= arrived)
}
