package probe

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
)

func listed(s origin.Sample) bool   { return len(s.SyncStandbys) > 0 }
func believed(s origin.Sample) bool { return listed(s) && !s.SyncPending }

func setSyncList(shard *shardtest.Shard, list string) {
	shard.Exec("ALTER SYSTEM SET synchronous_standby_names = '" + list + "'")
	shard.Exec("SELECT pg_reload_conf()")
}

func lists(name string) func(origin.Sample) bool {
	return func(s origin.Sample) bool { return slices.Contains(s.SyncStandbys, name) }
}

// A stopped checkpointer reads no settings, just like one that is busy with a fast checkpoint.
func stopCheckpointer(t *testing.T, shard *shardtest.Shard) (resume func()) {
	pid := pgtest.Value[int](t, shard.Primary(), "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
	shardtest.Must(t, syscall.Kill(pid, syscall.SIGSTOP))
	resume = func() { shardtest.Must(t, syscall.Kill(pid, syscall.SIGCONT)) }
	t.Cleanup(resume)
	return resume
}

func keepsDoubting(t *testing.T, p testProber) {
	t.Helper()
	for range 3 {
		shardtest.Await(t, "it looks again", func() bool { return p.session == nil || p.session.standbys.due() })
		if believed(p.take(none)) {
			t.Fatal("the prober believes a list that commits may not wait for")
		}
	}
}

func TestANewListOfStandbysIsBelievedOnlyOnceCommitsWaitForIt(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	primary := shard.Primary()
	early := open(t, shard, primary)
	early.take(none)
	resume := stopCheckpointer(t, shard)
	setSyncList(shard, "absent")
	early.until("it has the list", listed)
	shard.Exec("INSERT INTO trips VALUES (1)") // It returns, although there is no such standby.

	probers := []testProber{early, open(t, shard, primary)}
	for _, p := range probers {
		keepsDoubting(t, p)
	}
	resume()
	for _, p := range probers {
		p.until("a later checkpoint shows the list to be in force", func(s origin.Sample) bool {
			shard.Exec("CHECKPOINT")
			return believed(s)
		})
	}
}

// startBelieved starts a shard with a synchronous replica, and a prober of its primary.
func startBelieved(t *testing.T) (*shardtest.Shard, testProber) {
	t.Helper()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	p := open(t, shard, shard.Primary())
	if !believed(p.take(none)) {
		t.Fatal("the list that the server started with is not believed")
	}
	return shard, p
}

func TestAReloadIsDoubtedUntilTheCheckpointerHasTakenIt(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux shows that")
	}
	shard, p := startBelieved(t)
	for _, name := range []string{"connected", "away"} {
		setSyncList(shard, name)
		if believed(p.until("it has the new list", lists(name))) {
			t.Errorf("no sample shows a reload that came while the prober was %s", name)
		}
		p.until("the doubt ends, with no commit or checkpoint", believed)
		p.Close()
		p.until("a new connection believes the list", believed)
		p.Close()
	}
	stopCheckpointer(t, shard)
	if !believed(p.take(none)) {
		t.Error("a new connection doubts a reload that the last one had evidence for")
	}
}

func TestAListThatIsEmptiedAndSetAgainBetweenTwoProbesIsDoubted(t *testing.T) {
	t.Parallel()
	shard, p := startBelieved(t)
	setSyncList(shard, "")
	awaitList(t, shard, "")
	shard.Exec("CHECKPOINT")
	stopCheckpointer(t, shard)
	setSyncList(shard, "absent")
	awaitList(t, shard, "absent")
	shard.Exec("INSERT INTO trips VALUES (1)") // It returns, although there is no such standby.
	keepsDoubting(t, p)
}

func TestAListThatWasEmptiedBeforeTheCheckpointerReadItIsDoubted(t *testing.T) {
	t.Parallel()
	shard, p := startBelieved(t)
	resume := stopCheckpointer(t, shard)
	setSyncList(shard, "absent")
	p.until("it has the new list", lists("absent"))
	shard.Exec("ALTER SYSTEM SET synchronous_standby_names = ''")
	resume()
	shard.Exec("INSERT INTO trips VALUES (1)")
	keepsDoubting(t, p)
}

const (
	hideFlag      = "CREATE OR REPLACE FUNCTION freshet.wait_flag() RETURNS boolean LANGUAGE sql RETURN NULL::boolean"
	dropSuperuser = "CREATE ROLE plain IN ROLE pg_read_all_stats; ALTER FUNCTION freshet.commit_waits OWNER TO plain"
)

