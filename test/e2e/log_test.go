package e2e

import (
	"os"
	"os/exec"
	"testing"
)

func TestANodeOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{})
	c.nodes[0].Kill()

	r, w, err := os.Pipe()
	check(t, err)
	defer w.Close()
	check(t, r.Close())
	cmd := exec.CommandContext(t.Context(), binary(t), "node", "--config", c.nodes[0].file)
	cmd.Stderr = w
	check(t, cmd.Start())
	t.Cleanup(func() { t.Log("the node ended with", cmd.Wait()) })

	c.client = c.connect()
	c.shards[0].setRev(1, 1)
	c.follows("trips:1", tripRow(1, 1))
}
