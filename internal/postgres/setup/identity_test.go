package setup_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// copyDisk gives a member the files of another, which it stops for that. No backup's label comes of it.
func copyDisk(t *testing.T, from, to *pgshard.Member) {
	t.Helper()
	shardtest.Must(t, from.Stop(t.Context()))
	to.Kill()
	shardtest.Must(t, os.RemoveAll(to.DataDir))
	shardtest.Must(t, exec.CommandContext(t.Context(), "cp", "-a", from.DataDir, to.DataDir).Run())
	shardtest.Must(t, from.Start(t.Context()))
	shardtest.Must(t, to.Start(t.Context()))
}

func TestAReplicaThatIsStartedAsAPrimaryTakesNoWrite(t *testing.T) {
	t.Parallel()
	replicas := map[string]func(t *testing.T, shard *shardtest.Shard, a, b *pgshard.Member) *pgshard.Member{
		"from a base backup, with the same host name and port": func(_ *testing.T, shard *shardtest.Shard, _, b *pgshard.Member) *pgshard.Member {
			shard.Exec("CREATE OR REPLACE FUNCTION freshet.place_id() RETURNS bigint LANGUAGE sql RETURN 7")
			shard.Exec("SELECT freshet.admit()")
			return b
		},
		"from a snapshot": func(t *testing.T, _ *shardtest.Shard, a, b *pgshard.Member) *pgshard.Member {
			copyDisk(t, a, b)
			return b
		},
		"the former primary": func(t *testing.T, shard *shardtest.Shard, a, b *pgshard.Member) *pgshard.Member {
			shardtest.Must(t, a.Stop(t.Context()))
			shardtest.Must(t, shard.Promote(t.Context(), b))
			shardtest.Must(t, shard.Rejoin(t.Context(), a))
			shard.Exec("CHECKPOINT")
			return a
		},
	}
	for name, prepare := range replicas {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true})
			m := prepare(t, shard, shard.Members[0], shard.Members[1])
			shard.Settle()
			shardtest.Must(t, m.RestartAsPrimary(t.Context()))
			expect(t, m, "freshet.wal_timeline(), freshet.unadmitted()", pgtest.Value[string](t, shard.Primary(), "SELECT (freshet.wal_timeline(), true)::text"))
			expectError(t, m, write, held)
			m.Kill()
			shardtest.Must(t, m.Start(t.Context()))
			expectError(t, m, write, held)
		})
	}
}

func TestAPlainRestartNeedsNeitherANodeNorTheMark(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true})
	shard.Settle()
	shardtest.Must(t, shard.Promote(t.Context(), shard.Members[1]))
	pgtest.Exec(t, shard.Members[1], "SELECT freshet.admit()")
	for _, m := range shard.Members {
		shardtest.Must(t, os.Remove(filepath.Join(m.DataDir, "pg_stat_tmp", pgtest.Value[string](t, m, "SELECT freshet.mark_name()"))))
		m.Kill()
		shardtest.Must(t, m.Start(t.Context()))
		pgtest.Exec(t, m, write)
	}
}

func TestTheBackupsLabelMayBeDeletedUnderOpenSessions(t *testing.T) {
	t.Parallel()
	m := promoted(t, specOf(1), tripsSQL, "SELECT")
	pgtest.Exec(t, m, "SELECT freshet.admit()")
	old := pgtest.Connect(t, m.DSN)
	run(t, old, "SET statement_timeout = '20s'; SELECT freshet.await_admission(); "+write)
	shardtest.Must(t, os.Remove(filepath.Join(m.DataDir, "backup_label.old")))
	pgtest.Exec(t, m, write)
	run(t, old, write)
}

func TestALoneServerNeedsNoNodeInANewPlace(t *testing.T) {
	t.Parallel()
	m := shardtest.StartWithTrips(t, pgtest.Options{}).Primary()
	// A test cannot rename its host. That would change the place.
	pgtest.Exec(t, m, "CREATE OR REPLACE FUNCTION freshet.place_id() RETURNS bigint LANGUAGE sql RETURN 7")
	pgtest.Exec(t, m, "CREATE OR REPLACE FUNCTION freshet.whereabouts() RETURNS text LANGUAGE sql RETURN 'elsewhere'")
	expect(t, m, "freshet.disk_mark(), pg_sequence_last_value('freshet.admitted') = freshet.admission()", "(1,f)")
	pgtest.Exec(t, m, write)
}

// A has no backup's label, and the mark of its own time as the primary.
func TestAPrimaryThatHasFollowedAnotherOnItsTimelineTakesNoWrite(t *testing.T) {
	t.Parallel()
	expectFormerPrimaryHeld(t, shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true}))
}

func expectFormerPrimaryHeld(t *testing.T, shard *shardtest.Shard) {
	t.Helper()
	a, b := shard.Members[0], shard.Members[1]
	pgtest.Exec(t, a, "ALTER SYSTEM SET primary_conninfo = '"+b.DSN+"'")
	shard.Settle()
	shardtest.Must(t, a.Stop(t.Context()))
	shardtest.Must(t, b.RestartAsPrimary(t.Context()))
	pgtest.Exec(t, b, "SELECT freshet.admit()")
	shardtest.Must(t, os.WriteFile(filepath.Join(a.DataDir, "standby.signal"), nil, 0o600))
	shardtest.Must(t, a.Start(t.Context()))
	shardtest.AwaitSQL(t, a, "SELECT last_value = "+pgtest.Value[string](t, b, "SELECT freshet.admission()::text")+" FROM freshet.admitted")
	shardtest.Must(t, a.RestartAsPrimary(t.Context()))
	expectError(t, a, write, held)
}

func TestTheSetUpsRoleMayLoseAndGainItsFileRights(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true})
	shard.Exec("DROP SCHEMA freshet CASCADE; DROP PUBLICATION freshet; CREATE ROLE dba SUPERUSER")
	shard.Exec("SET SESSION AUTHORIZATION dba;" + setup.SQL(shard.Spec, 0, pgshard.TierRole) + ";RESET SESSION AUTHORIZATION")
	for _, rights := range []string{"NOSUPERUSER", "SUPERUSER", "NOSUPERUSER"} {
		shard.Exec("ALTER ROLE dba " + rights)
		run(t, pgtest.Connect(t, shard.Primary().DSN), write)
	}
	shard.Settle()
	shardtest.Must(t, shard.Promote(t.Context(), shard.Members[1]))
	expectError(t, shard.Members[1], write, held)
}

func TestAnOpenSessionDoesNotRecordAnOutdatedAdmission(t *testing.T) {
	t.Parallel()
	m := promoted(t, specOf(1), tripsSQL, "SELECT")
	pooled := pgtest.Connect(t, m.DSN)
	run(t, pooled, "SELECT freshet.admit(); SELECT freshet.await_admission(); "+write)
	shardtest.Must(t, os.Remove(filepath.Join(m.DataDir, "backup_label.old")))
	pgtest.Exec(t, m, write)
	run(t, pooled, write)
	expect(t, m, "freshet.disk_mark(), pg_sequence_last_value('freshet.admitted') = freshet.admission()", "(2,t)")
}
