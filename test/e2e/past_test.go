package e2e

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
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

func TestAnUnlistedStandbyThatIsPromotedWhileNoNodeRunsStopsTheProofs(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s := c.shards[0]
	unlisted := s.Members[2]
	s.listed = s.listed[:2]
	c.start(2)
	c.awaitPast(func(past protocol.Past) bool { return past.Census.Unlisted == 1 })
	for _, n := range c.nodes {
		n.Kill()
	}
	pgtest.Exec(t, unlisted, "SELECT pg_promote()")
	pgtest.Exec(t, unlisted, "UPDATE trips SET rev = 1 WHERE id = 1")
	eventually(t, func() error {
		standbys := pgtest.Value[int](t, s.Members[0], "SELECT count(*) FROM pg_stat_replication")
		return complain(standbys == 1, "%d standbys are connected", standbys)
	})
	c.launch()
	for _, n := range c.nodes {
		eventually(t, func() error {
			row, err := call(n.addr, "GET", "trips:1")
			if err == nil {
				t.Fatalf("%s serves %v from the old primary", n.name, row)
			}
			return complain(strings.Contains(err.Error(), "has left"), "%s answers %v", n.name, err)
		})
	}

	// The operator's word outlives the nodes too.
	c.command("promoted", "0", s.Members[0].Name)
	c.awaitFresh()
	c.awaitPast(func(past protocol.Past) bool { return past.Census.Unlisted == 0 })
	c.restartNodes()
	c.awaitFresh()
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 0))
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
