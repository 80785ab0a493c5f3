package doctor

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

func TestNoPromotionIsAdvisedWhileThePrimaryMayRun(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true})
	marked := with(shard, func(s *config.Shard) { s.Members[0].Out = true })
	unlisted := with(shard, func(s *config.Shard) { s.Members = s.Members[1:] })
	expect(t, marked, "freshet member in 0 s0m0")
	expect(t, unlisted, "promote nothing")

	shardtest.Must(t, shard.Primary().Stop(t.Context()))
	shardtest.AwaitSQL(t, shard.Members[1], "SELECT count(*) = 0 FROM pg_stat_wal_receiver")
	expect(t, marked, "make sure that it has stopped and cannot start again, and only then promote")

	shardtest.Must(t, shard.Members[0].Start(t.Context()))
	pgtest.Exec(t, shard.Members[1], "SELECT pg_promote()")
	pgtest.Exec(t, shard.Members[1], admit)
	expect(t, marked, "fault: shard 0: member s0m0 is marked out, but runs as a primary beside s0m1")
}

func TestNoFixMakesCommitsWaitForReplicasThatAreDown(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	primary := shard.Primary()
	shard.Exec("CREATE ROLE batch; ALTER ROLE batch SET synchronous_commit = local")
	shardtest.Must(t, shard.Members[1].Stop(t.Context()))
	shardtest.AwaitSQL(t, primary, "SELECT count(*) = 0 FROM pg_stat_replication")
	const down, caution = "that the server is running", "or this stops commits"
	reconfigure(t, primary, "synchronous_commit", "local")
	for _, f := range expect(t, shard.Spec, down, "synchronous_commit is local", "RESET synchronous_commit").Findings[1:] {
		if !strings.Contains(f.Fix, caution) {
			t.Errorf("%s: the fix is %q", f.Problem, f.Fix)
		}
	}
	pgtest.Exec(t, primary, "DROP ROLE batch")
	reconfigure(t, primary, "synchronous_standby_names", "")
	reconfigure(t, primary, "synchronous_commit", "on")
	expect(t, shard.Spec, down, caution)
}

func TestNoFixLowersTheNumberOfCopies(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 2})
	reconfigure(t, shard.Primary(), "synchronous_standby_names", "ANY 2 (*)")
	expect(t, shard.Spec, "synchronous_standby_names = 'ANY 2 (")
}

func TestASetUpThatWouldUnpublishATableSaysSo(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	stale := shard.Spec
	shard.Spec.Tables = []config.Table{stale.Tables[0], {Name: "stops"}}
	shard.SetUp("CREATE TABLE stops (id int PRIMARY KEY)")
	expect(t, stale, `if no node caches "public"."stops", which this unpublishes`)
}

func TestAChangeMayNotListAShardUnderAnotherNumber(t *testing.T) {
	t.Parallel()
	_, spec := tripsOnTwoShards(t)
	swapped, lone, doubled := spec, spec, spec
	swapped.Shards = []config.Shard{spec.Shards[1], spec.Shards[0]}
	lone.Shards, doubled.Shards = spec.Shards[:1], []config.Shard{spec.Shards[0], spec.Shards[0]}
	change := func(was, next config.Spec) error {
		return CheckChange(t.Context(), was, next, nil)
	}
	for _, slip := range [][2]config.Spec{{spec, swapped}, {lone, doubled}} {
		// A member that is slow to answer holds up no change.
		shardtest.Await(t, "the refusal", func() bool {
			err := change(slip[0], slip[1])
			return err != nil && strings.Contains(err.Error(), "was set up as shard")
		})
	}
	shardtest.Must(t, change(lone, spec))
}

func TestAChangeMayNotGiveAShardALoginThatItRefuses(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	next := with(shard, func(s *config.Shard) {
		s.Members[0].URL = strings.Replace(s.Members[0].URL, "//"+pgshard.TierRole, "//second", 1)
	})
	change := func() error { return CheckChange(t.Context(), shard.Spec, next, nil) }
	isRefused := func(reason string) {
		shardtest.Await(t, reason, func() bool { return strings.Contains(fmt.Sprint(change()), reason) })
	}
	isRefused(`role "second" does not exist`)
	shard.Exec("CREATE ROLE second LOGIN REPLICATION")
	isRefused("first run the output of freshet setup")
	shard.Exec("GRANT " + pgshard.TierRole + " TO second")
	shardtest.Await(t, "the change", func() bool { return change() == nil })
}

func TestAReplicaOfATimelineWithNoPrimaryIsNamed(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true})
	replica := shard.Members[1]
	pgtest.Exec(t, replica, "SELECT pg_promote()")
	shardtest.Must(t, replica.Stop(t.Context()))
	shardtest.Must(t, os.WriteFile(filepath.Join(replica.DataDir, "standby.signal"), nil, 0o644))
	shardtest.Must(t, replica.Start(t.Context()))
	const parted = "member s0m1 follows timeline 2, whose primary is not seen, and member s0m0 has gone on with timeline 1"
	expect(t, shard.Spec, parted, "is a primary on timeline 1")
	expect(t, shard.Spec, "run freshet member out 0 s0m1", "is a primary on timeline 1")
	marked := with(shard, func(s *config.Shard) { s.Members[0].Out = true })
	expect(t, marked, parted)

	shardtest.Must(t, replica.Stop(t.Context()))
	expect(t, marked, "that the server is running", "it may have been deposed by s0m1")
}

func TestTheRightThatTokensNeedIsChecked(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	shard.Exec(`CREATE ROLE "Owner"; GRANT USAGE ON SCHEMA freshet TO "Owner"; ALTER FUNCTION freshet.await_quorum OWNER TO "Owner"`)
	const grant = `GRANT pg_read_all_stats TO "Owner"`
	expect(t, shard.Spec, grant, `role "Owner" owns 1 object`)
	shard.Exec(grant)
	expect(t, shard.Spec, `role "Owner" owns 1 object`)
}
