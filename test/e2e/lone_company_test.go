package e2e

import (
	"syscall"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/relay"
)

func TestANodeWithoutEtcdAdmitsNoPrimaryBehindAClustersBack(t *testing.T) {
	t.Parallel()
	c := prepare(t, asyncPair)
	s, cut := c.shards[0], new(relay.Valve)
	c.plan(2)
	first, lone := c.nodes[0], c.nodes[1]
	s.listed[0].url = c.divert(s.listed[0].url, map[string]*relay.Valve{lone.name: cut})
	s.listed[1].url = c.divert(s.listed[1].url, map[string]*relay.Valve{first.name: cut})
	c.nodes = []*node{first}
	c.launch()
	c.awaitSealed()

	c.etcd, c.nodes = "", []*node{first, lone}
	c.configure(lone)
	c.run(lone)
	c.prints("use this shard, or a node with none", lone, "status")

	heal := cut.Shut()
	c.promoteInVain(s.Members[1])
	c.takesNoWrite(s.Members[1].DSN)

	first.Stop(syscall.SIGTERM, patience)
	s.Members[0].Kill()
	heal()
	c.nodes = []*node{lone}
	c.command("member", "out", "0", s.Members[0].Name)
	c.writeOnceAdmitted(s.Members[1].DSN, 1)
	c.awaitReply(lone, "trips:1", tripRow(1, 1))
}
