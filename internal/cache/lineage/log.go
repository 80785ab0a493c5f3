// Package lineage judges whether a write has survived a shard's restarts, failovers and restores. It does no I/O and reads no clock.
//
// Log.Judge is the one judge, of positions and of tickets. It calls a part Lost only on news that is later than the read,
// and Familiar only if all that the part stands for is on the log that the node follows. Package fresh decides what a read makes of that.
package lineage

import (
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/wal"
)

// Log is what a node knows of one shard's log. It is immutable once published.
type Log struct {
	Badge   keyspace.Badge
	History wal.History
	// Birthplace is the database system in which the badge was drawn, or zero if that is not known.
	Birthplace wal.SystemID
	Lineage    Lineage
	Tickets    Tickets `json:"-"`
	// Horizon is an instant before which every acknowledged write is in the log that the node has applied.
	Horizon clock.Instant
	// Solo says that the shard is one server, whose fills may be ahead of what it has flushed.
	Solo bool
	// Quorum says that the store is declared never to lose an acknowledged write.
	Quorum bool
	// RenewsMark is the shard's origin.Ownership.RenewsMark.
	RenewsMark bool `json:"-"`
}
