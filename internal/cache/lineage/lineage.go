package lineage

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// Lineage lists the runs of a shard's primaries (incarnations) that a node knows of, and how much of each one's
// log has survived the failovers and restores since. A token names the run that it came from, so this
// tells whether its write still exists.
type Lineage struct {
	// runs is oldest first, and immutable once published. history is the one that they are measured against.
	runs    []run
	history wal.History
	// Current is the last of the runs, or zero if the history's primary has not been heard from. Its Start is start,
	// and what changes with every report is in progress.
	Current    token.Incarnation
	start      wal.Seam
	progress   Progress
	unverified unverified
	// notes are the current run's, if its set-up keeps any.
	notes []origin.Note
	// tableRestored is as in origin.Ownership.
	tableRestored wal.LSN
	// marks are those that restores have given the database, the present one last.
	marks []origin.RestoreMark
	// astray names the replicas that have another log than the primary from astrayFrom on, under the same
	// timeline number. If one is promoted, its history will not show what that discards.
	astray     []string
	astrayFrom wal.Seam
	// astrayOn is the last history on which one may have gone astray.
	astrayOn wal.History
	// recalled has etcd's accounts under the shard's number, until Recall has taken one in.
	recalled []protocol.Remains
	// badges are those of the set-ups that have held the shard's place.
	badges []keyspace.Badge
	// replaced is the last run of another database system, until this one's primary has been heard from.
	replaced     *run
	segmentBytes wal.LSN
	// Unanimous is an instant since which every member has answered, and shown no later incarnation or history.
	Unanimous clock.Instant
	// Conferred is when the other nodes will have told what they know of the runs before the current one.
	Conferred clock.Instant
}

// Progress is how the current run is doing.
type Progress struct {
	// It had flushed as far as Held, and no further, at some time after Seen.
	Held wal.LSN
	Seen clock.Instant
	// Unquorate is as in protocol.Incarnation, and Durable is the highest of any protocol.Report.
	Unquorate, Durable wal.LSN
	Heritage           origin.Heritage
	Twin               wal.LSN
	Idle               protocol.Idle
	NextXID            origin.XID
	// Changed is as in protocol.Run.
	Changed wal.LSN
	// watching says that the node has heard its keepers ever since the run last answered.
	watching bool
	// recalled is Unquorate in the account that the node started with.
	recalled wal.LSN
	// lull reaches as far as the feed.
	lull lull
}

type run struct {
	protocol.Run
	name token.Incarnation
	// member is its server's address, if the node has seen it itself.
	member string
	// shared is how much of its history the node's has.
	shared wal.LSN
	// suspected is where the current run may have left its log, for all that the nodes have seen.
	suspected wal.Seam
	// hearsay says that only other nodes have seen it.
	hearsay bool
	// Tokens from before since are not its own, but from when the same server had another database in this one's place.
	since wal.LSN
	// The notes do not show its log to survive from unnoted on, unless that is zero.
	unnoted wal.LSN
	// disinherited says that they do not even show the log that it began with.
	disinherited bool
	// A dump has replaced what it wrote before floor.
	floor wal.LSN
	// lull is the last that this node saw.
	lull lull
}

// RunType lets package lineage check that the board overlooks none of a run's fields.
var RunType = reflect.TypeFor[run]()

// Advance notes news of the current run.
func (g *Lineage) Advance(progress Progress) {
	progress.Changed, progress.lull = g.progress.Changed, g.progress.lull
	progress.recalled, progress.watching = g.progress.recalled, g.progress.watching
	g.progress = progress
	if len(g.notes) > 0 && g.notes[len(g.notes)-1].Made {
		g.noteChange(max(progress.Held, g.notes[len(g.notes)-1].Began+1))
	}
}

func (g *Lineage) noteChange(by wal.LSN) {
	if g.progress.Changed == 0 && g.Current != 0 && by > g.runs[len(g.runs)-1].Start.Replayed {
		g.progress.Changed = by
	}
}

// Apply notes the feed's last commit.
func (g *Lineage) Apply(lastCommit origin.Landmark) {
	if lastCommit.Stamp != 0 {
		g.noteChange(lastCommit.Through)
	}
}

// Watch notes whether the node would have seen another run since the current one last answered.
func (g *Lineage) Watch(watching bool) { g.progress.watching = watching }

