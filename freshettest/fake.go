// Package freshettest lets a test run code that reads from Freshet, with no cluster and no database.
package freshettest

import (
	"bufio"
	"encoding/json"
	"errors"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/column"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/span"
)

// Fake is a node on loopback that answers as the test tells it to. Every key is absent at first, and
// every read reflects every change at once. It is safe for concurrent use.
type Fake struct {
	// Client is a real client of this node.
	Client *freshet.Client

	t       testing.TB
	mu      sync.Mutex
	answers map[string]wire.Answer
	// changed is closed, and replaced, at each change.
	changed chan struct{}
	// span is that of every answer. Each change moves it on, so a snapshot that a change interrupts reads again.
	span span.Span
}

// New starts a Fake, which stops when the test ends.
func New(t testing.TB) *Fake {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	f := &Fake{t: t, answers: map[string]wire.Answer{}, changed: make(chan struct{}), span: span.Span{Log: span.Log{Run: 1}}}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go f.serve(conn)
		}
	}()
	f.Client, err = freshet.Connect(t.Context(), freshet.Options{Addrs: []string{listener.Addr().String()}, Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.Client.Close)
	return f
}

// Set gives a key its row, a JSON object such as {"id":42,"status":"riding"}.
func (f *Fake) Set(key, row string) {
	f.t.Helper()
	f.checkRow(key, row)
	f.put(key, wire.Answer{Status: read.Found, Row: []byte(row)})
}

// SetList gives a look-up's key its rows, in order. With none, the list is empty.
func (f *Fake) SetList(key string, rows ...string) {
	f.t.Helper()
	for _, row := range rows {
		f.checkRow(key, row)
	}
	f.put(key, wire.Answer{Status: read.Found, Row: []byte("[" + strings.Join(rows, ",") + "]")})
}

func (f *Fake) checkRow(key, row string) {
	f.t.Helper()
	if !json.Valid([]byte(row)) || !strings.HasPrefix(strings.TrimSpace(row), "{") {
		f.t.Fatalf("freshettest: the row of %q is not a JSON object", key)
	}
}

// Delete makes a key absent.
func (f *Fake) Delete(key string) { f.put(key, wire.Answer{Status: read.Absent}) }

// Fail makes reads of a key fail with freshet.ErrRefused, ErrInvalid or ErrWriteLost, until the
// next Set or Delete. Its watches get ErrNotCurrent in place of ErrRefused.
func (f *Fake) Fail(key string, err error) {
	f.t.Helper()
	answer := wire.Answer{Reason: "the test said so"}
	switch {
	case errors.Is(err, freshet.ErrRefused):
		answer.Status = read.Refused
	case errors.Is(err, freshet.ErrInvalid):
		answer.Status = read.Invalid
	case errors.Is(err, freshet.ErrWriteLost):
		answer.Status = read.Lost
	default:
		f.t.Fatalf("freshettest: a node cannot answer %q; use ErrRefused, ErrInvalid or ErrWriteLost", err)
	}
	f.put(key, answer)
}

func (f *Fake) put(key string, answer wire.Answer) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.answers[key] = answer
	close(f.changed)
	f.changed = make(chan struct{})
	f.span.From++
	f.span.Through++
}

func (f *Fake) answer(get *wire.Get) wire.Answer {
	f.mu.Lock()
	defer f.mu.Unlock()
	if get.Mode == read.ShardOf {
		return wire.Answer{ID: get.ID, Row: []byte("0")} // The fake's store has one shard.
	}
	answer, known := f.answers[string(get.Key)]
	if !known {
		answer.Status = read.Absent
	}
	if answer.ID = get.ID; answer.Status != read.Lost {
		answer.Token = get.Token
	}
	if get.Mode == read.Spanned {
		answer.Token = append(wire.AppendSpan(nil, &f.span), answer.Token...)
	}
	return answer
}

func (f *Fake) serve(conn net.Conn) {
	defer conn.Close()
	// The upgrade has five lines, of which the last is the version.
	input, version := bufio.NewReader(conn), ""
	for range 5 {
		version, _ = input.ReadString('\n')
	}
	self := placement.Node{ID: "fake", Addr: conn.LocalAddr().String(), State: placement.Active}
	reply := wire.AppendTopology([]byte(wire.Reply), wire.Topology{Self: self.ID, Nodes: []placement.Node{self}, LastMode: read.LastMode})
	frames := bufio.NewScanner(input)
	frames.Split(func(data []byte, _ bool) (int, []byte, error) {
		_, size, err := wire.Next(data)
		if err != nil || size > len(data) {
			return 0, nil, err
		}
		return size, data[:size], nil
	})
	if strings.TrimSpace(version) == wire.WatchVersion {
		_, _ = conn.Write(reply) // A failure ends the frames too.
		frames.Buffer(nil, 2*wire.MaxGetBytes)
		f.serveWatches(conn, frames)
		return
	}
	for {
		if _, err := conn.Write(reply); err != nil || !frames.Scan() {
			return
		}
		var get wire.Get
		if frame, _, _ := wire.Next(frames.Bytes()); frame.Kind == wire.KindGet && wire.ParseGet(frame.Body, &get) == nil {
			// The test's rows have no schema, so their columns are what its structs say.
			table, _, _ := strings.Cut(string(get.Key), ":")
			reply = wire.AppendTypes(reply[:0], table, column.Type{Kinds: column.Free})
			reply = wire.AppendAnswer(reply, new(f.answer(&get)))
		} else {
			reply = wire.AppendEmpty(reply[:0], wire.KindPong)
		}
	}
}
