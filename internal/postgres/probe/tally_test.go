package probe

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestNoOrdinaryEventLooksLikeARollback(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	p := open(t, shard, shard.Primary())
	for _, sql := range []string{
		"SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE application_name LIKE 'freshet:%'",
		"SELECT pg_stat_reset()",
		"SELECT pg_stat_reset_single_table_counters('pg_parameter_acl'::regclass)",
		"VACUUM FULL pg_parameter_acl",
	} {
		before := p.until("probes are counted", func(s origin.Sample) bool { return s.Tally.Probes > 3 }).Tally
		pgtest.Exec(t, shard.Primary(), sql)
		if after := p.until("the tally changes", func(s origin.Sample) bool { return s.Tally != before }).Tally; after.Forgets(before) {
			t.Errorf("%s took the tally from %+v to %+v", sql, before, after)
		}
	}
}

// PostgreSQL resets a database's statistics one by one, so a probe could find a lower count with the same time of reset.
func TestAResetOfTheDatabasesStatisticsLeavesTheCount(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	p := open(t, shard, shard.Primary())
	before := p.until("probes are counted", func(s origin.Sample) bool { return s.Tally.Probes > 3 }).Tally
	pgtest.Exec(t, shard.Primary(), "SELECT pg_stat_reset()")
	if after := p.until("the tally changes", func(s origin.Sample) bool { return s.Tally != before }).Tally; after.Probes < before.Probes || after.Since != before.Since {
		t.Errorf("the tally went from %+v to %+v", before, after)
	}
}
