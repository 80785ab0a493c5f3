package node

import (
	"testing"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/placement"
)

func TestClientsAreSentToOwnersOnlyWhileFewCopiesFit(t *testing.T) {
	nodes := []placement.Node{{ID: "a"}, {ID: "b"}, {ID: "c"}, {ID: "d"}, {ID: "e"}, {ID: "f"}}
	for name, test := range map[string]struct {
		copies       int
		owned, spare int64
		were, want   bool
	}{
		"two copies":                   {placement.Owners, 90, 0, true, false},
		"all of them fit":              {placement.All, 30, 60, true, false},
		"they are yet to come":         {placement.All, 30, 0, false, false},
		"few fit":                      {placement.All, 70, 20, false, true},
		"enough fit for three holders": {3, 70, 20, false, false},
		"falling to two fifths":        {placement.All, 50, 40, false, false},
		"rising to two fifths":         {placement.All, 50, 40, true, true},
	} {
		stats := memory.Stats{Bytes: test.owned + test.spare, SpareBytes: test.spare, Limit: 100}
		if got := copiesAreScarce(placement.NewWithCopies(nodes, test.copies), stats, test.were); got != test.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
