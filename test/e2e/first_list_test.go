package e2e

import (
	"net/http/httptest"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// another gives the shard a further address, which has nothing to say yet.
func (p *scriptedPatroni) another() *scriptedPatroni {
	next := &scriptedPatroni{c: p.c, answers: map[string]string{}, asked: map[string]int{}}
	server := httptest.NewServer(next)
	p.c.Cleanup(server.Close)
	p.c.shards[0].patroni = append(p.c.shards[0].patroni, server.URL)
	return next
}

// backUpEtcd returns a function that brings back the present keys, and ends all leases.
func (c *tier) backUpEtcd() (restore func()) {
	client := c.etcdClient()
	backup, err := client.Get(c.Context(), config.DefaultEtcdPrefix, clientv3.WithPrefix())
	check(c.T, err)
	return func() {
		leases, err := client.Leases(c.Context())
		check(c.T, err)
		for _, lease := range leases.Leases {
			_, _ = client.Revoke(c.Context(), lease.ID) // it may have lapsed
		}
		_, err = client.Delete(c.Context(), config.DefaultEtcdPrefix, clientv3.WithPrefix())
		check(c.T, err)
		for _, pair := range backup.Kvs {
			if pair.Lease == 0 {
				_, err = client.Put(c.Context(), string(pair.Key), string(pair.Value))
				check(c.T, err)
			}
		}
	}
}

// orderOnceSettled repeats freshet promoted, which is refused until every node has the member.
func (c *tier) orderOnceSettled(member string) {
	c.Helper()
	eventually(c.T, func() error {
		_, err := c.attempt(c.nodes[0], "promoted", "0", member)
		return err
	})
}

// The deposed primary and its replica run on, and their Patroni has not heard of the new primary, whose own is silent.
func TestAListThatNoRecordVouchesForNeedsEveryPatroni(t *testing.T) {
	variants(t, map[string]int{"a lone node restarts": 1, "etcd is restored": 2}, func(t *testing.T, nodes int) {
		c := prepare(t, async)
		s, behind := c.shards[0], c.scriptPatroni(nodes)
		informed, promoted := behind.another(), s.Members[2]
		all := []string{s.listed[0].name, s.listed[1].name, s.listed[2].name}
		behind.tellAll(s.listed[:2]...)
		informed.tellAll(s.listed[:2]...)
		c.launch()
		c.awaitSealed()
		restore := func() {}
		if nodes > 1 {
			restore = c.backUpEtcd()
		}

		informed.tellAll(s.listed...)
		c.awaitListed(all...)
		pgtest.Exec(t, promoted, "SELECT pg_promote()")
		c.orderOnceSettled(promoted.Name)
		c.writeOnceAdmitted(promoted.DSN, 1)
		for _, n := range c.nodes {
			n.Kill()
		}
		restore()
		informed.tellAll()
		c.launch()
		c.refuses(c.client.GetStrict, "trips:1", 4*bound)
		c.awaitHeldUp("every address under patroni must answer")

		informed.tellAll(s.listed[2], s.listed[0], s.listed[1])
		c.awaitListed(all...)
		s.Members[0].Kill()
		s.Members[1].Kill()
		c.orderOnceSettled(promoted.Name)
		for _, m := range s.Members[:2] {
			c.command("member", "out", "0", m.Name)
		}
		c.awaitFresh()
		c.reads(c.client.GetStrict, "trips:1", tripRow(1, 1))
	})
}

func TestAFirstListCountsOnceTheLastPatroniOrTheOperatorHasSpoken(t *testing.T) {
	variants(t, map[string]bool{"Patroni": false, "the operator": true}, func(t *testing.T, ordered bool) {
		c := prepare(t, async)
		s, p := c.shards[0], c.scriptPatroni(1)
		late := p.another()
		p.tellAll(s.listed...)
		c.launch()
		c.awaitHeldUp("every address under patroni must answer")
		if ordered {
			c.command("promoted", "0", s.listed[0].name)
		} else {
			late.tellAll(s.listed...)
		}
		c.awaitFresh()
		c.reads(c.client.GetStrict, "trips:1", tripRow(1, 0))
	})
}
