package cluster

import (
	"context"
	"fmt"
	"net/url"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// Farewell is a notice on a server that it is no longer listed. Only a cluster with etcd has any.
type Farewell struct {
	Server string
	// Decisions is the count of the first view without the server.
	Decisions protocol.Count
}

func (f Farewell) dir() string {
	return fmt.Sprint(farewellsDir, f.Decisions, "/", url.PathEscape(f.Server), "/")
}

// NoteFarewell tells the others that a node has posted the notice, and keeps it there for so long.
func (c *Cluster) NoteFarewell(ctx context.Context, f Farewell, by placement.NodeID, stays time.Duration) error {
	client := c.agent.client.Load()
	lease, err := client.Grant(ctx, int64(stays/time.Second))
	if err != nil {
		return err
	}
	note := put(f.dir()+string(by), true)
	_, err = client.Put(ctx, c.agent.prefix+note.key, string(note.value), clientv3.WithLease(lease.ID))
	return err
}

// Farewells counts the nodes that are known to have posted the notice.
func (c *Cluster) Farewells(f Farewell) (nodes int) {
	c.state.read(func(r *records) {
		for id := range r.nodes {
			if r.revisions[f.dir()+string(id)] != 0 {
				nodes++
			}
		}
	})
	return nodes
}
