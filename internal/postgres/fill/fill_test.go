package fill_test

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres/fill"
)

const firstRow = `{"id":1,"status":"new","rev":0}`

func TestEachLeaseOfABatchGetsItsOwnOutcome(t *testing.T) {
	eachRoute(t, func(t *testing.T, route func(*pgshard.Member) string) {
		f := start(t, 0, plainSQL+", (2, 'moved', 0)")
		f.exec("UPDATE freshet.ownership SET owned = false, epoch = 2 WHERE bucket = 2; DELETE FROM freshet.ownership WHERE bucket = 3")
		member := route(f.Primary())
		cases := []struct {
			key    string
			change func(*origin.Lease)
			want   string
		}{
			{key: "t:1", want: fmt.Sprint(origin.Found, " 1 ", firstRow)},
			{key: "t:5", want: fmt.Sprint(origin.Absent, " 1 ")},
			{key: "t:2", want: fmt.Sprint(origin.NotOwned, " 2 ")},
			{key: "t:3", want: fmt.Sprint(origin.NotOwned, " 0 ")},
			{key: "t:01", want: `must be spelled "t:1"`},
			{"t:1", func(l *origin.Lease) { l.Void = origin.ServerTime(time.Now().UnixMicro()) }, "permit ended"},
			{"t:1", func(l *origin.Lease) { l.Lifetime = -1 }, "before it could be sent"},
			{"t:1", func(l *origin.Lease) { l.Primary = false }, "role"},
			{"t:1", func(l *origin.Lease) { l.Plan = "SELECT 1" }, "plan"},
		}
		var results []<-chan origin.Fill
		for i := range 20 * len(cases) {
			c := cases[i%len(cases)]
			lease := f.lease(f.Primary(), c.key)
			if lease.Member = member; c.change != nil {
				c.change(&lease)
			}
			results = append(results, f.begin(lease))
		}
		for i, result := range results {
			fill, c := <-result, cases[i%len(cases)]
			got := fmt.Sprintf("%d %d %s", fill.Outcome, fill.Epoch, fill.Row)
			if got != c.want && (fill.Outcome != origin.Failed || !strings.Contains(fill.Error, c.want)) {
				t.Fatalf("%s: got %s %s, want %s", c.key, got, fill.Error, c.want)
			}
		}
	})
}

func TestAVoidPermitReadsNoRow(t *testing.T) {
	t.Parallel()
	f := start(t, 0, plainSQL)
	f.exec("SELECT pg_stat_reset()")
	lease := f.lease(f.Primary(), "t:1")
	f.expectRow(lease, firstRow)
	lease.Void = origin.ServerTime(time.Now().UnixMicro())
	f.expectFailure(lease, "permit ended")
	f.filler.Close() // A session reports its counts when it ends.
	const scans = "(SELECT seq_scan + idx_scan FROM pg_stat_user_tables WHERE relname = 't')"
	if err := f.Primary().Await(t.Context(), "the scans to be counted", "SELECT "+scans+" > 0"); err != nil {
		t.Fatal(err)
	}
	if got := pgtest.Value[int](t, f.Primary(), "SELECT "+scans); got != 1 {
		t.Errorf("%d scans for one live permit", got)
	}
}

