package protocol

import (
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// Place is where saved rows stood in a shard's log. They were true at the Landmark, in any log that has it.
type Place struct {
	System   wal.SystemID
	Timeline wal.Timeline
	Landmark origin.Landmark
	// Booted names the primary's run at the time of the save, or is zero.
	Booted origin.ServerTime
	// ScoutFrom is the origin.Restart.From of a scout that reaches back to the landmark.
	ScoutFrom wal.LSN
	// WritersEnded is as in a Poll that has these Facts. It is zero unless it lies at or before the landmark.
	WritersEnded wal.LSN
	Facts        FactsVersion
}

// ChangedAsk asks a keeper whether its log has a place, and what has changed since. A keeper answers each Number once.
type ChangedAsk struct {
	Number Count
	Place  Place
	// After is the landmark's position, or the Through of the last answer.
	After wal.LSN
}

// Changed answers a ChangedAsk. The history, the facts and the stream of its report hold for all of it.
type Changed struct {
	Number Count
	// Finding is never Pending. Only SameLog has the other fields.
	Finding Finding
	// Every key of the registration's slots that changed after the question's After, up to and including Through,
	// is among the Keys, in one of the Filters or of one of the Tables.
	Through wal.LSN
	Keys    []origin.KeyHash
	Filters []origin.Filter
	Tables  []origin.TableChange
}

// Size estimates the bytes that the answer, which may be nil, holds.
func (c *Changed) Size() (size int) {
	if c == nil {
		return 0
	}
	for _, filter := range c.Filters {
		size += 8 * len(filter)
	}
	return size + 4*len(c.Keys)
}

// Loaded says what a node has loaded from its saved rows, so that a holder need not send it the same again.
type Loaded struct {
	Slots keyspace.SlotSet
	// Through has, for each shard, the position up to which those slots' rows were saved, or zero.
	Through []wal.LSN
}

// Covers reports whether a row is likely to have been loaded, given a position since which it has stayed the same. Loaded may be nil.
func (l *Loaded) Covers(shard keyspace.Shard, slot keyspace.Slot, since wal.LSN) bool {
	return l != nil && int(shard) < len(l.Through) && since <= l.Through[shard] && l.Slots.Has(slot)
}
