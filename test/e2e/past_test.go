package e2e

import (
	"encoding/json"
	"testing"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/config"
)

// awaitPast waits until etcd's record of the first shard's past meets a condition.
func (c *tier) awaitPast(condition func(protocol.Past) bool) {
	c.Helper()
	file, err := config.Load(c.nodes[0].file)
	check(c.T, err)
	client, err := cluster.Dial(file.Etcd)
	check(c.T, err)
	defer client.Close()
	eventually(c.T, func() error {
		reply, err := client.Get(c.Context(), file.Etcd.Prefix+"/past/0")
		if err != nil || len(reply.Kvs) == 0 {
			return complain(false, "etcd has no record (%v)", err)
		}
		var record struct{ Value protocol.Past }
		check(c.T, json.Unmarshal(reply.Kvs[0].Value, &record))
		return complain(condition(record.Value), "etcd has %+v", record.Value)
	})
}

func TestALossIsReportedAfterAllNodesHaveRestarted(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{nodes: 2})
	s := c.shards[0]
	restore := s.snapshot(s.Primary())
	c.start(2)
	s.exec(padding)
	loser := c.tokenOf(s.Primary(), 1, 1)
	c.follows("trips:1", tripRow(1, 1))
	restore()
	s.exec(padding + "; DROP TABLE padding; " + padding)
	kept := c.tokenOf(s.Primary(), 2, 1)
	c.follows("trips:2", tripRow(2, 1))
	c.follows("trips:1", tripRow(1, 0))
	// Now the server itself shows no sign of the restore.
	s.restart(s.Primary())
	c.awaitPast(func(past protocol.Past) bool { return len(past.Lineage.Earlier) == 2 })

	c.restartNodes()
	c.awaitFresh()
	c.isToldOnce(loser, "trips:1", tripRow(1, 0))
	c.reads(c.resume(kept).Get, "trips:2", tripRow(2, 1))
}
