package record

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/freshet/freshet/test/audit/history"
)

// The numbers of docs/protocol.md.
const (
	kindGet, kindAnswer, kindPending     = 1, 2, 3
	modeBounded, modeSession, modeStrict = 0, 1, 2

	statusFound, statusAbsent, statusRefused, statusElsewhere, statusLost = 0, 1, 2, 3, 5

	answerHeaderBytes = 10
	mostFrameBytes    = 5 << 20
)

var (
	errProtocol = errors.New("the node broke the protocol, or called the read invalid")
	errLost     = errors.New("lost")
)

// binaryClient is written from docs/protocol.md alone. It stays with one node, and serves one actor.
// No other client shows an answer's freshness.
type binaryClient struct {
	name, addr, password string

	conn    net.Conn
	replies *bufio.Reader
	id      uint32
}

type answer struct {
	status byte
	fresh  time.Duration
	token  string
	rest   []byte
}

func (c *binaryClient) String() string { return c.name }

func (c *binaryClient) close() {
	if c.conn != nil {
		c.conn.Close()
		c.conn = nil
	}
}

func (c *binaryClient) read(ctx context.Context, q request) ([]reply, string) {
	replies := make([]reply, len(q.keys))
	var tokens []string
	for i, key := range q.keys {
		a, err := c.get(ctx, key, q)
		switch {
		case err != nil:
			c.close()
			replies[i].err = err
		case a.status == statusFound && len(a.rest) > 0, a.status == statusAbsent && len(a.rest) == 0:
			replies[i], tokens = reply{row: a.rest, fresh: a.fresh}, append(tokens, a.token)
		case a.status == statusLost:
			replies[i].err, tokens = fmt.Errorf("%w: %s", errLost, a.rest), append(tokens, a.token)
		case a.status == statusRefused, a.status == statusElsewhere:
			replies[i].err = fmt.Errorf("status %d: %s", a.status, a.rest)
		default:
			replies[i].err = fmt.Errorf("%w: status %d: %s", errProtocol, a.status, a.rest)
		}
	}
	if tokens == nil {
		return replies, q.token
	}
	return replies, strings.Join(tokens, ",")
}

func (*binaryClient) classify(err error) history.Outcome {
	switch {
	case errors.Is(err, errLost):
		return history.Lost
	case errors.Is(err, errProtocol):
		return history.Broken
	default:
		return history.Refused
	}
}

func (c *binaryClient) connect(ctx context.Context) (err error) {
	deadline, _ := ctx.Deadline()
	if c.conn != nil {
		return c.conn.SetDeadline(deadline)
	}
	if c.conn, err = new(net.Dialer).DialContext(ctx, "tcp", c.addr); err != nil {
		return err
	}
	c.replies = bufio.NewReader(c.conn)
	words := []string{"FRESHET", "1"}
	if c.password != "" {
		words = append(words, c.password)
	}
	command := fmt.Appendf(nil, "*%d\r\n", len(words))
	for _, word := range words {
		command = fmt.Appendf(command, "$%d\r\n%s\r\n", len(word), word)
	}
	if err := c.conn.SetDeadline(deadline); err != nil {
		return err
	}
	if _, err := c.conn.Write(command); err != nil {
		return err
	}
	line, err := c.replies.ReadString('\n')
	if err == nil && !strings.HasPrefix(line, "+OK ") {
		err = fmt.Errorf("%w: %s", errProtocol, line)
	}
	return err
}

func (c *binaryClient) get(ctx context.Context, key string, q request) (answer, error) {
	if err := c.connect(ctx); err != nil {
		return answer{}, err
	}
	var mode byte = modeBounded
	if q.strict {
		mode = modeStrict
	} else if q.inSession {
		mode = modeSession
	}
	c.id++
	body := append(binary.LittleEndian.AppendUint32([]byte{kindGet}, c.id), mode)
	body = binary.LittleEndian.AppendUint16(body, uint16(readTimeout.Milliseconds()/2))
	body = append(binary.LittleEndian.AppendUint16(body, uint16(len(key))), key+q.token...)
	if _, err := c.conn.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), body...)); err != nil {
		return answer{}, err
	}
	return c.await()
}

// await fails on any frame about another get, since each earlier one has had its answer.
func (c *binaryClient) await() (answer, error) {
	for {
		frame, err := c.frame()
		if err != nil {
			return answer{}, err
		}
		kind := frame[0]
		if kind != kindAnswer && kind != kindPending {
			continue
		}
		if len(frame) < 5 || binary.LittleEndian.Uint32(frame[1:]) != c.id {
			return answer{}, fmt.Errorf("%w: get %d met the frame %.40x", errProtocol, c.id, frame)
		}
		if kind == kindAnswer {
			return parseAnswer(frame)
		}
	}
}

func (c *binaryClient) frame() ([]byte, error) {
	var length uint32
	if err := binary.Read(c.replies, binary.LittleEndian, &length); err != nil {
		return nil, err
	}
	if length == 0 || length > mostFrameBytes {
		return nil, fmt.Errorf("%w: a frame of %d bytes", errProtocol, length)
	}
	frame := make([]byte, length)
	_, err := io.ReadFull(c.replies, frame)
	return frame, err
}

func parseAnswer(frame []byte) (answer, error) {
	tokenEnd := answerHeaderBytes
	if len(frame) >= tokenEnd {
		tokenEnd += int(binary.LittleEndian.Uint16(frame[8:]))
	}
	if len(frame) < tokenEnd {
		return answer{}, fmt.Errorf("%w: the short answer %.40x", errProtocol, frame)
	}
	return answer{
		status: frame[5], fresh: time.Duration(binary.LittleEndian.Uint16(frame[6:])) * time.Millisecond,
		token: string(frame[answerHeaderBytes:tokenEnd]), rest: frame[tokenEnd:],
	}, nil
}
