package forward

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/edge"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/read"
)

// byName answers at once, as the key's name says.
type byName struct{ cache.Reader }

func (byName) Try(read *cache.Read, answer *cache.Answer) bool {
	*answer = map[string]cache.Answer{
		"row:1":  {Status: cache.Found, Row: []byte("{}")},
		"none:1": {Status: cache.Absent},
		"bad:1":  {Status: cache.Invalid, Reason: "misspelled"},
		"big:1":  {Status: cache.Found, Row: bigRow},
	}[string(read.Key)]
	return true
}

var bigRow = bytes.Repeat([]byte("x"), origin.MaxRowBytes)

func forwarderTo(t *testing.T, password string) *Forwarder { return forwarderOf(t, byName{}, password) }

func forwarderOf(t *testing.T, holder cache.Reader, password string) *Forwarder {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	addr := listener.Addr().String()
	m := placement.New([]placement.Node{{ID: "node0", Addr: addr, State: placement.Active}})
	server := edge.New(edge.Options{Cache: holder, Self: "node0", Topology: func() *placement.Map { return m }, Auth: config.Auth{Read: config.Secrets{"secret"}}})
	t.Cleanup(server.Close)
	go func() { _ = server.Serve(listener) }()
	f := New(Options{Addr: addr, Config: config.NewLive(&config.Node{Auth: config.Auth{Read: config.Secrets{"too new", config.Secret(password)}}})})
	// These tests are about outcomes. A busy machine needs over the default second for 24 MB of rows.
	f.options.Timeout = time.Minute
	t.Cleanup(f.Close)
	return f
}

func anyRow(int, int) bool { return true }

func TestARowIsKeptOnlyOnceItIsReserved(t *testing.T) {
	got := forwarderTo(t, "secret").Read(t.Context(), []string{"row:1", "big:1"}, "", cache.Bounded, read.Behalf{}, func(i, rowBytes int) bool { return i == 0 && rowBytes == 2 })
	if string(got[0].Row) != "{}" || got[1].Status != cache.Refused || got[1].Row != nil {
		t.Fatalf("got %q, and status %v with %d bytes", got[0].Row, got[1].Status, len(got[1].Row))
	}
}

func TestEachKeyKeepsItsOutcome(t *testing.T) {
	got := forwarderTo(t, "secret").Read(t.Context(), []string{"row:1", "none:1", "bad:1"}, "", cache.Bounded, read.Behalf{}, anyRow)
	if string(got[0].Row) != "{}" || got[1].Status != cache.Absent || got[2].Status != cache.Invalid || !strings.Contains(got[2].Reason, "misspelled") {
		t.Fatalf("got %+v", got)
	}
}

func TestNoMoreRowsAreKeptThanAReplyHolds(t *testing.T) {
	outcomes := make(map[cache.Status]int)
	for _, answer := range forwarderTo(t, "secret").Read(t.Context(), slices.Repeat([]string{"big:1"}, 6), "", cache.Bounded, read.Behalf{}, anyRow) {
		outcomes[answer.Status]++
		if answer.Status == cache.Refused {
			t.Log(answer.Reason)
		}
	}
	if outcomes[cache.Found] != 4 || outcomes[cache.Invalid] != 2 {
		t.Fatalf("got %v", outcomes)
	}
}

func TestAFailureToConnectIsARefusal(t *testing.T) {
	closed := forwarderTo(t, "secret")
	closed.Close()
	for _, f := range []*Forwarder{closed, forwarderTo(t, "wrong")} {
		if got := f.Read(t.Context(), []string{"row:1"}, "", cache.Bounded, read.Behalf{}, anyRow); got[0].Status != cache.Refused {
			t.Errorf("got %+v", got)
		}
	}
}

// elsewhere holds no key.
type elsewhere struct{ cache.Reader }

func (elsewhere) Try(_ *cache.Read, answer *cache.Answer) bool {
	*answer = cache.Answer{Status: cache.Elsewhere}
	return true
}

// cold misses every key, and answers with whose it takes the read to be.
type cold struct{}

func (cold) Try(*cache.Read, *cache.Answer) bool { return false }

func (cold) Await(_ clock.Instant, r *cache.Read, _ clock.Instant, caller cache.Caller) {
	caller.Answer(cache.Answer{Status: cache.Found, Row: fmt.Appendf(nil, "%d %d", r.Asker.Client, r.Waiting)})
}

func TestAHolderTellsAForwardersClientsApart(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	f, m := forwarderOf(t, cold{}, "secret"), placement.New([]placement.Node{{ID: "node1", State: placement.Active}})
	// The test is not of the edge's time limit.
	forward := func(_ context.Context, keys []string, token string, mode cache.Mode, behalf read.Behalf, reserve func(int, int) bool) []cache.Answer {
		return f.Read(t.Context(), keys, token, mode, behalf, reserve)
	}
	server := edge.New(edge.Options{Cache: elsewhere{}, Self: "node1", Topology: func() *placement.Map { return m }, Forward: forward})
	t.Cleanup(server.Close)
	go func() { _ = server.Serve(listener) }()

	var clients []read.Client
	for range 2 {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		_, _ = conn.Write([]byte("MGET miss:1 miss:2\r\n"))
		var first, second read.Client
		var size, waiting int
		_, err = fmt.Fscanf(bufio.NewReader(conn), "*2\n$%d\n%d %d\n$%d\n%d", &size, &first, &waiting, &size, &second)
		if err != nil || first == 0 || first != second || waiting != 2 || slices.Contains(clients, first) {
			t.Fatalf("after clients %v, two keys are those of %d and %d, with %d waiting: %v", clients, first, second, waiting, err)
		}
		clients = append(clients, first)
	}
}

func TestANodeThatNoLongerListensForwardsThroughTheOthers(t *testing.T) {
	f := forwarderTo(t, "secret")
	others := placement.New([]placement.Node{{ID: "node0", Addr: f.options.Seeds[0], State: placement.Active}})
	own, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	_ = own.Close()
	f.options.Seeds, f.topology = []string{own.Addr().String()}, func() *placement.Map { return others }
	if got := f.Read(t.Context(), []string{"row:1"}, "", cache.Bounded, read.Behalf{}, anyRow); string(got[0].Row) != "{}" {
		t.Errorf("got %+v", got)
	}
}

func TestAMalformedTokenIsAWrongRequestWhetherOrNotAHolderAnswers(t *testing.T) {
	for _, f := range []*Forwarder{forwarderTo(t, "secret"), forwarderTo(t, "wrong")} {
		for _, mode := range []cache.Mode{cache.Session, cache.Strict} {
			for _, got := range f.Read(t.Context(), []string{"row:1", "none:1"}, "not-a-token", mode, read.Behalf{}, anyRow) {
				if got.Status != cache.Invalid || !strings.Contains(got.Reason, "token") {
					t.Errorf("got %+v", got)
				}
			}
		}
	}
}
