// Package watching names what a client and a node tell each other about watches. The numbers are those of the wire.
//
// A client keeps a set of watches on a node, and makes one call after another. A call adds and removes watches. Its reply has
// events, and a lease: how long every covered watch of the set stays current.
package watching

import (
	"crypto/sha256"
	"time"

	"github.com/freshet/freshet/internal/model/read"
)

// LongestWait is how long a node holds a call when it has nothing to tell.
const LongestWait = 500 * time.Millisecond

// MostCalls of one set may be unanswered at once.
const MostCalls = 2

// ID tells the watches of a set apart.
type ID uint64

// Digest stands for a value, so that a watch can change nodes without being sent its row again. The zero Digest stands for none.
type Digest [16]byte

// DigestOf returns the digest of a row, or for no bytes that of an absence. Nobody can choose two rows that share one.
func DigestOf(row []byte) Digest {
	sum := sha256.Sum256(row)
	return Digest(sum[:len(Digest{})])
}

// Entry is a part of a call. It adds a watch, in place of any with the same ID, or removes one. No event of the old one follows.
type Entry struct {
	ID     ID
	Remove bool
	// Digest is that of the value which the client has, and Token came with that value.
	Digest     Digest
	Key, Token []byte
}

// Unchanged is the status of an event which says that the client has the right value already.
const Unchanged = read.Lost + 1

// Event is a part of a reply. Its status says what becomes of the watch:
//
//	Found, Absent, Unchanged  The lease covers it.
//	Refused, Lost             The lease does not cover it, and the node goes on trying.
//	Elsewhere                 This node has given it up, and another may do better.
//	Invalid                   No node can serve it.
type Event struct {
	ID     ID
	Status read.Status
	// Digest comes with Found and Absent. Token comes with those, and with Unchanged and Lost.
	Digest     Digest
	Key, Token []byte
	// Text is the row, or the reason why the watch is not covered.
	Text []byte
}