// A writer raises rev and notes the log's position inside each transaction and after it, which
// brackets the commit record. Every fill's rev must fit its bounds.
func TestAFillsBoundsEncloseWhatItSaw(t *testing.T) {
	eachRoute(t, func(t *testing.T, route func(*pgshard.Member) string) {
		f := start(t, 1, plainSQL)
		var (
			fillers  sync.WaitGroup
			finished atomic.Bool
			fills    = make([][]origin.Fill, len(f.Members))
		)
		for i, m := range f.Members {
			lease := f.lease(m, "t:1")
			lease.Member = route(m)
			fillers.Go(func() {
				for last := false; !last; {
					last = finished.Load()
					fills[i] = append(fills[i], f.fill(lease))
				}
			})
		}
		writer := pgtest.Connect(t, f.Primary().DSN).PgConn()
		before, after := []wal.LSN{0}, []wal.LSN{0}
		for range 500 {
			results, err := writer.Exec(t.Context(), `BEGIN; UPDATE t SET rev = rev + 1;
				SELECT pg_current_wal_insert_lsn(); COMMIT; SELECT pg_current_wal_flush_lsn()`).ReadAll()
			if err != nil {
				t.Error(err)
				break
			}
			inside, _ := wal.ParseLSN(string(results[2].Rows[0][0]))
			flushed, _ := wal.ParseLSN(string(results[4].Rows[0][0]))
			before, after = append(before, inside), append(after, flushed)
		}
		finished.Store(true)
		fillers.Wait()

		const pageHeader = 40 // A record may start this far beyond the end of the one before.
		for i, m := range f.Members {
			for _, fill := range fills[i] {
				var row struct{ Rev int }
				if err := json.Unmarshal(fill.Row, &row); err != nil {
					t.Fatalf("%v: %s", err, fill.Error)
				}
				missed := row.Rev+1 < len(after) && after[row.Rev+1] <= fill.Lower
				if missed || fill.Upper+pageHeader <= before[row.Rev] || (fill.Lower == 0) != (m == f.Primary()) {
					t.Fatalf("%s showed rev %d (%s to %s) between %s and %s", m.Name, row.Rev, before[row.Rev], after[row.Rev], fill.Lower, fill.Upper)
				}
			}
		}
	})
}

func TestAPromotedReplicaNoLongerFillsAsOne(t *testing.T) {
	t.Parallel()
	f := start(t, 1, plainSQL)
	replica := f.Replicas()[0]
	lease := f.lease(replica, "t:1")
	f.expectRow(lease, firstRow)
	f.Primary().Kill()
	if err := f.Promote(t.Context(), replica); err != nil {
		t.Fatal(err)
	}
	f.expectFailure(lease, "role")
	f.expectRow(f.lease(replica, "t:1"), firstRow)
}

func TestAnOutdatedPlanFailsAndANewOneWorks(t *testing.T) {
	eachRoute(t, func(t *testing.T, route func(*pgshard.Member) string) {
		f := start(t, 0, plainSQL)
		member := route(f.Primary())
		lease := func() origin.Lease {
			lease := f.lease(f.Primary(), "t:1")
			lease.Member = member
			return lease
		}
		f.expectRow(lease(), firstRow)
		for _, c := range []struct{ change, want string }{
			{"ALTER TABLE t ADD extra bigint DEFAULT 5", `{"id":1,"status":"new","rev":0,"extra":5}`},
			{"ALTER TABLE t DROP extra; ALTER TABLE t ADD extra bigint", `{"id":1,"status":"new","rev":0,"extra":null}`},
			{"ALTER TABLE t DROP extra", firstRow},
			{"ALTER TABLE t RENAME rev TO version", `{"id":1,"status":"new","version":0}`},
			{"ALTER TABLE t ALTER version TYPE text", `{"id":1,"status":"new","version":"0"}`},
			{"CREATE TABLE u (LIKE t INCLUDING ALL); INSERT INTO u VALUES (1); GRANT SELECT ON u TO freshet; DROP TABLE t; ALTER TABLE u RENAME TO t",
				`{"id":1,"status":null,"version":null}`},
		} {
			f.exec(c.change)
			f.expectFailure(lease(), "")
			f.expectFailure(lease(), "has changed")
			f.replan()
			f.expectRow(lease(), c.want)
		}

		// This leaves the plan as it is, but may spoil a prepared statement.
		f.exec("ALTER TABLE t ALTER status TYPE varchar(20)")
		f.fill(lease())
		f.expectRow(lease(), `{"id":1,"status":null,"version":null}`)

		f.exec("ALTER TABLE t ENABLE ROW LEVEL SECURITY")
		f.expectFailure(lease(), "row-level security")
		f.exec("ALTER TABLE t DISABLE ROW LEVEL SECURITY")
		f.expectRow(lease(), `{"id":1,"status":null,"version":null}`)
	})
}

