package e2e

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// pinStart makes a lone primary give the same time for each of its starts. A clean stop keeps the statistics, so
// a copy of its disk then answers as its machine would if that were rolled back together with its memory.
func (s *shard) pinStart() {
	s.exec(`ALTER FUNCTION pg_catalog.pg_postmaster_start_time RENAME TO real_start_time;
		CREATE FUNCTION pg_catalog.pg_postmaster_start_time() RETURNS timestamptz LANGUAGE sql STABLE RETURN timestamptz '2020-01-01'`)
}

func TestRowsDoNotOutliveARollbackThatNoProbeSaw(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	s.pinStart()
	c.start(1)
	for range 2 {
		c.follows("trips:1", tripRow(1, 0))
		// Both logs have a record at the start of the next segment, so a scout can read either from there.
		c.nodes[0].Pause()
		rollBack := s.setAside()
		s.setRev(1, 1)
		s.exec("SELECT pg_switch_wal()")
		c.nodes[0].Resume()
		c.follows("trips:1", tripRow(1, 1))
		c.awaitFresh()
		c.warm("trips:1")
		const probes = "pg_stat_get_numscans('pg_parameter_acl'::regclass)"
		s.await(s.Primary(), fmt.Sprintf("SELECT %s > 30 + %d", probes, pgtest.Value[int](t, s.Primary(), "SELECT "+probes)))

		c.nodes[0].Pause()
		rollBack()
		s.setRev(2, 1)
		s.exec("SELECT pg_switch_wal()")
		s.exec("UPDATE trips SET rev = rev + 1 WHERE id > 2")
		c.nodes[0].Resume()
		c.follows("trips:1", tripRow(1, 0))
	}
}
