package probe

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
)

type testProber struct {
	*Prober
	t testing.TB
}

// open returns a prober that keeps its session, and so its locks, however slow its test is. A new session would also see everything anew.
func open(t testing.TB, shard *shardtest.Shard, m *pgshard.Member) testProber {
	p := openAsNode(t, shard, m)
	p.lifetime = time.Hour
	return p
}

// openAsNode returns a prober whose session ends after LockLifetime of silence.
func openAsNode(t testing.TB, shard *shardtest.Shard, m *pgshard.Member) testProber {
	p := New(shard.Target(m))
	t.Cleanup(p.Close)
	return testProber{p, t}
}

func (p testProber) take(locks origin.Locks) origin.Sample {
	p.t.Helper()
	sample, err := p.Probe(p.t.Context(), locks)
	shardtest.Must(p.t, err)
	return sample
}

// until probes, through errors, until a sample satisfies the condition.
func (p testProber) until(what string, holds func(origin.Sample) bool) (sample origin.Sample) {
	p.t.Helper()
	shardtest.Await(p.t, what, func() bool {
		var err error
		sample, err = p.Probe(p.t.Context(), none)
		return err == nil && holds(sample)
	})
	return sample
}

func TestMembersOfAShardAgreeOnAllButWhoTheyAre(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 2})
	written := shard.Flushed()
	xid := pgtest.Value[int64](t, shard.Primary(), "INSERT INTO trips VALUES (1) RETURNING txid_current()")
	shard.Settle()

	primary := open(t, shard, shard.Primary()).take(none)
	if !primary.Primary || primary.Held <= written || primary.Replayed != primary.Held || primary.After < primary.Held ||
		!primary.Snapshot.Shows(origin.XID(xid)) || primary.Snapshot.Shows(origin.XID(xid+100)) ||
		!slices.Contains(primary.SyncStandbys, shard.Members[1].Name) {
		t.Errorf("primary: %+v", primary)
	}
	if age := time.Since(time.UnixMicro(int64(primary.Clock))); age.Abs() > time.Minute || primary.Started >= primary.Clock {
		t.Errorf("the primary started at %d and its clock shows %d", primary.Started, primary.Clock)
	}
	if table := primary.Catalog.Tables[0]; table.Problem != "" || len(primary.Ownership.Claims) != shard.Spec.Routing.Buckets {
		t.Errorf("table %+v, ownership %+v", table, primary.Ownership)
	}
	for _, m := range shard.Replicas() {
		replica := open(t, shard, m).take(none)
		if replica.Primary || replica.Replayed <= written || replica.Held < replica.Replayed || replica.After < replica.Replayed ||
			!replica.History.Equal(primary.History) || replica.Started == primary.Started ||
			replica.Catalog.Fingerprint != primary.Catalog.Fingerprint {
			t.Errorf("replica: %+v", replica)
		}
	}
}

func TestAnyTwoMembersHoldEveryAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 2})
	a, b := open(t, shard, shard.Members[1]), open(t, shard, shard.Members[2])
	for _, m := range shard.Replicas() {
		shardtest.Must(t, m.SetApplyDelay(time.Hour))
	}
	writer := pgtest.Connect(t, shard.Primary().DSN)
	for i := range 200 {
		var inside wal.LSN // a position before the end of the commit
		shardtest.Must(t, writer.QueryRow(t.Context(),
			"INSERT INTO trips VALUES ($1) RETURNING (pg_current_wal_insert_lsn() - '0/0')::bigint", i).Scan(&inside))
		if held := max(a.take(none).Held, b.take(none).Held); held <= inside {
			t.Fatalf("write %d committed after %s, but the replicas hold %s", i, inside, held)
		}
	}
	if sample := a.take(none); sample.Replayed >= sample.Held || sample.After != sample.Replayed+1 {
		t.Errorf("a replica that applies late: %+v", sample)
	}
}