// Progress returns the current run's.
func (g *Lineage) Progress() Progress { return g.progress }

// Resumed is where the current run began to write, or a later position.
func (g *Lineage) Resumed() wal.LSN { return g.start.Resumed }

// Earlier returns the runs before the current one.
func (g *Lineage) Earlier() (earlier []protocol.Run) {
	for i, r := range g.runs {
		if g.Current == 0 || i < len(g.runs)-1 {
			earlier = append(earlier, r.Run)
		}
	}
	return earlier
}

// Learn takes in what other nodes that follow the current run know of earlier ones.
func (g *Lineage) Learn(earlier []protocol.Run) {
	if g.Current == 0 {
		return
	}
	merged, _ := protocol.Lineage{Earlier: g.Earlier()}.Merge(protocol.Lineage{Earlier: earlier})
	runs := make([]run, len(merged.Earlier), len(merged.Earlier)+1)
	for i, r := range merged.Earlier {
		runs[i] = run{name: token.IncarnationOf(r.Booted), hearsay: true}
		if own := g.index(&r); own >= 0 {
			runs[i] = g.runs[own]
		}
		runs[i].Run = r
	}
	g.runs = append(runs, g.runs[len(g.runs)-1])
	g.cutOverlaps()
	g.learnUpgrade()
	g.measure()
}

// learnUpgrade extends an upgrade to runs that its witness did not know, or that this node took for replaced because it missed
// the last ones before the upgrade. Only the word on the very last counts: a node that missed that may take an old backup for the whole.
func (g *Lineage) learnUpgrade() {
	last := len(g.runs) - 1
	for last >= 0 && g.runs[last].History.System == g.history.System {
		last--
	}
	if last < 0 || !g.upgraded(&g.runs[last]) {
		return
	}
	for i := range last {
		r := &g.runs[i]
		if g.upgraded(r) || r.History.System == g.history.System {
			continue
		}
		for _, later := range g.runs[i+1 : last+1] {
			if later.History.Equal(r.History) {
				r.cut(later.Start, later.Start.Lacks(r.Held))
			}
		}
		r.upgrade(g.runs[last].History, g.history.System)
	}
}

func (g *Lineage) index(of *protocol.Run) int {
	return slices.IndexFunc(g.runs, func(r run) bool { return r.Is(of) })
}

// Overran notes that a quorum had a position of an earlier timeline, and reports whether that is news.
func (g *Lineage) Overran(at wal.Position) (news bool) {
	for i, r := range g.runs {
		if r.History.Timeline == at.Timeline && g.history.Descends(r.History) && r.Safe < at.LSN {
			g.edit()
			g.runs[i].Safe, news = at.LSN, true
		}
	}
	return news
}

// measure works out afresh what the history has of each run. The store may go back to one that it had left.
func (g *Lineage) measure() {
	g.suspect()
	for i := range g.runs {
		r := &g.runs[i]
		r.shared = r.History.Shared(g.history)
		if g.upgraded(r) {
			r.shared = wal.Never
		}
		// The databases that one server has served in turn share its name and its log, so their positions give their order.
		r.since = 0
		for j := range g.runs {
			if before := &g.runs[j]; j != i && before.name == r.name && !g.isCurrent(j) && (g.isCurrent(i) || before.Held < r.Held) {
				r.since = max(r.since, before.end()+1)
			}
		}
	}
	g.measureNotes()
	g.measureFloors()
}

func (g *Lineage) isCurrent(i int) bool { return g.Current != 0 && i == len(g.runs)-1 }

// end is past all that the run wrote, as far as is known.
func (r *run) end() wal.LSN {
	if r.Wrote == whole {
		return r.Held
	}
	return max(r.Held, r.Wrote.Replayed)
}

func (g *Lineage) upgraded(r *run) bool { return r.UpgradedTo != 0 && r.UpgradedTo == g.history.System }

// edit makes the runs safe to change, and brings them up to date.
func (g *Lineage) edit() {
	g.runs = slices.Clone(g.runs)
	if g.Current == 0 {
		return
	}
	for i := range g.runs {
		if r := &g.runs[i]; r.History.Equal(g.history) {
			r.Safe = max(r.Safe, g.progress.Durable)
		}
	}
	current := &g.runs[len(g.runs)-1]
	current.Twin, current.NextXID = max(current.Twin, g.progress.Twin), g.progress.NextXID
	current.NoteChange(g.progress.Changed)
	current.Watched, current.lull = g.progress.watching, g.progress.lull
	if g.progress.Idle.Through > current.Idle.Through {
		current.Idle = g.progress.Idle
	}
	current.Heritage, current.Held, current.Safe = g.progress.Heritage, g.progress.Held, max(g.progress.Unquorate, g.progress.Durable, g.progress.recalled)
}

