package wire_test

import (
	"errors"
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/read"
)

// message holds whichever field its kind has.
type message struct {
	Kind     wire.Kind
	Get      wire.Get
	Answer   wire.Answer
	Pending  wire.ID
	Topology wire.Topology
	Clock    clock.Instant
}

func (m message) encode() []byte {
	switch m.Kind {
	case wire.KindGet:
		return wire.AppendGet(nil, &m.Get)
	case wire.KindAnswer:
		return wire.AppendAnswer(nil, &m.Answer)
	case wire.KindPending:
		return wire.AppendPending(nil, m.Pending)
	case wire.KindTopology:
		return wire.AppendTopology(nil, m.Topology)
	case wire.KindClock:
		return wire.AppendClock(nil, m.Clock)
	default:
		return wire.AppendEmpty(nil, m.Kind)
	}
}

var errIncomplete = errors.New("incomplete")

func decode(data []byte) (message, error) {
	frame, size, err := wire.Next(data)
	if err != nil {
		return message{}, err
	}
	if size > len(data) {
		return message{}, errIncomplete
	}
	m := message{Kind: frame.Kind}
	switch frame.Kind {
	case wire.KindGet:
		err = wire.ParseGet(frame.Body, &m.Get)
	case wire.KindAnswer:
		err = wire.ParseAnswer(frame.Body, &m.Answer)
	case wire.KindPending:
		m.Pending, err = wire.ParsePending(frame.Body)
	case wire.KindTopology:
		m.Topology, err = wire.ParseTopology(frame.Body)
	case wire.KindClock:
		m.Clock, err = wire.ParseClock(frame.Body)
	default:
	}
	return m, err
}

var samples = []message{
	{Kind: wire.KindGet, Get: wire.Get{ID: 7, Mode: read.Strict, Wait: time.Second, Key: []byte("trips:42"), Token: []byte("f1.0.1.1.2a")}},
	{Kind: wire.KindGet, Get: wire.Get{ID: 8, Mode: read.Session, Wait: time.Second, Key: []byte("trips:43"), Token: []byte("f1.0.1.1.2a"), Lot: 513}},
	{Kind: wire.KindGet, Get: wire.Get{ID: 9, Mode: read.Session, Wait: time.Second, Key: []byte("trips:44"), Token: []byte("f1.0.1.1.2a"), Lot: 514, Behalf: read.Behalf{Client: 70000, Waiting: 300}}},
	{Kind: wire.KindAnswer, Answer: wire.Answer{ID: 7, Status: read.Found, Fresh: 1800 * time.Millisecond, Token: []byte("f1.0.1.1.2a"), Row: []byte(`{"id":42}`)}},
	{Kind: wire.KindAnswer, Answer: wire.Answer{ID: 1 << 31, Status: read.Refused, Token: []byte{}, Reason: "origin limit"}},
	{Kind: wire.KindPending, Pending: 7},
	{Kind: wire.KindTopology, Topology: wire.Topology{Self: "a", Nodes: []placement.Node{{ID: "a", Addr: "a:1", State: placement.Leaving}, {ID: "b", Addr: "b:1"}}}},
	{Kind: wire.KindClock, Clock: 1 << 50},
	{Kind: wire.KindPing},
}

func TestEveryFrameSurvivesTheRoundTrip(t *testing.T) {
	for _, want := range samples {
		if got, err := decode(want.encode()); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v; want %+v", got, err, want)
		}
	}
}

func TestPartOfAFrameAsksForMore(t *testing.T) {
	for _, sample := range samples {
		data := sample.encode()
		for length := range len(data) {
			if _, err := decode(data[:length]); !errors.Is(err, errIncomplete) {
				t.Errorf("kind %d cut at %d: %v", sample.Kind, length, err)
			}
		}
	}
}

func TestAnOversizedFrameIsRefusedByItsHeader(t *testing.T) {
	if _, _, err := wire.Next([]byte{0, 0, 0, 1, byte(wire.KindAnswer)}); !errors.Is(err, wire.ErrMalformed) {
		t.Fatalf("got %v", err)
	}
}

func FuzzWhateverParsesEncodesToTheSame(f *testing.F) {
	for _, sample := range samples {
		f.Add(sample.encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := decode(data)
		if err != nil {
			return
		}
		if second, err := decode(first.encode()); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v became %+v, %v", first, second, err)
		}
	})
}

func TestTheManualsExampleIsWhatTheCodecWrites(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/protocol.md")
	if err != nil {
		t.Fatal(err)
	}
	want := fmt.Sprintf("%x\n%x\n%x\n",
		wire.AppendGet(nil, &wire.Get{ID: 7, Wait: time.Second, Key: []byte("trips:42")}),
		wire.AppendPending(nil, 7),
		wire.AppendAnswer(nil, &wire.Answer{ID: 7, Fresh: 1900 * time.Millisecond, Row: []byte("{}")}))
	if !strings.Contains(strings.ReplaceAll(string(manual), " ", ""), want) {
		t.Fatalf("the manual lacks\n%s", want)
	}
}
