package doctor

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

func TestAReplicaBehindARelayExcusesNoUnlistedStandby(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 3, Async: true})
	listed, relay := shard.Members[1], shard.Members[2]
	follow := func(replica, upstream *pgshard.Member, name string) {
		pgtest.Exec(t, replica, alterSystem("primary_slot_name", "''"))
		pgtest.Exec(t, replica, alterSystem("primary_conninfo", sqltext.Literal(upstream.DSN+"&application_name="+name)))
		pgtest.Exec(t, replica, "SELECT pg_reload_conf()")
		shardtest.AwaitSQL(t, upstream, "SELECT EXISTS (SELECT FROM pg_stat_replication WHERE application_name = '"+name+"')")
	}
	follow(relay, shard.Primary(), "relay")
	follow(listed, relay, listed.Name)
	shardtest.AwaitSQL(t, shard.Primary(), "SELECT count(*) = 2 FROM pg_stat_replication")
	expect(t, with(shard, func(s *config.Shard) { s.Members = s.Members[:2] }), "without a slot", `s0m0 has a standby that is not listed, "s0m3"`, `is not listed, "relay"`)
}

func TestAnUnlistedStandbyIsFoundWhicheverMemberItFollows(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 2, Async: true})
	listed, unlisted := shard.Members[1], shard.Members[2]
	pgtest.Exec(t, unlisted, alterSystem("primary_slot_name", "''"))
	pgtest.Exec(t, unlisted, alterSystem("primary_conninfo", sqltext.Literal(listed.DSN+"&application_name=s0m2")))
	pgtest.Exec(t, unlisted, "SELECT pg_reload_conf()")
	shardtest.AwaitSQL(t, listed, "SELECT EXISTS (SELECT FROM pg_stat_replication)")
	shardtest.AwaitSQL(t, shard.Primary(), "SELECT count(*) = 1 FROM pg_stat_replication")

	expect(t, with(shard, func(s *config.Shard) { s.Members = s.Members[:2] }), `s0m1 has a standby that is not listed, "s0m2"`)
	// Under acks: primary, members need not have the names that they use as replicas.
	expect(t, with(shard, func(s *config.Shard) { s.Members[2].Name = "third" }), "slot")
	// A clone has the name of the server that it was copied from.
	expect(t, with(shard, func(s *config.Shard) { s.Members = s.Members[:2]; s.Members[1].Name = "s0m2" }), `is not listed, "s0m1"`, `is not listed, "s0m2"`)
}

func TestAMarkedMemberThatRunsAsAReplicaIsWarnedOf(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true})
	marked := with(shard, func(s *config.Shard) { s.Members[1].Out = true })
	expect(t, marked, "warning: shard 0: member s0m1 is marked out, but runs as a replica; after a failover to it, writes")
	shard.Members[1].Kill()
	shardtest.AwaitSQL(t, shard.Primary(), "SELECT count(*) = 0 FROM pg_stat_replication")
	expect(t, marked)
}
