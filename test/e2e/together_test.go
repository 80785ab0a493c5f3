package e2e

import (
	"os/exec"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
)

func TestKilledNodesMayStartTogetherWithEveryDatabaseMoved(t *testing.T) {
	t.Parallel()
	c, moved := deploy(t, layout{nodes: 3}), prepare(t, solo)
	moved.shards[0].setRev(1, 7)
	for _, n := range c.nodes {
		n.Signal(syscall.SIGSTOP) // so that none outlives the others and removes them
	}
	for _, n := range c.nodes {
		n.Kill()
	}
	file, err := config.Load(c.nodes[0].file)
	check(t, err)
	etcd, err := cluster.Dial(file.Etcd)
	check(t, err)
	defer etcd.Close()
	eventually(t, func() error {
		alive, err := etcd.Get(t.Context(), file.Etcd.Prefix+"/alive/", clientv3.WithPrefix())
		return complain(err == nil && alive.Count == 0, "the liveness keys: %v, %v", alive, err)
	})

	c.shards = moved.shards
	for _, n := range c.nodes {
		c.configure(n)
	}
	for _, n := range c.nodes {
		n.Process = c.spawn(n.name+"-again", exec.Command(binary(t), "node", "--config", n.file))
	}
	c.awaitFresh()
	for _, n := range c.nodes {
		check(t, complain(n.Alive(), "%s has exited", n.name))
	}
	c.client = c.connect()
	c.follows("trips:1", tripRow(1, 7))
}
