package e2e

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
)

func TestAMarkedMembersPromotionTakesNoWriteUntilItIsMarkedIn(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s := c.shards[0]
	old, promoted, other := s.Primary(), s.Members[1], s.Members[2]
	dark := new(relay.Valve)
	s.listed[1].url = c.divert(s.listed[1].url, map[string]*relay.Valve{"n0": dark, "n1": dark, "n2": dark})
	c.start(3)
	c.awaitFresh()
	c.awaitSealed()
	c.command("member", "out", "0", promoted.Name)
	c.promoteInVain(promoted)
	if out, err := c.attempt(c.nodes[0], "promoted", "0", promoted.Name); err == nil || !strings.Contains(out, "member in") {
		t.Errorf("freshet promoted for a member that is marked out: %s (%v)", out, err)
	}

	heal := dark.Shut()
	c.takesNoWrite(promoted.DSN)
	c.restartNodes()
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 0))

	heal()
	check(t, other.Stop(t.Context()))
	check(t, old.Stop(t.Context()))
	c.command("member", "in", "0", promoted.Name)
	c.writeOnceAdmitted(promoted.DSN, 1)
	c.follows("trips:1", tripRow(1, 1))
	c.restartNodes()
	c.follows("trips:1", tripRow(1, 1))
}

// The old primary still answers, and the node that wakes cannot reach the new one.
func TestAPausedKeeperLearnsFromEtcdOfAPrimaryThatADeadOneAdmitted(t *testing.T) {
	variants(t, map[string]int{"n0": 0, "n1": 1}, func(t *testing.T, i int) {
		c := prepare(t, async)
		s := c.shards[0]
		successor, dark := s.Members[1], new(relay.Valve)
		c.plan(2)
		paused, witness := c.nodes[i], c.nodes[1-i]
		s.listed[1].url = c.divert(s.listed[1].url, map[string]*relay.Valve{paused.name: dark})
		c.launch()
		c.warm("trips:1")
		c.awaitSealed()

		paused.Pause()
		heal := dark.Shut()
		pgtest.Exec(t, successor, "SELECT pg_promote()")
		c.writeOnceAdmitted(successor.DSN, 1)
		witness.Kill()
		paused.Resume()
		c.nodes = []*node{paused}
		c.refuses(c.client.GetStrict, "trips:1", 2*bound)

		s.Members[0].Kill()
		s.Members[2].Kill()
		heal()
		// The old primary's replica is a rival if it has gained any log meanwhile.
		c.command("promoted", "0", successor.Name)
		c.follows("trips:1", tripRow(1, 1))
	})
}

func TestWithoutEtcdASilentMemberStopsReadsAndNoPrimaryIsNamed(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s := c.shards[0]
	toEtcd := new(relay.Valve)
	c.plan(2)
	c.etcd = "etcd: {endpoints: ['http://" + c.through(c.startEtcd(), toEtcd) + "']}\n"
	c.launch()
	c.warm("trips:1")
	c.awaitSealed()
	s.Members[2].Kill()
	s.setRev(1, 1)
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 1))

	reopen := toEtcd.Shut()
	c.refuses(c.client.GetStrict, "trips:1", bound)
	c.promoteInVain(s.Members[1])
	if out, err := c.attempt(c.nodes[0], "promoted", "0", s.Members[1].Name); err == nil {
		t.Errorf("freshet promoted without etcd: %s", out)
	}

	s.Members[0].Kill()
	reopen()
	c.writeOnceAdmitted(s.Members[1].DSN, 2)
	c.follows("trips:1", tripRow(1, 2))
}
