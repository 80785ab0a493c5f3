package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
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

// tallySQL reads the server's count of probes.
const tallySQL = "pg_stat_get_numscans('pg_ts_template'::regclass)"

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
	s.await(s.Primary(), fmt.Sprintf("SELECT NOT current_setting('track_counts')::boolean OR %s > 30 + %d",
		tallySQL, pgtest.Value[int](c.T, s.Primary(), "SELECT "+tallySQL)))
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
	for name, test := range map[string]struct{ trackCounts, afterwards string }{
		"its tally is lower":       {"on", "SELECT"},
		"it counts nothing":        {"off", "SELECT"},
		"its statistics are reset": {"on", "SELECT pg_stat_reset()"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := prepare(t, layout{store: pgtest.Options{Settings: map[string]string{"track_counts": test.trackCounts}}})
			c.shards[0].pinStart()
			c.start(1)
			for range 2 {
				rollBack := c.writeToBeRolledBack(1)
				c.nodes[0].Pause()
				rollBack()
				c.shards[0].exec(test.afterwards)
				c.nodes[0].Resume()
				c.follows("trips:1", tripRow(1, 0))
			}
		})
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
	id := c.keyHeldBy([]placement.NodeID{placement.NodeID(survivor.name), placement.NodeID(keepers[0].name)})

	rollBack := c.writeToBeRolledBack(id)
	keepers[0].Kill()
	keepers[1].Kill()
	c.nodes = []*node{survivor}
	survivor.Pause()
	rollBack()
	survivor.Resume()
	c.follows(tripKey(id), tripRow(id, 0))
}

// Scans of the catalog stand in for the probes of keepers that have gone again, or of another cluster.
func TestRowsDoNotOutliveARollbackWhoseTallyOthersHaveMadeUp(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	s.pinStart()
	c.start(1)
	rollBack := c.writeToBeRolledBack(1)
	c.nodes[0].Pause()
	rollBack()
	s.exec("DO $$BEGIN FOR i IN 1..10000 LOOP PERFORM FROM pg_ts_template; END LOOP; PERFORM pg_stat_force_next_flush(); END$$")
	s.await(s.Primary(), "SELECT "+tallySQL+" >= 10000")
	c.nodes[0].Resume()
	c.follows("trips:2", tripRow(2, 1))
	c.follows("trips:3", tripRow(3, 1))
	c.awaitFresh()
	row, err := c.answer(c.client.Get, "trips:1")
	check(t, err)
	knownbug.Expect(t, "K3", complain(string(row) == tripRow(1, 0), "a row of the discarded log was served: %s", row))
}
