package e2e

import (
	"os/exec"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/node/admin"
)

// active passes once a node is warm, and has fresh shards or has given up waiting for them.
func (n *node) active() error {
	var status admin.Status
	err := n.fetch("/v1/status", &status)
	isActive := func(s admin.NodeStatus) bool { return s.ID == status.Node && s.State == placement.Active }
	return complain(err == nil && slices.ContainsFunc(status.Nodes, isActive), "%s is not active: %v", n.name, err)
}

func TestANodeIsNotReadyUntilItCanServeSomeShard(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{})
	c.start(2)
	c.stopAllNodes()
	for _, m := range c.shards[0].Members {
		check(t, m.Stop(t.Context()))
	}
	n := c.nodes[0]
	n.Process = c.spawn(n.name, exec.Command(binary(t), "node", "--config", n.file))
	eventually(t, n.active)
	check(t, complain(n.ready() != nil, "%s is ready, though its only shard is down", n.name))

	for _, m := range c.shards[0].Members {
		check(t, m.Start(t.Context()))
	}
	eventually(t, n.ready)
}

// No stream can start beside the transaction, so every read goes to the database.
func TestNodesThatStartBesideAnOpenWriteTransactionAreReady(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := prepare(t, l)
		_, err := pgtest.Connect(t, c.shards[0].Primary().DSN).Exec(t.Context(), "BEGIN; UPDATE trips SET rev = 1 WHERE id = 1")
		check(t, err)
		c.start(l.nodes)
		c.follows("trips:1", tripRow(1, 0))
		for _, n := range c.nodes {
			eventually(t, n.ready)
		}
	})
}
