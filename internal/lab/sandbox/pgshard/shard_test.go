package pgshard_test

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// write inserts rising numbers until stop is called, which returns the last acknowledged one.
func write(t *testing.T, m *pgshard.Member) (stop func() int64) {
	conn := pgtest.Connect(t, m.DSN)
	pgtest.Exec(t, m, "TRUNCATE numbers")
	var acknowledged atomic.Int64
	done := make(chan struct{})
	go func() {
		defer close(done)
		for {
			if _, err := conn.Exec(context.Background(), "INSERT INTO numbers VALUES ($1)", acknowledged.Load()+1); err != nil {
				return
			}
			acknowledged.Add(1)
		}
	}()
	check(t, m.Await(t.Context(), "writes", "SELECT count(*) > 20 FROM numbers"))
	return func() int64 {
		m.Kill()
		<-done
		return acknowledged.Load()
	}
}

func TestFailoverLosesNoAcknowledgedWrite(t *testing.T) {
	shard := pgtest.Start(t, pgtest.Options{Replicas: 2})
	pgtest.Exec(t, shard.Primary(), "CREATE TABLE numbers (n bigint)")

	// Each round starts from the members that the last one rejoined.
	for _, round := range []struct {
		name  string
		upset func(old *pgshard.Member)
	}{
		{"crashed", (*pgshard.Member).Kill},
		{"still running", func(*pgshard.Member) {}},
		{"paused", (*pgshard.Member).Pause},
		{"stopped", func(old *pgshard.Member) { check(t, old.Stop(t.Context())) }},
	} {
		old := shard.Primary()
		stop := write(t, old)
		round.upset(old)
		promoted, err := shard.Failover(t.Context())
		check(t, err)
		acknowledged := stop()
		if kept := pgtest.Value[int64](t, promoted, "SELECT max(n) FROM numbers"); kept < acknowledged {
			t.Fatalf("primary %s: %d writes were acknowledged and %d kept", round.name, acknowledged, kept)
		}

		check(t, shard.Rejoin(t.Context(), old))
		pgtest.Exec(t, promoted, "INSERT INTO numbers VALUES (-1)")
		check(t, shard.CatchUp(t.Context()))
		const digest = "SELECT sum(n)::bigint FROM numbers"
		for _, m := range shard.Members {
			if got, want := pgtest.Value[int64](t, m, digest), pgtest.Value[int64](t, promoted, digest); got != want {
				t.Fatalf("primary %s: the rows of %s sum to %d, the new primary's to %d", round.name, m.Name, got, want)
			}
		}
	}
}

// An election reconfigures every replica, also one that another fault is just starting.
func TestAMemberMayBeReconfiguredWhileItStarts(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{Replicas: 1}).Replicas()[0]
	m.Kill()
	started := make(chan error, 1)
	go func() { started <- m.Start(t.Context()) }()
	for m.PID() == 0 && len(started) == 0 {
		runtime.Gosched()
	}
	if err := errors.Join(m.SetApplyDelay(0), <-started); err != nil {
		t.Error(err)
	}
}
