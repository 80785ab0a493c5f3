package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
)

// neverGives returns an error if a read gives a row within a few seconds.
func (c *tier) neverGives(read reader, key, wrong string) error {
	for end := time.Now().Add(3 * bound); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if row, _ := read(c.Context(), key); string(row) == wrong {
			return complain(false, "%s gave %s", key, row)
		}
	}
	return nil
}

func TestAClusterThatWasCutOffNoticesThatAnotherHasAdmittedAPrimary(t *testing.T) {
	t.Parallel()
	c := prepare(t, asyncPair)
	s, firstToOld, firstToNew, secondToOld := c.shards[0], new(relay.Valve), new(relay.Valve), new(relay.Valve)
	c.plan(2)
	first, second := c.nodes[0], c.nodes[1]
	s.listed[0].url = c.divert(s.listed[0].url, map[string]*relay.Valve{first.name: firstToOld, second.name: secondToOld})
	s.listed[1].url = c.divert(s.listed[1].url, map[string]*relay.Valve{first.name: firstToNew})
	c.nodes = []*node{first}
	c.launch()
	c.awaitSealed()

	heal := firstToOld.Shut()
	firstToNew.Shut()
	c.etcd, c.nodes = strings.Replace(c.etcd, "]}", "], prefix: /next}", 1), []*node{second}
	c.configure(second)
	c.run(second)
	c.awaitSealed()
	c.nodes = []*node{first, second}
	secondToOld.Shut()
	check(t, s.Promote(t.Context(), s.Members[1]))
	c.writeOnceAdmitted(s.Members[1].DSN, 1)
	c.refuses(overRESP(first.addr), "trips:2", bound)
	heal()
	knownbug.Expect(t, "O202", knownbug.ByChance(c.neverGives(overRESP(first.addr), "trips:1", tripRow(1, 0))))
}

func TestAGoClientGetsNoRowFromAnotherLoneNodeWithTheSameURL(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "N16", knownbug.Provoke(t, func(t *testing.T) error {
		c, other := prepare(t, solo), prepare(t, solo)
		address := c.curtain(c.shards[0], 0)
		c.start(1)
		c.follows("trips:1", tripRow(1, 0))
		c.nodes[0].Kill()
		address.close()
		address.behind, other.shards[0].listed[0].url = other.shards[0].Primary().Addr, c.shards[0].listed[0].url
		address.open()
		other.shards[0].setRev(1, 7)
		other.plan(1)
		other.nodes[0].addr = c.nodes[0].addr
		other.launch()
		other.awaitFresh()
		return c.neverGives(c.client.GetStrict, "trips:1", tripRow(1, 7))
	}))
}
