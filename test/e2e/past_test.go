package e2e

import (
	"encoding/json"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// awaitAccount waits until some account of a shard in etcd meets a condition.
func (c *tier) awaitAccount(condition func(protocol.Remains) bool) {
	c.Helper()
	etcd := c.etcdClient()
	eventually(c.T, func() error {
		reply, err := etcd.Get(c.Context(), config.DefaultEtcdPrefix+"/past/remains/", clientv3.WithPrefix())
		if err != nil {
			return err
		}
		var accounts []protocol.Remains
		for _, kv := range reply.Kvs {
			var record struct{ Value protocol.Remains }
			check(c.T, json.Unmarshal(kv.Value, &record))
			accounts = append(accounts, record.Value)
		}
		return complain(slices.ContainsFunc(accounts, condition), "etcd has %+v", accounts)
	})
}

// awaitRuns waits until etcd knows so many runs of a shard.
func (c *tier) awaitRuns(count int) {
	c.Helper()
	c.awaitAccount(func(account protocol.Remains) bool { return len(account.Runs) == count })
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
	c.awaitRuns(2)
	c.killNodes()
	// Now the server itself shows no sign of the restore, and its run is not in etcd.
	s.restart(s.Primary())

	for range 2 {
		c.replaceNodes()
		c.isToldOnce(loser, "trips:1", tripRow(1, 0))
		c.reads(c.resume(kept).Get, "trips:2", tripRow(2, 1))
		c.awaitRuns(3)
	}
}

func TestWhatHappensWhileAllNodesAreStoppedLosesNothing(t *testing.T) {
	type story struct {
		layout
		event func(*shard)
	}
	lone := layout{nodes: 2}
	variants(t, map[string]story{
		"a restart":           {lone, func(s *shard) { s.restart(s.Primary()) }},
		"a crash":             {lone, func(s *shard) { s.Primary().Kill(); check(s.t, s.Primary().Start(s.t.Context())) }},
		"an upgrade":          {lone, func(s *shard) { check(s.t, s.Primary().Upgrade(s.t.Context())) }},
		"a quorum's failover": {layout{nodes: 2, store: quorum.store, acks: "quorum"}, func(s *shard) { s.failOver() }},
	}, func(t *testing.T, story story) {
		c := deploy(t, story.layout)
		s := c.shards[0]
		c.awaitAccount(func(account protocol.Remains) bool {
			return len(account.Runs) == 1 && (account.Runs[0].Safe != wal.Never) == account.Quorum
		})
		c.killNodes()
		s.exec(padding)
		survivor := c.tokenOf(s.Primary(), 1, 1) + "," + pgtest.Value[string](t, s.Primary(), "SELECT freshet.token()")
		story.event(s)
		c.launch()
		c.reads(c.resume(survivor).Get, "trips:1", tripRow(1, 1))
		c.awaitRuns(2)
		c.reads(c.resume(survivor).Get, "trips:1", tripRow(1, 1))
	})
}
