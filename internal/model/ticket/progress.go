package ticket

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// Snapshot is a primary's pg_current_snapshot(). A replica's would not do, since it lists no running ids.
type Snapshot struct {
	Xmin, Xmax ID
	Running    []ID
	// Through is how far the primary had flushed its log when it was asked after the snapshot.
	Through wal.LSN
	// Inserted is how far it had laid out its log by then, flushed or not.
	Inserted wal.LSN
}

// Ended reports whether all of a ticket's transactions had committed or aborted.
//
// A snapshot with less log than the ticket's mark may be of another transaction:
//
//  1. Transaction 96 aborts, and flushes nothing. A snapshot shows that it has ended.
//  2. A backend crashes. The run keeps its name, and gives id 96 to a writer.
func (s *Snapshot) Ended(p *token.Part) bool {
	if s == nil || s.Through < p.Mark() {
		return false
	} else if p.ID < s.Xmin {
		return true
	}
	return p.ID < s.Xmax && !slices.ContainsFunc(s.Running, func(id ID) bool { return p.Oldest() <= id && id <= p.ID })
}

// follows reports whether a snapshot has more log than another, which may be nil, or as much and shows more.
func (s *Snapshot) follows(other *Snapshot) bool {
	if other == nil {
		return true
	}
	showsMore := s.Xmax > other.Xmax || (s.Xmax == other.Xmax && len(s.Running) < len(other.Running))
	return s.Through > other.Through || (s.Through == other.Through && showsMore)
}

// Commit is a transaction that a node's feed has applied.
type Commit struct {
	ID  origin.XID
	End wal.LSN
	// Epoch is the shard's at the commit.
	Epoch keyspace.Epoch
}

// Resolve adds the commit's end to a pending ticket, if that can be the commit's. The mark and the id stay, since the run's reach may never get to the end.
func (c Commit) Resolve(p *token.Part) bool {
	if p.Kind != token.Pending || c.ID != origin.XID(p.ID) || c.End <= p.Mark() {
		return false
	}
	p.Kind, p.End, p.Epoch = token.Committed, c.End, c.Epoch
	if flaw.On(flaw.PlainPosition) {
		p.Position.LSN = p.End - 1
	}
	return true
}

// Slots is the size of the table in which the board has the last commits. Only the last commit of each slot counts as listed.
const Slots = 1024

// Slot returns a transaction's place in that table.
func Slot(id origin.XID) int { return int(id % Slots) }

const (
	// spacing is the least time between the snapshots that are kept until they settle.
	spacing = 25 * time.Millisecond
	// maxSnapshots bounds those while nothing settles. A snapshot that is left out only delays a ticket.
	maxSnapshots = 256
)

// Progress is what one node knows of where the transactions of one run of a primary ended. A node starts a new
// one for each run, since the ids that it knew may be given out again.
//
// A copy is not affected by later changes to the original, so it can be published.
type Progress struct {
	Run token.Incarnation
	// Commits are the last that the feed has listed, in the order of their ends. They all have one epoch.
	Commits []Commit
	// Inserted is the highest of any snapshot.
	Inserted wal.LSN
	// Settled is the last snapshot whose log the staleness bound implies. The later ones are in spaced, and the very last is latest.
	Settled  *Snapshot
	spaced   []*Snapshot
	spacedAt clock.Instant
	latest   *Snapshot
}

// Saw takes a snapshot of the run's primary. They may come again, or out of order.
func (g *Progress) Saw(now clock.Instant, s *Snapshot) {
	g.Inserted = max(g.Inserted, s.Inserted)
	if s.follows(g.latest) {
		g.latest = s
	}
	last := g.Settled
	if len(g.spaced) > 0 {
		last = g.spaced[len(g.spaced)-1]
	}
	if g.latest != last && now.Sub(g.spacedAt) >= spacing && len(g.spaced) < maxSnapshots {
		g.spaced, g.spacedAt = append(g.spaced, g.latest), now
	}
}

// List takes a commit that the feed has applied, which ends after those before it.
func (g *Progress) List(c Commit) {
	if n := len(g.Commits); n > 0 && g.Commits[n-1].Epoch != c.Epoch {
		g.Commits = nil
	} else if n >= Slots {
		g.Commits = append(make([]Commit, 0, Slots), g.Commits[n-Slots/2:]...)
	}
	g.Commits = append(g.Commits, c)
}

// Settle says that every read now reflects the log up to a position, with or without a token. It must also follow Saw.
func (g *Progress) Settle(through wal.LSN) {
	for len(g.spaced) > 0 && g.spaced[0].Through <= through {
		g.Settled, g.spaced = g.spaced[0], g.spaced[1:]
	}
	if g.latest != nil && g.latest.Through <= through {
		g.Settled = g.latest
	}
}

// Below returns the last snapshot whose Through lies below a position, or nil.
func (g *Progress) Below(position wal.LSN) *Snapshot {
	if g.latest != nil && g.latest.Through < position {
		return g.latest
	}
	for _, s := range slices.Backward(g.spaced) {
		if s.Through < position {
			return s
		}
	}
	return nil
}

// Resolve adds its commit's end to a pending ticket of the run, if the feed has listed that. It reports whether it did.
func (g *Progress) Resolve(p *token.Part) bool {
	if p.Kind != token.Pending || p.Incarnation != g.Run {
		return false
	}
	for i := len(g.Commits) - 1; i >= 0 && g.Commits[i].End > p.Mark(); i-- {
		if Slot(g.Commits[i].ID) == Slot(origin.XID(p.ID)) {
			return g.Commits[i].Resolve(p)
		}
	}
	return false
}

// End returns a position up to which the run's log has all that a ticket stands for, or Never if none is known yet.
// The ticket is of this run, or of an earlier one and Kept.
func (g *Progress) End(p *token.Part) wal.LSN {
	// A prepared transaction whose commit is lost can be committed again, at another position.
	if p.Kind == token.Committed && (p.Incarnation == g.Run || flaw.On(flaw.OldEnd)) {
		return p.End
	}
	if g.Settled.Ended(p) {
		return g.Settled.Through
	}
	if resolved := *p; g.Resolve(&resolved) {
		return resolved.End
	}
	if i := slices.IndexFunc(g.spaced, func(s *Snapshot) bool { return s.Ended(p) }); i >= 0 {
		return g.spaced[i].Through
	} else if g.latest.Ended(p) {
		return g.latest.Through
	}
	return wal.Never
}