// listAbsent reloads a list that no standby satisfies, and waits until the prober and the replica's sender have it.
func listAbsent(t *testing.T, shard *shardtest.Shard, p testProber) {
	t.Helper()
	setSyncList(shard, "absent")
	p.until("it has the new list", lists("absent"))
	shardtest.AwaitSQL(t, shard.Primary(), "SELECT NOT EXISTS (SELECT FROM pg_stat_replication WHERE sync_priority > 0)")
}

// holdCommit leaves the nth commit waiting for that standby.
func holdCommit(t *testing.T, shard *shardtest.Shard, n int) {
	t.Helper()
	pgtest.Connect(t, shard.Primary().DSN).PgConn().Exec(context.Background(), fmt.Sprintf("INSERT INTO trips VALUES (%d)", n))
	shardtest.AwaitSQL(t, shard.Primary(), fmt.Sprintf("SELECT count(*) = %d FROM pg_stat_activity WHERE wait_event = 'SyncRep'", n))
}

// showCheckpoints has the prober see the checkpointer at work.
func showCheckpoints(t *testing.T, shard *shardtest.Shard, p testProber) {
	t.Helper()
	shardtest.Await(t, "the prober's session has seen the checkpointer take the reload", func() bool {
		shard.Exec("CHECKPOINT")
		p.take(none)
		rows, err := postgres.Query(t.Context(), p.session.conn, "SELECT current_setting('freshet.since_reload')::jsonb ? 'xid'")
		shardtest.Must(t, err)
		return rows[0][0] == "t"
	})
}

func TestAListThatWasEmptiedAndPutBackWithNoReloadIsDoubted(t *testing.T) {
	t.Parallel()
	for name, limit := range map[string]string{"with the flag": "SELECT", "without the flag": hideFlag, "with no superuser": dropSuperuser} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shard, p := startBelieved(t)
			shard.Exec(limit)
			resume := stopCheckpointer(t, shard)
			listAbsent(t, shard, p)
			shard.Exec("ALTER SYSTEM SET synchronous_standby_names = ''")
			resume()
			shard.Exec("INSERT INTO trips VALUES (1)")
			shard.Exec("ALTER SYSTEM SET synchronous_standby_names = 'absent'")
			shard.Exec("INSERT INTO trips VALUES (2)") // It returns, although there is no such standby.
			keepsDoubting(t, p)
			showCheckpoints(t, shard, p)
			keepsDoubting(t, p)
		})
	}
}

func TestACommitThatWaitsIsNoEvidenceWhileTheCheckpointerHasYetToReload(t *testing.T) {
	t.Parallel()
	shard, p := startBelieved(t)
	stopCheckpointer(t, shard)
	listAbsent(t, shard, p)
	holdCommit(t, shard, 1)
	keepsDoubting(t, p)
}

func TestWithoutTheFlagAReloadIsDoubtedUntilACommitWaitsAfterACheckpoint(t *testing.T) {
	t.Parallel()
	for name, limit := range map[string]string{"with a superuser": hideFlag, "with no superuser": dropSuperuser} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shard, p := startBelieved(t)
			shard.Exec(limit)
			listAbsent(t, shard, p)
			holdCommit(t, shard, 1)
			keepsDoubting(t, p)
			showCheckpoints(t, shard, p)
			keepsDoubting(t, p)
			holdCommit(t, shard, 2)
			p.until("the doubt ends", believed)
		})
	}
}

func awaitList(t *testing.T, shard *shardtest.Shard, list string) {
	t.Helper()
	shardtest.Await(t, "sessions have the list", func() bool {
		return pgtest.Value[string](t, shard.Primary(), "SHOW synchronous_standby_names") == list
	})
}

func TestWithoutASuperusersSetUpAReloadThatChangesNothingKeepsTheQuorum(t *testing.T) {
	t.Parallel()
	shard, p := startBelieved(t)
	shard.Exec(dropSuperuser)
	shard.Exec("SELECT pg_reload_conf()")
	p.until("it has seen the reload", func(s origin.Sample) bool { return s.SyncPending })
	broken := errors.New("the list is still doubted after three commits")
	for id := range 3 {
		shard.Exec(fmt.Sprintf("INSERT INTO trips VALUES (%d)", id))
		shardtest.Await(t, "it looks again", func() bool { return p.session == nil || p.session.standbys.due() })
		if believed(p.take(none)) {
			broken = nil
		}
	}
	knownbug.Expect(t, "reload-doubt", broken)
}
