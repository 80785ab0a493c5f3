package stream

import (
	"bufio"
	"encoding/binary"
	"io"
)

// maxKeptValueBytes is the longest value that is kept of a long message. Any key is shorter.
const maxKeptValueBytes = 4 << 10

// longMessage reads the body of a message that is too long to be held, as it arrives.
type longMessage struct {
	*receiver
	left int
}

func (m *longMessage) Read(p []byte) (int, error) {
	for m.left > 0 {
		if n := m.link.read(p[:min(len(p), m.left)]); n > 0 {
			m.left, m.unanswered = m.left-n, 0
			return n, nil
		}
		if err := m.sendFeedback(); err != nil {
			return 0, err
		}
		if _, err := m.link.fill(m.feedbackDue); err != nil {
			return 0, err
		}
	}
	return 0, io.EOF
}

// shorten returns a change without its long values. A row may be a gigabyte, which is often in a
// column that is not cached. Its key and other columns are still of use, wherever they lie.
func shorten(message io.Reader, inSegment bool) (short []byte, err error) {
	in := bufio.NewReader(message)
	keep := func(n int) (kept cursor) {
		short = append(short, make([]byte, n)...)
		if err == nil {
			_, err = io.ReadFull(in, short[len(short)-n:])
		}
		return *over(short[len(short)-n:])
	}
	keep(1 + 3*8 + 1 + 4) // XLogData's header, the kind of change and the relation
	if inSegment {
		keep(4)
	}
	for err == nil {
		if _, end := in.Peek(1); end == io.EOF {
			return short, nil
		}
		keep(1) // which tuple this is
		for columns := new(keep(2)).uint16(); columns > 0 && err == nil; columns-- {
			if keep(1).Rest[0] != valueText {
				continue
			}
			if size := int(binary.BigEndian.Uint32(keep(4).Rest)); size <= maxKeptValueBytes {
				keep(size)
			} else if short = append(short[:len(short)-5], valueOmitted); err == nil {
				_, err = in.Discard(size)
			}
		}
	}
	return nil, err
}
