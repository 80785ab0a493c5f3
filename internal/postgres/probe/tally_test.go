package probe

import (
	"net/url"
	"slices"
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

func TestATallySaysWhenItCouldHideARollback(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	p := open(t, shard, shard.Primary())
	for _, sql := range []string{"SELECT pg_stat_reset()", "ALTER SYSTEM SET track_counts = off"} {
		before := p.take(none).Tally
		if after := p.until("probes are counted", func(s origin.Sample) bool { return s.Tally.Probes > before.Probes }).Tally; after.Hides(before) {
			t.Errorf("%+v could hide a rollback since %+v", after, before)
		}
		shard.Exec(sql)
		shard.Exec("SELECT pg_reload_conf()")
		p.until("the tally could hide one after "+sql, func(s origin.Sample) bool { return s.Tally.Hides(before) })
	}
}

func TestTheProbesOfAnotherShardOnTheServerDoNotMakeUpTheTally(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	shard.Exec("CREATE DATABASE other")
	target := shard.Target(shard.Primary())
	target.Spec.Shards = slices.Clone(target.Spec.Shards)
	members := slices.Clone(target.Spec.Shards[0].Members)
	address, err := url.Parse(members[0].URL)
	shardtest.Must(t, err)
	address.Path = "/other"
	members[0].URL, target.Spec.Shards[0].Members = address.String(), members
	other := testProber{New(target), t}
	defer other.Close()

	other.until("its probes are counted", func(s origin.Sample) bool { return s.Tally.Probes > 10 })
	if tally := open(t, shard, shard.Primary()).take(none).Tally; tally.Probes > 10 {
		t.Errorf("the shard's first tally is %+v", tally)
	}
}
