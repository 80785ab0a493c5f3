package keeper

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

func TestAFillGoesOnlyWhereItMayBeReadAndTheLinkHasRoom(t *testing.T) {
	const key = "trips:1"
	var nodes []placement.Node
	for i := range 6 {
		nodes = append(nodes, placement.Node{ID: placement.NodeID(fmt.Sprint("n", i)), State: placement.Active, Seat: uint16(i)})
	}
	m := placement.Steady(placement.All).Place(nodes)
	// Holders are named by their place in the slot's order, so 0 and 1 are its homes. The last asks.
	holders := m.Serving(keyspace.SlotOf([]byte(key)))
	for name, c := range map[string]struct {
		holds, first   bool
		congested, old []int
		given          []int
	}{
		"no link is congested":              {given: []int{0, 1, 2, 3, 4, 5}},
		"a home keeps the row regardless":   {congested: []int{0, 2, 3, 5}, given: []int{0, 1, 4, 5}},
		"the asker has the row":             {holds: true, given: []int{5}},
		"it is the first read":              {first: true, given: []int{0, 1, 5}},
		"a node of release 0.5 has no hint": {congested: []int{2}, old: []int{3}, given: []int{0, 1, 2, 3, 4, 5}},
	} {
		d := spending()
		d.config.Map = m
		d.Reconfigure(d.now, d.config)
		var want []placement.NodeID
		for place, i := range holders {
			poll := &protocol.Poll{Sent: d.now, Slots: everySlot(), Shares: !slices.Contains(c.old, place), Congested: slices.Contains(c.congested, place)}
			d.Receive(d.now, nodes[i].ID, protocol.Message{Poll: poll})
			if slices.Contains(c.given, place) {
				want = append(want, nodes[i].ID)
			}
		}
		d.Receive(d.now, nodes[holders[5]].ID, protocol.Message{Want: &protocol.Want{Sent: d.now, Key: key, Wait: time.Second, Weight: 1, Holds: c.holds, First: c.first}})
		d.Step(d.now)
		d.Filled(d.now, d.last.ID, origin.Fill{Outcome: origin.Absent, Lower: 100, Upper: 100})
		d.pass(200 * time.Millisecond)
		if got := slices.Sorted(maps.Keys(d.keys)); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
			t.Errorf("%s: the fill went to %v, and not to %v", name, got, want)
		}
	}
}
