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
		"SELECT pg_stat_reset_single_table_counters('pg_ts_template'::regclass)",
		"VACUUM FULL pg_ts_template",
	} {
		before := p.until("probes are counted", func(s origin.Sample) bool { return s.Tally.Probes > 3 }).Tally
		pgtest.Exec(t, shard.Primary(), sql)
		if after := p.until("the tally changes", func(s origin.Sample) bool { return s.Tally != before }).Tally; after.Forgets(before) {
			t.Errorf("%s took the tally from %+v to %+v", sql, before, after)
		}
	}
}
