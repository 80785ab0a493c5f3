package forward

import (
	"bytes"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/edge"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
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

func forwarderTo(t *testing.T, password string) *Forwarder {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	addr := listener.Addr().String()
	m := placement.New([]placement.Node{{ID: "node0", Addr: addr, State: placement.Active}})
	server := edge.New(edge.Options{Cache: byName{}, Self: "node0", Topology: func() *placement.Map { return m }, Auth: config.Auth{Read: config.Secrets{"secret"}}})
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
	got := forwarderTo(t, "secret").Read(t.Context(), []string{"row:1", "big:1"}, "", cache.Bounded, func(i, rowBytes int) bool { return i == 0 && rowBytes == 2 })
	if string(got[0].Row) != "{}" || got[1].Status != cache.Refused || got[1].Row != nil {
		t.Fatalf("got %q, and status %v with %d bytes", got[0].Row, got[1].Status, len(got[1].Row))
	}
}

func TestEachKeyKeepsItsOutcome(t *testing.T) {
	got := forwarderTo(t, "secret").Read(t.Context(), []string{"row:1", "none:1", "bad:1"}, "", cache.Bounded, anyRow)
	if string(got[0].Row) != "{}" || got[1].Status != cache.Absent || got[2].Status != cache.Invalid || !strings.Contains(got[2].Reason, "misspelled") {
		t.Fatalf("got %+v", got)
	}
}

func TestNoMoreRowsAreKeptThanAReplyHolds(t *testing.T) {
	outcomes := make(map[cache.Status]int)
	for _, answer := range forwarderTo(t, "secret").Read(t.Context(), slices.Repeat([]string{"big:1"}, 6), "", cache.Bounded, anyRow) {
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
		if got := f.Read(t.Context(), []string{"row:1"}, "", cache.Bounded, anyRow); got[0].Status != cache.Refused {
			t.Errorf("got %+v", got)
		}
	}
}
