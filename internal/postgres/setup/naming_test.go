package setup_test

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/setup"
)

const nameSlots = "(SELECT count(*) FROM pg_replication_slots WHERE slot_name LIKE 'freshet%' AND restart_lsn IS NULL)"

// setUpByOwner starts a shard whose set-up's role has some attribute, and may read no file.
func setUpByOwner(t *testing.T, replicas int, attribute string) *shardtest.Shard {
	t.Helper()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: replicas, Async: true})
	shard.Exec(onANetwork + "DROP SCHEMA freshet CASCADE; DROP PUBLICATION freshet; CREATE ROLE owner " + attribute)
	shard.Exec("ALTER DATABASE postgres OWNER TO owner; ALTER TABLE trips OWNER TO owner")
	shard.Exec("SET SESSION AUTHORIZATION owner;" + setup.SQL(shard.Spec, 0, pgshard.TierRole) + ";RESET SESSION AUTHORIZATION")
	shard.Settle()
	return shard
}

func crashAndStart(t *testing.T, m *pgshard.Member) {
	t.Helper()
	m.Kill()
	shardtest.Must(t, m.Start(t.Context()))
}

func TestARoleThatMayReadNoFileTellsARestartFromAReplica(t *testing.T) {
	t.Parallel()
	for _, attribute := range []string{"REPLICATION", "NOREPLICATION"} {
		t.Run(attribute, func(t *testing.T) {
			t.Parallel()
			shard := setUpByOwner(t, 1, attribute)
			a, b := shard.Members[0], shard.Members[1]
			name := pgtest.Value[string](t, a, "SELECT freshet.directory_name()::text")
			shardtest.Must(t, b.RestartAsPrimary(t.Context()))
			expect(t, b, "freshet.stayed_primary(), freshet.directory_name() = "+name, "(f,f)") // Real members would have the same port.
			expectError(t, b, write, held)

			shardtest.Must(t, a.Stop(t.Context()))
			shardtest.Must(t, a.Start(t.Context()))
			pgtest.Exec(t, a, write)

			crashAndStart(t, a)
			if attribute == "NOREPLICATION" {
				expectError(t, a, write, held)
				return
			}
			pgtest.Exec(t, a, write)
			expect(t, a, nameSlots, "1")
			pgtest.Exec(t, a, "SELECT freshet.admit()")
			copyDisk(t, a, b) // It has both marks, but another port.
			expectError(t, b, write, held)
			pgtest.Exec(t, a, "CALL freshet.drop_triggers()")
			expect(t, a, nameSlots, "0")
		})
	}
}

func TestAFormerPrimarysMarksDoNotAdmitIt(t *testing.T) {
	t.Parallel()
	expectFormerPrimaryHeld(t, setUpByOwner(t, 1, "REPLICATION"))
}

func TestWritesGoOnWhenTheSlotWithTheNameIsDropped(t *testing.T) {
	t.Parallel()
	a := setUpByOwner(t, 1, "REPLICATION").Primary()
	expect(t, a, "(SELECT count(pg_drop_replication_slot(slot)) FROM freshet.name_slots())", "1")
	shardtest.Must(t, a.Stop(t.Context()))
	shardtest.Must(t, a.Start(t.Context()))
	pgtest.Exec(t, a, write)
}

// Each would take one of the slots that the keepers need.
func TestNoSlotIsLeftForADroppedDatabaseOrWithoutTheInterlock(t *testing.T) {
	t.Parallel()
	shard := setUpByOwner(t, 1, "REPLICATION")
	a := shard.Primary()
	shard.Exec("CREATE DATABASE staging")
	shard.Exec("SELECT pg_create_physical_replication_slot('freshet_' || oid || '_directory_1') FROM pg_database WHERE datname = 'staging'")
	shard.Exec("SELECT freshet.admit()")
	expect(t, a, nameSlots, "2")
	shard.Exec("DROP DATABASE staging")
	shard.Exec("SELECT freshet.admit()")
	expect(t, a, nameSlots, "1")

	shard.Spec.Shards[0].Interlock = config.InterlockOff
	shard.Exec("SET SESSION AUTHORIZATION owner;" + setup.SQL(shard.Spec, 0, pgshard.TierRole) + ";RESET SESSION AUTHORIZATION")
	expect(t, a, nameSlots, "0")
}

func TestALoneServerTakesWritesAfterACrash(t *testing.T) {
	t.Parallel()
	for attribute, slots := range map[string]string{"REPLICATION": "1", "NOREPLICATION": "0"} {
		t.Run(attribute, func(t *testing.T) {
			t.Parallel()
			a := setUpByOwner(t, 0, attribute).Primary()
			expect(t, a, nameSlots, slots)
			crashAndStart(t, a)
			pgtest.Exec(t, a, write)
		})
	}
}

func TestACopyOfALoneServerTakesNoWriteUnderARoleThatMayReadNoFile(t *testing.T) {
	t.Parallel()
	for _, attribute := range []string{"REPLICATION", "NOREPLICATION"} {
		t.Run(attribute, func(t *testing.T) {
			t.Parallel()
			shard := setUpByOwner(t, 1, attribute)
			shard.Exec("CREATE OR REPLACE FUNCTION freshet.replicas() RETURNS integer LANGUAGE sql IMMUTABLE RETURN 0") // The copy is no member.
			if attribute == "REPLICATION" {                                                                             // The slot tells the copy even on the same port.
				shard.Exec("CREATE OR REPLACE FUNCTION freshet.place_of(admission bigint) RETURNS bigint LANGUAGE sql IMMUTABLE RETURN 5432")
			}
			shard.Settle()
			copied := shard.Members[1]
			shardtest.Must(t, copied.RestartAsPrimary(t.Context()))
			expect(t, copied, "freshet.replicas()", "0")
			expectError(t, copied, write, held)
		})
	}
}

func TestAReplicaIsHeldOnceTheSetUpsRoleHasLostItsFileRights(t *testing.T) {
	t.Parallel()
	shard := setUpByOwner(t, 1, "SUPERUSER")
	shard.Exec("ALTER ROLE owner NOSUPERUSER")
	shard.Settle()
	shardtest.Must(t, shard.Members[1].RestartAsPrimary(t.Context()))
	expectError(t, shard.Members[1], write, held)
}

func TestAPrimaryWithReplicasAndNoSlotNeedsNoNodeAfterACrash(t *testing.T) {
	t.Parallel()
	a := setUpByOwner(t, 1, "NOREPLICATION").Primary()
	crashAndStart(t, a)
	err := a.Exec(t.Context(), write)
	if err != nil && !strings.Contains(err.Error(), held) {
		t.Fatal(err)
	}
	knownbug.Expect(t, "same-timeline", err)
}
