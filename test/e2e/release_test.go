package e2e

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// lastRelease may name the program of the release before the interlock. Without it, this one stands in for its nodes, under interlock: off.
var lastRelease = os.Getenv("FRESHET_LAST_RELEASE")

// setUpAsBefore runs what an earlier release printed for shard 0 on every shard, and gives the nodes' files that release's settings.
func (c *tier) setUpAsBefore(script string) {
	c.Helper()
	for _, s := range c.shards {
		s.exec(strings.Replace(script, `"shard": 0`, fmt.Sprint(`"shard": `, s.number), 1))
	}
	c.tables, c.settings = "trips", fourBuckets
	if lastRelease == "" {
		c.withoutInterlock()
	}
}

func (c *tier) stopAllNodes() {
	c.Helper()
	for _, n := range c.nodes {
		check(c.T, complain(n.Stop(syscall.SIGTERM, patience), "%s did not stop", n.name))
	}
}

// startNodesFrom starts the stopped nodes from another program. The client stays.
func (c *tier) startNodesFrom(program string) {
	c.Helper()
	for _, n := range c.nodes {
		c.configure(n)
		n.Process = c.spawn(n.name, exec.Command(cmp.Or(program, binary(c.T)), "node", "--config", n.file))
	}
}

func (c *tier) withoutInterlock() {
	c.tables, c.settings = "{name: trips, interlock: off}", fourBuckets+"\ninterlock: off"
}

// The steps are the changelog's. The load takes any error that is not retryable for a failure.
func TestTheLastReleaseIsUpgradedAndBroughtBackUnderLoad(t *testing.T) {
	format3, err := os.ReadFile("../../internal/postgres/setup/testdata/format3.sql")
	check(t, err)
	variants(t, map[string]string{"set-up 2": format2, "set-up 3": string(format3)}, func(t *testing.T, script string) {
		c := newTier(t)
		for shard := range 2 {
			c.addShard(layout{store: pgtest.Options{Replicas: 1}, schema: fmt.Sprint(tripsSchema, "DELETE FROM trips WHERE id % 2 <> ", shard)})
		}
		c.setUpAsBefore(script)
		c.program = lastRelease
		c.start(3)
		traffic := c.startLoad(func(id int) string { return c.shards[id%2].Primary().DSN })
		token := c.tokenOf(c.shards[1].Primary(), 101, 1)
		c.reads(c.resume(token).Get, "trips:101", tripRow(101, 1))

		c.tables, c.settings = "trips", fourBuckets
		c.stopAllNodes()
		for _, s := range c.shards {
			s.exec(c.setupSQL(s.number))
		}
		c.startNodesFrom("")
		traffic.flows()
		c.reads(c.resume(token).Get, "trips:101", tripRow(101, 1))
		c.reads(c.client.GetStrict, "trips:5000", "")
		c.warm("trips:100", "trips:101")
		if err := c.shards[0].Primary().Exec(t.Context(), "INSERT INTO trips VALUES (1)"); !hasCode(err, "FR003") {
			t.Errorf("after the upgrade, another shard's row gave %v", err)
		}

		token = c.tokenOf(c.shards[1].Primary(), 101, 2)
		c.stopAllNodes()
		c.withoutInterlock()
		for _, s := range c.shards {
			s.exec(c.setupSQL(s.number) + "UPDATE freshet.shard SET format = 3")
		}
		c.setUpAsBefore(string(format3))
		c.startNodesFrom(lastRelease)
		traffic.flows()
		c.reads(c.resume(token).Get, "trips:101", tripRow(101, 2))
		check(t, complain(traffic.failedWrites.Load() == 0, "%d writes failed", traffic.failedWrites.Load()))
	})
}
