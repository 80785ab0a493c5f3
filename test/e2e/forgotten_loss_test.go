package e2e

import (
	"os/exec"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// Servers from one image share their system identifier, and two restores into them take the same oids.
func TestADumpsRestoreOnAServerFromTheSameImageIsReportedThoughNoNodeSawIt(t *testing.T) {
	t.Parallel()
	c := newTier(t)
	s := c.addShard(layout{schema: "SELECT"})
	server := s.Primary()
	first, second := server.DataDir+".first", server.DataDir+".second"
	check(t, server.Stop(t.Context()))
	for _, image := range []string{first, second} {
		output(t, exec.Command("cp", "-a", server.DataDir, image))
	}
	check(t, server.Start(t.Context()))
	rebuild := func(image string, restore func(...string)) {
		s.restoreFrom(image, server)
		restore()
		c.setUp(s)
	}
	s.exec(tripsSchema)
	c.setUp(s)
	rebuild(first, s.dump())
	c.start(1)
	c.reads(c.resume(c.tokenOf(server, 2, 1)).Get, "trips:2", tripRow(2, 1))

	// A dump has the record of a write that falls within it, but not the row.
	dumping := pgtest.Connect(t, server.DSN)
	check(t, dumping.PgConn().Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ").Close())
	var snapshot string
	check(t, dumping.QueryRow(t.Context(), "SELECT pg_export_snapshot()").Scan(&snapshot))
	loser := c.tokenOf(server, 1, 1)
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 1))
	restore := s.dump("--snapshot=" + snapshot)
	c.stopAllNodes()
	rebuild(second, restore)
	s.exec(padding)
	s.exec("CHECKPOINT")
	c.launch()
	c.follows("trips:1", tripRow(1, 0))
	check(t, c.untold(c.resume(loser), "trips:1"))
}

func TestANodeWithoutEtcdThatRestartsReportsTheLossOfAWriteThatOnlyACloneHad(t *testing.T) {
	t.Parallel()
	check(t, prepare(t, withClone).loseWhatOnlyACloneHad())
}

var withClone = layout{acks: "quorum", store: pgtest.Options{Replicas: 3, Settings: map[string]string{"synchronous_standby_names": "ANY 1 (s0m0, s0m1, s0m2)"}}}

// loseWhatOnlyACloneHad says what is wrong with the answer that the write's session gets.
func (c *tier) loseWhatOnlyACloneHad() error {
	t, s := c.T, c.shards[0]
	old, successor, silent, clone := s.Members[0], s.Members[1], s.Members[2], s.Members[3]
	s.listed = s.listed[:3]
	c.start(1)
	c.awaitFresh()
	c.reads(c.resume(c.tokenOf(old, 2, 1)).Get, "trips:2", tripRow(2, 1))
	check(t, s.CatchUp(t.Context()))

	s.redirect(silent, nil)
	silent.Kill()
	s.set(clone, "primary_conninfo", old.DSN+"&application_name="+silent.Name)
	s.redirect(successor, nil)
	s.setRev(1, 1)
	tx, err := pgtest.Connect(t, old.DSN).Begin(t.Context()) // in which a token gets no record
	check(t, err)
	var loser string
	check(t, tx.QueryRow(t.Context(), "SELECT freshet.token('trips:1')").Scan(&loser))
	time.Sleep(bound) // Nothing shows when the node has seen that no member has the write.
	clone.Kill()
	c.stopAllNodes()
	c.launch()
	time.Sleep(bound) // nor when it has seen a quorum in force

	old.Kill()
	check(t, s.Promote(t.Context(), successor))
	check(t, silent.Start(t.Context()))
	s.redirect(silent, successor)
	eventually(t, func() error { return successor.Exec(t.Context(), "UPDATE trips SET rev = 1 WHERE id = 3") }) // once it is admitted
	c.follows("trips:1", tripRow(1, 0))
	return c.untold(c.resume(loser), "trips:1")
}