func TestCompositeKeysFindTheirRowsInPartitions(t *testing.T) {
	t.Parallel()
	f := start(t, 0, `CREATE TABLE t (private text, "Name" varchar(5), city int, "a""b" int, PRIMARY KEY (city, "Name")) PARTITION BY HASH (city);
		CREATE TABLE t0 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 0);
		CREATE TABLE t1 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 1);
		INSERT INTO t VALUES ('x', 'a:''%é', -1, 1), ('x', '', 3, NULL)`, `a"b`)
	f.expectRow(f.lease(f.Primary(), "t:-1:a%3A'%25é"), `{"a\"b":1}`)
	f.expectRow(f.lease(f.Primary(), "t:3:"), `{"a\"b":null}`)
	if got := f.fill(f.lease(f.Primary(), "t:-1:a%3A'%25é longer")); got.Outcome != origin.Absent {
		t.Errorf("a key longer than its column: %+v", got)
	}
}

func TestARowOverTheLimitIsReportedAndSparesTheNextFill(t *testing.T) {
	t.Parallel()
	const frame = len(`{"id":1,"body":""}`)
	f := start(t, 0, fmt.Sprintf(`CREATE TABLE t (id int PRIMARY KEY, body text);
		INSERT INTO t VALUES (1, repeat('x', %[1]d)), (2, repeat('x', %[1]d + 1)), (3, repeat('x', %[1]d * 5))`, origin.MaxRowBytes-frame))
	for _, key := range []string{"t:2", "t:3"} {
		if got := f.fill(f.lease(f.Primary(), key)); got.Outcome != origin.TooLarge || got.Row != nil {
			t.Errorf("%s: got outcome %d %s", key, got.Outcome, got.Error)
		}
		if got := f.fill(f.lease(f.Primary(), "t:1")); len(got.Row) != origin.MaxRowBytes {
			t.Errorf("at the limit: got %d bytes %s", len(got.Row), got.Error)
		}
	}
}

func TestAFrozenMemberFailsItsFillsAndHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	f := start(t, 1, plainSQL)
	replica := f.Replicas()[0]
	f.expectRow(f.lease(replica, "t:1"), firstRow)
	replica.Pause()
	var stuck []<-chan origin.Fill
	for range 200 {
		stuck = append(stuck, f.begin(f.lease(replica, "t:1")))
	}
	f.expectRow(f.lease(f.Primary(), "t:1"), firstRow)
	for _, result := range stuck {
		if got := <-result; got.Outcome != origin.Failed {
			t.Fatalf("got %+v from a frozen member", got)
		}
	}
	replica.Resume()
	for f.fill(f.lease(replica, "t:1")).Outcome != origin.Found {
		time.Sleep(10 * time.Millisecond)
	}

	replica.Pause()
	defer replica.Resume()
	last := f.begin(f.lease(replica, "t:1"))
	f.filler.Close()
	if got := <-last; got.Outcome != origin.Failed {
		t.Errorf("got %+v at Close", got)
	}
	f.expectFailure(f.lease(f.Primary(), "t:1"), "closed")
}

func TestALockedTableFailsFillsUntilItIsFree(t *testing.T) {
	eachRoute(t, func(t *testing.T, route func(*pgshard.Member) string) {
		f := start(t, 0, plainSQL)
		lease := f.lease(f.Primary(), "t:1")
		lease.Member = route(f.Primary())
		f.expectRow(lease, firstRow)
		locker := pgtest.Connect(t, f.Primary().DSN)
		if _, err := locker.Exec(t.Context(), "BEGIN; LOCK t"); err != nil {
			t.Fatal(err)
		}
		f.expectFailure(lease, "timeout")
		if _, err := locker.Exec(t.Context(), "ROLLBACK"); err != nil {
			t.Fatal(err)
		}
		f.expectRow(lease, firstRow)
	})
}

func TestAPoolersSessionsAreLeftAsTheyWereAndGiveTokens(t *testing.T) {
	t.Parallel()
	f := start(t, 0, plainSQL+"; GRANT UPDATE ON t TO freshet")
	lease := f.lease(f.Primary(), "t:1")
	lease.Member = startPooler(t, f.Primary())
	f.expectRow(lease, firstRow)
	application := pgtest.Connect(t, lease.Member).PgConn()
	for range 2 {
		results, err := application.Exec(t.Context(), `BEGIN; UPDATE t SET rev = 1; COMMIT;
			SELECT freshet.token('t:1'), current_setting('bytea_output'), (SELECT count(*) FROM pg_prepared_statements)`).ReadAll()
		if err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprintf("%s", results[3].Rows[0]); !regexp.MustCompile(`^\[f1\.0\.\d{6}0{8}100001\..* escape 0]$`).MatchString(got) {
			t.Errorf("got %s", got)
		}
	}
}

