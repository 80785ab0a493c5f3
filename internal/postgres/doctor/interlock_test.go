package doctor

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/probe"
	"github.com/freshet/freshet/internal/postgres/setup"
)

func TestTheInterlockMustBeAsTheFileSays(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	off := with(shard, func(s *config.Shard) { s.Interlock = config.InterlockOff })
	expect(t, off, "the database still holds writes")
	shard.Exec(setup.SQL(off, 0, pgshard.TierRole))
	expect(t, off)
	expect(t, shard.Spec, "fault: shard 0: table trips cannot be served")
	shard.SetUp("")
	expect(t, shard.Spec)
	shard.Exec("DROP EVENT TRIGGER freshet; ALTER TABLE freshet.ownership DISABLE TRIGGER freshet_update")
	expect(t, shard.Spec, "warning: shard 0: a trigger of the interlock is missing or disabled")
}

func TestATimelineIsShownUntilItsAdmissionIsRecorded(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true})
	shard.Primary().Kill()
	shardtest.Must(t, shard.Promote(t.Context(), shard.Members[1]))
	spec := with(shard, func(s *config.Shard) { s.Members[0].Out = true })
	expect(t, spec, "fault: shard 0: no node has admitted timeline 2")
	_, err := pgtest.Connect(t, shard.Primary().TierURL).Exec(t.Context(), "SELECT pg_advisory_lock_shared($1, 2)", probe.AdmissionKey)
	shardtest.Must(t, err)
	expect(t, spec, "warning: shard 0: a node admits timeline 2 on s0m1, but only a write records that")
	shard.Exec(admit)
	expect(t, spec)
}

func TestWhatWouldEndangerAFailoverIsShownAhead(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true, Settings: map[string]string{"max_prepared_transactions": "1"}})
	shard.Exec("BEGIN; INSERT INTO trips VALUES (1); PREPARE TRANSACTION 'a'")
	expect(t, shard.Spec, "s0m0 has 1 prepared transaction")
	shard.Exec("COMMIT PREPARED 'a'")
	shardtest.Must(t, os.Remove(filepath.Join(shard.Primary().DataDir, "pg_stat_tmp", pgtest.Value[string](t, shard.Primary(), "SELECT freshet.mark_name()"))))
	expect(t, shard.Spec, "s0m0 has no mark of its admission on its disk")
	shard.Exec(admit)
	shard.Exec("REVOKE pg_use_reserved_connections FROM freshet")
	expect(t, shard.Spec, "GRANT pg_use_reserved_connections TO freshet")
	expect(t, shard.Spec, "fault: shard 0: role freshet may not use reserved connections")
	shard.Exec("GRANT pg_use_reserved_connections TO freshet")

	replica := shard.Members[1]
	pgtest.Exec(t, replica, alterSystem("reserved_connections", "0"))
	shardtest.Must(t, replica.Stop(t.Context()))
	shardtest.Must(t, replica.Start(t.Context()))
	expect(t, shard.Spec, "fault: shard 0: member s0m1 reserves no connections")

	pgtest.Exec(t, replica, "SELECT pg_wal_replay_pause()")
	shardtest.AwaitSQL(t, replica, "SELECT pg_get_wal_replay_pause_state() = 'paused'")
	shard.Exec("DROP TRIGGER freshet_insert ON trips")
	shard.Exec(setup.SQL(shard.Spec, 0, pgshard.TierRole))
	expect(t, shard.Spec, "reserves no connections", "member s0m1 has not replayed the latest set-up")
}

func TestARestartThatNoWriteHasRecordedIsShown(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	primary := shard.Primary()
	primary.Kill()
	shardtest.Must(t, os.WriteFile(filepath.Join(primary.DataDir, "standby.signal"), nil, 0o644))
	shardtest.Must(t, primary.Start(t.Context()))
	shard.Exec("SELECT pg_promote()")
	expect(t, shard.Spec, "after another crash its writes may wait for a node")
	shard.Exec("INSERT INTO trips VALUES (1)")
	expect(t, shard.Spec)
}

func TestATableThatCanTakeAnotherShardsRowsIsAFault(t *testing.T) {
	t.Parallel()
	shards, spec := tripsOnTwoShards(t)
	open := spec
	open.Tables = []config.Table{{Name: "trips", Relation: "trips", Interlock: config.InterlockOff}}
	shards[1].Exec(setup.SQL(open, 1, pgshard.TierRole))
	expect(t, open)
	expect(t, spec, "fault: shard 1: it may take rows of table trips that belong on other shards")
	shards[1].Exec(setup.SQL(spec, 1, pgshard.TierRole))
	expect(t, spec)
}

func TestReservedConnectionsAreRequiredOnlyWhereAFailoverCanHappen(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Settings: map[string]string{"reserved_connections": "0"}})
	expect(t, shard.Spec, "warning: shard 0: member s0m0 reserves no connections")
	// A managed service has no superuser, and may fail over to a standby that nobody sees.
	shard.Exec("CREATE ROLE tenant; ALTER FUNCTION freshet.disk_mark OWNER TO tenant")
	expect(t, shard.Spec, "fault: shard 0: member s0m0 reserves no connections", "role tenant owns 1 object")
}
