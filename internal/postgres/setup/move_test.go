package setup_test

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/postgres/setup"
	"github.com/freshet/freshet/internal/postgres/shardtest"
	"github.com/freshet/freshet/internal/sandbox/pgshard"
	"github.com/freshet/freshet/internal/sandbox/pgtest"
)

func TestNoEpochIsGivenOutWhileAFailoverCouldUndoTheRelease(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 2, Async: true})
	primary, replica := shard.Primary(), shard.Members[2]
	expect(t, primary, "coalesce(freshet.release('{0}'), freshet.release('{0}'))", "")
	expect(t, primary, "freshet.release('{0}')", "2")

	// The replica falls silent between the two calls' waits, and misses the release.
	conn := pgtest.Connect(t, primary.DSN)
	_, err := conn.Exec(t.Context(), "BEGIN; SELECT freshet.release('{1}')")
	shardtest.Must(t, err)
	replica.Pause()
	_, err = conn.Exec(t.Context(), "COMMIT")
	shardtest.Must(t, err)
	expectError(t, primary, "SELECT freshet.release('{1}')", "only 1 of 2 replicas")
	replica.Resume()
	expect(t, primary, "freshet.release('{1}')", "3")
}

func TestAMoveWaitsForAReplicaThatIsDownUntilItIsCountedOut(t *testing.T) {
	for _, step := range []string{"release('{1}')", "take('{1}', 1)"} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 2, Async: true})
			primary := shard.Primary()
			shard.Members[2].Kill()
			shardtest.AwaitSQL(t, primary, "SELECT count(*) = 1 FROM pg_stat_replication")
			expectError(t, primary, "SELECT freshet."+step, "only 1 of 2 replicas")
			expect(t, primary, "SELECT epoch FROM freshet.shard", "1")
			shard.Exec("SET freshet.replicas = 1; SELECT freshet." + step)
			expect(t, primary, "SELECT epoch FROM freshet.shard", "2")
		})
	}
}

func TestATakeAfterAFailoverNeedsACopyFromTheNewTimeline(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true})
	old, successor := shard.Members[0], shard.Members[1]
	expect(t, old, "freshet.take('{0}', 5)", "6")
	before := noteTimeline(t, old)
	shardtest.AwaitSQL(t, successor, "SELECT epoch = 6 FROM freshet.shard")
	old.Kill()
	pgtest.Exec(t, successor, "SELECT pg_promote()")

	const alone = "SET freshet.replicas = 0; "
	pgtest.Exec(t, successor, alone+"SELECT freshet.take('{0}', 5)") // it survived, and so did its copy
	expectError(t, successor, alone+"SELECT freshet.take('{1}', 7)", "may have discarded copied rows")
	pgtest.Exec(t, successor, alone+setup.SQL(shard.Spec, 0, pgshard.TierRole))
	expectError(t, successor, alone+"SELECT freshet.take('{1}', 7)", "may have discarded copied rows")
	expectError(t, successor, alone+before+"SELECT freshet.take('{1}', 7)", "may have discarded copied rows")
	expect(t, successor, "SELECT epoch FROM freshet.shard", "6")
	pgtest.Exec(t, successor, alone+noteTimeline(t, successor)+"SELECT freshet.take('{1}', 7)")
	expect(t, successor, "SELECT epoch FROM freshet.shard", "8")
}

// noteTimeline is the first step of a move. It returns the statement that goes before the take.
func noteTimeline(t *testing.T, m *pgshard.Member) string {
	t.Helper()
	return fmt.Sprintf("SET freshet.copied_on = %d; ", pgtest.Value[int32](t, m, "SELECT freshet.timeline()"))
}

func TestATakeOutlastsACheckpointAndASetUpButNotABackendsCrash(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(2), 1)
	noted := noteTimeline(t, primary)
	pgtest.Exec(t, primary, "SELECT pg_switch_wal(); CHECKPOINT")
	pgtest.Exec(t, primary, setup.SQL(specOf(2), 1, pgshard.TierRole))
	pgtest.Exec(t, primary, "SET TimeZone = 'Asia/Tokyo'; SET DateStyle = German; "+noted+"SELECT freshet.take('{0}', 2)")

	// The postmaster stays, but commits that were not flushed are gone.
	pid := pgtest.Connect(t, primary.DSN).PgConn().PID()
	shardtest.Must(t, syscall.Kill(int(pid), syscall.SIGKILL))
	shardtest.Await(t, "the server has recovered", func() bool {
		gone, err := pgshard.Value[bool](t.Context(), primary, "SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = $1)", pid)
		return err == nil && gone
	})
	expectError(t, primary, noted+"SELECT freshet.take('{2}', 2)", "may have discarded copied rows")
}

func TestAQuorumReleasesInOneCall(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 2})
	shard.Members[2].Kill()
	expect(t, shard.Primary(), "freshet.release('{0}')", "2")
}

func TestWithoutAQuorumOneCallIsEnoughOnlyIfCommitsWaitForEveryReplica(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{Replicas: 2})
	shard.Spec.Shards[0].Acks = config.AcksPrimary
	shard.SetUp(shardtest.Trips)
	primary := shard.Primary()
	expect(t, primary, "freshet.release('{0}')", "")

	both := fmt.Sprintf("ANY 2 (%s, %s)", shard.Members[1].Name, shard.Members[2].Name)
	shard.Exec("ALTER SYSTEM SET synchronous_standby_names = '" + both + "'")
	shard.Exec("SELECT pg_reload_conf()")
	shardtest.AwaitSQL(t, primary, "SELECT current_setting('synchronous_standby_names') = '"+both+"'")
	expect(t, primary, "freshet.release('{1}')", "3")
}

// These are the grants that a role needed under the first set-up.
func TestARoleThatMayMoveBucketsNeedsNoOtherFunction(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(1), 0)
	pgtest.Exec(t, primary, `CREATE ROLE mover; GRANT ALL ON freshet.shard, freshet.ownership TO mover;
		GRANT EXECUTE ON FUNCTION freshet.begin_move, freshet.release, freshet.take TO mover`)
	pgtest.Exec(t, primary, "SET ROLE mover; SELECT freshet.take('{0}', freshet.release('{0}'))")
	expect(t, primary, "SELECT epoch FROM freshet.ownership WHERE bucket = 0 AND owned", "3")
}

func TestAStandbyThatIsNoMemberDoesNotStandInForOne(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{Replicas: 2, Async: true})
	primary := shard.Primary()
	shard.Spec.Shards[0].Members = shard.Spec.Shards[0].Members[:2]
	shardtest.AwaitSQL(t, primary, "SELECT count(replay_lsn) = 2 FROM pg_stat_replication")
	shard.SetUp(shardtest.Trips)
	shard.Members[1].Kill()
	shardtest.AwaitSQL(t, primary, "SELECT count(*) = 1 FROM pg_stat_replication")
	expectError(t, primary, "SELECT freshet.release('{1}')", "only 1 of 2 replicas")
}
