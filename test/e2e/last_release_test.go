package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/released"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/node/admin"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// The steps are the changelog's.
func TestTheLastReleaseIsUpgradedAndBroughtBackWithNoRefusal(t *testing.T) {
	t.Parallel()
	for _, from := range released.Beside {
		t.Run(string(from), func(t *testing.T) { upgradeAndGoBack(t, from) })
	}
}

func upgradeAndGoBack(t *testing.T, from released.Release) {
	t.Parallel()
	c := newTier(t)
	for shard := range 2 {
		s := c.addShard(layout{watched: true, store: pgtest.Options{Replicas: 1}, schema: fmt.Sprint(tripsSchema, "DELETE FROM trips WHERE id % 2 <> ", shard)})
		// The load's own keys go to the origin whenever a stream is late, so only the others count.
		const quietRev = "777777777777"
		s.audit.Only = []byte(quietRev)
		s.exec("UPDATE trips SET rev = " + quietRev + " WHERE id >= 200")
		s.exec(from.SetUp(t, shard))
	}
	c.tables, c.settings, c.program = "trips", fourBuckets, from.Program(t)
	c.start(3)
	var err error
	// A machine that is short of CPU may make a read slow, which is no refusal.
	c.client, err = freshet.Connect(t.Context(), freshet.Options{Addrs: []string{c.nodes[0].addr, c.nodes[1].addr}, Timeout: 5 * bound})
	check(t, err)
	t.Cleanup(c.client.Close)
	traffic := c.startLoad(func(id int) string { return c.shards[id%2].Primary().DSN })
	refusedBefore := traffic.refusedReads.Load()
	// Nobody reads or writes these again.
	var quiet []string
	for id := 200; id < 1000; id++ {
		quiet = append(quiet, tripKey(id))
	}
	c.warm(quiet...)
	originReads := func() int { return c.shards[0].originReads() + c.shards[1].originReads() }
	countedAt, readBefore := time.Now(), originReads()
	check(t, complain(readBefore >= len(quiet), "only %d reads were counted", readBefore))
	staysWarm := func() {
		t.Helper()
		traffic.flows()
		for _, key := range quiet {
			c.kept(key)
		}
		drops := c.total(func(s admin.Status) uint64 { return s.Shards[0].Resets + s.Shards[1].Resets })
		read := originReads() - readBefore
		// Each node makes a spot check a second.
		spotChecks := len(c.nodes) * int(time.Since(countedAt)/time.Second)
		check(t, complain(drops == 0 && read-spotChecks < len(quiet)/20, "entries were dropped %d times, and %d rows were read, up to %d by spot checks", drops, read, spotChecks))
		countedAt, readBefore = time.Now(), readBefore+read
	}
	roll := func(program string) {
		for _, n := range c.nodes {
			check(t, complain(n.Stop(syscall.SIGTERM, patience), "%s did not stop", n.name))
			n.Process = c.spawn(n.name, exec.Command(program, "node", "--config", n.file))
			eventually(t, n.ready)
			staysWarm()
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
	staysWarm()
	c.reads(c.resume(token).Get, "trips:101", tripRow(101, 1))

	token = c.tokenOf(c.shards[1].Primary(), 101, 2)
	for _, s := range c.shards {
		s.exec(fmt.Sprint("UPDATE freshet.shard SET format = ", from.SetUpFormat()))
	}
	roll(c.program)
	c.reads(c.resume(token).Get, "trips:101", tripRow(101, 2))
	if refused := traffic.refusedReads.Load() - refusedBefore; refused > 0 {
		t.Errorf("%d reads were refused, the last with: %v", refused, *traffic.lastRefusal.Load())
	}
	check(t, complain(traffic.failedWrites.Load() == 0, "%d writes failed", traffic.failedWrites.Load()))
}
