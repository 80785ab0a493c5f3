package node

import (
	"testing"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
)

func TestANodeKeepsItsFormerShardsOnlyWhileItsFormerClusterIsReturning(t *testing.T) {
	a, b, c := placement.Node{ID: "a"}, placement.Node{ID: "b", Seat: 1}, placement.Node{ID: "c", Seat: 2}
	serving := b
	serving.State = placement.Active
	for name, test := range map[string]struct {
		self    placement.NodeID
		present []placement.Node
		late    bool
		former  bool
	}{
		"one is missing":      {self: "a", present: []placement.Node{a, b}, former: true},
		"it stays away":       {self: "a", present: []placement.Node{a, b}, late: true},
		"all are back":        {self: "a", present: []placement.Node{a, b, c}},
		"one is in service":   {self: "a", present: []placement.Node{a, serving}},
		"another has come":    {self: "a", present: []placement.Node{a, {ID: "d"}}},
		"the node is renamed": {self: "d", present: []placement.Node{a}},
	} {
		var ks keepers
		present := placement.New(test.present)
		now := clock.Now()
		ks.resumeFrom([]placement.Node{a, serving, c}, test.self, present)
		if test.late {
			now = clock.Now().Add(startGrace)
		}
		if former := ks.resumption.keepersMap(now, present) != present; former != test.former {
			t.Errorf("%s: it goes by the former map: %t", name, former)
		}
	}
}
