package dispatch

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/client/link"
	"github.com/freshet/freshet/internal/placement"
	"github.com/freshet/freshet/internal/wire"
)

type ignore struct{}

func (ignore) Receive(int, []byte, error) {}

func TestFollowersThatGoOnAloneWakeTheLoop(t *testing.T) {
	d := newDispatcher(t.Context(), Options{MaxReads: 10})
	c := d.attach("a:1", new(link.Link), wire.Topology{Self: "a", Nodes: []placement.Node{{ID: "a", Addr: "a:1", State: placement.Active}}})
	l, r := looper{Dispatcher: d}, read{receiver: ignore{}, key: "t:1", deadline: time.Hour}
	l.admitSome([][]read{{r, r}})
	l.collect()

	refusal, _, _ := wire.Next(wire.AppendAnswer(nil, &wire.Answer{Status: wire.Refused}))
	if err := c.receiver.handleAll([]wire.Frame{refusal}); err != nil || len(c.out) == 0 || len(d.wake) == 0 {
		t.Errorf("%d bytes to send, %d signals, %v", len(c.out), len(d.wake), err)
	}
}
