package dispatch

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/client/link"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/read"
)

type ignore struct{}

func (ignore) Receive(int, []byte, error) {}

func TestFollowersThatGoOnAloneAreSentAtOnce(t *testing.T) {
	d := newDispatcher(Options{MaxReads: 10})
	c := d.attach("a:1", new(link.Link), wire.Topology{Self: "a", Nodes: []placement.Node{{ID: "a", Addr: "a:1", State: placement.Active}}})
	r := query{receiver: ignore{}, key: "t:1", deadline: time.Hour}
	d.admitSome([][]query{{r, r}})
	d.collect()

	refusal, _, _ := wire.Next(wire.AppendAnswer(nil, &wire.Answer{Status: read.Refused}))
	if err := (&receiver{Dispatcher: d, conn: c}).handleAll([]wire.Frame{refusal}); err != nil || len(c.out) == 0 || !d.unsent.Load() {
		t.Errorf("%d bytes to send, due %t, %v", len(c.out), d.unsent.Load(), err)
	}
}
