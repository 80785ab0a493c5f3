package e2e

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
)

// Other tests let a start or a change of members settle before their fault, since they demand that reads go on.
// These have the same faults at once. Any read may then be refused, and none may be wrong.

// rightOrRefused reads the first trip until after the bound, strictly from the start and in every way at the end.
func (c *tier) rightOrRefused(rev int) {
	c.Helper()
	defer c.insistOn("trips:1", tripRow(1, rev))()
	c.neverStale("trips:1", tripRow(1, rev))
}

// writeIfAdmitted tries for a while to raise the first trip's rev on a promoted member, and returns the rev that it then has.
func (c *tier) writeIfAdmitted(m *pgshard.Member) int {
	conn := pgtest.Connect(c.T, m.DSN)
	for end := time.Now().Add(2 * bound); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if _, err := conn.Exec(c.Context(), "UPDATE trips SET rev = rev + 1 WHERE id = 1"); err == nil {
			break
		}
	}
	return pgtest.Value[int](c.T, m, "SELECT rev FROM trips WHERE id = 1")
}

func TestAFailoverAsTheNodesStartGivesNoWrongRead(t *testing.T) {
	variants(t, map[string]bool{"the primary freezes": true, "the primary dies": false}, func(t *testing.T, freezes bool) {
		c := prepare(t, async)
		s := c.shards[0]
		old, successor := s.Primary(), s.Members[1]
		s.refuseScouts()
		check(t, s.CatchUp(t.Context()))
		c.start(2)
		c.reads(c.client.Get, "trips:1", tripRow(1, 0))
		if freezes {
			s.setRev(2, 1) // which no probe is likely to see before the freeze
			old.Pause()
		} else {
			old.Kill()
		}
		check(t, s.Promote(t.Context(), successor))
		rev := c.writeIfAdmitted(successor)
		c.rightOrRefused(rev)
		if freezes {
			old.Resume()
			c.rightOrRefused(rev)
		}
	})
}

func TestNodesThatAllDieAsTheyStartAdmitNoReplicaThatWasSplitOff(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s := c.shards[0]
	primary, side, dark := s.Primary(), s.Members[1], new(relay.Valve)
	s.listed[1].url = c.divert(s.listed[1].url, map[string]*relay.Valve{"n0": dark, "n1": dark})
	c.start(2)
	c.reads(c.client.Get, "trips:1", tripRow(1, 0))

	heal := dark.Shut()
	c.promoteInVain(side)
	s.setRev(1, 1)
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 1)) // A keeper has seen the primary outlive the promotion.
	primary.Kill()
	for _, n := range c.nodes {
		n.Kill()
	}
	heal()
	c.launch()
	c.awaitProbed(side)
	c.rightOrRefused(1)
	c.takesNoWrite(side.DSN)
}

func TestAKeeperThatIsCutOffAsAMemberIsAddedGivesNoWrongRead(t *testing.T) {
	variants(t, map[string]int{"n0": 0, "n1": 1}, func(t *testing.T, i int) {
		c, dark := tellOnlyTheOther(t, i)
		doubter, witness, added := c.nodes[i], c.nodes[1-i], c.shards[0].Members[2]
		c.awaitHeardBy(witness, added.Name)
		dark.Shut()
		pgtest.Exec(t, added, "SELECT pg_promote()")
		rev := c.writeIfAdmitted(added)
		witness.Kill()
		c.nodes = []*node{doubter}
		c.rightOrRefused(rev)
	})
}

func TestAListThatChangesAsTheNodesStartGivesNoWrongRead(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s, p := c.shards[0], c.scriptPatroni(2)
	apis, managed := s.patroni, slices.Clone(s.listed)
	s.patroni, s.listed[1].name = nil, "misnamed"
	managed[2].url = c.divert(managed[2].url, nil)
	p.tellAll(managed...)
	c.launch()
	c.warm("trips:1")

	s.patroni = apis
	for _, n := range c.nodes {
		c.configure(n)
		n.Signal(syscall.SIGHUP)
	}
	s.setRev(1, 1)
	c.rightOrRefused(1)
	c.follows("trips:1", tripRow(1, 1))
}

func TestAMemberThatIsAddedAndLostAsALoneNodeStartsGivesNoWrongRead(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s, p := c.shards[0], c.scriptPatroni(1)
	lost := s.Members[2]
	p.tellAll(s.listed[:2]...)
	c.launch()
	p.tellAll(s.listed...)
	c.awaitListed(s.Members[0].Name, s.Members[1].Name, lost.Name)
	lost.Kill()
	p.tellAll(s.listed[:2]...)
	c.rightOrRefused(0)
	s.setRev(1, 1)
	c.rightOrRefused(1)
}