func TestCatalogAndOwnershipAreReplacedOnlyWhenTheyChange(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{Replicas: 1})
	shard.Spec.Shards, shard.Spec.Routing.InitialShards = append(shard.Spec.Shards, config.Shard{}), 1
	shard.SetUp(shardtest.Trips)
	p := open(t, shard, shard.Members[1])
	last := p.take(none)
	for _, step := range []struct {
		sql                string
		catalog, ownership bool
	}{
		{"INSERT INTO trips VALUES (1)", false, false},
		{"VACUUM ANALYZE trips", false, false},
		{"GRANT SELECT ON trips TO PUBLIC", true, false},
		{"SELECT freshet.release('{3}')", false, false}, // which only closes it
		{"SELECT freshet.release('{3}')", false, true},
		{"ALTER TABLE trips ADD note text", true, false},
		{"ALTER TABLE trips RENAME TO away; ALTER TABLE away RENAME TO trips", true, false},
		{"DROP PUBLICATION freshet", true, false},
	} {
		shard.Exec(step.sql)
		shard.Settle()
		sample := p.take(none)
		if (sample.Catalog != last.Catalog) != step.catalog || (sample.Ownership != last.Ownership) != step.ownership {
			t.Errorf("%s: new catalog %t, new ownership %t", step.sql, sample.Catalog != last.Catalog, sample.Ownership != last.Ownership)
		}
		p.Close()
		if last = p.take(none); last.Catalog != sample.Catalog || last.Ownership != sample.Ownership {
			t.Errorf("%s: reconnecting looked like a change", step.sql)
		}
	}
	if last.Ownership.Claims[3].Owned || last.Catalog.Tables[0].Problem == "" {
		t.Errorf("claim %+v, table %+v", last.Ownership.Claims[3], last.Catalog.Tables[0])
	}
}

func TestAMissingSetUpIsAProblemOfTheTables(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{})
	shard.Exec(shardtest.Trips)
	p := open(t, shard, shard.Primary())
	expectProblem := func() {
		t.Helper()
		sample := p.take(both)
		if !strings.Contains(sample.Catalog.Tables[0].Problem, "freshet setup") || len(sample.Ownership.Claims) != 0 || sample.Locked != both {
			t.Fatalf("%+v, %+v", sample, sample.Catalog)
		}
	}
	expectProblem()
	shard.SetUp("SELECT")
	p.until("the table is served", func(s origin.Sample) bool { return s.Catalog.Tables[0].Problem == "" })
	shard.Exec("DELETE FROM freshet.shard")
	expectProblem()
	shard.Exec("DROP SCHEMA freshet CASCADE")
	expectProblem()
}

func TestAPromotionShowsOnConnectionsThatWereAlreadyOpen(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 2})
	old := open(t, shard, shard.Primary())
	promoted, follower := open(t, shard, shard.Members[1]), open(t, shard, shard.Members[2])
	before := promoted.take(none)
	follower.take(none)

	shardtest.Must(t, shard.Promote(t.Context(), shard.Members[1]))
	shard.Exec("SELECT freshet.admit(); INSERT INTO trips VALUES (1)")
	after := promoted.take(none)
	fork, _ := after.History.End(1)
	if !after.Primary || after.History.Timeline != 2 || fork < before.Replayed || after.Held <= fork ||
		after.Snapshot.Next == 0 || after.Started != before.Started {
		t.Errorf("before %+v, after %+v", before, after)
	}
	follower.until("the follower is on the new timeline", func(s origin.Sample) bool { return s.History.Equal(after.History) })
	if deposed := old.take(none); !deposed.Primary || deposed.History.Timeline != 1 {
		t.Errorf("the deposed primary: %+v", deposed)
	}
}

func TestEveryKindOfRestartChangesStarted(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true})
	replica := shard.Members[1]
	p := open(t, shard, replica)
	first := p.take(none).Started

	shardtest.Must(t, replica.Stop(t.Context()))
	shardtest.Must(t, replica.Start(t.Context()))
	second := p.take(none).Started // on the first try, though the old connection is dead
	if second == first {
		t.Error("a restart went unnoticed")
	}

	// The postmaster outlives the crash of a backend, and restarts all the rest.
	shardtest.Must(t, syscall.Kill(int(p.session.conn.PID()), syscall.SIGKILL))
	p.until("the crash shows", func(s origin.Sample) bool { return s.Started != second })
}

