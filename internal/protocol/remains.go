package protocol

import (
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// Remains is the account of a shard: what it takes to judge its tokens, and its servers no longer show. etcd has one for
// each shard, for when all nodes restart. It outlasts the shard, whose keys live on elsewhere without the writes that it had lost. It is immutable.
type Remains struct {
	Shard keyspace.Shard
	Badge keyspace.Badge
	Epoch keyspace.Epoch
	// Emptied says that the shard had given up all its buckets, and that its log was confirmed after that.
	Emptied bool
	// Handed says that other shards had also taken them, while it still had this log.
	Handed bool `json:",omitempty"`
	// Abandoned has the buckets that it still owned when it fell silent. They may have been seized, under a set-up that does not record that.
	Abandoned keyspace.Buckets `json:",omitempty"`
	// Handovers are those of a shard that owned no bucket.
	Handovers []origin.Handover `json:",omitempty"`
	// Buckets is how many there were then, or zero if that is not known. A split leaves each key in a bucket of the same remainder.
	Buckets int `json:",omitempty"`
	// Added names the change of the settings that added the shard, unless it is one of the first. It tells whether
	// the shard has been Removed, though no node saw it go and another has its number.
	Added   string `json:",omitempty"`
	Removed bool   `json:"-"`

	History    wal.History
	Birthplace wal.SystemID
	Quorum     bool
	// Runs is oldest first. The last is the one that Booted names, unless that is zero.
	Runs    []Run
	Booted  origin.ServerTime
	Segment wal.LSN
	// Notes are those of that run.
	Notes []origin.Note `json:",omitempty"`
	// EndedRuns is that run's too. It is nil if no keeper has supplied any.
	EndedRuns *EndedRuns `json:",omitempty"`
	// Unquorate is that run's, as in Incarnation. Unlike the rest of its Safe, no later keeper can find that again.
	Unquorate wal.LSN `json:",omitempty"`
	// TableRestored is as in origin.Ownership.
	TableRestored wal.LSN `json:",omitempty"`
	// Marks are those that restores have given the database, the present one last.
	Marks []origin.RestoreMark `json:",omitempty"`
	// Recorded is when it was put in etcd, by the clock of a node, or zero.
	Recorded origin.ServerTime `json:",omitempty"`
}

// Name is the same for all accounts of one shard, and differs for another that takes its number.
func (r *Remains) Name() string {
	if r.Badge == 0 {
		return fmt.Sprintf("%d/system-%d", r.Shard, r.History.System)
	}
	return fmt.Sprintf("%d/%d", r.Shard, r.Badge)
}

// Outdates reports whether this account of a shard has seen more of its moves than another.
func (r *Remains) Outdates(other *Remains) bool {
	if r.Epoch != other.Epoch || other.Emptied {
		return r.Epoch > other.Epoch
	}
	return r.Emptied || len(r.Abandoned) > 0 && len(other.Abandoned) == 0
}

// SaysAsMuch reports whether two accounts differ at most in how far the current run has got, which changes with every write.
func (r *Remains) SaysAsMuch(other *Remains) bool {
	sameRun := func(a, b Run) bool {
		sameCuts := a.Start == b.Start && a.Wrote == b.Wrote && a.Kept == b.Kept && a.UpgradedTo == b.UpgradedTo && (a.Twin == 0) == (b.Twin == 0) && a.Restored == b.Restored
		sameRollbacks := a.RolledBack == b.RolledBack && a.Rollbacks == b.Rollbacks
		sameQuorum := a.Safe == b.Safe || a.History.Equal(r.History) && max(a.Safe, b.Safe) != wal.Never
		return a.Is(&b) && sameCuts && sameRollbacks && sameQuorum && a.Heritage == b.Heritage && a.Recovery == b.Recovery && a.HasWritten() == b.HasWritten() && (a.Held == b.Held && a.Watched == b.Watched || a.Booted == r.Booted)
	}
	sameBuckets := r.Epoch == other.Epoch && r.Emptied == other.Emptied && r.Handed == other.Handed && slices.Equal(r.Abandoned, other.Abandoned)
	sameNotes := origin.StampOfNotes(r.Notes) == origin.StampOfNotes(other.Notes) && r.TableRestored == other.TableRestored && r.EndedRuns.Stamp() == other.EndedRuns.Stamp()
	return sameBuckets && sameNotes && r.Unquorate == other.Unquorate && r.Added == other.Added && r.Booted == other.Booted && r.History.Equal(other.History) && slices.EqualFunc(r.Runs, other.Runs, sameRun)
}
