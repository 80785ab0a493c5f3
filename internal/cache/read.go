package cache

import (
	"time"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/span"
)

// What a read asks for and how it ends, which package read explains.
type (
	Mode   = read.Mode
	Status = read.Status
)

// The modes and statuses.
const (
	Bounded, Session, Strict = read.Bounded, read.Session, read.Strict
	Found, Absent, Refused   = read.Found, read.Absent, read.Refused
	Elsewhere, Invalid, Lost = read.Elsewhere, read.Invalid, read.Lost
)

// Read asks for one key. The cache copies what it keeps of Key and Token.
type Read struct {
	Key   []byte
	Token []byte
	Mode  Mode
	// Demand must be zero unless the read is Spanned.
	Demand    span.Demand
	rechecked bool
	// Asker and Waiting, which counts its client's other waiting reads, matter only to a read that is no hit.
	Asker   read.Asker
	Waiting int
	// Borrows lets Try answer with the memory's own copy of the row. The caller must then Return
	// the answer soon, and before any other call on the cache: its entry is locked until then.
	Borrows bool
	// Ordered says that other answers wait behind this one, so that it is better refused than slow.
	Ordered bool
	// Room, if set, is asked before a row is copied for a read that had to wait.
	Room Room
	// Arrived is a reading of the clock taken after the request was received.
	Arrived clock.Instant
	// Lasts is as in board.Read.
	Lasts time.Duration
}

func (r *Read) terms() *fresh.Read {
	return &fresh.Read{Key: r.Key, Token: r.Token, Mode: r.Mode, Arrived: r.Arrived, Lasts: r.Lasts, Demand: r.Demand, Rechecked: r.rechecked}
}

// Answer is the result of a read.
type Answer struct {
	Status Status
	Row    []byte
	// Token is the session's next token. It is unset for a Bounded read.
	Token []byte
	// FreshUntil is when a Found or Absent answer stops being within the staleness bound.
	FreshUntil clock.Instant
	// Span says where such an answer to a Spanned read is true.
	Span span.Span
	// Reason explains any other status.
	Reason string
	// Cause is the kind of a refusal.
	Cause read.Cause

	// lender is the entry that Row is part of, if it was borrowed. The answer's own buffer is kept meanwhile.
	lender memory.Ref
	own    []byte
}

// Return gives back the row, if it was borrowed.
func (a *Answer) Return() {
	if a.lender != (memory.Ref{}) {
		a.lender.Release()
		a.lender, a.Row = memory.Ref{}, a.own[:0]
	}
}

// Caller receives the result of a read that has to wait. It is called with a
// shard's lock held: it must not block or call the cache.
type Caller interface {
	// Answer is called exactly once. The slices may be kept, but not changed.
	Answer(Answer)
}

// Room is the memory of a read's client. It has the same duties as a Caller.
type Room interface {
	// Reserve reports whether the client can take a row of this size. If not, the read is refused.
	Reserve(rowBytes int) bool
}

// Reader is the cache as a client connection sees it. It is safe for concurrent use.
type Reader interface {
	// Try answers at once if it can, reusing the buffers of answer. It never blocks.
	Try(read *Read, answer *Answer) bool
	// Await takes over a read that Try could not answer. It answers by the deadline.
	Await(now clock.Instant, read *Read, deadline clock.Instant, caller Caller)
}
