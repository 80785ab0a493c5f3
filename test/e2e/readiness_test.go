package e2e

import (
	"os/exec"
	"slices"
	"testing"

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

func TestANodeIsNotReadyUntilSomeShardHasBeenFresh(t *testing.T) {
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