func TestConnectionsAreFewAndCloseWhenIdle(t *testing.T) {
	t.Parallel()
	f := start(t, 0, plainSQL)
	f.filler = fill.New(fill.Options{Run: onLoop(t), ApplicationName: "brief", MaxConnsPerMember: 2, IdleTimeout: 300 * time.Millisecond})
	defer f.filler.Close()
	const open = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'brief'"
	for range 2 {
		var results []<-chan origin.Fill
		for range 1000 {
			results = append(results, f.begin(f.lease(f.Primary(), "t:1")))
		}
		for _, result := range results {
			if got := <-result; got.Outcome != origin.Found {
				t.Fatalf("got %+v", got)
			}
		}
		if n := pgtest.Value[int](t, f.Primary(), open); n > 2 {
			t.Errorf("%d connections", n)
		}
		if err := f.Primary().Await(t.Context(), "idle connections to close", "SELECT ("+open+") = 0"); err != nil {
			t.Fatal(err)
		}
	}
}

func BenchmarkFill(b *testing.B) {
	f := start(b, 1, `CREATE TABLE t (id bigint PRIMARY KEY, status text, body text, rev bigint);
		INSERT INTO t SELECT n, 'new', repeat('x', 400), 0 FROM generate_series(0, 99999) n`)
	replica := f.Replicas()[0]
	for _, route := range []string{"direct", "pgbouncer"} {
		for _, waiting := range []int{1, 32} {
			b.Run(fmt.Sprintf("%s/waiting=%d", route, waiting), func(b *testing.B) {
				lease := f.lease(replica, "t:0")
				if route != "direct" {
					lease.Member = startPooler(b, replica)
				}
				room := make(chan struct{}, waiting)
				done := func(fill origin.Fill) {
					if fill.Outcome != origin.Found {
						b.Error(fill.Error)
					}
					<-room
				}
				b.ReportAllocs()
				for id := 0; b.Loop(); id = (id + 4*997) % 100_000 {
					room <- struct{}{}
					lease.Key = fmt.Sprint("t:", id)
					f.filler.Fill(lease, done)
				}
				for range waiting {
					room <- struct{}{}
				}
			})
		}
	}
}

func TestAFillFromAServerThatWasNotProbedFails(t *testing.T) {
	eachRoute(t, func(t *testing.T, route func(*pgshard.Member) string) {
		f := start(t, 2, plainSQL)
		probed := f.Members[1]
		lease := f.lease(probed, "t:1")
		lease.Booted = pgtest.Value[origin.ServerTime](t, probed, "SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::bigint")
		lease.Member = route(probed)
		f.expectRow(lease, `{"id":1,"status":"new","rev":0}`)
		lease.Member = route(f.Members[2])
		f.expectFailure(lease, "load balancer")
	})
}

func TestAReplayedLockOrAnEndedSessionFailsOneFill(t *testing.T) {
	t.Parallel()
	f := start(t, 1, plainSQL)
	lease := f.lease(f.Members[1], "t:1")
	f.expectRow(lease, `{"id":1,"status":"new","rev":0}`)
	// A replica replays the lock of an open transaction. A conflict with recovery ends a session.
	holder := pgtest.Connect(t, f.Primary().DSN)
	if _, err := holder.Exec(t.Context(), "BEGIN; LOCK t; UPDATE t SET rev = 1"); err != nil {
		t.Fatal(err)
	}
	f.exec("SELECT pg_switch_wal()")
	f.expectFailure(lease, "lock timeout")
	pgtest.Exec(t, f.Members[1], "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE application_name = 'filler'")
	if _, err := holder.Exec(t.Context(), "COMMIT"); err != nil {
		t.Fatal(err)
	}
	f.exec("SELECT")
	f.expectFailure(lease, "")
	f.expectRow(lease, `{"id":1,"status":"new","rev":1}`)
}
