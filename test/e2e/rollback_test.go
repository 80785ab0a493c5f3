package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/node/admin"
)

// pinStart makes a lone primary give the same time for each of its starts. A clean stop keeps the statistics, so
// a copy of its disk then answers as its machine would if that were rolled back together with its memory.
func (s *shard) pinStart() {
	s.exec(`ALTER FUNCTION pg_catalog.pg_postmaster_start_time RENAME TO real_start_time;
		CREATE FUNCTION pg_catalog.pg_postmaster_start_time() RETURNS timestamptz LANGUAGE sql STABLE RETURN timestamptz '2020-01-01'`)
}

// writeToBeRolledBack has the nodes cache a new revision of a trip. The result rolls the primary back, and writes more than was lost.
// Both logs begin the next segment with records of 56 bytes, so a scout can read either from a slot's restart point there.
func (c *tier) writeToBeRolledBack(id int) (rollBack func()) {
	c.Helper()
	s := c.shards[0]
	c.follows(tripKey(id), tripRow(id, 0))
	for _, n := range c.nodes {
		n.Pause()
	}
	restore := s.setAside()
	s.setRev(id, 1)
	s.exec("SELECT pg_switch_wal()")
	for _, n := range c.nodes {
		n.Resume()
	}
	c.follows(tripKey(id), tripRow(id, 1))
	c.awaitFresh()
	c.warm(tripKey(id))
	return func() {
		restore()
		s.setRev(id+1, 1)
		s.exec("SELECT pg_switch_wal()")
		s.exec("SELECT pg_logical_emit_message(false, '', '') FROM generate_series(1, 20)")
		s.exec("UPDATE trips SET rev = rev + 1 WHERE id > $1", id+1)
	}
}

func TestRowsDoNotOutliveARollbackThatNoProbeSaw(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	c.shards[0].pinStart()
	c.start(1)
	for _, streamed := range []bool{false, true} {
		rollBack := c.writeToBeRolledBack(1)
		if streamed {
			c.shards[0].setRev(1, 2)
			c.follows("trips:1", tripRow(1, 2))
		}
		c.nodes[0].Pause()
		rollBack()
		c.nodes[0].Resume()
		time.Sleep(bound) // An earlier read could mend the row by a fill.
		c.awaitFresh()
		c.reads(c.client.Get, "trips:1", tripRow(1, 0))
	}
}

func TestRowsDoNotOutliveARollbackAndTheirKeepers(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	c.shards[0].pinStart()
	c.start(3)
	c.awaitFresh()
	var status admin.Status
	check(t, c.nodes[0].fetch("/v1/status", &status))
	keeps := func(n *node) bool { return slices.Contains(status.Shards[0].Keepers[:2], placement.NodeID(n.name)) }
	keepers, survivor := slices.Clone(c.nodes), slices.DeleteFunc(slices.Clone(c.nodes), keeps)[0]
	keepers = slices.DeleteFunc(keepers, func(n *node) bool { return n == survivor })
	const id = 1 // Every node holds it.

	rollBack := c.writeToBeRolledBack(id)
	keepers[0].Kill()
	keepers[1].Kill()
	c.nodes = []*node{survivor}
	survivor.Pause()
	rollBack()
	survivor.Resume()
	c.follows(tripKey(id), tripRow(id, 0))
}

func TestEntriesOutliveALapseWithNoRollback(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l)
		s := c.shards[0]
		c.warm("trips:1", "trips:2")
		for rev := range 2 {
			for _, n := range c.nodes {
				n.Pause()
			}
			for _, m := range s.Members {
				pgtest.Exec(t, m, "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE application_name LIKE 'freshet:%'")
			}
			s.setRev(1, rev+1)
			for _, n := range c.nodes {
				n.Resume()
			}
			time.Sleep(bound)
			c.follows("trips:1", tripRow(1, rev+1))
			c.awaitFresh()
			c.kept("trips:2")
		}
	})
}
