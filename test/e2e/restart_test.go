package e2e

import (
	"encoding/json"
	"slices"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
)

// awaitTripwire waits until etcd has the leases by which a later node tells that it was not restored. A cluster lacks them for
// its first 3.5 s. Nodes that are all killed by then leave every record and mark in doubt, and only a fast machine gets there in time.
func (c *tier) awaitTripwire() {
	c.Helper()
	runs := func(n *node) bool { return n.Alive() }
	if c.etcd == "" || !slices.ContainsFunc(c.nodes, runs) {
		return
	}
	file, err := config.Load(c.nodes[0].file)
	check(c.T, err)
	etcd, err := cluster.Dial(file.Etcd)
	check(c.T, err)
	defer etcd.Close()
	eventually(c.T, func() error {
		reply, err := etcd.Get(c.Context(), file.Etcd.Prefix+"/vigil")
		if err != nil || len(reply.Kvs) != 1 {
			return complain(false, "etcd answers %v, %v", reply, err)
		}
		var tripwire struct {
			Value struct {
				Late int64 `json:"late,string"`
			}
		}
		check(c.T, json.Unmarshal(reply.Kvs[0].Value, &tripwire))
		return complain(tripwire.Value.Late > 0, "etcd has %s", reply.Kvs[0].Value)
	})
}

// killNodes kills them all, once that no longer puts etcd's records in doubt.
func (c *tier) killNodes() {
	c.Helper()
	c.awaitTripwire()
	for _, n := range c.nodes {
		n.Kill()
	}
}

// restartNodes leaves no process that remembers anything.
func (c *tier) restartNodes() {
	c.Helper()
	c.killNodes()
	c.launch()
}

// replaceNodes is restartNodes for a store that can be served.
func (c *tier) replaceNodes() {
	c.Helper()
	c.restartNodes()
	c.awaitFresh()
}
