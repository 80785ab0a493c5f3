package e2e

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgbin"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// asOwner makes the rest of a script run as the tables' owner, who is no superuser.
const asOwner = `CREATE ROLE owner IN ROLE pg_read_all_stats; ALTER DATABASE postgres OWNER TO owner; ALTER TABLE trips OWNER TO owner;
	SET SESSION AUTHORIZATION owner;`

func TestASilentMemberThatIsStartedAsAPrimaryTakesNoWrite(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	curtain := c.curtain(c.shards[0], 1)
	s := c.sealed(2)
	twin := s.Members[1]
	c.warm("trips:1")
	curtain.close()
	check(t, twin.RestartAsPrimary(t.Context()))
	c.takesNoWrite(twin.DSN)
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 0))

	curtain.open()
	c.prints("is not admitted", c.nodes[0], "status")
	c.takesNoWrite(twin.DSN)
	s.setRev(1, 1)
	c.neverStale("trips:1", tripRow(1, 1))

	// Nor does a restart of the primary let it in.
	s.Primary().Kill()
	c.neverStale("trips:1", tripRow(1, 1))
	c.takesNoWrite(twin.DSN)
	check(t, s.Primary().Start(t.Context()))
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 1))
}

func TestAFailoverWithNoPromotionIsAdmittedAndItsLossReported(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{store: pgtest.Options{Replicas: 1, Async: true}})
	s := c.sealed(2)
	old, successor := s.Members[0], s.Members[1]
	s.redirect(successor, nil) // It goes on answering. One that was silent for 2 s of writes would need the operator's word.
	lost := c.tokenOf(old, 2, 1)
	c.follows("trips:2", tripRow(2, 1))
	old.Kill()
	check(t, successor.RestartAsPrimary(t.Context()))
	c.writeOnceAdmitted(successor.DSN, 2)
	c.follows("trips:1", tripRow(1, 2))
	c.isToldOnce(lost, "trips:2", tripRow(2, 0))
}

func TestABaseBackupInThePrimarysPlaceIsAdmitted(t *testing.T) {
	variants(t, map[string]bool{"while nodes run": true, "while no node runs": false}, func(t *testing.T, running bool) {
		c := prepare(t, async)
		s := c.sealed(2)
		primary := s.Primary()
		install, err := pgbin.Find()
		check(t, err)
		backup := primary.DataDir + ".backup"
		output(t, install.Command("pg_basebackup", "-D", backup, "-d", primary.DSN, "--checkpoint=fast", "--no-sync"))
		s.setRev(1, 1)
		c.follows("trips:1", tripRow(1, 1))
		if !running {
			c.killNodes()
		}
		s.restoreFrom(backup, primary)
		if !running {
			c.takesNoWrite(primary.DSN)
			c.launch()
		}
		c.writeOnceAdmitted(primary.DSN, 2)
		c.neverStale("trips:1", tripRow(1, 2))
	})
}

func TestASilentMemberIsHeldUnderASetUpThatMayReadNoFile(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	c.shards[0].exec("DROP SCHEMA freshet CASCADE; DROP PUBLICATION freshet")
	c.shards[0].exec(asOwner + c.setupSQL(0))
	curtain := c.curtain(c.shards[0], 1)
	s := c.sealed(2)
	primary, twin := s.Members[0], s.Members[1]
	curtain.close()
	check(t, twin.RestartAsPrimary(t.Context()))
	c.takesNoWrite(twin.DSN)
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 0))

	// This role may make no slot either, so a crash leaves the primary to the nodes.
	primary.Kill()
	check(t, primary.Start(t.Context()))
	c.writeOnceAdmitted(primary.DSN, 1)
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 1))
	c.takesNoWrite(twin.DSN)
}
