package edge

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/edge/resp"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/read"
)

// patience only bounds how long a failing test hangs.
const patience = 20 * time.Second

var bigRow = bytes.Repeat([]byte("x"), 1<<20)

// wideRow appends a row that fills the output by itself, and differs by key and by place.
func wideRow(dst, key []byte) []byte {
	for i := int64(0); len(dst) < maxUnsentBytes; i++ {
		dst = strconv.AppendInt(append(dst, key...), i, 10)
	}
	return dst
}

// scriptedCache answers by the key's table: hit, big, wide, slow, none, away, bad, lost or busy. It
// hands any other read to the test.
type scriptedCache struct {
	tries   atomic.Int64
	awaited chan awaited
}

type awaited struct {
	cache.Caller
	key     string
	arrived clock.Instant
	wait    time.Duration
	asker   read.Asker
	waiting int
}

func (a awaited) found() { a.Answer(cache.Answer{Row: []byte(a.key), Token: []byte("later")}) }

func newScriptedCache() *scriptedCache {
	return &scriptedCache{awaited: make(chan awaited, 2*maxWaitingReads)}
}

func (c *scriptedCache) Try(read *cache.Read, answer *cache.Answer) bool {
	c.tries.Add(1)
	*answer = cache.Answer{
		Row:        append(answer.Row[:0], read.Key...),
		Token:      append(append(answer.Token[:0], read.Token...), '0'+byte(read.Mode)),
		FreshUntil: read.Arrived.Add(time.Second),
		Reason:     "because",
	}
	switch table, _, _ := bytes.Cut(read.Key, []byte(":")); string(table) {
	case "hit":
	case "big":
		answer.Row = append(answer.Row[:0], bigRow...)
	case "wide":
		answer.Row = wideRow(answer.Row[:0], read.Key)
	case "slow": // and more than a socket takes at once
		time.Sleep(stallTimeout)
		answer.Row = bytes.Repeat(bigRow, 6)
	case "none":
		answer.Status = cache.Absent
	case "away":
		answer.Status = cache.Elsewhere
	case "bad":
		answer.Status = cache.Invalid
	case "lost":
		answer.Status = cache.Lost
	case "busy":
		answer.Status = cache.Refused
	default:
		return false
	}
	return true
}

func (c *scriptedCache) Await(now clock.Instant, read *cache.Read, deadline clock.Instant, caller cache.Caller) {
	c.awaited <- awaited{caller, string(read.Key), read.Arrived, deadline.Sub(now), read.Asker, read.Waiting}
}

func activeNodes(count int) []placement.Node {
	var nodes []placement.Node
	for i := range count {
		nodes = append(nodes, placement.Node{ID: placement.NodeID(fmt.Sprint("node", i)), Addr: fmt.Sprint("127.0.0.1:", 7400+i), State: placement.Active})
	}
	return nodes
}

// harness is node0 of four, on a scripted cache.
type harness struct {
	t testing.TB
	*Server
	*scriptedCache
	topology atomic.Pointer[placement.Map]
	addr     string
	// trust, if set, makes dial use TLS.
	trust *tls.Config
}

func newHarness(t testing.TB, options Options) *harness {
	h := &harness{t: t, scriptedCache: newScriptedCache()}
	h.topology.Store(placement.New(activeNodes(4)))
	options.Cache, options.Self, options.Topology = h.scriptedCache, "node0", h.topology.Load
	h.Server = New(options)
	t.Cleanup(h.Close)
	return h
}

// onBothLinks runs a test against each way of moving bytes, with and without TLS.
func onBothLinks(t *testing.T, options Options, test func(*testing.T, *harness)) {
	t.Parallel()
	for _, name := range []string{"loop", "net", "loop with TLS", "net with TLS"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options, trust := options, (*tls.Config)(nil)
			if strings.HasSuffix(name, "TLS") {
				options.TLS, trust = selfSigned(t)
			}
			h := newHarness(t, options)
			h.trust = trust
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			h.addr = listener.Addr().String()
			if strings.HasPrefix(name, "net") {
				listener = opaqueListener{listener}
			}
			go func() {
				if err := h.Serve(listener); err != nil {
					t.Error(err)
				}
			}()
			test(t, h)
		})
	}
}

// opaqueListener hides the type of its connections, so that no loop adopts them.
type opaqueListener struct{ net.Listener }

func (l opaqueListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return struct{ *net.TCPConn }{conn.(*net.TCPConn)}, nil
}

func receive[T any](t testing.TB, from chan T) T {
	t.Helper()
	select {
	case value := <-from:
		return value
	case <-time.After(patience):
		t.Fatal("the cache was not called")
		panic("unreachable")
	}
}

