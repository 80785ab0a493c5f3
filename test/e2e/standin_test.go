package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/relay"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/node/admin"
)

func TestAnotherNodeStandsInForKeepersThatLoseTheStore(t *testing.T) {
	// The keepers lose every member, or all but a primary that is then deposed.
	variants(t, map[string]int{"every member": 0, "all but a deposed primary": 1}, func(t *testing.T, kept int) {
		c := prepare(t, quorum)
		s, valves := c.shards[0], map[string]*relay.Valve{"n0": {}, "n1": {}, "n2": {}, "n3": {}}
		for i := kept; i < len(s.listed); i++ {
			s.listed[i].url = c.divert(s.listed[i].url, valves)
		}
		c.start(len(valves))
		c.awaitFresh()
		c.warm("trips:1", "trips:100")
		var status admin.Status
		check(t, c.nodes[0].fetch("/v1/status", &status))
		usual := status.Shards[0].Keepers[:2] // on a slow machine others may be standing in already

		var heal []func()
		for _, keeper := range usual {
			heal = append(heal, valves[string(keeper)].Shut())
		}
		cut := time.Now()
		if kept > 0 {
			_, err := s.Failover(t.Context())
			check(t, err)
		}
		s.setRev(1, 1)
		for _, key := range []string{"trips:1", "trips:500"} {
			eventually(t, func() error {
				row, err := c.client.GetStrict(t.Context(), key)
				if err == nil && key == "trips:1" && string(row) != tripRow(1, 1) {
					t.Fatalf("a strict read gave %s", row)
				}
				return err
			})
			t.Logf("%s was answered %s after the cut", key, time.Since(cut).Round(time.Millisecond))
		}
		c.awaitStatus(func(status admin.Status) error {
			return complain(status.Shards[0].HorizonAge < time.Since(cut)/2, "%s does not follow the stand-in yet", status.Node)
		})
		c.kept("trips:100")
		c.warm("trips:2")
		// A keeper's new connection may be the first sign of a rollback, which a fill outlives only once the primary has vouched for it:
		// one answer shows the log that the feed must pass, and the next that the same log was still there afterwards.
		c.awaitNewerProof()
		c.awaitNewerProof()
		c.warm("trips:3") // too late for that, so it need only stay right

		for _, open := range heal {
			open()
		}
		c.awaitStatus(func(status admin.Status) error {
			return complain(slices.Equal(status.Shards[0].Keepers, usual), "the keepers are %v", status.Shards[0].Keepers)
		})
		c.kept("trips:2")
		c.kept("trips:100")
		c.reads(c.client.GetStrict, "trips:3", tripRow(3, 0))
		s.setRev(3, 1)
		c.neverStale("trips:3", tripRow(3, 1))
		s.await(s.Primary(), fmt.Sprintf("SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE application_name ~ ':(probe|stream)' AND application_name !~ '^freshet:(%s):')",
			strings.Join([]string{string(usual[0]), string(usual[1])}, "|")))
	})
}

// awaitNewerProof waits until every node has a proof of the first shard from after this call.
func (c *tier) awaitNewerProof() {
	c.Helper()
	called := time.Now()
	asked := called
	c.awaitStatus(func(status admin.Status) error {
		proven := asked.Add(-status.Shards[0].HorizonAge) // at the earliest
		asked = time.Now()
		return complain(proven.After(called), "%s has no newer proof yet", status.Node)
	})
}

func TestEntriesOutliveBothKeepers(t *testing.T) {
	t.Parallel()
	l := quorum
	l.nodes = 4
	c := deploy(t, l)
	c.awaitFresh()
	var status admin.Status
	check(t, c.nodes[0].fetch("/v1/status", &status))
	keeps := func(id placement.NodeID) bool { return slices.Contains(status.Shards[0].Keepers[:2], id) }
	const changed, unchanged = 1, 2 // Every node holds them.
	c.warm(tripKey(changed), tripKey(unchanged))
	c.nodes = slices.DeleteFunc(c.nodes, func(n *node) bool {
		if keeps(placement.NodeID(n.name)) {
			n.Kill()
		}
		return !n.Alive()
	})
	c.shards[0].setRev(changed, 1)
	c.follows(tripKey(changed), tripRow(changed, 1))
	c.awaitFresh()
	c.kept(tripKey(unchanged))
}
