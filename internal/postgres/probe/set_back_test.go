package probe

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

// setClockBack has each later reload dated as by a clock that has been set back by an hour.
func setClockBack(t *testing.T, shard *shardtest.Shard) {
	t.Helper()
	now := pgtest.Value[string](t, shard.Primary(), "SELECT quote_literal(now())")
	shard.Exec(`ALTER FUNCTION pg_catalog.pg_conf_load_time RENAME TO real_load_time;
		CREATE FUNCTION pg_catalog.pg_conf_load_time() RETURNS timestamptz LANGUAGE sql STABLE
			RETURN real_load_time() - CASE WHEN real_load_time() > ` + now + ` THEN interval '1 hour' ELSE '0' END`)
}

func TestAReloadIsDoubtedThoughTheClockHasBeenSetBack(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	setClockBack(t, shard)
	present := open(t, shard, shard.Primary())
	present.take(none)
	stopCheckpointer(t, shard)
	setSyncList(shard, "absent")
	present.until("it has the list", listed)
	shard.Exec("INSERT INTO trips VALUES (1)") // It returns, although there is no such standby.
	if pgtest.Value[bool](t, shard.Primary(), "SELECT freshet.commit_waits()") {
		t.Error("a token would go by the list")
	}
	keepsDoubting(t, present)
	keepsDoubting(t, open(t, shard, shard.Primary()))
}

func TestAReloadBetweenTwoSessionsIsDoubtedThoughTheClockHasBeenSetBack(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	setClockBack(t, shard)
	shard.Exec(`ALTER FUNCTION pg_catalog.clock_timestamp RENAME TO real_clock;
		CREATE FUNCTION pg_catalog.clock_timestamp() RETURNS timestamptz LANGUAGE sql RETURN real_clock() - interval '1 hour'`)
	p := open(t, shard, shard.Primary())
	p.until("it believes the list", believed)
	p.Close()
	stopCheckpointer(t, shard)
	setSyncList(shard, "absent")
	awaitList(t, shard, "absent")
	keepsDoubting(t, p)
}

// The clock has caught up with a checkpoint from before the reload.
func TestACheckpointFromBeforeTheClockWasSetBackIsNoEvidence(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	if pgtest.Value[bool](t, shard.Primary(), "SELECT freshet.wait_flag() IS NULL") {
		t.Skip("this system does not show the flag")
	}
	setClockBack(t, shard)
	resume := stopCheckpointer(t, shard)
	setSyncList(shard, "absent")
	awaitList(t, shard, "absent")
	p := open(t, shard, shard.Primary())
	p.take(none)
	shard.Exec("ALTER SYSTEM SET synchronous_standby_names = ''")
	resume()
	shard.Exec("INSERT INTO trips VALUES (1)") // It returns, although there is no such standby.
	keepsDoubting(t, p)
}

// The clock has been set back to the very seconds in which the server first read its settings.
func TestAReloadThatSeemsToPrecedeTheServersStartIsDoubted(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	if pgtest.Value[bool](t, shard.Primary(), "SELECT freshet.wait_flag() IS NULL") {
		t.Skip("this system does not show the flag")
	}
	shard.Exec(`CREATE OR REPLACE FUNCTION pg_catalog.pg_postmaster_start_time() RETURNS timestamptz LANGUAGE sql STABLE
		RETURN pg_conf_load_time() + interval '1 s'`)
	resume := stopCheckpointer(t, shard)
	setSyncList(shard, "absent")
	awaitList(t, shard, "absent")
	p := open(t, shard, shard.Primary())
	keepsDoubting(t, p)
	shard.Exec("ALTER SYSTEM SET synchronous_standby_names = ''")
	resume()
	shard.Exec("INSERT INTO trips VALUES (1)") // It returns, although there is no such standby.
	keepsDoubting(t, p)
}
