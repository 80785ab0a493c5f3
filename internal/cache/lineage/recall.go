package lineage

import (
	"cmp"
	"slices"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// etcd keeps an account of each shard's runs. A node that starts takes it for its own, as if it had only been paused
// since it was written. So a loss is judged alike whichever nodes have restarted, and whatever the primary did meanwhile.

// Recollect returns the lineage with which a node begins to follow a shard, given the accounts under its number.
func Recollect(accounts []protocol.Remains) Lineage { return Lineage{recalled: accounts} }

// Reread looks in those for runs that the node has missed, and others have recorded.
func (g *Lineage) Reread(accounts []protocol.Remains, badge keyspace.Badge) {
	for _, r := range accounts {
		if r.Badge == badge && slices.ContainsFunc(r.Runs, func(known protocol.Run) bool { return g.index(&known) < 0 }) {
			g.recalled = []protocol.Remains{r}
		}
	}
}

// Recalling reports whether the lineage has yet to take in etcd's account.
func (g *Lineage) Recalling() bool { return len(g.recalled) > 0 }

// Recall takes in the account, once the node knows the shard's badge and current run. Answered says that this run
// has answered since the account was read. Until then the account may be of a later one, which would seem cut short.
// The shard has had its present heritage since a position.
func (g *Lineage) Recall(badge keyspace.Badge, current protocol.Incarnation, since wal.LSN, answered bool) {
	account := g.ownAccount(badge)
	shorter := account != nil && account.Booted == current.Booted && account.History.Equal(g.history) && 0 < current.Held && current.Held < lineageOf(account).progress.Held
	if account != nil && (account.Booted != current.Booted || shorter) && !answered {
		return
	}
	for _, r := range g.recalled {
		if !r.Removed && !r.Emptied {
			g.Succeed(r.Badge)
		}
	}
	g.recalled = nil
	if account == nil {
		return
	}
	then := lineageOf(account)
	heritage := then.progress.Heritage
	if shorter {
		g.RollBack(then.progress.Held, then.Rollbacks()+1)
	}
	if account.Booted == current.Booted && account.History.Equal(g.history) {
		g.progress.recalled = max(g.progress.recalled, min(account.Unquorate, then.progress.Held))
	}
	if !account.History.Equal(g.history) {
		then.Fork(g.history)
	} else if current.Undoes(protocol.Incarnation{Booted: account.Booted, Held: then.progress.Held}) {
		current.Lost, current.Doubted = true, false
	}
	then.Follow(current)
	g.Learn(then.Earlier())
	g.Restore(then.Restored())
	for _, mark := range append(slices.Clip(account.Marks), g.Mark()) {
		g.NoteMark(mark)
	}
	g.NoteRolledBack(then.RolledBack())
	g.countRollbacks(then.Rollbacks())
	if account.Badge == badge && account.History.System == g.history.System && heritage != 0 && !heritage.SameTable(current.Heritage) {
		g.RestoreSince(contentsOf(account.Notes), protocol.Restored{Heritage: current.Heritage, At: since})
	}
}

// ownAccount returns the account of the shard that has a badge, or nil.
//
// A restore to before the set-up loses the badge, so failing that it is the last account under the shard's number. But not if that shard had left.
func (g *Lineage) ownAccount(badge keyspace.Badge) *protocol.Remains {
	for i, r := range g.recalled {
		if r.Badge == badge && (badge != 0 || r.History.System == g.history.System) {
			return &g.recalled[i]
		}
	}
	last := slices.MaxFunc(g.recalled, func(a, b protocol.Remains) int { return cmp.Compare(a.Recorded, b.Recorded) })
	if last.Removed || last.Emptied {
		return nil
	}
	return &last
}

// awaitsRecall reports whether the account may yet show a part to be lost. While no primary has been heard, the wait could
// be long, and only the account's own cuts count.
func (g *Lineage) awaitsRecall(part *token.Part) bool {
	for _, account := range g.recalled {
		if part.Badge != 0 && part.Badge == account.Badge && !account.Removed && !account.Emptied && g.Current != 0 {
			return true
		}
		for _, r := range account.Runs {
			if token.IncarnationOf(r.Booted) == part.Incarnation && (g.Current != 0 || r.Wrote.Lacks(part.Place().LSN)) {
				return true
			}
		}
	}
	return false
}

// lineageOf returns the lineage of the node that gave an account.
func lineageOf(account *protocol.Remains) Lineage {
	g := Lineage{history: account.History, segmentBytes: account.Segment, notes: account.Notes, tableRestored: account.TableRestored, marks: account.Marks}
	for _, r := range account.Runs {
		g.runs = append(g.runs, run{Run: r, name: token.IncarnationOf(r.Booted)})
	}
	if account.Booted != 0 && len(g.runs) > 0 {
		last := &g.runs[len(g.runs)-1]
		g.Current, g.start, g.progress = last.name, last.Start, Progress{Held: last.Held, Unquorate: last.Safe, Heritage: last.Heritage, NextXID: last.NextXID}
	}
	g.measure()
	return g
}

// LogOf returns what the node that gave an account knew.
func LogOf(account *protocol.Remains) *Log {
	return &Log{Badge: account.Badge, History: account.History, Birthplace: account.Birthplace, Quorum: account.Quorum,
		Lineage: lineageOf(account), Tickets: Tickets{Ended: account.EndedRuns}}
}

// Account is the reverse. It leaves out the shard's number and its buckets, and reports whether the node knows what log the shard has.
func (v *Log) Account() (_ protocol.Remains, known bool) {
	g := v.Lineage
	g.edit()
	r := protocol.Remains{Badge: v.Badge, History: v.History, Birthplace: v.Birthplace, Quorum: v.Quorum, Segment: g.segmentBytes, Notes: g.notes,
		TableRestored: g.tableRestored, Marks: g.marks, Unquorate: max(g.progress.Unquorate, g.progress.recalled)}
	for _, run := range g.runs {
		r.Runs = append(r.Runs, run.Run)
		if g.Current != 0 {
			r.Booted = run.Booted
		}
	}
	if v.hasNotes() {
		r.EndedRuns = v.Tickets.Ended
	}
	return r, v.History.System != 0 && g.replaced == nil
}