// Fork notes another history.
func (g *Lineage) Fork(history wal.History) {
	g.affirm()
	g.edit()
	if g.replaced == nil && history.System != g.history.System && len(g.runs) > 0 {
		last := g.runs[len(g.runs)-1]
		last.History = g.history
		g.replaced = &last
	}
	g.history, g.Current, g.progress, g.notes = history, 0, Progress{}, nil
	g.measure()
}

// segment is the size of a file of the log, which is PostgreSQL's default until a primary has told it.
//
// It tells pg_upgrade from other ways to a new database system or a lower timeline. That takes up the log at least
// one whole segment past the old one's end, where a restore takes it up before that end, and initdb near zero.
func (g *Lineage) segment() wal.LSN { return cmp.Or(g.segmentBytes, 16<<20) }

// upgrades reports whether the history's database system was made of a run's by pg_upgrade, with all its log.
// A copy from a template has the same heritage, but stays on the same servers. A system that has run before was made before.
func (g *Lineage) upgrades(r *run, next protocol.Incarnation) bool {
	system := g.history.System
	if r.NextXID != 0 && next.FirstXID != 0 && next.FirstXID.Before(r.NextXID) {
		return false // It was made of a copy, which lacks transactions that the run was seen to end.
	}
	return !system.SameServers(r.History.System) && r.Booted != next.Booted && next.Resumed >= r.Held+g.segment() &&
		(r.Heritage == 0 || r.Heritage == next.Heritage) && !slices.ContainsFunc(g.runs, func(r run) bool { return r.History.System == system })
}

// upgrade notes that a system has all that an old history had of the run. What that had lost stays lost.
func (r *run) upgrade(old wal.History, to wal.SystemID) {
	if r.UpgradedTo != old.System && !r.outlives(old) {
		r.cut(wal.SeamAt(r.History.Shared(old)), true)
	}
	r.UpgradedTo = to
}

// whole is the seam of a log that nothing has cut short.
var whole = wal.SeamAt(wal.Never)

// cut notes that a later run took up this one's log at a seam, and whether that is known to have discarded some.
// If so it was no mere crash, and a position at a page's end is not spared.
func (r *run) cut(seam wal.Seam, discarded bool) {
	if discarded {
		seam = seam.Exact()
		r.Kept = r.Kept.Min(seam)
	}
	r.Wrote = r.Wrote.Min(seam)
}

// Follow notes the current incarnation, or that more is known of how it began.
func (g *Lineage) Follow(next protocol.Incarnation) {
	if g.Current != token.IncarnationOf(next.Booted) {
		g.affirm()
		g.notes, g.Unanimous = nil, 0 // What the members agreed on was another run.
	}
	g.edit()
	g.segmentBytes, g.progress.Changed = next.Segment, 0
	g.EndLull()
	current := run{Run: protocol.Run{Booted: next.Booted, History: g.history, Start: next.Start(g.history), Wrote: whole, Kept: whole, Clean: next.Recovered == 0, Rollbacks: next.Rollbacks},
		name: token.IncarnationOf(next.Booted), member: next.Member}
	if old := g.replaced; old != nil && g.upgrades(old, next) {
		for i := range g.runs {
			g.runs[i].upgrade(old.History, g.history.System)
			// The node may not have seen the old log's end, and the upgrade may be of a backup.
			g.runs[i].cut(wal.SeamAt(next.Resumed-g.segment()), false)
		}
	}
	branch := g.returned(&current).Min(g.twinBranch(&current))
	g.runs = slices.DeleteFunc(g.runs, func(r run) bool {
		if r.Is(&current.Run) {
			current.Start, current.Twin, current.Restored, current.Recovery = current.Start.Min(r.Start), r.Twin, r.Restored, r.Recovery
			current.Changed, current.Clean, current.RolledBack = r.Changed, current.Clean || r.Clean, r.RolledBack
			current.Interlude, current.InterludeAfter = r.Interlude, r.InterludeAfter
			current.Rollbacks = max(current.Rollbacks, r.Rollbacks)
		}
		return r.Is(&current.Run)
	})
	discarded := next.Lost && !next.Doubted
	for i := range g.runs {
		r := &g.runs[i]
		if r.History.System == g.history.System {
			r.cut(branch.Min(g.astrayBranch(r, &current)), true)
		}
		if r.History.Equal(g.history) {
			r.cut(current.Start, discarded)
		} else if g.replaced != nil && r.Booted == next.Booted {
			// The database that this one replaces may have taken writes until now.
			r.cut(wal.SeamAt(max(r.Held, next.Held)), false)
		}
	}
	if len(g.astray) == 0 {
		g.astrayFrom = current.Start
	}
	if next.Lost || slices.ContainsFunc(next.Astray, func(member string) bool { return !slices.Contains(g.astray, member) }) {
		g.astrayOn = g.history
	}
	g.Current, g.start, g.astray, g.replaced = current.name, current.Start, next.Astray, nil
	if discarded {
		current.Start = current.Start.Exact()
	}
	g.runs = append(g.runs[max(0, len(g.runs)+1-protocol.MaxRuns):], current)
	g.measure()
}

