// Package read names what a read asks for and how it ends. The numbers are those of the wire.
package read

// Mode is the guarantee that a read asks for.
type Mode uint8

const (
	// Bounded reads are fresh within the staleness bound, and have no token.
	Bounded Mode = iota
	// Session reads also honour a token, and return the next one.
	Session
	// Strict reads are session reads that reflect every write acknowledged before they arrived.
	Strict
	// ShardOf reads no row. The answer has the number of the key's shard in its place, in decimal.
	ShardOf
	// Join reads no row and needs no key. The answer's token is a short one that covers the get's.
	Join
	// Causal reads are session reads that reflect all that the token names of their shard, whichever keys it names.
	Causal
	// Snapshot reads several keys, each shard's at one position. The node makes the Spanned reads.
	Snapshot
	// Spanned reads are causal reads whose answers say where they are true: see package span.
	Spanned
	// LastMode is the highest.
	LastMode = Spanned
)

// IsCausal reports whether every part of a shard binds the mode's reads of it.
func (m Mode) IsCausal() bool { return m == Causal || m == Spanned }

// Status is how a read ended.
type Status uint8

const (
	// Found comes with the row.
	Found Status = iota
	// Absent says that there is no such row.
	Absent
	// Refused says that no fresh answer could be had in time. A retry may succeed.
	Refused
	// Elsewhere says that this node does not hold the key's slot.
	Elsewhere
	// Invalid says that the key, token, table or row cannot be served. A retry will not help.
	Invalid
	// Lost says that the token names a position which the store discarded in a failover or a restore.
	// The answer has the token without that position.
	Lost
)
