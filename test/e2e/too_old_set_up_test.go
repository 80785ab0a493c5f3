package e2e

import (
	"fmt"
	"os/exec"
	"slices"
	"syscall"
	"testing"

	"github.com/freshet/freshet/internal/lab/released"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/node/admin"
	"github.com/freshet/freshet/internal/postgres/catalog"
)

// The last release serves set-ups that this one refuses. A keeper names no key of a table that it refuses,
// so a node must not take its feed under the catalog that an earlier keeper gave.
func TestTheLastReleaseServesNothingStaleBesideKeepersThatRefuseItsSetUp(t *testing.T) {
	t.Parallel()
	c := newTier(t)
	for shard := range 2 {
		c.addShard(solo.with(emptyTrips, "trips")).exec(released.Format5.SetUp(t, shard))
	}
	s := c.shards[0]
	s.exec("INSERT INTO trips VALUES (0, 0)")
	s.exec(fmt.Sprint("UPDATE freshet.shard SET format = ", catalog.OldestFormat-1))
	c.program, c.settings = released.Format5.Program(t), fourBuckets
	c.start(3)
	c.awaitTripwire()
	c.warm("trips:0")

	var status admin.Status
	check(t, c.nodes[0].fetch("/v1/status", &status))
	for _, n := range c.nodes {
		if slices.Contains(status.Shards[0].Keepers, placement.NodeID(n.name)) {
			check(t, complain(n.Stop(syscall.SIGTERM, patience), "%s did not stop", n.name))
			n.Process = c.spawn(n.name, exec.Command(binary(t), "node", "--config", n.file))
			eventually(t, n.ready)
		}
	}
	c.awaitStatus(func(now admin.Status) error {
		return complain(slices.Equal(now.Shards[0].Keepers, status.Shards[0].Keepers) && now.Shards[0].Fresh, "the shard is %+v", now.Shards[0])
	})
	s.exec("UPDATE trips SET rev = 1")
	c.rejects("trips:0", "too old")
}
