package e2e

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/node/admin"
)

// followThrough has a standby reach its primary through a valve.
func (c *tier) followThrough(s *shard, standby *pgshard.Member, valve *relay.Valve) {
	old := pgtest.Value[int](c.T, standby, "SELECT coalesce(max(pid), 0) FROM pg_stat_wal_receiver")
	s.set(standby, "primary_conninfo", s.Primary().DSNAt(c.through(s.Primary().Addr, valve))+"&application_name="+standby.Name)
	eventually(c.T, func() error {
		pid := pgtest.Value[int](c.T, standby, "SELECT coalesce(max(pid), 0) FROM pg_stat_wal_receiver WHERE status = 'streaming'")
		return complain(pid != 0 && pid != old, "%s has receiver %d", standby.Name, pid)
	})
}

// relist gives the first shard these members, and waits until its keepers have them.
func (c *tier) relist(members ...listing) {
	c.shards[0].listed = members
	c.reload()
	c.awaitStatus(func(status admin.Status) error {
		got := status.Shards[0].Members
		return complain(len(got) == 0 || len(got) == len(members), "%s has members %+v", status.Node, got)
	})
}

func (c *tier) awaitMissing(standby *pgshard.Member) {
	c.Helper()
	eventually(c.T, func() error {
		_, err := call(c.nodes[0].addr, "GET", "trips:1")
		return complain(err != nil && strings.Contains(err.Error(), "has left") && strings.Contains(err.Error(), standby.Name), "the node answers %v", err)
	})
}

func TestANewMemberDoesNotEndTheRefusalForAPromotedStandby(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s := c.shards[0]
	all, added, unlisted := slices.Clone(s.listed), s.Members[1], s.Members[2]
	check(t, added.Stop(t.Context()))
	s.listed = all[:1]
	c.start(2)
	c.awaitPast(func(past protocol.Past) bool { return past.Census.Unlisted == 1 })
	pgtest.Exec(t, unlisted, "SELECT pg_promote()")
	pgtest.Exec(t, unlisted, "UPDATE trips SET rev = 1 WHERE id = 1")
	c.awaitStale()

	check(t, added.Start(t.Context()))
	c.refuses(c.client.GetStrict, "trips:1", bound)
	c.relist(all[:2]...)
	c.awaitPast(func(past protocol.Past) bool { return len(past.Census.Members) == 2 })
	c.refuses(c.client.GetStrict, "trips:1", bound)
	c.awaitMissing(unlisted)

	c.relist(all...)
	c.command("member", "out", "0", s.Members[0].Name)
	c.follows("trips:1", tripRow(1, 1))
}

func TestAnotherStandbyWithItsNameAndSlotDoesNotEndTheRefusalForAPromotedOne(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s := c.shards[0]
	next, unlisted := s.Members[1], s.Members[2]
	s.set(next, "primary_conninfo", "")
	s.set(next, "primary_slot_name", unlisted.Name)
	eventually(t, func() error {
		standbys := pgtest.Value[int](t, s.Members[0], "SELECT count(*) FROM pg_stat_replication")
		return complain(standbys == 1, "%d standbys are connected", standbys)
	})
	s.listed = s.listed[:1]
	c.start(2)
	c.awaitPast(func(past protocol.Past) bool { return past.Census.Unlisted == 1 })
	pgtest.Exec(t, unlisted, "SELECT pg_promote()")
	pgtest.Exec(t, unlisted, "UPDATE trips SET rev = 1 WHERE id = 1")
	c.awaitStale()

	s.set(next, "primary_conninfo", s.Members[0].DSN+"&application_name="+unlisted.Name)
	c.awaitPast(func(past protocol.Past) bool {
		return slices.ContainsFunc(past.Census.Strangers, func(s protocol.Stranger) bool { return !s.Gone && s.Slot == unlisted.Name }) &&
			pgtest.Value[bool](t, next, "SELECT EXISTS (SELECT FROM pg_stat_wal_receiver)")
	})
	c.refuses(c.client.GetStrict, "trips:1", bound)
	c.awaitMissing(unlisted)

	c.command("promoted", "0", s.Members[0].Name)
	c.awaitFresh()
}

