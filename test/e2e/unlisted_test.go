package e2e

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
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

// promoteInVain promotes a standby that no node may admit, and fails unless the interlock refuses its write.
func (c *tier) promoteInVain(standby *pgshard.Member) {
	c.Helper()
	pgtest.Exec(c.T, standby, "SELECT pg_promote()")
	c.takesNoWrite(standby.DSN)
}

func (c *tier) takesNoWrite(dsn string) {
	c.Helper()
	_, err := pgtest.Connect(c.T, dsn).Exec(c.Context(), "UPDATE trips SET rev = 99 WHERE id = 1")
	if refusal, _ := errors.AsType[*pgconn.PgError](err); refusal == nil || refusal.Code != "25006" || !strings.Contains(refusal.Message, "admitted") {
		c.Fatalf("a write to a server that is not admitted gave %v", err)
	}
}

// writeOnceAdmitted sets the first trip's rev on a promoted member.
func (c *tier) writeOnceAdmitted(dsn string, rev int) {
	c.Helper()
	conn := pgtest.Connect(c.T, dsn)
	eventually(c.T, func() error {
		_, err := conn.Exec(c.Context(), "UPDATE trips SET rev = $1 WHERE id = 1", rev)
		return err
	})
}

// awaitSealed waits until the record can speak for any silent member of the first shard.
func (c *tier) awaitSealed() {
	c.Helper()
	c.awaitStatus(func(status admin.Status) error {
		a := status.Shards[0].Admission
		return complain(a.Sealed && len(a.Unsealed) == 0 && !a.Doubted && !a.Ordered, "%s has %+v", status.Node, a)
	})
}

func TestAnUnlistedStandbyThatIsPromotedTakesNoWriteUntilItIsListed(t *testing.T) {
	variants(t, map[string]bool{"while nodes run": true, "while no node runs": false}, func(t *testing.T, running bool) {
		c := prepare(t, async)
		s := c.shards[0]
		all, added, unlisted := slices.Clone(s.listed), s.Members[1], s.Members[2]
		check(t, s.CatchUp(t.Context()))
		check(t, added.Stop(t.Context()))
		s.listed = all[:1]
		c.start(2)
		eventually(t, func() error {
			status := c.command("status")
			return complain(strings.Contains(status, `"`+unlisted.Name+`" is not listed`), "status says %s", status)
		})
		if running {
			c.promoteInVain(unlisted)
		} else {
			c.killNodes()
			c.promoteInVain(unlisted)
			c.launch()
		}
		s.setRev(1, 1)
		c.follows("trips:1", tripRow(1, 1))

		check(t, added.Start(t.Context()))
		c.relist(all[:2]...)
		c.takesNoWrite(unlisted.DSN)
		c.reads(c.client.GetStrict, "trips:1", tripRow(1, 1))

		s.Members[0].Kill()
		added.Kill()
		c.relist(all...)
		// The old primary took a write after this promotion, and may only be restarting.
		c.prints("run: freshet promoted 0 "+unlisted.Name, c.nodes[0], "status")
		c.refuses(c.client.GetStrict, "trips:1", 3*bound) // A new member is admitted no sooner than after 4 s.
		c.takesNoWrite(unlisted.DSN)
		eventually(t, func() error {
			out, err := c.attempt(c.nodes[0], "promoted", "0", unlisted.Name)
			return complain(err == nil, "freshet promoted: %s", out)
		})
		c.writeOnceAdmitted(unlisted.DSN, 2)
		c.follows("trips:1", tripRow(1, 2))
	})
}

