package fill

import (
	"errors"
	"sync/atomic"
)

const (
	// A batch keeps its rows until its end. Each may keep ownBytes, and all of a process sharedBytes more.
	ownBytes    = 256 << 10
	sharedBytes = 32 << 20
)

var errNoRoom = errors.New("too many large rows are being read at once")

// shared is how much of sharedBytes is taken.
var shared atomic.Int64

// room is the memory of one batch's rows.
type room struct{ own, shared int }

// take books a row by its size on the wire, before it is encoded.
func (r *room) take(values [][]byte) bool {
	size := 0
	for _, value := range values {
		size += len(value)
	}
	switch {
	case r.own+size <= ownBytes:
		r.own += size
	case shared.Add(int64(size)) <= sharedBytes:
		r.shared += size
	default:
		shared.Add(-int64(size))
		return false
	}
	return true
}

func (r *room) release() { shared.Add(-int64(r.shared)) }
