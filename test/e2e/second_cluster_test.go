package e2e

import (
	"cmp"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/released"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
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

// cutOff is a cluster of one node that has lost both members of its shard, and the node of a second cluster that has yet to start.
type cutOff struct {
	*tier
	first, second *node
	// heal lets the first reach the old primary again, and secondToOld is the second's way there.
	heal        func()
	secondToOld *relay.Valve
}

// prepareCutOff gives the second node another prefix, or no etcd.
func prepareCutOff(t *testing.T, lone bool) cutOff {
	c := cutOff{tier: prepare(t, asyncPair), secondToOld: new(relay.Valve)}
	s, firstToOld, firstToNew := c.shards[0], new(relay.Valve), new(relay.Valve)
	c.plan(2)
	c.first, c.second = c.nodes[0], c.nodes[1]
	s.listed[0].url = c.divert(s.listed[0].url, map[string]*relay.Valve{c.first.name: firstToOld, c.second.name: c.secondToOld})
	s.listed[1].url = c.divert(s.listed[1].url, map[string]*relay.Valve{c.first.name: firstToNew})
	c.nodes = []*node{c.first}
	c.launch()
	c.awaitSealed()

	c.heal = firstToOld.Shut()
	firstToNew.Shut()
	c.etcd, c.nodes = strings.Replace(c.etcd, "]}", "], prefix: /next}", 1), []*node{c.second}
	if lone {
		c.etcd = ""
	}
	c.configure(c.second)
	return c
}

func TestAClusterThatWasCutOffNoticesThatAnotherHasAdmittedAPrimary(t *testing.T) {
	type history struct{ lone, crash bool }
	histories := map[string]history{"another cluster": {}, "a node without etcd": {lone: true}, "the old primary crashes": {crash: true}}
	variants(t, histories, func(t *testing.T, h history) {
		c := prepareCutOff(t, h.lone)
		s := c.shards[0]
		old, successor := s.Members[0], s.Members[1]
		c.run(c.second)
		c.awaitSealed()
		c.secondToOld.Shut()
		check(t, s.Promote(t.Context(), successor))
		c.writeOnceAdmitted(successor.DSN, 1)
		if h.crash {
			old.Kill()
			check(t, old.Start(t.Context()))
		}
		s.await(old, "SELECT NOT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory')")
		c.refuses(overRESP(c.first.addr), "trips:2", bound)

		c.heal()
		check(t, c.neverGives(overRESP(c.first.addr), "trips:1", tripRow(1, 0)))
		eventually(t, func() error {
			_, err := overRESP(c.first.addr)(t.Context(), "trips:1")
			return complain(err != nil && strings.Contains(err.Error(), "another cluster has used this shard"), "the read gave %v", err)
		})
	})
}

// The node never reaches the old primary, and so can leave it no slot.
func TestANodeWithoutEtcdAdmitsNoPrimaryWhileAClusterThatWasCutOffMayReachTheOld(t *testing.T) {
	t.Parallel()
	c := prepareCutOff(t, true)
	s := c.shards[0]
	successor := s.Members[1]
	c.secondToOld.Shut()
	s.await(successor, "SELECT NOT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory')")
	check(t, s.Promote(t.Context(), successor))
	c.second.Process = c.spawn(c.second.name, exec.Command(binary(t), "node", "--config", c.second.file))
	eventually(t, func() error {
		status, err := c.attempt(c.second, "status")
		return cmp.Or(err, complain(strings.Contains(status, "has been promoted and is not admitted"), "the status is:\n%s", status))
	})
	for range 2 { // Each waits 2 s for an admission.
		if err := successor.Exec(t.Context(), "UPDATE trips SET rev = 1 WHERE id = 1"); err == nil {
			t.Fatal("it was admitted")
		}
	}
}

func TestAMemberKeepsOneHomeSlotAndADroppedOneCostsNoRead(t *testing.T) {
	t.Parallel()
	c := prepare(t, asyncPair)
	s := c.shards[0]
	const homeSlots = "(SELECT coalesce(string_agg(slot_name, ' '), '') FROM pg_replication_slots WHERE " + isHomeSlot + ")"
	c.start(1)
	c.awaitSealed()
	earlier := pgtest.Value[string](t, s.Primary(), "SELECT "+homeSlots)
	c.nodes[0].Kill()
	c.run(c.nodes[0]) // Each run of a node without etcd has its own home.
	c.awaitSealed()
	later := pgtest.Value[string](t, s.Primary(), "SELECT "+homeSlots)
	if len(strings.Fields(later)) != 1 || later == earlier {
		t.Fatalf("the primary had %q, and has %q", earlier, later)
	}
	s.await(s.Members[1], "SELECT "+homeSlots+" = '"+later+"'")

	// Patroni drops it when it restarts a server.
	s.Members[1].Kill()
	s.exec("SELECT pg_drop_replication_slot('" + later + "')")
	s.Primary().Kill()
	check(t, s.Primary().Start(t.Context()))
	c.writeOnceAdmitted(s.Primary().DSN, 1)
	c.follows("trips:1", tripRow(1, 1))
	s.await(s.Primary(), "SELECT "+homeSlots+" = '"+later+"'")
}

// While a replica is dead, a doubt of the record would stop the reads for good.
func TestAnUpgradeAndAMoveToAnotherEtcdBesideADeadReplicaDoubtNoRecord(t *testing.T) {
	t.Parallel()
	c := prepare(t, asyncPair)
	s := c.shards[0]
	const homeSlots = "(SELECT coalesce(string_agg(slot_name, ' '), '') FROM pg_replication_slots WHERE " + isHomeSlot + ")"
	restartEach := func(rev int) {
		for _, n := range c.nodes {
			n.Stop(syscall.SIGTERM, patience)
			c.run(n)
		}
		s.setRev(1, rev)
		c.follows("trips:1", tripRow(1, rev))
		c.awaitSealed()
	}
	c.program = released.Format5.Program(t)
	c.start(2)
	c.awaitSealed()
	s.Members[1].Kill()

	restartEach(1)
	s.await(s.Primary(), "SELECT "+homeSlots+" <> ''")
	earlier := pgtest.Value[string](t, s.Primary(), "SELECT "+homeSlots)

	c.etcd = fmt.Sprintf("etcd: {endpoints: ['http://%s']}\n", c.startEtcd())
	for _, n := range c.nodes {
		c.configure(n)
		n.Signal(syscall.SIGHUP)
	}
	s.await(s.Primary(), "SELECT "+homeSlots+" NOT LIKE '%"+earlier+"%'")
	restartEach(2)
}

func TestAGoClientGetsNoRowFromAnotherLoneNodeWithTheSameURL(t *testing.T) {
	t.Parallel()
	knownbug.Assumed(t, "N16", knownbug.Provoke(t, func(t *testing.T) error {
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
