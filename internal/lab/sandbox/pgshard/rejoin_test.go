package pgshard_test

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func fail(ctx context.Context, t *testing.T, shard *pgshard.Shard) *pgshard.Member {
	t.Helper()
	shard.Primary().Kill()
	promoted, err := shard.Failover(ctx)
	check(t, err)
	return promoted
}

// rejoins checks that the member comes to hold just the primary's rows.
func rejoins(t *testing.T, shard *pgshard.Shard, m *pgshard.Member) {
	t.Helper()
	check(t, shard.Rejoin(t.Context(), m))
	pgtest.Exec(t, shard.Primary(), "INSERT INTO numbers VALUES (-1)")
	check(t, shard.CatchUp(t.Context()))
	const digest = "SELECT sum(n)::bigint FROM numbers"
	if got, want := pgtest.Value[int64](t, m, digest), pgtest.Value[int64](t, shard.Primary(), digest); got != want {
		t.Fatalf("the rows of %s sum to %d, the primary's to %d", m.Name, got, want)
	}
}

// A replica that missed a promotion gives its own timeline the same number, and pg_rewind then sees no fork.
func TestAPrimaryRejoinsOneWhoseTimelineHasTheSameNumber(t *testing.T) {
	t.Parallel()
	shard := pgtest.Start(t, pgtest.Options{Replicas: 2, Async: true})
	pgtest.Exec(t, shard.Primary(), "CREATE TABLE numbers (n bigint)")
	check(t, shard.CatchUp(t.Context()))
	absent := shard.Members[2]
	absent.Kill()
	first := fail(t.Context(), t, shard)
	pgtest.Exec(t, first, "INSERT INTO numbers SELECT generate_series(1, 10000)")
	check(t, first.Stop(t.Context()))
	check(t, absent.Start(t.Context()))
	second := fail(t.Context(), t, shard)
	pgtest.Exec(t, second, "INSERT INTO numbers SELECT generate_series(1, 10)")
	rejoins(t, shard, first)
}

// A rewound member answers no query until it has the log that its source wrote during the rewind.
func TestAnElectionDoesNotWaitForAMemberWhoseSourceDiedAfterTheRewind(t *testing.T) {
	t.Parallel()
	const unreachable = "127.0.0.1:0"
	shard := pgtest.Start(t, pgtest.Options{Replicas: 2, Async: true, Via: func(m *pgshard.Member) (string, error) {
		if m.Name == "s0m1" {
			return unreachable, nil
		}
		return m.Addr, nil
	}})
	old, source := shard.Members[0], shard.Members[1]
	pgtest.Exec(t, old, "CREATE TABLE numbers (n bigint)")
	check(t, shard.CatchUp(t.Context()))
	old.Kill()
	check(t, shard.Promote(t.Context(), source))
	stop := write(t, source)

	term, endTerm := context.WithCancel(t.Context())
	defer endTerm()
	ended := make(chan error, 1)
	go func() { ended <- shard.Rejoin(term, old) }()
	for old.PID() == 0 && len(ended) == 0 {
		runtime.Gosched()
	}
	stop()
	endTerm()
	if err := <-ended; err == nil {
		t.Fatal("the member streamed from a source that it cannot reach")
	}

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	// If the source wrote nothing late in the rewind, the member has all that it needs, and wins.
	if fail(ctx, t, shard) != old {
		rejoins(t, shard, old)
	}
}

func TestAMemberIsNoReplicaWhileItsDataIsReplaced(t *testing.T) {
	t.Parallel()
	shard := pgtest.Start(t, pgtest.Options{Replicas: 1, Async: true})
	pgtest.Exec(t, shard.Primary(), "CREATE TABLE numbers (n bigint)")
	m := shard.Members[1]
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if shard.Rejoin(ended, m) == nil || len(shard.Replicas()) != 0 {
		t.Fatal("a member whose rejoin was cut short counts as a replica")
	}
	rejoins(t, shard, m)
}
