package ticket

import (
	"maps"
	"slices"

	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// Snapshot is a member's pg_current_snapshot().
type Snapshot struct {
	Xmin, Xmax ID
	Running    []ID
	Primary    bool
	// Through is how far the member had flushed its log, or a replica received it, when it was asked after the snapshot.
	Through wal.LSN
	// Inserted is how far a primary had laid out its log by then, flushed or not.
	Inserted wal.LSN
}

// Ended reports whether a transaction had committed or aborted. A replica lists no running ids, so only its Xmin counts.
func (s *Snapshot) Ended(id ID) bool {
	listsRunning := s.Primary || flaw.On(flaw.ReplicaSnapshot)
	return id < s.Xmin || (listsRunning && id < s.Xmax && !slices.Contains(s.Running, id))
}

// Commit is a transaction that a node's feed has applied.
type Commit struct {
	ID  origin.XID
	End wal.LSN
	// Epoch is the shard's at the commit.
	Epoch keyspace.Epoch
}

// Progress is what one node knows of the transactions of one shard, under one run of its primary. A node starts a new
// one for each run, since the ids that it knew may be given out again.
//
// Its methods take only parts of that run, and those whose verdict is Kept.
type Progress struct {
	run Run
	// The node's rows have every commit up to applied, at which the shard has this epoch.
	applied wal.LSN
	epoch   keyspace.Epoch
	// settled is how far the staleness bound implies the log.
	settled wal.LSN
	// settledSnapshot is the primary's last that has settled, and settledBelow the highest Xmin of any member's.
	settledSnapshot Snapshot
	settledBelow    ID
	// snapshots, oldest first, and commits have those that have not settled.
	snapshots []Snapshot
	commits   map[origin.XID]Commit
}

// maxSnapshots bounds the memory and the search while nothing settles. A snapshot that is left out only delays a part.
const maxSnapshots = 256

// NewProgress starts to follow a run.
func NewProgress(run Run) *Progress { return &Progress{run: run, commits: map[origin.XID]Commit{}} }

// Saw takes a snapshot of the run's primary, or of a replica that has only that primary's log.
func (g *Progress) Saw(s Snapshot) {
	if len(g.snapshots) == maxSnapshots {
		g.snapshots = slices.Delete(g.snapshots, maxSnapshots/2, maxSnapshots/2+1)
	}
	g.snapshots = append(g.snapshots, s)
}

// Apply says that the node's rows now have the log up to a position, at which the shard has an epoch.
// It lists the commits since the last call, though it may leave out any.
func (g *Progress) Apply(through wal.LSN, epoch keyspace.Epoch, commits []Commit) {
	g.applied, g.epoch = through, epoch
	for _, c := range commits {
		g.commits[c.ID] = c
	}
}

// Settle says that every read now reflects the log up to a position, with or without a token.
func (g *Progress) Settle(through wal.LSN) {
	g.settled = max(g.settled, through)
	maps.DeleteFunc(g.commits, func(_ origin.XID, c Commit) bool { return c.End <= through })
	g.snapshots = slices.DeleteFunc(g.snapshots, func(s Snapshot) bool {
		if s.Through > through {
			return false
		}
		// A replica's snapshot can be later than the primary's and yet show less.
		if s.Primary {
			g.settledSnapshot = s
		}
		g.settledBelow = max(g.settledBelow, s.Xmin)
		return true
	})
}

// Meets reports whether the node's rows reflect a part. If not, a new proof answers it too: see ProofSince.
func (g *Progress) Meets(p *Part) bool { return g.endedBy(p, g.applied) }

// endedBy reports whether the log up to a position has all that a part stands for.
func (g *Progress) endedBy(p *Part, position wal.LSN) bool {
	// A prepared transaction whose commit is lost can be committed again, at another position.
	if p.Kind == Committed && (p.Run == g.run || flaw.On(flaw.OldEnd)) {
		return p.End <= position
	}
	if c, listed := g.commits[origin.XID(p.ID)]; listed {
		return c.End <= position
	}
	// A transaction that aborts flushes nothing, and its part may have replaced others that end just before its mark.
	if p.Mark > position {
		return false
	}
	if hasSettled := p.ID < g.settledBelow || g.settledSnapshot.Ended(p.ID); hasSettled {
		return g.settled <= position
	}
	return slices.ContainsFunc(g.snapshots, func(s Snapshot) bool { return s.Through <= position && s.Ended(p.ID) })
}

// KnowsMoves reports whether the node has heard of every bucket that a part's transaction can have written to.
// Until then, a read of a key that the node believes to be on another shard needs a newer proof of the part's shard.
//
// The epoch of a pending part does not tell, since a take can come between the ticket and a write.
func (g *Progress) KnowsMoves(p *Part) bool {
	epochIsFinal := p.Kind == Committed || flaw.On(flaw.PendingEpoch)
	return g.Meets(p) || (epochIsFinal && p.Run == g.run && p.Epoch <= g.epoch)
}

// Next returns what a session goes on with after an answer, or false if the part leaves its token.
//
// The answer may have come from a newer proof. That changes nothing here, since the transaction may commit after it.
func (g *Progress) Next(p Part) (_ Part, stays bool) {
	if g.endedBy(&p, g.settled) {
		return Part{}, false
	} else if p.Kind == Committed || p.Run != g.run {
		return p, true
	}
	c, listed := g.commits[origin.XID(p.ID)]
	if !listed && flaw.On(flaw.ProofResolves) {
		c, listed = Commit{End: g.applied, Epoch: g.epoch}, true
	}
	if listed && c.End > p.Mark {
		// The mark and the id stay, since the run's reach may never get to the commit.
		p.Kind, p.End, p.Epoch = Committed, c.End, c.Epoch
		if flaw.On(flaw.PlainPosition) {
			p.Mark = p.End - 1
		}
	}
	return p, true
}