func TestACrashChangesStartedThoughTheClockHasBeenSetBack(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	shard.Exec(`ALTER FUNCTION pg_catalog.pg_postmaster_start_time RENAME TO real_start_time;
		CREATE FUNCTION pg_catalog.pg_postmaster_start_time() RETURNS timestamptz LANGUAGE sql STABLE RETURN real_start_time() + '1 hour'`)
	p := open(t, shard, shard.Primary())
	first := p.take(none).Started
	shardtest.Must(t, syscall.Kill(int(p.session.conn.PID()), syscall.SIGKILL))
	p.until("the crash shows", func(s origin.Sample) bool { return s.Started != first })
}

func TestCancellingEndsAProbeOfAMemberThatSaysNothing(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	p := open(t, shard, shard.Primary())
	p.take(both)
	shard.Primary().Pause()
	for _, stage := range []string{"probing", "connecting"} {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		if _, err := p.Probe(ctx, both); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s: %v", stage, err)
		}
		cancel()
	}
	shard.Primary().Resume()
	p.until("the member answers again", func(origin.Sample) bool { return true })
}

// stalling holds up whoever asks whether it is done.
type stalling struct {
	context.Context //nolint:containedctx // it is a context
	stall           func()
}

func (s stalling) Done() <-chan struct{} {
	s.stall()
	return s.Context.Done()
}

func TestAProbeOutlastsAStallThatEndsItsNewSession(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	p := openAsNode(t, shard, shard.Primary())
	var stalled *connection
	sample, err := p.Probe(stalling{t.Context(), func() {
		if stalled == nil && p.session != nil {
			stalled = p.session
			shardtest.Await(t, "the member ends the idle session", func() bool {
				return pgtest.Value[bool](t, shard.Primary(),
					fmt.Sprintf("SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = %d)", stalled.conn.PID()))
			})
		}
	}}, both)
	if err != nil || stalled == nil || sample.LockedAnew != both {
		t.Errorf("stalled %t, got %+v, %v", stalled != nil, sample, err)
	}
}

func TestAProbeWaitsForNoLockOnACachedTable(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	_, err := pgtest.Connect(t, shard.Primary().DSN).Exec(t.Context(), "BEGIN; ALTER TABLE trips ADD note text")
	shardtest.Must(t, err)
	if s := open(t, shard, shard.Primary()).take(none); s.Catalog.Tables[0].Problem != "" {
		t.Error(s.Catalog.Tables[0].Problem)
	}
}

func TestAHistoryFileGivesItsForks(t *testing.T) {
	forks, _, err := parseForks("1\t0/3000158\tno recovery target specified\n\n# a note\n3\t1/A0\tat restore point \"x\"\n")
	if want := []wal.Position{{Timeline: 1, LSN: 0x3000158}, {Timeline: 3, LSN: 0x1000000A0}}; err != nil || !slices.Equal(forks, want) {
		t.Errorf("got %v, %v", forks, err)
	}
	if _, _, err := parseForks("1\n"); err == nil {
		t.Error("a line with no LSN was accepted")
	}
}

func BenchmarkProbe(b *testing.B) {
	shard := shardtest.StartWithTrips(b, pgtest.Options{Replicas: 1})
	for i, role := range []string{"primary", "replica"} {
		b.Run(role, func(b *testing.B) {
			p := open(b, shard, shard.Members[i])
			p.take(both)
			b.ReportAllocs()
			for b.Loop() {
				p.take(both)
			}
		})
	}
}

func TestAProblemThatNoMarkWatchesIsNotKept(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{})
	p := open(t, shard, shard.Primary())
	// Keepers hold on to this sample's catalog until there is a set-up, also once the table exists.
	if got := p.take(both).Catalog.Tables[0].Problem; got != notSetUp {
		t.Errorf("without the table: got %q", got)
	}
	shard.Exec(shardtest.Trips)
	if got := p.take(both).Catalog.Tables[0].Problem; got != notSetUp {
		t.Errorf("with the table: got %q", got)
	}
	shard.SetUp("")
	p.until("the table can be served", func(s origin.Sample) bool {
		return s.Catalog.Fingerprint != 0 && s.Catalog.Tables[0].Problem == "" && s.Catalog.Tables[0].Plan != ""
	})
}

func queryNumber(ctx context.Context, conn *pgconn.PgConn, sql string) (uint64, error) {
	rows, err := postgres.Query(ctx, conn, sql)
	if err != nil {
		return 0, err
	}
	return soleNumber(rows)
}
