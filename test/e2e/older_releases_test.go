package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/freshet/freshet/internal/lab/released"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func (c *tier) stopAllNodes() {
	c.Helper()
	for _, n := range c.nodes {
		check(c.T, complain(n.Stop(syscall.SIGTERM, patience), "%s did not stop", n.name))
	}
}

// startUpgradedNodes starts the stopped nodes from today's program. The client stays.
func (c *tier) startUpgradedNodes() {
	c.Helper()
	for _, n := range c.nodes {
		c.configure(n)
		n.Process = c.spawn(n.name, exec.Command(binary(c.T), "node", "--config", n.file))
	}
}

// olderStore names the releases that made a store's set-up, and its records in etcd.
type olderStore struct{ setUp, nodes released.Release }

var olderStores = map[string]olderStore{
	"set-up 2": {released.Format2, released.Format3},
	"set-up 3": {released.Format3, released.Format3},
	"set-up 4": {released.Format4, released.Format4},
}

// The steps are the changelog's. The load takes any error that is not retryable for a failure.
func TestWhatAnOlderReleaseStoredOpensAfterAnUpgradeUnderLoad(t *testing.T) {
	variants(t, olderStores, func(t *testing.T, from olderStore) {
		c := newTier(t)
		for shard := range 2 {
			schema := fmt.Sprint(tripsSchema, "DELETE FROM trips WHERE id % 2 <> ", shard)
			c.addShard(layout{store: pgtest.Options{Replicas: 1}, schema: schema}).exec(from.setUp.SetUp(t, shard))
		}
		c.tables, c.settings, c.program = "trips", fourBuckets, from.nodes.Program(t)
		c.start(3)
		traffic := c.startLoad(func(id int) string { return c.shards[id%2].Primary().DSN })
		token := c.tokenOf(c.shards[1].Primary(), 101, 1)
		c.reads(c.resume(token).Get, "trips:101", tripRow(101, 1))

		c.stopAllNodes()
		for _, s := range c.shards {
			s.exec(c.setupSQL(s.number))
		}
		c.startUpgradedNodes()
		traffic.flows()
		c.reads(c.resume(token).Get, "trips:101", tripRow(101, 1))
		c.reads(c.client.GetStrict, "trips:5000", "")
		c.warm("trips:100", "trips:101")
		if err := c.shards[0].Primary().Exec(t.Context(), "INSERT INTO trips VALUES (1)"); !hasCode(err, "FR003") {
			t.Errorf("after the upgrade, another shard's row gave %v", err)
		}
		check(t, complain(traffic.failedWrites.Load() == 0, "%d writes failed", traffic.failedWrites.Load()))
	})
}

func TestANodeThatFindsAnOlderSetUpSaysToRunTheNewOne(t *testing.T) {
	variants(t, olderStores, func(t *testing.T, from olderStore) {
		c := newTier(t)
		for shard := range 2 {
			c.addShard(solo.with(emptyTrips, "")).exec(from.setUp.SetUp(t, shard) + fmt.Sprintf("INSERT INTO trips VALUES (%d, 0)", shard))
		}
		c.tables, c.settings = "trips", fourBuckets
		c.start(1)
		const remedy = "run the SQL from `freshet setup`"
		eventually(t, func() error {
			_, err := c.client.Get(t.Context(), "trips:1")
			return complain(err != nil && strings.Contains(err.Error(), remedy), "the read gave %v", err)
		})
		findings, err := c.attempt(c.nodes[0], "doctor")
		check(t, complain(err != nil && strings.Contains(findings, remedy), "doctor gave %v:\n%s", err, findings))

		for _, s := range c.shards {
			s.exec(c.setupSQL(s.number))
		}
		c.warm("trips:0", "trips:1")
	})
}
