package e2e

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
)

// sealed starts nodes in front of an asynchronous shard, and waits until the record can speak for its members.
func (c *tier) sealed(nodes int) *shard {
	c.Helper()
	c.start(nodes)
	c.awaitFresh()
	c.awaitSealed()
	return c.shards[0]
}

// promoteAndWrite promotes a member with no word to Freshet, and waits until reads show its first write.
func (c *tier) promoteAndWrite(m *pgshard.Member, rev int) {
	c.Helper()
	pgtest.Exec(c.T, m, "SELECT pg_promote()")
	c.writeOnceAdmitted(m.DSN, rev)
	c.follows("trips:1", tripRow(1, rev))
}

// No scout could mend the gap, so the entry stays only if the stream does while its source awaits the record.
func TestEntriesOutliveThePromotionOfTheStreamedReplica(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s := c.shards[0]
	s.refuseScouts()
	toEtcd := new(relay.Valve)
	c.plan(2)
	c.etcd = "etcd: {endpoints: ['http://" + c.through(c.startEtcd(), toEtcd) + "']}\n"
	c.launch()
	c.awaitSealed()
	successor := s.streamed(s.Replicas())
	// That stream can continue the nodes' feed only once they are past its start.
	s.setRev(3, 1)
	c.awaitFeed(0)
	c.awaitWitnesses()
	c.warm("trips:2")
	const sendersSQL = "SELECT coalesce(array_agg(pid), '{}') FROM pg_stat_replication WHERE application_name LIKE 'freshet:%:stream'"
	sender := pgtest.Value[[]int](t, successor, sendersSQL)[0]
	s.Primary().Kill()
	reopen := toEtcd.Shut()
	pgtest.Exec(t, successor, "SELECT pg_promote()")
	c.awaitProbed(successor)
	reopen()
	c.writeOnceAdmitted(successor.DSN, 1)
	c.follows("trips:1", tripRow(1, 1))
	if senders := pgtest.Value[[]int](t, successor, sendersSQL); !slices.Contains(senders, sender) {
		t.Errorf("the stream from process %d was closed; there are now %v", sender, senders)
	}
	c.kept("trips:2")
}

func TestAPromotionThatWasPassedOverIsNotAdmittedWhenThePrimaryFallsSilent(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	successor, second, dark := c.shards[0].Members[1], c.shards[0].Members[2], new(relay.Valve)
	c.shards[0].listed[1].url = pgshard.TierURLAt(c.through(successor.Addr, dark))
	s := c.sealed(2)
	s.Primary().Kill()
	c.promoteAndWrite(successor, 1)
	c.promoteInVain(second)

	c.restartNodes()
	c.follows("trips:1", tripRow(1, 1))
	heal := dark.Shut()
	c.refuses(c.client.GetStrict, "trips:1", 2*bound)
	c.takesNoWrite(second.DSN)
	heal()
	c.follows("trips:1", tripRow(1, 1))
}

func TestAnUndoneFailoverStaysUndoneWhenItsServersReturn(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s := c.sealed(2)
	old, successor, follower := s.Members[0], s.Members[1], s.Members[2]
	check(t, old.Stop(t.Context()))
	c.promoteAndWrite(successor, 1)
	s.redirect(follower, successor)
	s.await(follower, "SELECT rev = 1 FROM trips WHERE id = 1")
	successor.Kill()
	follower.Kill()

	check(t, old.Start(t.Context()))
	c.command("promoted", "0", old.Name)
	c.follows("trips:1", tripRow(1, 0))
	check(t, follower.Start(t.Context()))
	c.awaitProbed(follower)
	s.setRev(1, 2)
	c.follows("trips:1", tripRow(1, 2))
}

// The node has no record, and hears only half of the members.
func TestALoneNodeThatStartsAfterAPairsFailoverAdmitsTheNewPrimary(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{store: pgtest.Options{Replicas: 1, Async: true}})
	s := c.sealed(1)
	old, successor := s.Members[0], s.Members[1]
	c.nodes[0].Kill()
	old.Kill()
	c.promoteInVain(successor)
	c.boot(c.nodes[0]) // It can serve nothing, and so is not ready, until the old primary is marked out.
	c.writeOnceAdmitted(successor.DSN, 1)
	c.command("member", "out", "0", old.Name)
	c.follows("trips:1", tripRow(1, 1))
	eventually(t, c.nodes[0].ready)
}

func TestAFailoverOvertakesTheOperatorsWordForADeadMember(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s := c.sealed(2)
	s.Primary().Kill()
	c.command("promoted", "0", s.Primary().Name)
	c.promoteAndWrite(s.Members[1], 1)
}
