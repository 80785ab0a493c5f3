package e2e

import (
	"os/exec"
	"strings"
	"testing"
)

func TestAClientKeepsToItsClusterThroughALossOfAllItsState(t *testing.T) {
	t.Parallel()
	c, other := deploy(t, layout{nodes: 2}), prepare(t, solo)
	c.reads(c.client.Get, "trips:1", tripRow(1, 0))
	for _, n := range c.nodes {
		n.Kill()
	}

	other.shards[0].setRev(1, 7)
	other.plan(1)
	other.nodes[0].addr = c.nodes[0].addr
	other.launch()
	other.awaitFresh()
	eventually(t, func() error {
		row, err := c.client.Get(t.Context(), "trips:1")
		if err == nil {
			t.Fatalf("got %s from another cluster", row)
		}
		return complain(strings.Contains(err.Error(), "another cluster"), "the error is %v", err)
	})
	other.nodes[0].Kill()

	c.etcd = strings.Replace(c.etcd, "{", "{prefix: /empty, ", 1)
	for _, n := range c.nodes {
		c.configure(n)
		n.Process = c.spawn(n.name, exec.Command(binary(t), "node", "--config", n.file))
	}
	c.awaitFresh()
	c.follows("trips:1", tripRow(1, 0))
}
