package e2e

import (
	"context"
	"net"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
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

func TestAReplicasAddressIsFollowedToAnotherServer(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{store: pgtest.Options{Replicas: 2, Async: true}})
	s := c.shards[0]
	var replica atomic.Pointer[pgshard.Member]
	replica.Store(s.Members[1])
	endpoint, err := relay.Listen(c.freeAddr(), func(context.Context, net.Conn, func()) (relay.Route, error) {
		return relay.Route{Upstream: replica.Load().Addr}, nil
	})
	check(t, err)
	t.Cleanup(endpoint.Close)
	s.listed = []listing{s.listed[0], {name: s.listed[1].name, url: pgshard.TierURLAt(endpoint.Addr())}}
	c.start(1)
	c.awaitFresh()
	c.warm("trips:1")

	successor := s.Members[2]
	replica.Store(successor)
	s.await(successor, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'freshet:n0:probe')")
	c.awaitProbed(successor) // The write waits only 2 s for its admission, and a first probe is slow.
	pgtest.Exec(t, successor, "SELECT pg_promote()")
	pgtest.Exec(t, successor, "UPDATE trips SET rev = 1 WHERE id = 1")
	c.follows("trips:1", tripRow(1, 1))
}

func TestARedisClientGetsNoRowFromAnotherClusterAtItsNodesAddress(t *testing.T) {
	t.Parallel()
	c, other := deploy(t, solo), prepare(t, solo)
	c.nodes[0].Kill()
	other.shards[0].setRev(1, 7)
	other.plan(1)
	other.nodes[0].addr = c.nodes[0].addr
	other.launch()
	other.awaitFresh()
	row, err := overRESP(c.nodes[0].addr)(t.Context(), "trips:1")
	knownbug.Assumed(t, "N16", complain(err != nil, "got %s", row))
}
