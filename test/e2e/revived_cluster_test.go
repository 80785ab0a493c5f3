package e2e

import (
	"path/filepath"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/etcd"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
)

// A cluster loses power together with its etcd. It returns to a promoted replica and a silent primary, with a record that is in doubt.
func TestARevivedClusterAdmitsAPromotionOnlyIfNoOtherHasHadTheStoreSince(t *testing.T) {
	variants(t, map[string]bool{"another cluster has the store": true, "none has had it": false}, func(t *testing.T, replaced bool) {
		c := prepare(t, asyncPair)
		s, revivedToOld, otherToNew := c.shards[0], new(relay.Valve), new(relay.Valve)
		successor := s.Members[1]
		c.plan(2)
		revived, other, othersEtcd, peer := c.nodes[0], c.nodes[1], c.etcd, c.freeAddr()
		s.listed[0].url = c.divert(s.listed[0].url, map[string]*relay.Valve{revived.name: revivedToOld})
		s.listed[1].url = c.divert(s.listed[1].url, map[string]*relay.Valve{other.name: otherToNew})
		ownEtcd := &switchedEtcd{t: t, member: etcd.Member{
			Dir: filepath.Join(c.dir, "own-etcd"), Log: filepath.Join(c.dir, "own-etcd.log"), Client: c.freeAddr(), Peer: peer, Peers: []string{peer},
		}}
		ownEtcd.on()
		t.Cleanup(ownEtcd.off)
		c.etcd, c.nodes = "etcd: {endpoints: ['http://"+ownEtcd.member.Client+"']}\n", []*node{revived}
		c.launch()
		c.awaitSealed()
		c.killNodes()
		ownEtcd.off()

		if replaced {
			c.etcd, c.nodes = othersEtcd, []*node{other}
			c.configure(other)
			c.run(other)
			c.awaitSealed()
			otherToNew.Shut()
		}
		s.await(successor, "SELECT NOT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory')")
		check(t, s.Promote(t.Context(), successor))
		revivedToOld.Shut()
		ownEtcd.on()
		c.boot(revived)
		if !replaced {
			c.writeOnceAdmitted(successor.DSN, 1)
			return
		}

		eventually(t, revived.active)
		c.takesNoWrite(successor.DSN)
		c.prints("run freshet promoted", revived, "status")
		c.awaitReply(other, "trips:1", tripRow(1, 0))
	})
}
