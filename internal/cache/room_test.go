package cache

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/read"
)

// roomFor is a client that can take so many more bytes.
type roomFor int

func (r *roomFor) Reserve(rowBytes int) bool {
	*r -= roomFor(rowBytes)
	return *r >= 0
}

func TestARowIsCopiedOnlyForAClientWithRoomForIt(t *testing.T) {
	const row = "{}"
	c := newLateFeed()
	c.feed(120, changing(120, "t:3"))
	var h heard
	room := roomFor(len(row))
	for range 2 {
		c.Await(c.now, &Read{Key: []byte("t:3"), Arrived: c.now, Room: &room}, c.now.Add(time.Second), &h)
	}
	if len(h.answers) != 2 || string(h.answers[0].Row) != row || h.answers[1].Status != Refused || h.answers[1].Cause != read.Overload || len(h.answers[1].Row) > 0 {
		t.Errorf("got %+v", h.answers)
	}
}