// Knows reports whether the node has itself seen the incarnation that booted at a time.
func (g *Lineage) Knows(booted origin.ServerTime) bool {
	return slices.ContainsFunc(g.runs, func(r run) bool { return r.Booted == booted && !r.hearsay })
}

// UndoneBy reports whether an incarnation lacks log that another run of its history was seen to have.
func (g *Lineage) UndoneBy(next protocol.Incarnation, history wal.History) bool {
	return slices.ContainsFunc(g.runs, func(r run) bool {
		return r.History.Equal(history) && next.Undoes(protocol.Incarnation{Booted: r.Booted, Held: r.Held})
	})
}

// Discarded reports whether a row that was read under an incarnation, before it had passed a position, may be of log that is gone.
func (g *Lineage) Discarded(booted origin.ServerTime, upper wal.LSN) bool {
	return slices.ContainsFunc(g.runs, func(r run) bool { return r.Booted == booted && r.Kept.Min(r.suspected).Lacks(upper) })
}

// HasRunOf reports whether the node knows the run that a part names.
func (g *Lineage) HasRunOf(part *token.Part) bool { return g.find(part) != nil }

// find returns the run that a part names, or nil.
func (g *Lineage) find(part *token.Part) (found *run) {
	name := g.unmarked(part)
	for i := len(g.runs) - 1; i >= 0; i-- {
		r := &g.runs[i]
		if r.name != name || r.History.Timeline != part.Position.Timeline || !g.inDatabase(r, part) {
			continue
		} else if g.isCurrent(i) {
			return r
		} else if found == nil || r.since > found.since {
			found = r
		}
	}
	return found
}

// inDatabase reports whether a part is of the run's database. Its position has to tell if it names none.
func (g *Lineage) inDatabase(r *run, part *token.Part) bool {
	if g.namesDatabase(part) {
		return g.MadeIn(r.History.System, part)
	}
	return part.Position.LSN >= r.since
}

// Place moves a part to a position of the history, in the name of the last incarnation known to have it.
func (v *Log) Place(part *token.Part, at wal.Position) {
	g := &v.Lineage
	*part = token.Part{Shard: part.Shard, Badge: part.Badge, Epoch: part.Epoch, Position: at, Incarnation: g.Current, Key: part.Key}
	for i := len(g.runs) - 1; i >= 0; i-- {
		r := &g.runs[i]
		ofThisLog := r.History.Timeline == at.Timeline && r.History.System == v.History.System && r.floor != wal.Never
		if ofThisLog && at.LSN <= r.shared && !r.seam(false).Min(r.suspected).Lacks(at.LSN) {
			part.Position.LSN = max(at.LSN, r.since, r.floor)
			part.Incarnation = r.nameAt(part.Position.LSN).After(g.markOf(r))
			return
		}
	}
	if part.Incarnation != 0 {
		part.Position = wal.Position{Timeline: v.History.Timeline, LSN: max(at.LSN, g.floor())}
		current := &g.runs[len(g.runs)-1]
		part.Incarnation = current.nameAt(part.Position.LSN).After(g.markOf(current))
	}
}
