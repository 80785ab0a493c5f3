package goclient_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/model/placement"
)

func known(id placement.ClusterID, databases ...placement.DatabaseName) func(*cluster) {
	return func(c *cluster) { c.identity = placement.Cluster{ID: id, Databases: databases} }
}

// takeOver starts a cluster of some size, whose first node has the address of one that it stops. All its rows are absent.
func takeOver(t *testing.T, dead *node, size int, identity func(*cluster)) *cluster {
	dead.server.Close()
	c := &cluster{t: t}
	identity(c)
	for range size {
		c.add().behave(answerWith(cache.Absent, ""))
	}
	c.nodes[0].Addr = dead.Addr
	c.announce(c.nodes...)
	for _, n := range c.nodes {
		c.start(n)
	}
	return c
}

func TestAnotherClusterAtADeadNodesAddressIsNotRead(t *testing.T) {
	t.Parallel()
	own := newCluster(t, 3, known(1, 10))
	client := own.connect(freshet.Options{})
	other := takeOver(t, own.nodes[0], 4, known(2, 10)) // even its URLs are the same
	await(t, "two tries of the address", func() bool {
		for _, n := range own.nodes {
			if row, err := client.Get(t.Context(), keyOn(n)); err != nil || row == nil {
				t.Fatalf("got %s, %v", row, err)
			}
		}
		return other.nodes[0].accepted.Load() >= 2
	})
}

func TestAClientWithNoNodeLeftFollowsOnlyAClusterOfItsDatabases(t *testing.T) {
	t.Parallel()
	own := newCluster(t, 1, known(1, 10, 11))
	client := own.connect(freshet.Options{Timeout: 200 * time.Millisecond})
	other := takeOver(t, own.nodes[0], 1, known(2, 20))
	await(t, "a refusal that says why", func() bool {
		row, err := client.Get(t.Context(), "trips:1")
		if err == nil {
			t.Fatalf("got %q from another cluster", row)
		}
		return errors.Is(err, freshet.ErrUnavailable) && strings.Contains(err.Error(), "another cluster")
	})
	takeOver(t, other.nodes[0], 1, known(3, 11, 12))
	await(t, "the cluster that has lost its id", func() bool {
		_, err := client.Get(t.Context(), "trips:1")
		return err == nil
	})
}

func TestAddressesOfTwoClustersAreRefused(t *testing.T) {
	t.Parallel()
	a, b := newCluster(t, 1, known(1, 10)), newCluster(t, 1, known(2, 20))
	await(t, "both to answer in time", func() bool {
		client, err := freshet.Connect(t.Context(), freshet.Options{Addrs: []string{a.nodes[0].Addr, b.nodes[0].Addr}})
		if err == nil {
			client.Close()
		}
		return err != nil && strings.Contains(err.Error(), "another cluster")
	})
}
