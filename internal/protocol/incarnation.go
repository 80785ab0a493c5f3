package protocol

import (
	"cmp"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// Incarnation is one incarnation of the primary of a history. The zero Incarnation says that none is known.
//
// A timeline's number does not prove that its log only ever grew. A primary restored from a disk
// snapshot writes other records at the same positions, and so does the second of two replicas
// that were promoted without hearing of each other.
type Incarnation struct {
	// Member is the server's address. It only matches it with an earlier Astray, since a server can move.
	Member string
	Booted origin.ServerTime
	// The incarnation took up the log at or before Resumed, and has since flushed as far as Held.
	Resumed, Held wal.LSN
	// Recovered is where its replay of the log ended, or zero if it began after a clean stop. See wal.Seam.
	Recovered wal.LSN
	// Unquorate is past every write that it was seen to acknowledge with no quorum in force, or that was served under a list of standbys
	// which has since changed. It is Never while there is no quorum.
	Unquorate wal.LSN
	Heritage  origin.Heritage
	// Notes and FirstXID are as in origin.Sample. The notes are left out for a node that has them. NextXID is that of its snapshot.
	Notes             []origin.Note
	FirstXID, NextXID origin.XID
	// Segment is the size of a file of its log.
	Segment wal.LSN
	// Lost says that the incarnation is known to lack log that the history once had.
	Lost bool
	// Rollbacks counts the times that its machine is known to have been rolled back, memory and all.
	Rollbacks Count
	// Connection is the keeper's to it. None outlasts a rollback.
	Connection origin.ConnectionID
	// Doubted says that it is Lost only because its timeline may have forked from another log than the last
	// primary's, or because a node has come back to it from a later one. That says nothing against earlier runs on its own timeline.
	Doubted bool
	// Continues is the Booted of the incarnation before, once a replica that ran under that one has answered
	// under this one with no restart between. Witnessed is the most that such a replica holds.
	Continues origin.ServerTime
	Witnessed wal.LSN
	// Inherited is the most that such a replica is known to have had from the incarnation before. The rest may be of another log.
	Inherited wal.LSN
	// Supplied is the most that a replica is known to have of this one's log. That passes Held while only the replicas answer.
	Supplied wal.LSN
	// Twin is the most that another server was seen to have flushed as a second primary of this history, or zero.
	Twin wal.LSN
	// Astray names the replicas that still have that log.
	Astray []string
	// Seen is an instant after which it still answered.
	Seen clock.Instant
}

// Alone says that a primary's run may have acknowledged writes before an LSN with no replica.
type Alone struct {
	Booted origin.ServerTime
	Before wal.LSN
}

// Alone returns the log that the incarnation wrote with no quorum in force. While that lasts, it goes past all that was seen.
func (r Incarnation) Alone() Alone {
	if r.Unquorate == 0 {
		return Alone{}
	}
	return Alone{Booted: r.Booted, Before: min(r.Unquorate, r.Held+1)}
}

// Start returns where the incarnation took up a history's log. A promoted replica booted before its timeline began.
func (r Incarnation) Start(history wal.History) wal.Seam {
	return wal.Seam{Replayed: max(min(cmp.Or(r.Recovered, r.Resumed), r.Resumed), history.Began()), Resumed: max(r.Resumed, history.Began())}
}

// Undoes reports whether the incarnation lacks log that an earlier incarnation of the same history had.
func (r Incarnation) Undoes(earlier Incarnation) bool {
	return earlier.Booted != 0 && r.Booted != earlier.Booted && r.Start(wal.History{}).Lacks(earlier.Held)
}
