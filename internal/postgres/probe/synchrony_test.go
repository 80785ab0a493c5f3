package probe

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
)

func listed(s origin.Sample) bool   { return len(s.SyncStandbys) > 0 }
func believed(s origin.Sample) bool { return listed(s) && !s.SyncPending }

func setSyncList(shard *shardtest.Shard, list string) {
	shard.Exec("ALTER SYSTEM SET synchronous_standby_names = '" + list + "'")
	shard.Exec("SELECT pg_reload_conf()")
}

// A stopped checkpointer reads no settings, just like one that is busy with a fast checkpoint.
func TestANewListOfStandbysIsBelievedOnlyOnceCommitsWaitForIt(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	primary := shard.Primary()
	early := open(t, shard, primary)
	early.take(none)
	checkpointer := pgtest.Value[int](t, primary, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
	shardtest.Must(t, syscall.Kill(checkpointer, syscall.SIGSTOP))
	resume := func() { shardtest.Must(t, syscall.Kill(checkpointer, syscall.SIGCONT)) }
	defer resume()
	setSyncList(shard, "absent")
	early.until("it has the list", listed)
	shard.Exec("INSERT INTO trips VALUES (1)") // It returns, although there is no such standby.

	probers := []testProber{early, open(t, shard, primary)}
	for i, p := range probers {
		for range 3 {
			shardtest.Await(t, "it looks again", func() bool { return p.session == nil || p.session.standbys.due() })
			if believed(p.take(none)) {
				t.Fatalf("prober %d believes a list that commits do not wait for", i)
			}
		}
	}
	resume()
	for _, p := range probers {
		p.until("a later checkpoint shows the list to be in force", func(s origin.Sample) bool {
			shard.Exec("CHECKPOINT")
			return believed(s)
		})
	}
}

func TestAListOfStandbysStaysBelievedUntilItIsEmptied(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	p := open(t, shard, shard.Primary())
	if !believed(p.take(none)) {
		t.Fatal("the list that the server started with is not believed")
	}
	setSyncList(shard, "other")
	if !believed(p.until("it has the new list", func(s origin.Sample) bool { return s.SyncStandbys[0] == "other" })) {
		t.Error("a change from one list to another is doubted")
	}
	if p.Close(); !believed(p.take(none)) {
		t.Error("a new connection doubts the list")
	}
	setSyncList(shard, "")
	p.until("the list is empty", func(s origin.Sample) bool { return !listed(s) })
	p.Close()
	setSyncList(shard, "other")
	if believed(p.until("it has the list again", listed)) {
		t.Error("the list is believed on evidence from before it was emptied")
	}
}

func TestAListThatIsEmptiedAndSetAgainBetweenTwoProbesIsDoubted(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	p := open(t, shard, shard.Primary())
	if !believed(p.take(none)) {
		t.Fatal("the list that the server started with is not believed")
	}
	setSyncList(shard, "")
	setSyncList(shard, "other")
	var broken error
	if believed(p.until("it has the new list", func(s origin.Sample) bool { return slices.Contains(s.SyncStandbys, "other") })) {
		broken = errors.New("no sample shows that commits did not wait")
	}
	knownbug.Expect(t, "K8", broken)
}
