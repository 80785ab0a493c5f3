package cache

import (
	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/store"
)

// Mode is the guarantee that a read asks for.
type Mode uint8

const (
	// Bounded reads are fresh within the staleness bound, and have no token.
	Bounded Mode = iota
	// Session reads also honour a token, and return the next one.
	Session
	// Strict reads are session reads that reflect every write acknowledged before they arrived.
	Strict
)

// Read asks for one key. The cache copies what it keeps of Key and Token.
type Read struct {
	Key   []byte
	Token []byte
	Mode  Mode
	// Borrows lets Try answer with the store's own copy of the row. The caller must then Return
	// the answer soon, and before any other call on the cache: its entry is locked until then.
	Borrows bool
	// Tally, if set, is where Try counts a hit.
	Tally *Tally
	// Batch, if set, makes Try faster when Key is the next that it expects.
	Batch *Batch
	// Arrived is a reading of the clock taken after the request was received.
	Arrived clock.Instant
}

// Batch is the keys of the reads that one goroutine is about to Try.
type Batch = store.Batch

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
	// Answer.Token is the token without that position.
	Lost
)

// Answer is the result of a read.
type Answer struct {
	Status Status
	Row    []byte
	// Token is the session's next token. It is unset for a Bounded read.
	Token []byte
	// FreshUntil is when a Found or Absent answer stops being within the staleness bound.
	FreshUntil clock.Instant
	// Reason explains any other status.
	Reason string

	// lender is the entry that Row is part of, if it was borrowed.
	lender store.Ref
}

// Return gives back the row, if it was borrowed.
func (a *Answer) Return() {
	if a.lender != (store.Ref{}) {
		a.lender.Release()
		a.lender, a.Row = store.Ref{}, nil
	}
}

// Caller receives the result of a read that has to wait. Its methods are called with a
// shard's lock held: they must not block or call the cache.
type Caller interface {
	// Answer is called exactly once. The slices may be kept, but not changed.
	Answer(Answer)
	// Fills reports whether the caller can hold a lease.
	Fills() bool
	// Lease asks the caller to read the origin and pass the result to Reader.Store.
	Lease(origin.Lease)
}

// Reader is the cache as a client connection sees it. It is safe for concurrent use.
type Reader interface {
	// Try answers at once if it can, reusing the buffers of answer. It never blocks.
	Try(read *Read, answer *Answer) bool
	// Await takes over a read that Try could not answer. It answers by the deadline.
	Await(now clock.Instant, read *Read, deadline clock.Instant, caller Caller)
	// Store completes a lease, of which only ID, Shard and Key need to be set.
	Store(now clock.Instant, lease origin.Lease, fill origin.Fill)
}
