// Package room bounds the memory of the rows that a process is reading from PostgreSQL, over all its shards and connections.
//
// A reader takes room before it allocates. Nobody waits for room, so each reader has a safe way to do without.
package room

import (
	"errors"
	"sync/atomic"
)

const (
	// sharedBytes is enough for the longest message of a fill, a copy of it without its quoting, and its JSON.
	sharedBytes = 36 << 20
	// reserveBytes keeps large rows from crowding out ordinary ones. One Room may have ownBytes of it.
	reserveBytes, ownBytes = 8 << 20, 256 << 10
)

// ErrFull says that there is no room at the moment.
var ErrFull = errors.New("too many large rows are being read at once")

// pool counts the bytes that are taken.
type pool struct{ atomic.Int64 }

var shared, reserve pool

func (p *pool) take(bytes, limit int) bool {
	for used := p.Load(); used+int64(bytes) <= int64(limit); used = p.Load() {
		if p.CompareAndSwap(used, used+int64(bytes)) {
			return true
		}
	}
	return false
}

func (p *pool) give(bytes int) {
	if bytes > 0 {
		p.Add(-int64(bytes))
	}
}

// Room is what one reader holds. The zero Room is empty, and each must end empty.
type Room struct{ reserve, shared int }

// Take adds bytes to the room, and reports whether it could.
func (r *Room) Take(bytes int) bool {
	switch {
	case r.reserve+bytes <= ownBytes && reserve.take(bytes, reserveBytes):
		r.reserve += bytes
	case shared.take(bytes, sharedBytes):
		r.shared += bytes
	default:
		return false
	}
	return true
}

// Bytes is how much the room holds.
func (r *Room) Bytes() int { return r.reserve + r.shared }

// Shrink gives back all but so many bytes.
func (r *Room) Shrink(bytes int) {
	keptReserve := min(r.reserve, bytes)
	keptShared := min(r.shared, bytes-keptReserve)
	reserve.give(r.reserve - keptReserve)
	shared.give(r.shared - keptShared)
	r.reserve, r.shared = keptReserve, keptShared
}

// Release gives everything back.
func (r *Room) Release() { r.Shrink(0) }
