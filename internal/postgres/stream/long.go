package stream

import (
	"bufio"
	"encoding/binary"
	"io"
	"slices"
)

const (
	// maxKeptValueBytes is the longest value that is kept of a long message. Any key is shorter.
	maxKeptValueBytes = 4 << 10
	// maxKeptBytes is where only the values of keys are kept.
	maxKeptBytes = 64 << 10
)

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
func (d *decoder) shorten(message io.Reader) (short []byte, err error) {
	in := bufio.NewReader(message)
	keep := func(n int) (kept cursor) {
		short = append(short, make([]byte, n)...)
		if err == nil {
			_, err = io.ReadFull(in, short[len(short)-n:])
		}
		return *over(short[len(short)-n:])
	}
	keep(dataHeaderBytes + 1) // and the kind of change
	if d.current == nil {
		return nil, errMalformed
	} else if !d.midCommit() {
		keep(4) // the writer
	}
	relation := new(keep(4)).uint32()
	var bindings []binding
	if err == nil {
		bindings, err = d.bindings(relation)
	}
	for err == nil {
		if _, end := in.Peek(1); end == io.EOF {
			return short, nil
		}
		keep(1) // which tuple this is
		for i, columns := 0, int(new(keep(2)).uint16()); i < columns && err == nil; i++ {
			if keep(1).Rest[0] != valueText {
				continue
			}
			wanted := len(short) < maxKeptBytes || slices.ContainsFunc(bindings, func(b binding) bool { return slices.Contains(b.key, i) })
			if size := int(binary.BigEndian.Uint32(keep(4).Rest)); wanted && size <= maxKeptValueBytes {
				keep(size)
			} else if short = append(short[:len(short)-5], valueOmitted); err == nil {
				_, err = in.Discard(size)
			}
		}
	}
	return nil, err
}
