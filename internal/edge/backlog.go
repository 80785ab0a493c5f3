package edge

import (
	"bytes"

	"github.com/freshet/freshet/internal/model/clock"
)

// backlog is input that has not been run: the start of a request or, if the connection is paused, whole ones.
type backlog struct {
	buffer []byte
	start  int
}

func (b *backlog) bytes() []byte { return b.buffer[b.start:] }
func (b *backlog) len() int      { return len(b.buffer) - b.start }
func (b *backlog) held() int     { return cap(b.buffer) }

// heldWith returns what held would be with so much more input.
func (b *backlog) heldWith(more int) int {
	if len(b.buffer)+more <= cap(b.buffer) {
		return cap(b.buffer)
	}
	return max(b.len()+more, min(2*b.len(), maxBacklogBytes)) // append would leave more garbage
}

func (b *backlog) grow(more int) {
	if len(b.buffer)+more > cap(b.buffer) {
		*b = backlog{buffer: append(make([]byte, 0, b.heldWith(more)), b.bytes()...)}
	}
}

func (b *backlog) add(input []byte) {
	b.grow(len(input))
	b.buffer = append(b.buffer, input...)
}

// keep drops all but rest, which is the end of bytes.
func (b *backlog) keep(rest []byte) {
	switch b.start = len(b.buffer) - len(rest); {
	case len(rest) == 0:
		*b = backlog{}
	case b.start > len(rest):
		*b = backlog{buffer: bytes.Clone(rest)}
	}
}

// mayReadAhead reports whether a link whose output is blocked should take more input, and books the memory for
// it. Some clients read no reply until they have sent their whole pipeline.
func (s *connection) mayReadAhead() bool {
	if s.frames != nil || !s.mayRead || s.ending || s.inputEnded {
		return false
	}
	more := s.backlog.heldWith(readAheadBytes) - s.backlog.held()
	if s.backlog.len()+readAheadBytes > maxBacklogBytes || more > 0 && !s.buffers.tryTake(more) {
		s.sendBy.hasten(clock.Now(), deadlockTimeout)
		return false
	}
	s.backlog.grow(readAheadBytes)
	return true
}

// putAside keeps input that was read ahead for the next step.
func (s *connection) putAside(input []byte) {
	s.backlog.add(input)
	s.noteProgress()
}
