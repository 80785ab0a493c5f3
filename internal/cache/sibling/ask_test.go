package sibling

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// asker is the last of a slot's four holders.
type asker struct {
	Siblings
	homes []placement.NodeID
	asked []placement.NodeID
}

func newAsker() *asker {
	var nodes []placement.Node
	for i := range 4 {
		nodes = append(nodes, placement.Node{ID: placement.NodeID(fmt.Sprint("n", i)), State: placement.Active, Seat: uint16(i)})
	}
	a, m := new(asker), placement.Steady(placement.All).Place(nodes)
	holders := m.Serving(0)
	a.Self, a.homes = m.Nodes[holders[3]].ID, []placement.NodeID{m.Nodes[holders[0]].ID, m.Nodes[holders[1]].ID}
	a.Send = func(to placement.NodeID, _ protocol.Message) { a.asked = append(a.asked, to) }
	a.Configure(m)
	return a
}

func TestASilentHomeIsWaitedForOnceAndAgainAfterItAnswers(t *testing.T) {
	a, now := newAsker(), clock.Instant(1)
	first, second := a.homes[0], a.homes[1]
	expect := func(search *Search, awaited placement.NodeID, asked ...placement.NodeID) {
		t.Helper()
		a.asked = nil
		if waits := a.Seek(now, search, 0, 0, "t:1"); waits != (awaited != "") || search.awaited != awaited || !slices.Equal(a.asked, asked) {
			t.Fatalf("it asked %q and awaits %q, not %q and %q", a.asked, search.awaited, asked, awaited)
		}
	}
	search := NewSearch(placement.Homes, 0, 0, false)
	expect(&search, first, first)
	expect(&search, first)
	now = search.Due()
	expect(&search, second, second)
	a.Heard(now, second, &protocol.Copy{Asked: now})
	search.Declined(second)
	expect(&search, "")

	search = NewSearch(placement.Homes, 0, 0, false)
	expect(&search, second, first, second)

	// It was frozen for a second, which says little of its next answer.
	now = now.Add(time.Second)
	a.Heard(now, first, &protocol.Copy{Asked: 1})
	search = NewSearch(placement.Homes, 0, 0, false)
	if expect(&search, first, first); search.Due().Sub(now) > 5*time.Millisecond {
		t.Errorf("it would wait for %v", search.Due().Sub(now))
	}
}

func TestACopyForAnEarlierRunMayComeBeforeTheFirstMap(t *testing.T) {
	var s Siblings
	if s.Heard(1, "n0", &protocol.Copy{Asked: 5}); len(s.peers.byID) > 0 {
		t.Error("a node outside the map is remembered")
	}
}
