package valkey

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/baseline/pool"
)

// readBuffer holds the largest row of any workload.
const readBuffer = 2 << 20

// mget sends MGET on a socket of its own, since rueidis allocates each value and cannot send
// without waiting for the reply.
type mget struct {
	addr    string
	socket  atomic.Pointer[net.Conn] // nil until the first Ask
	replies *bufio.Reader
	out     []byte
}

func (m *mget) close() {
	if socket := m.socket.Load(); socket != nil {
		(*socket).Close()
	}
}

func appendLength(dst []byte, kind byte, n int) []byte {
	return append(strconv.AppendInt(append(dst, kind), int64(n), 10), "\r\n"...)
}

func (m *mget) Ask(keys []string) error {
	if m.socket.Load() == nil {
		socket, err := dial(m.addr)
		if err != nil {
			return err
		}
		m.socket.Store(&socket)
		m.replies = bufio.NewReaderSize(socket, readBuffer)
	}
	m.out = append(appendLength(m.out[:0], '*', 1+len(keys)), "$4\r\nMGET\r\n"...)
	for _, key := range keys {
		m.out = append(append(appendLength(m.out, '$', len(key)), key...), "\r\n"...)
	}
	socket := *m.socket.Load()
	_ = socket.SetDeadline(time.Now().Add(pool.Timeout)) // If this fails, so does the write.
	_, err := socket.Write(m.out)
	return err
}

func (m *mget) length(kind byte) (int, error) {
	line, err := m.replies.ReadSlice('\n')
	if err != nil {
		return 0, err
	}
	n, err := strconv.Atoi(string(bytes.TrimSuffix(line[1:], []byte("\r\n"))))
	if err != nil || line[0] != kind {
		return 0, fmt.Errorf("valkey answered MGET with %q", line)
	}
	return n, nil
}

func (m *mget) Answers(count int, each func(int, pool.Item)) error {
	if _, err := m.length('*'); err != nil {
		return err
	}
	for i := range count {
		size, err := m.length('$')
		if err != nil {
			return err
		}
		if size < 0 {
			each(i, itemOf(nil))
			continue
		}
		value, err := m.replies.Peek(size + 2)
		if err != nil {
			return err
		}
		each(i, itemOf(value[:size]))
		_, _ = m.replies.Discard(size + 2) // They are in the buffer.
	}
	return nil
}
