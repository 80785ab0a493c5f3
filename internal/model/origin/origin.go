// Package origin describes, without I/O, what a shard tells the tier: the commits of its
// stream, the answers to probes, and fills. The packages under postgres produce these values
// from real servers, and the simulator from a model. All are immutable once handed over.
package origin

import (
	"slices"

	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/wal"
)

// MaxRowBytes is the size limit of a row's JSON form.
const MaxRowBytes = 4 << 20

// Op is what a change does to its key.
type Op uint8

const (
	// Put carries the whole new row.
	Put Op = iota
	// Delete says that there is no row any more.
	Delete
	// Invalidate says that the row changed, to something the stream does not carry whole: see HasOverlay.
	Invalidate
	// Edit carries, in place of a row, edits to an entry of a table that IsEdited: see package list.
	Edit
)

// Change is one key's part in a commit.
type Change struct {
	Key    string `codec:"borrowable"`
	Slot   keyspace.Slot
	Bucket keyspace.Bucket
	Op     Op
	Row    []byte `codec:"borrowable"`
}

// TableChange says that rows of a table changed whose keys are not known.
type TableChange struct {
	Table string
	// Why is for the log.
	Why string
}

// XID is a transaction id as the stream carries it, without its epoch.
type XID uint32

// Before compares ids as PostgreSQL does, by the sign of their difference, since they wrap around.
func (x XID) Before(other XID) bool { return int32(x-other) < 0 }

// Commit is one transaction of the stream.
type Commit struct {
	// End is the end of the commit record, and the version of every row it wrote.
	End wal.LSN
	XID XID
	// Stamp is set by a stream, and not by a scout.
	Stamp Stamp
	// Changes are in the order written, so the last one for a key wins, unless it BuildsOnEntry.
	Changes []Change `codec:"borrowable"`
	// Filter, if set, has changed keys that are too many to list.
	Filter Filter
	// Tables are those of which any row may have changed, besides Changes.
	Tables []TableChange
	// MayAlter is false only if the transaction is known to have run no DDL on a table.
	MayAlter bool
	// Segmented says that the member began to send the transaction before it had committed.
	Segmented bool
	// Catalog is the one that a stream decoded the commit under. It goes no further than the keeper.
	Catalog *Catalog
}

// Empty reports whether the commit changes no cached row.
func (c *Commit) Empty() bool { return len(c.Changes) == 0 && c.Filter == nil && len(c.Tables) == 0 }

// KeysOnly returns the commit with every change made an Invalidate.
func (c Commit) KeysOnly() Commit {
	c.Changes = slices.Clone(c.Changes)
	if flaw.On(flaw.KeysOnlyList) {
		c.Changes = slices.DeleteFunc(c.Changes, func(change Change) bool { return change.Op == Edit })
	}
	for i := range c.Changes {
		change := &c.Changes[i]
		change.Op, change.Row = Invalidate, nil
	}
	return c
}