func TestAnUnlistedStandbyThatIsCutOffStopsTheProofs(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s := c.shards[0]
	unlisted, valve := s.Members[2], new(relay.Valve)
	s.listed = s.listed[:2]
	s.set(s.Primary(), "wal_sender_timeout", "0")
	c.followThrough(s, unlisted, valve)
	c.start(2)
	c.awaitPast(func(past protocol.Past) bool { return past.Census.Unlisted == 1 })
	reopen := valve.Shut()
	s.setRev(1, 1)
	c.awaitStale()
	c.awaitMissing(unlisted)
	reopen()
	c.follows("trips:1", tripRow(1, 1))
}

func TestALostReplicaMayBeRemovedWhileItsConnectionLingers(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s := c.shards[0]
	lost, valve := s.Members[2], new(relay.Valve)
	s.set(s.Primary(), "wal_sender_timeout", "0")
	c.followThrough(s, lost, valve)
	c.start(2)
	c.warm("trips:1")
	c.neverStale("trips:1", tripRow(1, 0)) // for longer than a roll must last
	valve.Shut()
	lost.Kill()
	c.awaitStale()

	c.relist(s.listed[:2]...)
	s.setRev(1, 1)
	c.follows("trips:1", tripRow(1, 1))
	c.neverStale("trips:1", tripRow(1, 1))
	if !pgtest.Value[bool](t, s.Primary(), "SELECT count(pg_terminate_backend(pid, 30000)) = 1 FROM pg_stat_replication WHERE application_name = '"+lost.Name+"'") {
		t.Fatal("the connection did not linger")
	}
	s.setRev(1, 2)
	c.follows("trips:1", tripRow(1, 2))
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 2))
}

func TestAnAnnouncementThatNoKeeperTakesFails(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s := c.shards[0]
	toEtcd := new(relay.Valve)
	c.plan(3)
	c.etcd = "etcd: {endpoints: ['http://" + c.through(c.startEtcd(), toEtcd) + "']}\n"
	c.launch()
	c.awaitFresh()
	c.command("member", "out", "0", s.Members[2].Name)
	eventually(t, func() error {
		out, err := c.attempt(c.nodes[0], "promoted", "0", s.Members[2].Name)
		return complain(err != nil && strings.Contains(out, "member in"), "for a member that is marked out: %s (%v)", out, err)
	})

	var keepers []placement.NodeID
	c.awaitStatus(func(status admin.Status) error {
		keepers = status.Shards[0].Keepers
		return complain(len(keepers) == 2, "the keepers are %v", keepers)
	})
	toEtcd.Shut() // so that nobody replaces them
	var other *node
	for _, n := range c.nodes {
		if slices.Contains(keepers, placement.NodeID(n.name)) {
			n.Kill()
		} else {
			other = n
		}
	}
	if out, err := c.attempt(other, "promoted", "0", s.Members[0].Name); err == nil || !strings.Contains(out, "no keeper") {
		t.Errorf("with no keeper: %s (%v)", out, err)
	}
}

func TestAPausedKeeperLearnsFromEtcdOfAStandbyThatADeadOneSawLeave(t *testing.T) {
	variants(t, map[string]int{"n0": 0, "n1": 1}, func(t *testing.T, i int) {
		c := prepare(t, async)
		s := c.shards[0]
		unlisted := s.Members[2]
		check(t, unlisted.Stop(t.Context()))
		s.listed = s.listed[:2]
		c.start(2)
		c.awaitFresh()
		paused, witness := c.nodes[i], c.nodes[1-i]
		c.awaitPast(func(past protocol.Past) bool { return len(past.Census.Members) > 0 })

		paused.Signal(syscall.SIGSTOP)
		check(t, unlisted.Start(t.Context()))
		c.awaitPast(func(past protocol.Past) bool {
			return slices.ContainsFunc(past.Census.Strangers, func(s protocol.Stranger) bool { return s.Name == unlisted.Name })
		})
		check(t, unlisted.Stop(t.Context()))
		c.awaitPast(func(past protocol.Past) bool {
			return slices.ContainsFunc(past.Census.Strangers, func(s protocol.Stranger) bool { return s.Name == unlisted.Name && s.Gone })
		})
		witness.Kill()
		paused.Signal(syscall.SIGCONT)
		c.nodes = []*node{paused}
		c.awaitMissing(unlisted)

		c.command("promoted", "0", s.Primary().Name)
		c.follows("trips:1", tripRow(1, 0))
		c.awaitPast(func(past protocol.Past) bool { return past.Census.Word.At != 0 && len(past.Census.Strangers) == 0 })
		c.restartNodes()
		c.follows("trips:1", tripRow(1, 0))
	})
}