func (h *harness) eventually(what string, holds func(Stats) bool) {
	h.t.Helper()
	for start := time.Now(); !holds(h.Stats()); time.Sleep(time.Millisecond) {
		if time.Since(start) > patience {
			h.t.Fatalf("never saw %s: %+v", what, h.Stats())
		}
	}
}

type client struct {
	t testing.TB
	net.Conn
	replies *bufio.Reader
}

func (h *harness) dial() *client {
	c := h.dialPlain()
	if h.trust == nil {
		return c
	}
	secured := tls.Client(c.Conn, h.trust)
	if err := secured.Handshake(); err != nil {
		h.t.Fatal(err)
	}
	return newClient(h.t, secured)
}

func (h *harness) dialPlain() *client {
	conn, err := net.Dial("tcp", h.addr)
	if err != nil {
		h.t.Fatal(err)
	}
	return newClient(h.t, conn)
}

func newClient(t testing.TB, conn net.Conn) *client {
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(patience))
	return &client{t, conn, bufio.NewReader(conn)}
}

// renew gives each reply its own time to come, since a test may take thousands.
func (c *client) renew() { _ = c.SetDeadline(time.Now().Add(patience)) }

func encode(commands ...string) []byte {
	var w resp.Writer
	for _, command := range commands {
		args := strings.Split(command, " ")
		w.Array(len(args))
		w.Text(args...)
	}
	return w.Buf
}

func (c *client) write(data []byte) {
	c.t.Helper()
	if _, err := c.Write(data); err != nil {
		c.t.Fatal(err)
	}
}

func (c *client) send(commands ...string) { c.write(encode(commands...)) }

// readReply shows aggregates in brackets, and anything but a bulk string with its type byte.
func readReply(r *bufio.Reader) (string, error) {
	line, err := r.ReadString('\n')
	if err != nil {
		return "", err
	}
	line = strings.TrimSuffix(line, "\r\n")
	n, _ := strconv.Atoi(line[1:])
	switch line[0] {
	case '$':
		if n < 0 {
			return line, nil
		}
		value := make([]byte, n+2)
		_, err = io.ReadFull(r, value)
		return string(value[:n]), err
	case '%', '*':
		if line[0] == '%' {
			n *= 2
		}
		elements := make([]string, n)
		for i := 0; i < n && err == nil; i++ {
			elements[i], err = readReply(r)
		}
		return fmt.Sprint(elements), err
	case '+', '-', ':', '_':
		return line, nil
	}
	return "", errors.New("not a reply: " + line)
}

// expect reads one reply for each want, in which a final "..." stands for any ending.
func (c *client) expect(wants ...string) {
	c.t.Helper()
	for _, want := range wants {
		c.renew()
		got, err := readReply(c.replies)
		prefix, open := strings.CutSuffix(want, "...")
		if err != nil || got != want && (!open || !strings.HasPrefix(got, prefix)) {
			c.t.Fatalf("got %.300q, %v; want %.300q", got, err, want)
		}
	}
}

func (c *client) check(command, want string) {
	c.t.Helper()
	c.send(command)
	c.expect(want)
}

func (c *client) expectEnd() {
	c.t.Helper()
	if rest, err := io.ReadAll(c.replies); len(rest) > 0 || err != nil {
		c.t.Fatalf("got %.300q, %v; want a clean end", rest, err)
	}
}

func (h *harness) dialFrames(password, want string) *client {
	h.t.Helper()
	c := h.dial()
	c.write(wire.AppendUpgrade(nil, password))
	c.expect(strings.TrimSpace(want))
	c.frame(wire.KindTopology)
	return c
}

func (c *client) frame(want wire.Kind) []byte {
	c.t.Helper()
	header, _ := c.replies.Peek(wire.HeaderBytes)
	_, size, _ := wire.Next(header)
	buffer := make([]byte, size)
	_, readErr := io.ReadFull(c.replies, buffer)
	frame, _, err := wire.Next(buffer)
	if frame.Kind == wire.KindClock && want != wire.KindClock {
		return c.frame(want)
	}
	if err = errors.Join(readErr, err); err != nil || frame.Kind != want {
		c.t.Fatalf("got a frame of kind %d, %v; want %d", frame.Kind, err, want)
	}
	c.renew()
	return frame.Body
}

func (c *client) answer() (answer wire.Answer) {
	c.t.Helper()
	if err := wire.ParseAnswer(c.frame(wire.KindAnswer), &answer); err != nil {
		c.t.Fatal(err)
	}
	return answer
}

func getFrame(id wire.ID, key string) []byte {
	return wire.AppendGet(nil, &wire.Get{ID: id, Key: []byte(key), Wait: time.Minute})
}
