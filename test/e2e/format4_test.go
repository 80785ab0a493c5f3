package e2e

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// format4Release may name def741c's program, as it does in CI. Without it, this one stands in for its nodes.
var format4Release = os.Getenv("FRESHET_FORMAT4_RELEASE")

// The steps are the changelog's.
func TestSetUpFormat4IsUpgradedAndBroughtBackWithNoRefusal(t *testing.T) {
	t.Parallel()
	script, err := os.ReadFile("../../internal/postgres/setup/testdata/format4.sql")
	check(t, err)
	c := newTier(t)
	for shard := range 2 {
		s := c.addShard(layout{store: pgtest.Options{Replicas: 1}, schema: fmt.Sprint(tripsSchema, "DELETE FROM trips WHERE id % 2 <> ", shard)})
		s.exec(strings.Replace(string(script), `"shard": 0`, fmt.Sprint(`"shard": `, shard), 1))
	}
	c.tables, c.settings, c.program = "trips", fourBuckets, format4Release
	c.start(3)
	// A machine that is short of CPU may make a read slow, which is no refusal.
	c.client, err = freshet.Connect(t.Context(), freshet.Options{Addrs: []string{c.nodes[0].addr, c.nodes[1].addr}, Timeout: 5 * bound})
	check(t, err)
	t.Cleanup(c.client.Close)
	traffic := c.startLoad(func(id int) string { return c.shards[id%2].Primary().DSN })
	refusedBefore := traffic.refusedReads.Load()
	roll := func(program string) {
		for _, n := range c.nodes {
			check(t, complain(n.Stop(syscall.SIGTERM, patience), "%s did not stop", n.name))
			n.Process = c.spawn(n.name, exec.Command(program, "node", "--config", n.file))
			eventually(t, n.ready)
			traffic.flows()
		}
	}

	token := c.tokenOf(c.shards[1].Primary(), 101, 1)
	roll(binary(t))
	c.prints(setup.OldProblem, c.nodes[0], "status")
	for _, s := range c.shards {
		s.exec(c.setupSQL(s.number))
	}
	eventually(t, func() error {
		return complain(!strings.Contains(c.command("status"), setup.OldProblem), "status still asks for the set-up")
	})
	traffic.flows()
	c.reads(c.resume(token).Get, "trips:101", tripRow(101, 1))

	token = c.tokenOf(c.shards[1].Primary(), 101, 2)
	for _, s := range c.shards {
		s.exec("UPDATE freshet.shard SET format = 4")
	}
	roll(cmp.Or(format4Release, binary(t)))
	c.reads(c.resume(token).Get, "trips:101", tripRow(101, 2))
	if refused := traffic.refusedReads.Load() - refusedBefore; refused > 0 {
		t.Errorf("%d reads were refused, the last with: %v", refused, *traffic.lastRefusal.Load())
	}
	check(t, complain(traffic.failedWrites.Load() == 0, "%d writes failed", traffic.failedWrites.Load()))
}
