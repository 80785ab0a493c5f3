package sandbox_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// inState reports whether the zone's nodes and members are in the state and hold no primary, and all others run.
func inState(info sandbox.Info, zone string, state sandbox.State) bool {
	fits := func(its string, is sandbox.State) bool {
		return its == zone && is == state || its != zone && is == sandbox.Running
	}
	all := true
	for _, n := range info.Nodes {
		all = all && fits(n.Zone, n.State)
	}
	for _, shard := range info.Shards {
		for _, m := range shard.Members {
			settled := m.Zone == zone && m.Role != sandbox.Primary || m.Zone != zone && m.Role != sandbox.Replaced
			all = all && fits(m.Zone, m.State) && settled
		}
	}
	return all
}

func TestWritesAndReadsGoOnWhileAZoneIsLost(t *testing.T) {
	t.Parallel()
	for state, silent := range map[sandbox.State]bool{sandbox.Down: false, sandbox.Paused: true} {
		t.Run(string(state), func(t *testing.T) {
			t.Parallel()
			box := up(t, sandbox.Options{Shards: 2, Nodes: 3, Zones: 3})
			end := begin(t, box, fmt.Sprintf("{do: zone_loss, zone: 1, promote_after_s: 0, for_s: 600, silent: %v}", silent))
			eventually(t, "the zone is lost", func() bool { return inState(box.Info(), "z1", state) })
			for id := range 2 {
				primary := pgtest.Connect(t, box.PrimaryDSN(id))
				eventually(t, "the primary takes a write", func() bool {
					_, err := primary.Exec(t.Context(), "INSERT INTO trips (id, status) VALUES ($1, 'meanwhile')", id)
					return err == nil
				})
				eventually(t, "the write shows", func() bool { return strings.Contains(get(t, box, fmt.Sprint("trips:", id)), "meanwhile") })
			}
			end()
			eventually(t, "the zone is back", func() bool { return inState(box.Info(), "none", state) })
		})
	}
}