func TestAFailoverToAnUnlistedStandbyNeedsOnlyItsListing(t *testing.T) {
	variants(t, map[string]int{"with a replica that follows": 0, "in the old primary's place": 1}, func(t *testing.T, first int) {
		c := prepare(t, async)
		s := c.shards[0]
		all, unlisted := slices.Clone(s.listed), s.Members[2]
		s.listed = all[:2]
		c.sealed(2)
		check(t, s.Members[0].Stop(t.Context()))
		c.promoteInVain(unlisted)
		if first == 0 {
			s.set(s.Members[1], "primary_slot_name", "")
			s.set(s.Members[1], "primary_conninfo", unlisted.DSN)
		}
		c.relist(all[first:]...)
		c.writeOnceAdmitted(unlisted.DSN, 2)
		c.follows("trips:1", tripRow(1, 2))
	})
}

func TestAnotherStandbyWithItsNameAndSlotDoesNotAdmitAPromotedOne(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s := c.shards[0]
	next, unlisted := s.Members[1], s.Members[2]
	s.set(next, "primary_conninfo", "")
	s.set(next, "primary_slot_name", unlisted.Name)
	s.listed = s.listed[:1]
	c.start(2)
	c.awaitFresh()
	c.promoteInVain(unlisted)

	s.set(next, "primary_conninfo", s.Members[0].DSN+"&application_name="+unlisted.Name)
	s.await(next, "SELECT EXISTS (SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming')")
	c.takesNoWrite(unlisted.DSN)
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 0))
}

func TestAnUnlistedStandbyThatIsCutOffStopsNoReadAndTakesNoWrite(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s := c.shards[0]
	unlisted, valve := s.Members[2], new(relay.Valve)
	s.listed = s.listed[:2]
	s.set(s.Primary(), "wal_sender_timeout", "0")
	c.followThrough(s, unlisted, valve)
	check(t, s.CatchUp(t.Context()))
	c.start(2)
	c.awaitFresh()
	valve.Shut()
	s.setRev(1, 1)
	c.promoteInVain(unlisted)
	c.follows("trips:1", tripRow(1, 1))
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 1))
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
	c.awaitSealed()
	valve.Shut()
	lost.Kill()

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

func TestAStandbyThatIsListedLongAfterItsFailoverIsAdmitted(t *testing.T) {
	t.Parallel()
	c := prepare(t, asyncPair)
	s := c.shards[0]
	all, unlisted := slices.Clone(s.listed), s.Members[1]
	s.listed = all[:1]
	c.sealed(2)
	check(t, s.Members[0].Stop(t.Context()))
	c.promoteInVain(unlisted)
	s.await(unlisted, "SELECT clock_timestamp() - freshet.promoted_by() > '3 s'")
	c.relist(all...)
	c.writeOnceAdmitted(unlisted.DSN, 2)
	c.follows("trips:1", tripRow(1, 2))
}

func TestMissesGoOnWhileADeadReplicaIsTakenOffTheList(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s := c.sealed(2)
	s.Members[2].Kill()
	id := 1_000_000
	miss := func() error {
		id++
		_, err := c.client.Get(t.Context(), tripKey(id))
		return err
	}
	eventually(t, miss)
	s.listed = s.listed[:2]
	c.reload()
	c.awaitStatus(func(status admin.Status) error {
		// A busy machine may make one late. It cannot give this cause.
		if err := miss(); err != nil && strings.Contains(err.Error(), "settings have changed") {
			t.Fatal(err)
		}
		return complain(len(status.Shards[0].Members) == 2, "%s has the old list", status.Node)
	})
}

func TestAStandbyThatIsListedAfterItsFailoverAndTheNodesRestartIsAdmitted(t *testing.T) {
	t.Parallel()
	c := prepare(t, asyncPair)
	s := c.shards[0]
	all, unlisted := slices.Clone(s.listed), s.Members[1]
	s.listed = all[:1]
	c.sealed(2)
	check(t, s.Members[0].Stop(t.Context()))
	c.promoteInVain(unlisted)
	s.await(unlisted, "SELECT clock_timestamp() - freshet.promoted_by() > '3 s'")
	c.restartNodes()
	c.relist(all...)
	c.writeOnceAdmitted(unlisted.DSN, 2)
	c.follows("trips:1", tripRow(1, 2))
}
