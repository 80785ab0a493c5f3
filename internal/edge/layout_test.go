package edge

import (
	"testing"

	"github.com/freshet/freshet/internal/model/placement"
)

func TestEveryRangeNamesEachZoneHoweverUnevenTheyAre(t *testing.T) {
	for _, zones := range []string{"abbbcc", "aabbbbb", "aaaaabc", "aabbcc"} {
		nodes, distinct := activeNodes(len(zones)), map[placement.Zone]bool{}
		for i := range nodes {
			nodes[i].Zone = placement.Zone(zones[i : i+1])
			distinct[nodes[i].Zone] = true
		}
		h, m := newHarness(t, Options{}), placement.Steady(placement.All).Place(nodes)
		h.topology.Store(m)
		for _, r := range h.layout().ranges {
			named := map[placement.Zone]bool{}
			for _, holder := range r.holders {
				named[m.Nodes[holder].Zone] = true
			}
			if len(named) != len(distinct) {
				t.Fatalf("with nodes in the zones %s, slot %d names only %v", zones, r.first, named)
			}
		}
	}
}
