package cache

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/read"
)

// roomFor is a client that can take so many more bytes.
type roomFor int

func (r *roomFor) Reserve(rowBytes int) bool {
	*r -= roomFor(rowBytes)
	return *r >= 0
}

func TestARowIsCopiedOnlyForAClientWithRoomForIt(t *testing.T) {
	const row = `{"id":3}`
	c := newLateFeed()
	c.feed(100)
	terms := protocol.Terms{System: 1, Timeline: 1, Fingerprint: 1, Booted: c.report.Incarnation.Booted}
	c.Receive(c.now, "n", protocol.Message{Registration: c.shard(0).keepers.Registration,
		Result: terms.Result(origin.Lease{Key: "t:3"}, origin.Fill{Outcome: origin.Found, Row: []byte(row), Lower: 100}, c.now)})
	c.feed(110)
	var h heard
	room := roomFor(len(row))
	for range 2 {
		c.Await(c.now, &Read{Key: []byte("t:3"), Arrived: c.now, Room: &room}, c.now.Add(time.Second), &h)
	}
	if len(h.answers) != 2 || string(h.answers[0].Row) != row || h.answers[1].Status != Refused || h.answers[1].Cause != read.Overload || len(h.answers[1].Row) > 0 {
		t.Errorf("got %+v", h.answers)
	}
}
